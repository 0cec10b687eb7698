# The console downloads the previous ring's evidence

**Fixed.**

An independent test of the console clicked during a slow look-up, and got the ring before. An address copied after a
search showed a colleague a later epoch, and the lists of rings named no epoch.

**Cause.** The panel was replaced only when a look-up ended, and the epoch that was read was never written down.

**Fix.** A look-up clears the panel first, and puts its epoch in the address. Files are named after the ring and the
epoch, and lists name their epoch.

**Test.** `test_no_ring_stays_during_a_look_up_and_the_address_names_what_is_shown`.

**Cost.** A reload shows the same epoch, and a link leads to the latest.
