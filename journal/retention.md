# When an epoch may be forgotten

**Durability and recovery.** Let an epoch age only by the epochs that close after its announcement, and have the engine
tell jobs what to forget.

An epoch ages only by the epochs that close after it was announced. The engine tells each job what has expired, and no
job counts for itself.

## The problem

After a long stall, the look-ups of 22 epochs gave `410` at the moment that they were announced. Two counts were at
fault:

- **The server** refused anything over 20 epochs behind the latest announcement. With 60 announced at once, the first 40
  were too old before a client could read their announcements. In our tests, the oldest readable epoch after a backlog
  of 60 was 40, and the oldest feed after one of 400 was 99.
- **Each job** forgot by the epoch that it was computing: rings kept 40 and 320, and the default feed 384. The margins
  were guesses at how far computing runs ahead of announcing, and behind a bulk load that has no bound.

The first kept to the letter of "20 epochs", and still broke the promise that matters: when an announcement arrives, its
epoch can be read.

## The options

These were argued, not measured.

| Option | Verdict |
|---|---|
| Larger margins | Any number is too small for some stall, and costs memory all the time. |
| Keep each epoch for some seconds as well | A replay of a thousand epochs a second would keep tens of thousands, and a restarted node does not know when they were announced. |
| Announce a backlog slowly | Turns lost reads into latency, against the promise of 30 s. |
| Wait for subscribers to confirm | A stuck client would hold the cluster's memory. |
| Record the announced epoch in the ledger at each close | The same rule as ours, and exactly equal on every node. But the ledger would have to learn of announcements, for a figure that may safely differ. |
| **Stamp each announcement with the epoch that was open** | Needs no clock and no message. Checkpoints and gossip carry the stamp, so it outlives a restart. |

The oldest epoch that may be read is then the one that was the latest when the 20th most recent closed, or the 300th.
While announcements are timely that is exactly the old rule. A backlog is kept whole for 20 more epochs, and then
expires together. Memory is bounded by the promise plus the backlog, and input is refused once that is 20 epochs long,
so the rest of it is nearly empty.

## In the engine

A job asks for a `Retention`. It yields the epochs that have expired, and remembers in keyed state how far it has come,
so that a restored worker knows exactly what it no longer has. That record cannot be worked out from the announcements,
since a node that has just restarted may know of fewer than the one that saved the checkpoint did.

One case was not obvious. In a replay the announcements are far *ahead* of the workers, so the horizon is also held
behind the last complete epoch. Otherwise a worker would forget an epoch that it was still writing.

## What it taught us

"Twenty epochs" was a way to say "long enough to read it", and the two part exactly when the cluster is in trouble.
Count from the event that the client sees. And a limit that several layers each pad by their own guess belongs in one of
them.
