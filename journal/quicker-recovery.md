# Quicker recovery from the loss of half the machines

**Durability and recovery.** Have every survivor fetch, save more often, and stop waiting for the dead.

With 63 of 128 real machines frozen at scale 1, the next announcement took 18.5 s. The goal is 12.

## Where the time went

The traces show 2 s to notice, about 10 s to restore, and eleven epochs to replay at 0.6 s each.

- **Half of the survivors fetched nothing.** A spare fetched 780 MB, while those that had kept their workers idled.
- **The fetchers were bound by CPU.** One spent 5.4 core-seconds on building state, 4.9 on decoding, 3.3 on its peers,
  2.9 on reading fragments for others, 1.9 on the control thread, and 16 outside the process.
- **Only 5 epochs of 33 had any saving.** The schedule held it back, and not its cost.

The floor for an equal share, 370 MB, is about 4 core-seconds of work, or 1.85 s of the link.

## What changed

| Change | Its own gain | Measured |
|---|---|---|
| Survivors take on lost workers too | The busiest node fetches 5 workers, not 7 | In a unit test |
| An increment is due by the changes that the last one had for its input | About 2 epochs apart, not 6 or 7 | By arithmetic on the traces |
| Workers share a blob until its fragments have 16 KiB | Fewer reads, which cost 420 µs each | Not alone |
| The decoder keeps its table of erasures from stripe to stripe | About a third of decoding | From a profile |
| A chunk waits for holders that have just dropped out, and is not coded again for a bare majority | Up to 3 core-seconds on each survivor | From a profile |
| [Frozen nodes stay unreachable](bugs/frozen-nodes-seem-to-return.md) | 9.5, 9.3 and 9.0 s became 7.1, 6.2 and 5.8 | In virtual time, 128 nodes |
| [A load on many machines is saved](bugs/load-on-many-machines-is-not-saved.md) | 51.4 s became 15.7 | In virtual time, 250 nodes |

The schedule had gone by the size of the input. The main job makes eight times as many bytes of changes.

A bare majority of 128, 250 or 1,000 nodes now decodes 3 MiB in 4.2, 4.7 or 6.4 ms
(`time_decoding_by_a_bare_majority`). The runs in virtual time are
`cargo xtask sim latency --machines 128 --epochs 6 --checkpoint-every 120 --freeze`, and the same with
`--machines 250 --cores 1 --workers 250 --scale 0.25`. We did not run 1,000 nodes.

## A wrong guess

Reads kept waiting for frozen holders, so we had each reader rank holders by what it had heard itself. That changed
nothing. The leader was calling them reachable again.

## Not built

- Reading only the part of a blob that is needed would spare about 17% of the bytes, and batching requests about 2% of
  the messages.
- More images would shorten the chain, which is 50 GB for a state of 33 with its history. But every epoch would pay for
  them.
- Spares that follow the chain would not help here, since as large a part of them is lost.
