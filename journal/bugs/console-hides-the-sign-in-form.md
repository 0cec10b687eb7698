# An unsuitable token leaves the console without its form

**Fixed.**

An independent test of the console signed in with a token that may only send, and with one in curly quotes.

**Cause.** Only `401` brought the form back.

**Fix.** Any refusal does, with its reason. One can sign out, and the link to the metrics carries the token.

**Test.** `test_an_unsuitable_token_is_explained_and_asked_for_again`.
