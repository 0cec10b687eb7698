# The console loses alerts

**Fixed.**

Two independent tests reloaded the console, and read "None lately" of alerts that were 31 s old. It also showed only ten
alerts of an epoch.

**Cause.** It read one short page of each of the last 30 epochs.

**Fix.** It reads backwards until it has 50 alerts or an epoch is gone, and says which epochs it has covered and what it
leaves out.

**Test.** `test_it_shows_the_latest_50_alerts_however_old_and_says_what_it_omits`,
`test_it_says_which_alerts_expired_before_it_could_read_them`.

**Cost.** On a cluster with few alerts, opening the page asks once for each epoch that is kept, three at a time.
