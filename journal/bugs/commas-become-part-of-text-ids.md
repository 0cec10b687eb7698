# Commas in a list of one column became part of its ids

**Fixed.**

**How it showed.** An independent test of the clients loaded a list in which a comma ended each row. With text ids, it
flagged `ann,` and not `ann`.

**The cause.** [The fix for tabs](tabs-become-part-of-text-ids.md) tried the tab first, and a header of one name fits
any separator. Release b7f5093d read commas rightly, but swallowed the other three.

**The fix.** Such a header means commas again. Under it, `load` refuses text with a tab, a semicolon or a last bar.

**Not chosen.** Refusing every bar would refuse common ids such as `auth0|7`.

**Tests.** `test_no_separator_becomes_part_of_an_id_under_a_header_of_one_name`.
