# An upgraded connector read a time that its old round had rejected

**Fixed.**

**How it showed.** An independent test stopped the connector of release ba899a21 just after a round that set aside a
time with the zone `+0000`. The new connector then stopped at every start. No release had this bug.

**Cause.** The job [now reads such zones](zone-without-a-colon-is-refused.md), so the old round gave other rows.

**Fix.** Rounds before format 5 still reject them.

**Cost.** None.

**Test.** `test_a_round_of_format_4_still_rejects_a_zone_without_a_colon`.
