# A read forgot live holders during an election

**Fixed.** In virtual time, 250 machines of one core lost 124, and then their new leader as well, in the middle of the
restore. Nothing was announced in the next 100 s.

Under that load, many fetches were reported lost. A read puts such holders back among its candidates if they are up,
and it dropped the rest. While there is no leader, no node is known to be up, so it dropped them all. It then lacked one
to three fragments, and tried each of the 124 dead holders in turn before its next round.

A holder that is not known to be up now stays on the list until it is. The test is
`a_holder_whose_answer_was_lost_in_an_election_is_asked_before_all_the_dead_ones_are`.
