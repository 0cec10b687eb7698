# Simulating the whole cluster

**Measuring and testing.** Run the shipping node through storms of faults, heal only a bare majority, and judge by what
clients were told.

One thread runs the shipping node, ledger and engine through storms of faults, and demands that any bare majority
finishes; what it found were stalls, never a wrong answer.

## The problem

The promises are about rare orders of events: a disk wiped between a fragment's sync and its descriptor's commit, a
leader that reaches just the wrong majority. Real machines give a few dozen faults in ten minutes, and never the same
twice. So the node has no sockets, disks, clocks or threads, and `crates/sim/src/cluster` supplies them all from one
seed.

## What a run is

1. **The cluster forms,** in one run in eight while machines crash.
2. **A storm** of 3 to 33 seconds, sometimes 120, while clients send, retry, close, subscribe and look up. There are 18
   kinds of fault, and in one run in six an operator adds and removes machines meanwhile.
3. **A random bare majority is healed.** The rest are destroyed, or each stays broken in its own way. Within 30 seconds
   the stalled epochs, a new batch, its announcement on a majority and a look-up must all be done.
4. **In one small run in six, everyone comes back.** Every disk must be rebuilt, every node seated, the log trimmed and
   every orphaned fragment deleted.

Timeouts are the ones that ship. Other settings vary by seed, so that clusters of five also relay, snapshot and forget
batch ids.

## Decisions

**Judge by what clients were told, not by the ledger.** Feeding the model from the ledger would have been easier, but a
ledger that lost a batch would then agree with itself. The model gets the acknowledged batches. One whose outcome stayed
unknown may be in one epoch or none, and the checker tries each way. Clients sometimes give up after a refusal: a batch
that is always sent again could never show a refusal to be false.

**But audit the disks too.** A batch with too few fragments is lost only if the run happens to end with the wrong
majority. So at each commit and each fault we count sound fragments, and require that *every* majority could decode.
Three of the four bugs planted in the ledger then show without anything having to be lost.

**A job in which every mistake shows.** Connected components forgives a repeated record, and often a late one. In the
simulator's job tokens hop between cells, and each cell's running total, kept inside the loop, decides where they go
next. One record lost, repeated or early changes every digest after it. The rings job is tested against its own oracle
elsewhere.

**Leave the minority half alive.** We first thought of the machines that are not healed as simply dead. That ending
alone would have found only the bugs in resizing and in the roll call. All the other stalls needed machines that stayed
deaf, mute, partly connected, full or hung.

**Lopsided runs, and ambushes.** Each seed turns on only some kinds of fault. A third of the strikes wait for a moment,
such as an election, an acknowledgement or a checkpoint's sealing, and hit that node within 100 ms.

**Editions.** A new kind of fault changes what every seed means, which would empty the list of seeds that once failed.
So a kept seed names the simulator's edition, and later faults are left out of it.

## Where the promises end

Disks that are wiped, corrupt or rolled back are always a minority, and count until the node has rebuilt its log and its
fragments. Any number of other nodes may be down or cut off meanwhile, with one exception. A disk that was rolled back
looks like one that merely restarted, so if the only node that knows better is unreachable, nothing can tell the two
apart. While such a disk is not rebuilt, *all* troubled nodes together are kept to a minority. [Old disks](old-disks.md)
has the reasoning. That exception hid a bug, so there is also a *rewound* disk, which goes back to before 6 s of calm
that every node shared, and gets no such mercy.

## Does it bite?

Each bug was planted in the same 400 seeds. The test command checks that each is still caught, and that none is in the
product.

| Planted bug | Seeds that caught it | Mostly by |
|---|--:|---|
| A fragment is confirmed before its sync | 153 | The audit of the disks |
| Too few fragments | 287 | The audit of the disks |
| A descriptor commits after its fragments were swept | 363 | The audit of the disks |
| A wiped node votes | 8 | Two ledgers that differ |
| A stale generation is accepted | 30 | An engine's own failure, or a wrong digest |
| A checkpoint omits loop state | 233 | A wrong digest |

The wiped voter is the hard one. At first no seed in 200 caught it, which is how we learned that the faults were too
random.

## Results

Seeds 0 to 9,999 show **no violation**. They took 143 seconds on 12 threads of a shared machine, for 94 simulated hours
and 251,256 faults. From the healing until all was done took 5.0 s at the median, 10.9 s at the 99th percentile and 22.3
s at worst. That includes waiting for a new batch's epoch to close.

Each run counts what it exercised, so that a pass cannot be vacuous without it showing:

| | Times | Runs with any |
|---|--:|--:|
| Batches acknowledged | 1,387,075 | 10,000 |
| Requests left with an unknown outcome | 23,501 | 3,480 |
| Generations | 49,146 | 10,000 |
| Seats restored from a checkpoint | 63,208 | 6,073 |
| Seats taken by a node that had restarted | 63,784 | 8,121 |
| Fragments repaired | 244,929 | 7,390 |
| Harmed disks rebuilt | 10,822 | 4,464 |
| Torn writes | 4,770 | 1,306 |
| Resizes finished | 1,960 | 1,181 |

Only 193 of those runs have over 16 machines, and 23 have 128. That was too few: one bug needed many broken links at
once, and showed only when we asked for larger clusters. So we also ran the hardest ending on 400 fresh seeds of 52
machines and on 120 seeds of 128. None failed, and the slowest took 16.1 s.

[The bugs that it found](bugs-found-by-the-simulator.md) have an entry of their own.

## What it does not cover

- The server: sockets, TLS, HTTP, threads and the real stores. The [black-box checker](black-box-checker.md) tests
  those, and found bugs there that no seed could have.
- Cost, unless `--overload` is given. Packets then take CPU and links have bandwidth: see
  [finite resources](finite-resources.md).
- Races between threads inside an engine. Steps are interleaved, but each is whole.
- A process that dies, leaving writes unsynced, on a machine that loses power later. Here every crash is a loss of
  power.
- Runs of 1,000 machines are on the same code but cost minutes each, so there are few.
  [Scaling](earlier-figures.md#simulated-clusters) has them.

## Using it

```sh
cargo xtask sim cluster --seeds 10000             # prints each failure with the command that repeats it
cargo xtask sim cluster --seed 25 --trace         # its story; or --trace clients, or --trace everything
cargo xtask sim cluster --overload --seeds 100    # short of network, disk or CPU
cargo xtask sim cluster --plant list
cargo xtask sim cluster --machines 52 --workers 20 --ending lingering --seeds 600
```
