# A wrong name in a certificate took two minutes to be reported

**Fixed.**

In an independent test, `ring` waited for 120 s in silence when the certificate lacked the name in `--to`.

**Cause.** The Rust client took every failure to connect for a node that might come back.

**Fix.** A client that has never reached its cluster gives up once every address has failed in this way. One that has
reached it goes on waiting, so that a wrong certificate which is soon mended stops no running producer.

**Cost.** A program that starts while all its nodes have such certificates fails at once, with `BadOptions`. It still
waits if one of its nodes is down, since that one may have the right name.

**Test.** `a_name_that_no_certificate_has_is_reported_without_waiting`.
