# A member whose saves hang stopped input each time that it was taken back

**Fixed.**

**How it showed.** A second reader of the stories on unsaved work saw that one of them checked a single instant after
such a member had lost its workers. Run on, it showed the member taken back after 40 s, and input refused again.

**Cause.** Only a save can tell whether a member is mended, and each trial had the first one's patience of 20 s. By then
so much was unsaved that input had to wait.

**Fix.** A node remembers that it got stuck in a save, until it has stored its share of another. Meanwhile its idle
workers have 1 s to give a chunk, and its chunks have half the usual time to be stored.

**Tests.** `a_member_that_never_saves_loses_its_workers_and_input_goes_on` now allows no refusal from the end of the
first recovery until a minute after the member has been tried again. Two more stories now require that input resumes:
`steady_input_is_computed_before_its_close_however_long_a_save_takes`, which again checks all 80 epochs, and
`a_slow_replay_and_a_slow_save_do_not_add_up_to_30_s_without_a_new_epoch`. Those two hid no bug.

**Cost.** A mended member that is slow with one chunk of its first save stays out for up to five minutes more. The first
hang still costs a wait for input, of under 15 s in the story, and each trial still costs two short recoveries.
