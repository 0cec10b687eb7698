# One `pending` case made `load` flag the cleared accounts

**Fixed.**

**How it showed.** An independent test of the clients found it. A `status` of `confirmed` and `cleared` was refused, but
not with one `pending` among them. Nor were `0.00`, a struct's field, or a `sum` below zero under `--key`.

**Cause.** One unknown word dropped a column from doubt.

**Fix.** For flags, one word such as `cleared` or `false` counts, whatever else its column holds. A 0 counts beside a 1
and up to three other words. A struct's fields are columns, and `--key` refuses a `sum`.

**Not chosen.** To give no default beside any unnamed column would refuse the manual's own list of fraudsters, which has
a `reason`.

**A regression.** The first fix let any `-` or letter count beside other words, and so refused a `channel` of `web`,
`app` and `-`. An independent test of the fix found that.

**Test.** `test_a_verdict_that_is_pending_does_not_hide_those_that_clear_an_account`.
