# Recovery on 250 small machines takes 84 s

**Fixed.** That is in tests, and not yet on real machines. On 250 machines of one core at scale 0.25, losing 124 delayed
announcements by 84 s, and they then fell further behind.

**Cause.** There were two.

- The replica that saved needed about 1.3 s for each epoch. The other one kept up, so no input was held back, and 44
  epochs were unsaved at the fault. Replaying them took about 38 s.
- Input then waited for a hurried save, in which the 126 survivors had to send each byte 63 times. It never ended. It
  also slowed the job, and the backlog had it hurried again.

**Fix.** Both changes apply only above 128 nodes. While the saver of an increment is behind, every unsaved epoch counts
towards the bound on the replay, so input goes no faster than it can be saved. And a save that too few nodes could not
finish in time is neither hurried nor waited for, and yields to any backlog.

**Tests.** `on_a_grid_input_does_not_outrun_the_replica_that_saves` and
`a_bare_majority_on_a_grid_does_not_idle_for_a_save_that_cannot_end_in_time`
