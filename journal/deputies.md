# Deputies for a very hot account

**The rings job.** Have 64 workers hold back one account's flood of changes, so that its owner handles only the first
few.

## The problem

Every end of a change went to its account's owner. A hub that lost or gained 5M links in one epoch therefore sent 90 MB
to one worker, and out again, and that epoch was 2 to 5 s late.

## Options

1. **Give the hub's ranges to every worker that reads a batch.** They can be 500 kB, and 80 workers would each ask.
2. **Give each of 64 deputies its part of the ranges at once.** That forwards a loss before the close. But a gain must
   wait until the account has been spread anyway, so it needs both ways.
3. **Have the deputies only hold the ends,** as the owner did, and tell them the ranges once the account is spread.

We built the third. It adds no round, and no state that outlasts the epoch.

## What it gains

`hub-loss` at scale 0.025 with all 5M links, in the job alone, with 128 workers on 4 cores of a busy machine. Each is
one run, and every digest was right.

| Applying the epoch | Busiest worker's messages | Its CPU, ms | Close to completion, s |
|---|--:|--:|--:|
| The loss, through the owner | 5,069k | 1,313 | 11.6 |
| With deputies | 465k | 93 | 3.5 |
| The gain, through the owner | 5,066k | 973 | 5.8 |
| With deputies | 450k | 114 | 1.7 |

Four cores bound the last column. The owner still gets 260,000 ends, so that the hot account's ordinary surges, of
200,000, cost no extra round. Changes to a single pair of accounts all go to one deputy.
