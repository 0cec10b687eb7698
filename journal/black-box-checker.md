# Checking the promises from outside

**Measuring and testing.** Check the promises from the documents alone, by recording first and judging later.

A checker written from the documents alone found six bugs and two limits to recovery that the simulator had not;
the bugs are fixed, and the limits remain on machines that are badly overloaded.

## The problem

The simulator runs the core with pretend sockets and disks, and its checks were written with the code in view. It cannot
see the HTTP server, the threads or the file system, and it shares the code's idea of what was promised. So
[`checker/`](../checker) was written without opening any source file of the system. It is plain Python, so that it runs
on a bare machine and can borrow nothing by accident.

## Decisions

**Record first, judge later.** Clients only write down what they see. A run on 16 machines is dear, and its record can
be checked again when a check improves. The checks can also be tested, on the records of a pretend cluster that lies.

**Settle every unknown.** A checker for a database must usually search over what each timed-out write might have done.
Here the documents say that resending an id settles it. So each batch has one known fate, each epoch has one right
output, and no search is needed. A batch that cannot be settled is itself a violation.

**Witness links.** Random links hide mistakes: losing a link inside a ring changes nothing, and neither does adding one
twice. So each batch's first and last rows link accounts that are its alone, and a later batch unlinks them. Any lost,
halved, doubled or wrongly applied batch changes the digest, and the feed says which batch it was.

**Share epochs with the load, by subtraction.** Python cannot hold 100M links. We could have checked only some epochs,
or compared with a second cluster run without faults, which would share the job's bugs and double the cost. But a digest
is a sum, and our accounts are not the load's. So we subtract our share from every digest, and `tidewater check` judges
the rest. That is the one place where we trust the project's own code. Flipping one bit of one digest in a real record,
or adding one to a row count, is caught.

**Time recovery to a new batch.** "Until the closed epochs are announced" is zero when one machine dies between two
closes, since nothing is stalled yet. We time until all that was *due* is announced, along with an epoch that holds a
batch sent after the fault. Clients' own timeouts count against the system.

**A proxy for partitions.** It needs no privileges, and can hold one direction's bytes and deliver them late. Real
packet loss, power loss and clock steps were left to real machines. The proxy chokes on large checkpoints, so heavy runs
cut the network with nftables instead.

**Make the next fault depend on the repair.** A node that says "no fragments missing" cannot be checked from outside,
and a quick repair looks just like damage that was never noticed. So the moment that it says so, we wipe as many other
disks as the promises allow. In the same way, an old disk is tested with as few witnesses as they allow: one, among an
odd number of nodes.

**Real virtual machines for snapshots.** A process can be saved and restored with CRIU, but Debian's would not start on
our kernel. Nor would it have been faithful: a copied folder has new inodes, which the node notices for another reason.
So each node can run in an emulated QEMU machine, whose snapshot holds memory, disk, clock and sockets. All 21 machines
that we put back stopped by themselves, and no other did. In 15 of those, the machine could at first reach only a node
that knew nothing.

**Take away one warning at a time.** Three things each keep removed founders from forming again, so a test that leaves
all three tests none. `checker/run refound` leaves one at a time, and then none. The founders must then really form a
cluster, which shows that the test can see one.

**Keep old seeds meaningful.** A seed shuffles the list of faults, so adding one would change every run that ever
failed. New faults go in a second list, `--harder`.

## Bugs found

1. **A restarted node went back in time.** A look-up without `?epoch` that arrived while the node was starting waited,
   and was then answered as of epoch 170. The same node had already told us of 201. The answer was right for 170, but a
   client would have seen a ring come undone. It showed in two of the first three runs. Readiness was published just
   before the same step's announcements; commit 55c581b publishes them together.
2. **A full disk stopped the node.** On real machines, all of the first seven nodes whose disks we filled exited within
   3 s, unable to write their logs. The runbook says that they carry on. Nothing was lost, but it took an operator. Our
   first two tries to repeat it on one machine passed: on tmpfs, and on ext4 with a filler that wrote 1 MiB at a time
   and paused for half a second. It failed at once on ext4 when the filler took every 4 KiB block, every 50 ms. That is
   now the fault `full-disk`. The node had counted on 16 MiB of "free" space that ext4 gives to nobody. Since commit
   132206b it allows for that, and a log that runs out of room is closed and reopened when there is some.
