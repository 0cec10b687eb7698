# Labels wrapped on a crowded shard, and wrong rings were announced

**Fixed.** Release 0.6 had it. An independent test of the rings job's algorithm found it, by reading and then on a real
node.

**How it showed.** A million new accounts came to one shard of 512, and the next epoch moved each to an old account.
That epoch was announced with a wrong digest, and the job then halted for good. With 124 workers and 4.2M accounts
nothing halted, and 500 look-ups of 500 were wrong.

**Cause.** A label was `port * workers + worker` in 32 bits, and a release build wrapped. A class has one port in 19,
and trees beside a heavy neighbour all wish for one class. So 441,505 open trees on one shard were enough, and two trees
then shared a label.

**Fix.** A label is a port and a worker, each with a type of its own, and only its stored form is a product.
[A label that does not fit lies apart](../wide-labels.md), so format 19 opens as it is. A shard whose ports are mostly
free gives out those of other classes before it makes more. A release now asserts that no two trees have one port, that
a tree gives back its own, that a verdict reaches its label's worker, and that no edge goes before it has come. Each
halts the job before the epoch is announced.

**A state that has wrapped is refused.** On a real node that 0.6 had taken there, `upgrade` was undone with a message
that names the cause, and 0.6 then exported all 2,402,000 links for a new cluster. But `node --upgrade` has no trial if
a checkpoint covers every epoch. The format then rose before the job halted, which is
[fixed too](an-untried-build-ended-the-way-back.md). We first tried to let the halted job export, by refusing later.
That did not help, since a new build answered for no earlier epoch.

**Tests.** The three in `tests/algorithm/labels.rs`. `Limits::tiny` now draws how many ports are narrow, so the random
tests and the audit take the wide paths too. `labels_wrap_on_a_crowded_shard.py` is the case at its real size.
