# Answering at checkout

**Clients and operators.** A look-up can assume links. Its answer is exactly the one that the epoch would have had with
them, also when one puts an account over its limit.

## The problem

A payment's own links are in no epoch when the checkout must decide. An earlier study sent them, waited and looked up,
which took 563 ms at the median, against 2.4 ms for a look-up. Closing each epoch early took 49 ms, served 97 a second,
and stored the links of payments that were then declined. A device over its limit also read just like an unknown id.

## What an assumed link does at a limit

Nearly always the links only join rings, whose sizes, flags and kinds add up. But a link can be one too many for a
device. The device then connects nothing, and its ring may fall apart.

- **Let it connect anyway.** The answer would be one that no epoch could give.
- **Drop that link, and leave the ring whole.** It is cheap, but the sizes are then neither the epoch's nor those with
  the links.
- **Work out the pieces.** Chosen, since one sentence then says what the answer means, and a test can send the links and
  compare.

A search begins at each neighbour of the account, and searches that meet become one. The largest waits for the others,
and once it alone is unfinished, it is counted by subtraction. So a giant ring that sheds a few accounts is not read.
One that is cut in half would be, and gets `422 search-limit`.

## An account's number of links

The workers' counts of links are not kept for past epochs. Logging them would cost every change, to serve a few reads.
So the look-up reads the account's links, but only if its ring is large enough for the limit to be in reach. A muted
account's are never read, so at most a limit's worth are.

`muted` takes one more question, which runs beside that about flags. It is asked only of accounts that are alone.

## Time

One node of four workers had 2M generated payments, with text ids of five kinds and limits of 5 to 20. One client took
turns among three kinds of request, 1,169 of each, all for a customer, a device and a card. The machine had twice as
much work as cores, which makes the p99. This is one run.

| Request | Median | p90 | p99 |
|---|--:|--:|--:|
| A plain look-up | 1.25 ms | 1.8 ms | 10 ms |
| Assuming the customer's own two links | 1.65 ms | 2.6 ms | 15 ms |
| Assuming links to a stranger's device and card | 1.75 ms | 3.0 ms | 18 ms |

So it takes 1.3 to 1.4 times as long, against an aim of twice. None of these put an account over its limit.

## Two new ids with one hash

An id that no row has named is given the code that it would get. Two such ids can get the same one, which does no harm
in a plain look-up, but would here make them one account. So the later one is given the next free code.

## Batch ids that last for a time

Closing an epoch for each payment also made the 300 epochs of a batch's id last only 9 s, and a later retry got `410`.
A checkout that assumes its links closes none, but the trap remains for any cluster with quick epochs.

[`experiments/ids-last-for-a-time.patch`](../experiments/ids-last-for-a-time.patch) keeps ids for as long as
announcements, from format 19 on. It is not applied, for three reasons:

- About twenty fault tests and reproductions close epochs until ids are forgotten. Each would need `keep = "0s"`, and an
  independent check of that change.
- An hour of ids at 300 batches a second is the whole million, in every snapshot. That cost was not measured, and a few
  minutes may be the better promise.
- Epochs that replay history age by their own times, so their ids would not last by the clock.
