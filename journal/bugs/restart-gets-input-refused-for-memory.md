# One node's restart got all input refused for memory

**Fixed.** A node tells the others only what it has measured.

**How it showed.** Six nodes of 1 GiB used 124 MiB each. When one restarted, all refused input for a second, on a
forecast of 1,026 MiB.

**Cause.** A node that has not caught up prices the input since the checkpoint at 64 times its size. It sent that guess
in its heartbeat, and the leader goes by the highest forecast.

**Fix.** Such a node sends no forecast, and goes by the room that the others report. It uses its guess only while no
node has a measurement, as after all have restarted.

**Test.** The story `a_restarted_node_believes_those_that_have_computed_the_input`.
