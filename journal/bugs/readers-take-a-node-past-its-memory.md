# Readers of pages and feeds take a node past its memory

**Fixed.**

An independent test of tokens and limits took a node of 1 GiB to 1,600 MiB with pages, 1,140 with feeds and 1,289 with
checks.

**Cause.** Pages counted against no limit, and the other limits ignored the budget.

**Fix.** A read takes room before it asks the workers, every long reply is counted, and the limits are shares of the
budget. The same runs now reach 302, 536 and 647 MiB. Feeds and checks have no test of their own.

**Test.** `test_pages_that_nobody_reads_take_a_share_of_the_memory`.

**Cost.** Small nodes serve fewer readers at once.
