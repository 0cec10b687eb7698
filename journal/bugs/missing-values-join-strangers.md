# Missing values and rounded numbers joined strangers

**Fixed.**

**How it showed.** With text ids, `\N`, `NULL` and `7.10023E+15` became accounts. Flagging one customer gave an alert
for all who lacked a device.

**The cause.** Any text passed for an id. Separately, customer 2 and device 2 became one account, since `load` could not
add a kind.

**The fix.** [One judge](../meaning.md) refuses such ids unless the user vouches for them. `load --kinds` gives a column
its kind.

**Tests.** `test_no_reader_takes_a_missing_value_or_a_rounded_number_for_an_id` and
`test_two_kinds_of_id_with_the_same_numbers_stay_apart`.

**A find by its tester.** PHP writes a missing value as `false`, which became an id in JSON events. A truth value is now
in doubt too.
