# A flood of changes to one link waited for the close

**Fixed.** Only different links make an account hot.

**How it showed.** `one-pair` took 36 ms at the median, where the last release took 12.

**Cause.** Deputies hold a flooding account's ends until it has been spread, which is after the close. All of one link's
ends went to one deputy, which held all but the first 4,096. But no spreading can divide a link, so one worker then
applied them all. An owner did the same from 32,768 on.

**Fix.** Both now count each link in their sample once.

**Test.** `a_flood_of_changes_to_one_link_does_not_wait_for_the_close`.
