# CSV with quoted names was refused unless its separator was a comma

**Fixed.**

**How it showed.** An independent test of the clients found it. `"from";"to";"delta"` was refused, and its sound quotes
blamed.

**The cause.** The comma is tried first, and its error ended the search.

**The fix.** Every separator is tried. The quotes are blamed only if none splits the header.

**Tests.** `csv_as_people_save_it_gives_the_clean_files_records`, `test_every_way_in_gives_one_digest_or_a_refusal`.