3. **A damaged node looked rebuilt, and data was lost.** One check flipped bits on 7 disks of 16, waited until those
   nodes were ready with no missing fragments, as the documents say to, and killed 7 others. The checkpoint was never
   restored. Only the damaged nodes were left with fragments that they could not rebuild, one to four each. We infer
   that they had not yet found their damage: each held about 1 GB, and scans at 2 MB/s. It takes that rare order of
   faults, which we had never drawn at a large scale. A test of three nodes and one flipped bit then lost a batch in the
   same way. A node now reads back every fragment after a start, two at a time, and counts each as missing until it has.
   We had taken the slow scan for enough, thinking only of rot, and forgot that operators act on that figure.
4. **A deleted folder was taken for a full disk.** The node should have stopped. It logged "the disk is full" and stayed
   up, never ready, both times that we tried. It now stops.
5. **Harm to the log's lesser files went unnoticed.** With a file under `keyspaces` deleted or cut short, the node
   stayed ready and counted as sound, four times of four. At its next start it was a lost disk. It now reads the log
   back when those files change. Both of these showed in the first run of `damage-log`.
6. **One kind of corrupt log was not recognised as such.** At 311b2dd, flipped bits made `fjall` fail with "Invalid
   argument", and the node exited at every start. No earlier run of `corrupt` had drawn such a bit. Since commit 5d49bb3
   that error counts as corruption. We tested that on the folder that had failed, and then with 50 more rounds of
   `corrupt`.

It also found two limits to promise 5. [Slow recoveries](slow-recoveries.md) tells what was done about them. Both seeds
passed at 311b2dd, in 16.0 s and 13.7 s at worst, but both had failed again shortly before, on a busier machine.

- **A starved network.** With 16 nodes at scale 0.02 behind our one proxy, a healed partition was followed by 14
  generations in 90 s and no announcement for 4 minutes. Restoring choked the proxy, nodes suspected each other, and
  each new generation restored anew. The same seed on the kernel's network recovered from that fault in 0.9 s. So the
  proxy set it off, but nothing in the system broke the cycle in time.
- **Too little machine.** With 16 nodes at scale 0.1 on 32 shared cores, two recoveries took 30.8 s and 34.5 s. On 16
  real machines of 4 cores, at an earlier commit, the longest was 7.8 s.

With one replica, losing one of 16 real machines took 7.5 to 9.6 s at 311b2dd, against 7.2 to 7.4 s in the first, though
on busier hosts. Two replicas took 0.4 to 3.2 s then, and 0.4 to 1.5 s at 876f93d. That check, with 22 faults on 16
machines and eight runs on one, found no new bug. Nor did a shorter one on 16 machines at febc250, after the last fix to
the Rust client.

No run has shown a wrong digest, or a halved or doubled batch. [journal/promises.md](promises.md) has all the
times.

## The checker's own mistakes

- When the last fault caused no stall, the producers were stopped before they had sent anything more, and a sound
  cluster was reported as never recovering. They now go on until a new batch is acknowledged. The check did not change.
- Two paused nodes once died of SIGHUP. The shell that had started the checker in the background had exited, and the
  kernel hangs up on an orphaned process group with stopped members. Use `setsid` for that.
- Two clusters that started together once chose the same free ports. Ports are now locked before they are used.
- One run of the test failed because the machine's own disk was full, and the record could not be written.
- On 16 machines the checker kept one core busy, so its times are, if anything, a little long.
- One run reported 37 wrong replies from the feed. The `identity` load had drawn a random id, 1908378551891, in the
  range that we took for our own, and we judged its rows by our graph. Under load, a row now counts only if it names an
  account that one of our batches names. The same record then showed no wrong reply.
- We saw repairs of a few megabytes take 53 to 58 s, and blamed a pace set for each fragment. Repair was made wider, and
  the figure stayed: half of them take 2 s, and the rest nearly a minute. Our next guess, untested, is that harmed
  fragments which no descriptor names are counted until they are swept.

## A test that demanded too much

After 47c518e, `damage-log` flipped bits in `v0`, a list of tables that `fjall` had outgrown. The node noticed, read its
log back and carried on, and the test complained that it had not stopped. We could have made it stop at any unexplained
change. But `fjall` deletes and finishes files in its own time, so sound nodes would stop too. The documents had always
said what it does, so we replaced the test.

Our replacement was weaker than we thought. A review found that it started the 30 s late, and took a log that had
vanished for a sound one. With both mended, it fails on each of those.
