# A bare majority under load

**Durability and recovery.** With 65 nodes of 128 left, every byte still goes to all of them at half its size. No
cheaper way keeps promise 5, so such a cluster takes only part of the full load.

## What happened

After [63 real machines were frozen](where-the-time-goes.md#ghosts-on-128-machines), the survivors announced 13 epochs,
and then none. **Announcements had not stalled.** The nodes' counters show that every closed epoch had been announced.
Input was waiting for an increment of 21 epochs, which had been sent for 32 s when the run ended, at 2 to 5 GB a second.
By its size it needed about 50 s. So the survivors would have gone on at about a third of the rate, which we have not
seen.

Acknowledged input is never held back. Closes are not refused, and a timer closes any epoch that has input. But a
producer that closes its own epochs may wait for the rest of its input, as promise 4 allows.

## Why nothing cheaper is sound

The 63 may come back just as 63 others fail. That majority has two nodes which saw anything since the freeze, and they
may be any two of the 65. It has 30 s, of which noticing the failure takes 4.

1. **Any two nodes must hold all acknowledged input.** So nodes receive half of it each, or more. That is 17 MB a second
   at scale 1, which they can bear.
2. **The log alone is not enough.** A checkpoint can be recomputed, but promise 5 gives that no more time. A replay
   takes 0.75 s for each epoch, so an older checkpoint serves for about 19 epochs. Checkpoints that only these survivors
   can read would make that recovery as long as three quarters of the outage.
3. **So any two must hold the later increments too.** Each node receives half of each, which is about 120 MB for every
   epoch before any image. The survivors sent and received up to 70 MB a second each.
4. **Relays do not help.** They spare a sender, but every node here sends already, and the bound is on what each
   receives.

**Even this coding makes that one recovery late in the end.** The two nodes must serve all that was saved since the
freeze. At 291 MB a second each, about 45 epochs fit in the time, and a whole chain takes over 70 s. So after about a
minute of the full load, no design keeps the 30 s for such a change of majority, unless it refuses all input. Today's
keeps the data, and a recovery that does not grow with the outage.

## What an operator can do

Bring machines back, or remove them. Each one that returns helps at once: with 80 nodes a byte is sent 8.9 times, with
96 it is 3.8, and with all of them 2.2. Removing the lost nodes makes the survivors the whole cluster, which is the same
narrowing as coding for them alone, but chosen by someone who knows that the others are gone.

## Not known

In the simulator, a run that catches up after losing 63 ends when a batch times out, since its producers do not send
again.
