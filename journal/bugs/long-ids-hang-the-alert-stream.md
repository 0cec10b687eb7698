# Many long ids hang the stream of alerts

**Fixed.**

An independent test of reads flagged 1,750 rings of 1,000 ids of 250 bytes. The stream never got past that epoch.

**Cause.** A page was bounded by its count of ids, as if each took 8 bytes, so its texts outgrew the node's room for
replies.

**Fix.** A page of text ids ends at about 65,000 ids. A page that has a `next` also holds its epoch, unless that is
among the latest 20.

**Test.** `test_a_page_of_alerts_with_long_ids_has_a_bounded_size`, `test_old_alerts_are_kept_between_their_pages`.

**Cost.** Such epochs have more pages.
