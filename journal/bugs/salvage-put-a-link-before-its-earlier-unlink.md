# A salvage without the checkpoint put a link before an earlier unlink

**Fixed.**

An independent test of operations unlinked a pair, linked it again after a checkpoint, and lost that checkpoint. After
the runbook's steps the link was gone, and the report listed nothing as missing.

**Cause.** The link was kept in epoch 0, and the earlier input was loaded after it. The salvage looked for ordered rows
only after the checkpoint.

**Fix.** Nothing tells what a lost checkpoint was made of. So if the job has an ordered input, every batch is reported
as missing, unless the operator declares with `--keep-out-of-order` that no earlier row undoes them.

**Cost.** The rings job needs that option to keep anything without its checkpoint.

**Tests.** `test_without_the_checkpoint_epochs_say_loading_and_no_clearing_comes_before_its_flag`.
