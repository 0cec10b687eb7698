# No leader was elected after one death while the cluster grew

**Fixed.**

**How it showed.** Three nodes were growing to four. The leader died when its last entry had reached only the new node,
and its word that the joint stage had committed only the old ones.

**The cause.** The old nodes needed the new one's vote, which it refused since its log was longer. It did not stand
itself, since it took itself for a node with no vote, and only a voter told a candidate of commits.

**The fix.** A node that stands also tells every node that was ever added of its latest commit. That does not wait for a
refusal, since a node that may not vote for a log sends none.

**The tests.** `a_leader_that_dies_as_the_joint_stage_commits_is_replaced`, in the ledger's `resizing.rs`. The test
after it kills the leader at each stage of four kinds of change, with its last words heard by nodes drawn at random.

**The cost.** One more small message to each added node, at each attempt at an election.
