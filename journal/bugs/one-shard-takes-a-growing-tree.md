# One shard takes much of a growing tree

**Partly fixed.** An independent test of release 0.6 found it. No answer is wrong, and no node died.

**How it showed.** 2,000 accounts on one shard each gained hundreds of new ones. Seven nodes of 320 MiB refused input
after 650,000 to 700,000 of those, and took over 1.4M if the 2,000 were spread.

**Cause.** A link lies at the home of its key, even on a crowded shard, and half of these links had the parent as their
key. No parent had enough links to be a hub.

**Fix.** A shard with twice the mean size, and 32,768 vertices more, is *overfull*. There an account becomes a hub at 32
links, so its later ones lie with their far ends. The nodes then stayed within 115 to 136 MiB.

**What is left.** That cluster then refused after 1,050,000. With the forecast of the same release it took 1.3M in one
run, and all 1.4M in two. Shards hear of their sizes only between epochs, so one epoch can still put any number of new
accounts on one shard. So can parents that each have under 32 links there.

**Tests.** `a_tree_that_grows_under_many_parents_does_not_fill_one_worker`, and for what is left
`open/a_tree_of_new_accounts_fills_one_node.py`.
