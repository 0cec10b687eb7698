# Tiny but costly epochs outrun the limit on unsaved work

**Partly fixed:** for the inputs that a job declares as reworking, such as `ignored` and `hub_limits`.

**Found by** an independent test of the core, as a lead.

**How it showed.** Each epoch had one row, which cut an account of 400,000 links or brought it back. In half a second 19 of
them closed, and a failure had to wait for them all.

**Cause.** An epoch counts by its bytes until it has been timed. Only the limit of 20 closed epochs held them back.

**Fix.** A batch of a reworking input is refused while three closed epochs with such rows wait to be computed.

**Cost.** A producer that sends such rows in every epoch can be only three epochs ahead of the workers.

**Tests.** `only_three_epochs_that_may_rework_the_state_wait_to_be_timed`, and `scripts/repeated-faults.py NODES:hub=LINKS`,
which builds this backlog and then kills or freezes the largest minority, with the leader.

TABLE

**Still open.** A row of any other input can be costly too, such as a link that takes an account over its limit. So can
rows that are pinned to later epochs, which then close all at once. One bound for all inputs would stop acknowledgements
3 s into every recovery, where they now go on for 20 epochs. We did not build that.
`known_bug_tiny_costly_epochs_of_an_ordinary_input_outrun_the_limit`
