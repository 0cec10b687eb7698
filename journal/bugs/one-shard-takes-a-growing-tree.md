# One shard takes much of a growing tree

**Partly fixed.** An independent test of release 0.6 found it. No answer is wrong, and no node died.

**How it showed.** 2,000 accounts on one shard each gained hundreds of new ones. Seven nodes of 320 MiB refused input
after 650,000 to 700,000 of those, and took over 1.4M if the 2,000 were spread.

**Cause.** A link lies at the home of its key, even on a crowded shard, and half of these links had the parent as their
key. No parent had enough links to be a hub.

**Fix.** A shard with twice the mean size, and 32,768 vertices more, is *overfull*. There an account becomes a hub at 32
links, so its later ones lie with their far ends. The nodes then stayed within 115 to 136 MiB.

**A second fix.** That cluster still refused after 1,050,000 in some runs. An account was looked at only when its links
reached a power of two, so one with 33 stayed as it was until it had 64. An overfull shard now looks at each new link,
and is overfull from one and a half times the mean. These are the largest shard's final sizes, in percent of the mean,
on 12 workers:

| Old pairs | Parents | New accounts | Before | Each link | A half over | Both |
|--:|--:|---|--:|--:|--:|--:|
| 20,000 | 100 | 25 epochs of 1,000 | 249 | 180 | 143 | 121 |
| 10,000 | 100 | 20 of 1,000 | 224 | 159 | 139 | 139 |
| 10,000 | 100 | 10 of 2,500 | 208 | 194 | 208 | 194 |
| 5,000 | 1,000 | 10 of 5,000 | 461 | 461 | 462 | 462 |
| 5,000 | 100 | 1 of 50,000 | 933 | 933 | 933 | 933 |

The lock-step counts of eight shapes at scale 0.005 are the same with either threshold. The script is a poor judge,
since it also passed before in one run of two.

**What is left.** The last two rows. Shards hear of their sizes only between epochs, so one epoch can still put any
number of new accounts on one shard. So can parents that each have under 32 links there. To make hubs of those would put
them all on every worker's list.

**Tests.** `a_tree_that_grows_under_many_parents_does_not_fill_one_worker`,
`a_tree_that_grows_slowly_leaves_no_shard_with_much_more_than_the_others`, and
`reproductions/fixed/a_tree_of_new_accounts_fills_one_node.py`. For what is left,
`known_bug_a_tree_that_grows_in_one_epoch_fills_one_shard`.
