# A list of 300 ignored accounts was refused for good

**Fixed.**

**Found by** an independent test under load.

**Cause.** Every worker read the batch on offer each time that it was asked, so only short batches were read. The rows
of a longer one were priced as the busiest accounts.

**Fix.** A batch is read once, and all workers share that reading. So every row is priced by the account that it names.

**Test.** `a_long_list_of_marks_is_priced_by_the_accounts_that_it_names`.
