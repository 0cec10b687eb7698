# After two digests differ, the cluster contradicts itself

**Fixed.**

A job that read the clock was replayed. The announced epoch's feed changed, and after a restart the epoch was announced
again with another digest. The same could happen between two replicas, or with other code under `--build`. And an
upgrade could pass its trial on no epochs.

[Announcements are now in the ledger](honest-force-contradicts-an-announcement.md). Every member compares each epoch
with that record, and serves and saves only what agrees. A difference halts the job at once. An upgrade with nothing to
compare is refused, unless nothing has ever been announced.

No build can reproduce such a record, so `change-job` no longer needs the old build to. The new one then replays from
the last checkpoint and announces from the next epoch. If it differs on the way, the earlier feed gets `410`. We had its
digests go on from the record, and not from its own replay, so that they stay the sum of the feeds that clients were
given.

The tests are in `tidewater/tests/builds/replays.rs`. The simulator has a release whose output differs in every run, and
catches the planted bug `unchecked-replay`.

It costs the look-ups of the epochs that a halted job cannot reproduce, which get `503`. Runs are compared by digest
alone, so a look-up that shows more than the output is not checked.
