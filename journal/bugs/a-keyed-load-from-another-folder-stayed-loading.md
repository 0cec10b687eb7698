# A keyed load that was repeated from another folder left its mark

**Fixed.**

**How it showed.** An independent test of the clients killed `load --key`, and ran it again in another folder. That
succeeded, but every later epoch said `loading`.

**Cause.** Each run has a new era and so a new id. The old mark was known only by its absolute path.

**Fix.** Such a mark is named after the source and the file's bytes. `--replace` also ends every unfinished load of its
source.

**Cost.** The file is read once more, to hash it.

**Tests.** `test_a_failed_keyed_load_is_finished_from_any_folder`.
