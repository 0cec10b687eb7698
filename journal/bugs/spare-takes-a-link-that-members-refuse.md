# A spare, or a node that is recovering, takes a link that the members refuse

**Fixed.**

**Found by** reading [the reserves](../reserving-for-the-stages.md).

**How it showed.** Three nodes of 512 MiB had two workers, and a flagged hub of 1.2M links at its limit. The members
refused one more link. The producer moved on, as our clients do, and the spare took it. The members were then killed at
every replay.

An independent test of the core found the same with a flag. A node refused it, took it 0.3 s after a restart, and was
killed when its sightings lapsed.

**Cause.** A spare goes by the room that the members report, which was for rows that they had read. A node that was
recovering asked workers that had no state yet.

**Fix.** One rule covers every node that cannot price a batch. It takes only as many bytes as were last found to fit,
whatever their rows say. Members find that by asking the job what so many *unread* bytes could do, and report it as
their room. A node that has heard of none takes no rows, unless the state is tiny for the memory. A batch that has been
applied is acknowledged again in any case.

**A second flaw** showed then. A row that a recovering node refused still had it keep room for the worst until the epoch
closed, and so refuse harmless rows. Only acknowledged rows do that now.

**Cost.** Spares refuse sooner than members, and refuse everything
while a hub that is too costly to cut is near it. After all nodes restart, input gets `429` until the workers have
recovered. The `429` says to try a node with workers, or to wait.

For the main job, which has no limit, flag or sighting, unread bytes add only the price of a flag. By arithmetic, at 2M
changes an epoch, that is at most 2.4 GB for a replica, however many bytes they are. One second of that input reserves 6
GB until it is computed. So a spare's room is less by 0.4 s of input at most. We have not measured that at full scale.

A member finds the room ten times a second, and asks each worker from two to about ten times. One worker's answer took
90 ns with no limit, and 18 µs with one and a thousand different degrees. With 32 workers that is up to 0.03 and 6 ms
each time.

**Test.** `unread_batches_reserve_as_much_as_the_flags_or_sightings_that_they_may_hold`,
`a_spare_takes_only_as_much_as_fits_whatever_its_rows_say` and the two stories after it,
`a_harmful_row_that_is_refused_during_a_recovery_leaves_room_for_others_afterwards`,
`unread_batches_reserve_only_for_the_accounts_that_they_could_take_across_a_limit`, and
`reproductions/fixed/a_node_that_cannot_price_a_link_takes_it.py`.
