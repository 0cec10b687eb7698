# A sender of one input could silence every alert

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** A token that could send only sightings set a bookmark `loading-…@sightings`, and left it.
`alerts --post --skip-loading` then posted only gaps, even for accounts that others had flagged.

**Cause.** Any sender may mark a load, and an epoch did not say whose mark it was.
[An earlier fix](posted-alerts-were-missed-in-silence.md) only made the gaps visible.

**Fix.** The ledger records which marks were last set by a token that may not send to every input. An epoch that closes
with only such marks still says `loading`, and its announcement adds `narrow_load`. `--skip-loading` posts its alerts. A
token that may send to every input can clear the flags anyway.

**Not chosen.** A limit on how long a load may last would cut honest ones short, and a sender could begin another.

**Cost.** The alerts of a `load` with a narrow token are posted, marked as `loading`. Until an upgrade from 0.6 has
finished, the ledger does not know whose a mark is.

The first fix trusted every mark that was older than that, as an independent test showed. Those now count as a narrow
token's, so the alerts of a load that spans the upgrade are posted.

**Tests.** `test_a_sender_of_one_input_cannot_have_the_others_alerts_left_out` and
`a_loads_mark_from_an_earlier_format_counts_as_a_narrow_tokens_until_it_is_set_again`.
