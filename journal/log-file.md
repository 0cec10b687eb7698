# The log is one file with two slots

**The real machine.** The log goes in one checksummed file with two slots, in place of an LSM tree and what watched over
it.

An LSM tree and four mechanisms that watched over it became one append-only file. It has the same guarantees, one sync
for a write in place of two, and no dependency.

## The problem

The ledger's log was kept in `fjall`, which [we chose](disk.md) because it recovered a torn tail. But it also took a
*damaged* tail for a torn one, could lose a write from the middle, and changed its files in the background. So
[we added](finding-damage.md) a copy of the latest write in two more files with a thread to sync them, a checksum over
all the contents, a watch on its journal, and a survey of its other files twice a second. One hole remained, and was
listed as a limit: damage within a second of the tree's own work went unseen.

The log is read once, at a start, and is otherwise only appended to and trimmed. It needs nothing that a tree is for.

## Options

The first three were argued, not built. The hard part is to tell a torn last write, which is normal, from a damaged one,
which the node has acknowledged.

| Option | Verdict |
|---|---|
| Checksummed records and nothing else, as fragments have | We had hoped for this. But a log whose last 1,024 bytes are zeroed then starts as a plausible older one. That is the very bug of the earlier entry, which lost 5 closes of 20. Fragments do not mind, because the log says which must exist. |
| A count of the writes, synced after each | Right, and [measured before](finding-damage.md#a-damaged-tail-looks-like-a-torn-one) at twice the wait. Under the same sync it may be one ahead, and then the last write is in doubt after most power cuts. |
| Two whole copies of the file | Repairs any damage to one. It keeps two syncs and the second thread, and cannot see the same cut made in both. |
| **Two slots at the head of the same file, which take turns to hold a copy of the latest write** | Chosen. One sync covers the record and the slot. If either arrives, the write is whole; if neither does, it was never reported. |

A slot has a fixed size, 256 KiB, and a snapshot of the state can be far larger. We first meant to leave such a write
without a copy, which is safe, but would have turned damage that used to be repaired into a lost disk. It is appended
twice instead, and costs a second sync.

The file is replaced only by a write that deletes something, which in practice is the ledger's snapshot. A rule that
went by size alone would fire on every node at the same entry, and stall a commit. Snapshots are staggered already.

## What we measured

One node on a 32-core virtual machine with ext4, closing empty epochs one after another. The machine was busy with other
work (load average 49), so the times show only that nothing got much worse. The builds took turns, three times each,
with 1,000 closes a run.

| | The tree | The file |
|---|--:|--:|
| `fdatasync` calls in 100 closes, by `strace` | 200 | 101 |
| KiB written for a close | 8 | 8 |
| A close, p50 in ms | 1.06, 1.18, 1.28 | 1.18, 1.05, 1.84 |
| A close, p99 in ms | 11.3, 15.0, 12.1 | 9.0, 10.7, 11.9 |
| Lines, without tests | 502 in 6 files | 364 in 2 |
| Power cut, then 40 bytes zeroed at the end | Starts with all 20 closes | The same |
| Power cut, then 1,024 bytes zeroed | A lost disk | The same |

The last two rows are `experiments/log-tail/power-cut.sh`. Half the syncs should matter on a volume that rations them,
which we have not measured. Nor have we timed the replacing of a file that holds a large state.

## What changed in the tests

Eight tests knew the tree's files. Since the file can be read without being opened for writing, their successors flip
every byte of the records and slots in turn, and cut and zero the file from every place, where the old ones tried 24
places. A new one tears the record and the slot in all nine ways, three times over on one file. The black-box checker
used to excuse a node that carried on after harm to an outdated list of tables. It now excuses none. Three rounds of its
`damage-log`, `corrupt`, `roll-back` and `roll-back-barely-seen` faults passed, and four of `full-disk`.

## What it taught us

A library is worth having when its promises are the ones that you need. This one's were nearly so, and the code that
closed the gap grew longer than the thing itself would have been.

## The log's file: the rules in full

Each node keeps its log in one append-only file, `tidewater-log/log`, with a checksum on each write. A file that ends in
nonsense is normal after a power cut. But damage to the last few synced writes looks the same, and must not turn the log
into a plausible older one.

So the file begins with two *slots*. Each write goes to the end of the file and also to the older slot, under one sync.
At a start, a write that is torn or damaged is taken from its slot. If the sound writes still stop short of the newer
slot's, or neither slot can be read, the log is a lost disk. A write that is too large for a slot, 256 KiB, is appended
twice instead. When the ledger takes a snapshot of its state and drops the entries behind it, the file is replaced by a
shorter one.

A running node has the whole log in memory, and a new file is always made from that. It reads its file back from the
device every 10 s, before `/readyz` or `/metrics` answers (unless it just has), and as it stops. (A pass begins every
5 s, so that holds for a disk that can read the file in 5 s. A slower one is read without rest.) A file
that is not what it wrote is replaced. That also catches a write by something else in the very instant of one of its
own. If there is no room for a new file, the node is not ready, and confirms no write, until there is.
