# Split votes made a sound node unready

**Fixed.**

**How it showed.** In one of 10,000 simulated runs, the leader's disk was replaced, the other nodes split their votes
twice, and `/readyz` was `503` on a node to which nothing had been done.

**The cause.** A node without a leader stayed ready for five election timeouts, but no number bounds a run of split
votes.

**The fix.** Each new term begins that wait again, if it has not run out. A term begins only once a majority has granted
a pre-vote, so a node that is cut off sees none.

**The test** is the cluster's story `a_node_stays_ready_through_any_number_of_split_votes_…`.

**What it cost.** A node that is cut off during an election is ready until five timeouts after the last term began.
