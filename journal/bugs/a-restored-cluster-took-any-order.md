# A restored cluster took resent batches in any order

**Partly fixed.**

**How it showed.** An independent test of backups resent an unlink before the link that it had followed. The pair was
linked again, and every request succeeded. A salvage did the same with batches that it had never heard of.

**Cause.** Nothing in an unpinned batch says where it stood. An unlink and then a link are the right resending of one
history, and the wrong resending of another.

**Fix.** Pinned batches do say so: they give the old result in any order, and a late one is refused. So a restore or a
salvage leaves a bookmark, and while that exists a row that can lose to another is taken only if it and all its rivals
are pinned. The job's ranks say which rows those are. The bookmark records which kind came first, so two nodes cannot
each take one. `trust-order` deletes it.

To refuse every unpinned batch would be simpler. It would also stop a cluster that takes only links, sightings or keyed
rows, whose order does not matter. The connector and `load` are not exempt. Each keeps its own order, but neither knows
where another sender's rows stood among its own.

**What is left.** On a timer the old epochs cannot be named, so the command comes first, and is the operator's word for
the order. `test_known_bug_a_cluster_that_trusts_the_order_takes_batches_that_are_resent_in_another` has the two
histories.

**Cost.** After a restore or a salvage, unlinks, cleared marks and limits get `409` until they are pinned or the command
is run. Each batch looks for the bookmark as its id is looked up.

**Tests.** `test_pinned_batches_give_the_old_result_in_any_order_and_others_are_refused` and
`test_links_alone_need_no_epoch_but_then_no_unlink_can_be_placed_among_them`.
