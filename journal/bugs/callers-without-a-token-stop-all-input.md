# A caller with no token has the whole cluster refuse input

**Fixed.**

2,040 unfinished request heads of 120 KB took over 500 MiB, and the forecast took that for the job's growth.

**Cause.** Strangers' connections were bounded in number only, and by the same number on a node of any size.

**Fix.** They share 1/64 of the memory budget. Each counts for what its buffers may have grown to, judged by the bytes
that its socket has carried either way, so heads, bodies, TLS greetings and unread replies all count. The usual eviction
makes room. Handshakes on the peers' port have as much again. A smaller buffer for all would have slowed uploads.

**Test.** `strangers_who_never_finish_what_they_say_take_little_of_a_nodes_memory`.

**Cost.** A small node holds fewer connections that have yet to make a request: about 340 with 512 MiB, and 1,360 with 2
GiB. What strangers do take still counts in the forecast, so a cluster that is nearly full refuses input a little
sooner.
