# An outside check of other jobs, files, secure Kafka, the audit log and the manual

**Measuring and testing.** In 71 runs with 404 faults on one machine, and one run on 16, no acknowledged batch was lost
and no answer was wrong. Promise 5 was broken twice on the 16 machines. The check used only the documents and programs.

The last of those were on 07490d2b. All 13 passed, with 57 faults, 2,828 epochs and 32,443 recorded batches. The slowest
of their 143 recoveries took 7.3 s. Two scripts for tokens and for Kafka after a restore passed too. The same set had
passed on c6e3668f, whose change was then taken back. It passed again on 07490d2b, and **on the code of 1eca111c, which
is the last change of code.**

## What was checked

Clusters had 3 to 131 nodes, which were killed, frozen, cut off, wiped, resized, upgraded and restored. These checks
were new, and together they caught all 48 errors that were planted in their records:

- `hops` and `cycles` were compared with SciPy, and with a lone node that had no faults. Both were also upgraded from
  edfac79.
- `load` was killed, frozen and run twice at once, with six formats. `export` was killed and frozen, and read back.
- Kafka had mutual TLS, three SASL mechanisms and Avro, with one or three brokers. The connectors, the brokers and a
  mock schema registry all failed.
- Administrators' requests went to every node, and each was looked for in the audit log.
- Sixteen real machines ran 419adbfb at scale 0.25, through losses of power, partitions, pauses and wrong clocks. All
  358 digests were right, over 269M rows.

## Findings

- **Two of nine recoveries on the 16 machines took 33 and 35 s.** Each fault came soon after another, while producers
  pushed a backlog. This is not fixed, and the run was not repeated.
- **At 73fa34e9, a token could be added with no entry that named it,** if its request got `503`. Fixed.
- **At c3facef0, a node that was cut off did not log the administrators' requests that it turned away.** Fixed.
- **The rewritten manual** had lost the warning that `load` applies a re-sorted file again, and some smaller promises.
  It narrowed promise 5 more than the measurements required, and had one false sentence about nodes that are cut off.
  The warning, the limits and that sentence were corrected.
- Two recoveries took 93 and 97 s, while the whole test machine was frozen for 90 s for lack of memory. Another took
  40 s at a load average of 384, when all the runs shared four cores. Eight runs or scripts did not finish then.

## Mistakes of the check

The audit log's check looked for a name in refused requests whose bodies are never read. It now finds each by its node
and time. One verifier crashed on edfac79's announcements, which have no `closed_at`. A second reader found the first
correction as strict. The second is weaker, since the verifier of `hops` and `cycles` now excuses a missing `closed_at`
on every build. That of the main job still requires it.

## Not checked

Speed, the manual's limits for slow disks and networks, memory over long runs, collections beyond those two jobs, Kafka
for inputs other than `links`, and faults at the target's size.
