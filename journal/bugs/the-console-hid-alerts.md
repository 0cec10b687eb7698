# The console hid alerts, and opened the wrong one

**Fixed.**

A test of the console as an analyst found four faults in watching alerts.

| Fault | Cause | Fix |
|---|---|---|
| An alert never showed if 50 newer ones came first, and the parts of a broken ring crowded out the flagged rings of their epoch. | The list was cut at 50, in the order of the rings' ids. | Each alert is in the list or behind a button. A large epoch is read in two parts, flagged rings first, and each part counts what it leaves out. |
| A new cluster's alerts were "no longer kept". | The browser had cached an earlier cluster's `410`. | Every reply has `Cache-Control: no-store`. |
| An alert that had failed to open ignored a second click, and Find then opened the latest epoch. | A link to the present address raises no event. | Both try the same address again. |
| New alerts moved the rows under the pointer, and took away the focus. | The list was replaced whole. | Rows are inserted, and only while the pointer is elsewhere. |

Sorting an epoch in the browser would have needed all its alerts, and ignoring one hub can make a million, each with a
list of 1,000 accounts. So the route gained the filter `flagged`, and the first of several pages a `total`.

**Tests.** `acceptance/test_console_alerts.py`, and
`test_it_shows_the_latest_alerts_however_old_and_offers_what_it_omits`, which used to assert the cut.
