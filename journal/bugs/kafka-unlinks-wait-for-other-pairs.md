# Unlinks from Kafka waited for links that had no bearing on them

**Fixed.**

**How it showed.** An independent test of the Kafka connector unlinked 40 pairs in 8 s, and linked each again. One pair
passed in each epoch, and an unrelated link was 32 s late. One unlink with a timestamp an hour ahead stopped its
partition for as long as links kept coming. No release had these bugs.

**Cause.** An unlink waited for every link with an earlier timestamp, of any pair, and whenever it was written.

**Fix.** Both kinds of connector read ahead in the other's topic, and a row waits only for its own pair, or for records
that cannot be read yet. A row that has waited for half a second waits for nothing that is written after that.

**Test.** `test_pairs_that_are_linked_again_share_epochs` and
`test_an_unlink_from_the_future_waits_for_no_link_that_is_written_later`.

**Cost.** The connector of `unlinks` decodes the links that are not yet applied, and remembers up to a million of them.
