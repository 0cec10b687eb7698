# `check --json FILE | head -1` succeeded on a wrong digest

**Fixed.**

**How it showed.** As in the title. `replay … | head -1` likewise exited with 0, with most of its file unsent.

**Cause.** Any error with a broken pipe among its causes ended any command as a success.

**Fix.** `exit` forgives nothing. A closed pipe is forgiven only around work that does nothing but print
(`unless_reader_left`). So `watch`, `status` and `generate` stop, and `check`, `bench`, `replay` and `demo` go on unread
to their true verdict.

**Tests.** `a_command_whose_reader_has_left_succeeds_only_once_its_work_is_done`, and a line in the test of `check`, in
`program/tests/commands/main.rs`.

**Cost.** `head` no longer cuts those four short. A job's own command that only prints must now call
`unless_reader_left` itself.
