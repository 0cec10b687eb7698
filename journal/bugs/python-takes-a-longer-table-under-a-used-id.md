# Python took a shorter or longer table under a used id

**Fixed.**

**How it showed.** An independent test of the clients sent two large tables under one id. The second succeeded if one
was the start of the other, and ended where a piece ends. If it failed and was pinned, epochs went on saying `loading`.

**The cause.** Each piece was compared, but nothing recorded how many there were. No failure cleared the mark.

**The fix.** An empty piece ends every table. A call that set the mark clears it when one of its pieces conflicts.

**Its cost.** Two more commits for each large table, and one more read if it is pinned.

**Not chosen.** The mark stays if the id is forgotten, since a very slow call may have applied pieces by then.

**Tests.** `test_another_table_under_a_used_id_fails_and_leaves_no_mark`.
