# Two administrators revoked each other, and left none

**Fixed.**

**How it showed.** An independent test of tokens and limits had two administrators' tokens revoke each other at once.
Both requests succeeded.

**Cause.** A token was checked when its request arrived, and not when that took effect. A token that was being revoked
could likewise still add another.

**Fix.** From format 17, the command that adds or revokes a token names the one that asked. The ledger refuses it if
that one has been revoked by then.

**Cost.** 32 bytes in each such command.

**Test.** `of_two_tokens_that_revoke_each_other_at_once_one_stays`.
