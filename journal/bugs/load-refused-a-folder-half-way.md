# `load` refused a folder of over 2,000 files half-way

**Fixed.**

**How it showed.** An independent test of the fix for [large folders](load-refused-a-folder-of-35000-files.md) loaded
2,002 parts with `--new`. The first and the last had different payments of the same pairs. After 2,000 parts, `load`
failed with "nothing was sent", and so did each repeat.

**Cause.** A file of the command counted as another load's once it had rows sent. That was true only while every file
was recorded before the first was sent.

**Fix.** The search for rivals never takes the command's own files for another load's. Nor do the first checks, if the
load is resumed and has several groups. Its files are then compared as those of one command are.

**Tests.** `test_a_load_of_many_files_does_not_take_its_first_for_another_load`.
