# After a mass failure, a few slow spares relay every checkpoint

**Fixed.** With 124 of 250 machines frozen, some spares were 99% busy with fragments while the members waited.

**Cause.** Spares relayed all bulk however few were left, and a dead one's share went to the next.

**Fix.** Where under half of a column is live spares, all of its live nodes take their turn.

**Test.** `the_few_spares_that_survive_a_mass_failure_do_not_relay_all_of_the_bulk`
