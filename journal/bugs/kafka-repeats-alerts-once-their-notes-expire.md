# Every alert was written again once `NAME.alerted` had expired

**Fixed.**

**How it showed.** An independent test of other testers' leads deleted that topic's records, and got five alerts of five
twice.

**Cause.** An empty topic was taken for a new one.

**Fix.** If any alert was ever written, the connector goes on after the last one's epoch, or else from the open epoch.
It records a gap for what it cannot vouch for.

**Test.** `test_no_alert_is_repeated_once_its_note_expires`.
