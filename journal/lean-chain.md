# A lean chain

**Durability and recovery.** Keep the chain of increments, and leave out of it whatever a restore can write again.

## The problem

Checkpoints sent 840 to 1,300 bytes for a change of 17, and 2,253 on the worst `ordinary` seed of the scorecard. Each
byte of changes cost six: it brought two bytes of images, and all three were coded twice over. Sixteen machines could
not carry that, and fell 144 s behind.

## What each change gains

An earlier study measured `payments` on 16 local nodes, at scale 0.02, with one run each.

| Change | Before | After |
|---|--:|--:|
| The log of links stays in its block, and a redo writes it again. Operations become short steps. | 121 bytes of changes for a change | 51 |
| The same, with `identity` | 123 | 59 |
| Images are packed bit by bit. | A state of 27 GB at scale 1 | 18 to 20 |
| Both: the stall after losing 7 of 16 nodes, on thin links | 22.5 s | 16.8 s |

It costs three things. Unpacking may take up to half more CPU. A block that is saved whole, or kept as an undo image,
carries its logs of links, which we have not weighed with an hour of history. And no earlier release reads these
checkpoints, so the way back from an upgrade ends at the take-over.

Old chains need no conversion. A restore turns each old operation into the step that does the same, and reads an old
epoch's log of links from its journal.

## What we did not build

The study worked these out by arithmetic, for 16 machines at scale 1.

| Design | Bytes sent for a change | Seconds to resume after a lost minority |
|---|--:|--:|
| Before | 752 | 24 |
| **A lean chain** | 362 | 21 |
| Only sorted links, from which blocks are rebuilt | 118 | 69 |
| Rare full images, and a replay of netted input | 207 | 90 |
| A lean chain in an object store, which becomes a dependency | 217 | 16 |

Coding checkpoints only for the survivors of a failure took the delay after one from 15 s to 1.4. We left it out, since
a second lost minority would then cost a replay of over 30 s.
