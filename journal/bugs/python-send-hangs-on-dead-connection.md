# `send` waited for hours on a dead connection, while its node was busy for others

**Fixed.**

**How it showed.** A firewall forgot one connection after its request had arrived. Python's `send` had not returned
after 150 s, with a `stall_timeout` of 20 s and three sound nodes.

**Cause.** `Tidewater-Busy` on a probe counted as progress, though it speaks of anybody's batches, and the kernel's
keep-alive was left at two hours. The Rust client has short keep-alives, but waited for ever in the same way behind a
proxy that keeps its end open.

**Fix.** In both clients, input that has had no reply for a whole stall timeout, and at least 20 s, is sent again on a
new connection, and then after twice as long each time. Python also has the kernel end a connection that has been dead
for 30 s.

**Tests.** `a_batch_on_a_dead_connection_is_sent_again_…`, in `client/tests/failover.rs` and in
`acceptance/test_python_overload.py`. `acceptance/test_python_lost_replies.py` has the case on real nodes.

**Cost.** A batch that truly takes over two minutes is uploaded again: twice in the first six.
