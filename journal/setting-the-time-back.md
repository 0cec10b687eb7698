# Undoing a false leap of the clocks

**Clients and operators.** Sightings lapse by the clocks, but those that a leap lapses are kept until the running time
would have lapsed them. An operator can then set the time back.

A leap of most clocks that lasts, or that happens while every node is down, looks just like a true pause. It has to be
believed. Until now it also deleted every sighting that it passed, and `closed_at` could never come back, so every new
sighting lapsed on arrival too. The only cure was a restore.

## Options

These were argued, and only the last was built.

| Option | Verdict |
|---|---|
| Believe no leap until an operator confirms it | After every true outage, sightings would lapse late until somebody acts. That is the common case. |
| Keep every lapsed sighting for a day | With sightings of ten minutes, that is 144 times the memory, always. |
| Keep the checkpoint and the input from before a leap, and replay | It needs the disk for all input until somebody notices, and a replay as long. |
| After a leap, keep all that lapse until the running time passes them | It is exact. But after a true outage of an hour, each sighting would stay an hour longer, which is seven times the memory in the same example. |
| **Keep only those whose `until` the leap has skipped** | Chosen. After a true outage that is at most the sightings that were in force before it, and any backlog of the outage itself. |

What the last option misses is a sighting that outlasts the leap, and then lapses by the wrong clocks. It is early by at
most the leap. A leap that is long beside the sightings leaves none such, and one that is short costs them little. The
job notes the latest that it has missed, and the command then refuses unless the loss is allowed.

## How it works

The ledger notes each jump of its logged time by over a minute. It gives each later epoch the span from the old time,
run on by the log's ticks, to the first close after the jump. Ticks come a little less often than once a second, and not
at all without a leader, so the span errs on the long side. It ends by itself after the length of the leap.

The job keeps those sightings, and such keyed rows, in tables of their own, so reads, exports and the path of an
ordinary sighting are as they were. The span's start moves in whole minutes, so one pass a minute finds what to forget.
Every run forgets the same sightings in the same epoch, which matters because a text id keeps its code while a kept
sighting names it.

Setting the time back is one command, which closes the open epoch at the clocks' time. A flag for the next close would
not do: clocks that have been set back are doubted for a thousandth of the step, which is nine hours for a year.

Two other things relied on times that never decrease. History is kept by age, so epochs of next year would have stayed
for 100,000 epochs. A restore by time stops at the first later epoch, so an archive now makes a backup at once.

## Limits

A backlog of a long true outage is all kept, though it lapses on arrival. So the span is dropped if input has been
refused for memory for 30 s. The return of the sightings is not priced beforehand. It needs what they had before the
leap.
