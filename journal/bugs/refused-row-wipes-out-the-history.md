# Retrying a row that cannot fit wipes out the kept history

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** A half-full node refused a row of `ignored`, and its sender tried again for 20 s. The oldest readable
epoch went from 5 to 70 of 111, and the row was still refused.

**Cause.** History gave way to any batch that had been refused for 10 s, whatever it lacked.

**Fix.** It gives way to a row's rework only if that lacks no more than history may take: a fifth of the budget, or the
node's share of a larger `keep_bytes`.

**Cost.** Kept alerts of over a fifth of the budget do not give way to such a row. Its refusal names a budget that would
do.

**Test.** `history_gives_way_to_a_reworking_row_only_if_that_could_make_it_fit`.
