# `load` waited for ever for a close that only it would make

**Fixed.**

**How it showed.** An independent test of recovery found it. 4M links into three nodes of 512 MiB were still waiting
after 100 s, with 122 MiB in use.

**The cause.** An open epoch is reserved more memory than a closed one, and `load` closed only after a number of rows.

**The fix.** When a batch has waited for 10 s and the cluster is refusing input, `load` closes the open epoch, once for
that batch. The same load then took 30 s.

**Its cost.** A long refusal for another reason also adds an epoch.

**Tests.** `test_a_load_that_is_refused_until_its_epoch_closes_closes_it`.
