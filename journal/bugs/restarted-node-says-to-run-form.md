# A node that was restarting told clients to run `form`

**Fixed.**

**Cause.** Until the control thread first published its view, the HTTP side assumed that the node had no cluster.

**Fix.** It assumes that the node is catching up.

**Test.** `reproductions/fixed/restarted_node_says_to_run_form.py`. The window is a few milliseconds, so on a busy
machine the script can pass without the fix.
