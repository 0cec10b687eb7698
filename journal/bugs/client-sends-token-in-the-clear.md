# A token without `--ca` was sent in the clear

**Fixed.**

**How it showed.** Both clients chose TLS by whether they had a CA, and sent the token either way, at every attempt.

**Fix.** No node wants a token without TLS, so making such a client is an error, and nothing is sent. The Rust client
also follows no redirect from TLS to plain HTTP. Commands that take their credentials from a `DIR` no longer look at
`$TIDEWATER_TOKEN`.

**Tests.** `a_client_gets_only_what_its_token_allows` now requires that error, and so does Python's
`test_credentials_are_needed_and_work`.

**Cost.** With `$TIDEWATER_TOKEN` set, `status` and the like refuse a cluster without TLS until it is unset or empty. A
token cannot be sent through a plain local proxy that adds the TLS.
