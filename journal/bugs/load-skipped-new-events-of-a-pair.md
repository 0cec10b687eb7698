# `load` skipped new events that gave the same sightings as old ones

**Fixed.**

**How it showed.** An independent test of the clients loaded Monday's payment with no `--time`, unlinked its pair, and
loaded Tuesday's. That was "loaded already", and the pair stayed apart.

**Cause.** A file of events was known by its sightings alone.

**Fix.** With no `--time`, the id also covers the file's bytes and its folders. A record under the old id still counts,
so no earlier load is applied again.

**Cost.** Such a file is read once more, and a copy in another format is applied again.

**What failed.** An independent test of the fix had two such files in a folder. The error named only the old one, and
its advice then skipped the new one. It now names both.

**Tests.** `test_a_later_event_of_an_unlinked_pair_links_it_again_and_an_old_one_does_not` and
`test_events_that_release_0_6_recorded_are_still_known`.
