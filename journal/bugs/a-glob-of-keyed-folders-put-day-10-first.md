# A shell's list of keyed folders put `day=10` before `day=9`

**Fixed.**

**How it showed.** An independent test of [the fix for one folder](a-keyed-folder-put-day-10-before-day-9.md) loaded
`cards/*`. It succeeded, and kept a link that day 10 had deleted.

**Cause.** Each named folder was judged by itself.

**Fix.** Each run of files that is in the order of its text is judged as one, however it was named. The refusal now
advises naming them from the oldest on, since loading the older one first did not end it.

**Test.** `test_keyed_files_are_refused_if_their_numbers_and_their_letters_disagree_about_a_key`.
