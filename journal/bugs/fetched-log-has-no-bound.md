# A fetched log came in one message of any size

**Fixed.**

**How it showed.** By reading, and then in a story: a peer that lacked 32 MiB of entries was sent them all at once. The
host copies each answer, and up to half the cluster may ask one node together. A snapshot was copied for each, too.

**The fix.** An answer is no longer than a leader's append, and the asker calls for the next part as soon as it has
taken one. A snapshot is shared, as a leader's is.

**Why it is safe.** A node takes a fetched log only if that leaves its own better, which a part may not. So an answer
stops short only among entries that have committed. Those replace nothing that could ever commit. The last part has
all the uncommitted entries, of which there are at most a few for each term, and is judged as before.

**The test** is `a_long_log_is_fetched_a_little_at_a_time_and_as_soon`, in the ledger's `peers_ahead.rs`.

**A second reading** found that a part said who wrote the end of the whole log. If the asker had heard of a false entry
of an earlier leader, it then took the sender for that leader, refused the part for ever, and elected nobody. A part now
names an author only if it reaches the log's last term. The test is
`a_part_of_a_log_is_not_refused_for_false_entries_of_an_earlier_leader`.

**The cost.** A round trip for each MiB. Two fields of the message changed places.
