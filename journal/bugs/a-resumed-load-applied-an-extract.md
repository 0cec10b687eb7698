# A resumed load applied an extract that had joined its folder

**Fixed.**

**How it showed.** An independent test of the fix for [small extracts](load-applies-a-small-extract-again.md) killed a
folder's load, and put 50 of its file's rows beside that. The same command succeeded, and those rows counted twice.
Release 0.6 refused it.

**Cause.** So that a load could always go on, one that found its own marks did not compare its files with each other,
nor with their own records. A file that the first run never saw thus met neither check.

**Fix.** A command's files are always compared, unless it has `--new`. A load records a whole group before it sends any
of it, so in a load of one group a file with rows sent also counts as loaded for any file that has no record.

**Cost.** A load that 0.6 left while it recorded its files may need `--new`, as it would if it began today.

**What is left.** A resumed load does not ask whether a new file may be a part of a forgotten one, since it may have
forgotten its own.

**Tests.** `test_a_resumed_load_refuses_an_extract_that_has_joined_its_folder`.
