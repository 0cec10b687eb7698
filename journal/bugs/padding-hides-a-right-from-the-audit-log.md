# Padding hides a right from the audit log

**Fixed.**

An independent test of tokens and limits added an administrator whose entry lacked that right.

**Cause.** Entries are cut at 500 bytes.

**Fix.** The body is logged with sorted fields and no repeated items.

**Test.** `test_no_padding_hides_a_right_from_the_audit_log_and_a_huge_body_gets_a_problem`.

**Cost.** The body is parsed twice.
