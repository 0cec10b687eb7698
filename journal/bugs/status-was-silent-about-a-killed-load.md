# `status` was silent about a killed load

**Fixed.**

An independent test killed a `load`. Announcements said `loading`, and `status` said only that epochs were final.

**Cause.** The command never read the marks that loads leave.

**Fix.** It lists them, each with its file and with what to do. `status --json` is still the node's own reply, so a
program reads `loading` in the announcements.

**Cost.** One more request. A token that may not read bookmarks is not told.

**Test.** `status_names_a_load_that_is_unfinished`.
