# In a long stall, an unknown outcome can never be settled

**Fixed.**

A saved batch whose reply was lost got `429` on every resend, since admission came first. Meanwhile closes aged its id,
so in the end it got `410`.

- A node looks the id up before admission. If it is applied, the node reads the body, compares its hash and answers,
  with no need of room or of a commit. `/v1/admission` knows this too, as both clients now name the batch.
- Ids age by [the ledger's announcements](honest-force-contradicts-an-announcement.md), just as feeds do. So neither
  a stall nor the backlog that ends it makes them older.
- At the cap of a million ids, only announced epochs are forgotten early. Otherwise input is refused.

The tests are `an_id_does_not_age_in_a_stall_nor_by_the_backlog_that_ends_it`,
`remembered_ids_and_waiting_input_are_bounded` and `a_long_backlog_can_be_read_once_it_is_announced…`.

It costs every batch one more question to the control thread, and a field in the ledger's state.
