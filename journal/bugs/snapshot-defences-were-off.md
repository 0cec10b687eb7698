# Two defences against a resumed machine were off

**Fixed.** The systemd unit shows the node its VMClock device, and a paused node drops the bytes that waited for it.

Both were found by reading. Either let [a resumed leader](resumed-leader-acknowledges-two-histories.md) acknowledge a
second history, though a trace of the snapshot was there to be seen.

**The device.** The unit had `PrivateDevices=yes`, which hides `/dev/vmclock0`, and a node took any failure to open the
device to mean that there was none. The unit now has `DevicePolicy=closed`, allows that one device, and makes it
readable before the node starts. We did not bind the device into a private `/dev`, because a mistake there would look
like a machine without one. A node now refuses to start if the device exists and cannot be read, and says what to run. A
device that can be read and has no counter is still accepted, since some hypervisors use it only for the time.

A cluster whose addresses are all loopback starts anyway. A snapshot of its machine puts back every node at once, which
is outside the promises, and `demo` must work for a user who is not root.

**The pause.** A connection's task read its socket before it looked at its timer. So a follower that woke from a pause
of any length took the waiting bytes as a sign of life, and never hung up. It now applies the same limit on silence
before it delivers them. That costs no connection to a running peer, which has heard nothing for as long and hangs up
too.

**The tests** are `a_device_that_cannot_be_read_stops_a_node_…`, `the_systemd_unit_lets_the_node_read_the_device` and
`a_node_that_wakes_from_a_long_pause_takes_none_of_the_bytes_that_waited`. Files stand in for the device. The unit has
not been run, for lack of a machine booted with systemd.
