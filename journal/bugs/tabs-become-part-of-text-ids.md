# `load` read a tab-separated list as one column

**Fixed.**

**How it showed.** An independent test of the clients loaded a list of accounts that pandas had saved with tabs. With
text ids, the index and its tab became part of each flagged account.

**The cause.** The comma was tried first, and tabs are trimmed from a name, so the one name that resulted was `account`.

**The fix.** The tab is tried first. `load` also refuses padded text under a padded name, as in `from | to`.

**Its cost.** Such a list gets another id, so one that was loaded before counts as new.

**Not chosen.** Trimming padded fields would change the ids of padded files of numbers, which were loaded rightly.

**Tests.** `test_tabs_and_padding_do_not_become_part_of_text_ids`.
