# `add-node` was accepted just after a member had crashed

**Fixed.**

An independent check found it, and a later one showed a fork: one machine that was then put back to a snapshot formed a
rival cluster with the crashed node.

**Cause.** A growth was judged by who was reachable, and a dead node counts as that for a second or more.

**Fix.** The node that is asked first commits a new entry. It waits until the log records that enough members have
stored it, or they have become unreachable. A slow member may never be recorded, so after twice the failure timeout it
goes by reachability, which is fresh by then. A crash in the milliseconds between that and the change is still missed.

**Cost.** `add-node` takes a moment longer, and at most twice the failure timeout.

**Tests.** `test_add_node_is_refused_just_after_a_member_has_crashed`.
