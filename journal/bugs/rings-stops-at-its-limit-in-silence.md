# `rings` stopped at its limit with no word that there were more

**Fixed.**

**How it showed.** An independent test of the clients found it. It listed 100 rings, where Python gave all.

**The cause.** The last page's `next` was not looked at.

**The fix.** A note on standard error says so.

**Tests.** `test_a_list_of_loaded_rings_says_when_it_is_cut_short`.
