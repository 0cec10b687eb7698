# A snapshot that a change had passed removed nothing, in silence

**Fixed.**

**How it showed.** A later change was read before all of a snapshot's rows. The snapshot then sent no floor, and the
rows that it lacked stayed.

**Cause.** That change stands below the snapshot, so a floor would remove it. One at the snapshot's place in the log
would remove a transaction that was open during it.

**Fix.** If the topic had earlier rows, the connector stops at the snapshot's last row, and asks for another.

**Tests.** `a_snapshot_that_a_later_change_has_passed_stops_the_connector_if_it_had_rows_to_remove`,
`test_a_snapshot_that_cannot_remove_what_it_lacks_stops_the_connector`.
