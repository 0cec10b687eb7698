# The console hid flags, and the causes of alerts

**Fixed.**

**How it showed.** An independent test used the console as an analyst would, and found nine faults. A customer of a
flagged device that was over its limit looked clean. An alert in a large ring named neither the new flag nor the joining
link, and one with two reasons gave one. A part that had left a fraudster's ring was said to have lost the fraudster. An
account that had just left was taken for a misspelling. Lists marked no flag, and did not say what holds a link. A flood
took rows from under the pointer, and on a phone a tap showed nothing and held new alerts back.

**Cause.** Lists showed bare ids. An alert does not say which of its flags are new, and a large ring was drawn only
around one account. The cap on rows counted hidden ones, and a touch counted as a resting pointer.

**Fix.** Every listed account is marked as flagged, ignored or over its limit, with what holds its link, and a flagged
neighbour that connects nothing gets a warning. Evidence has `muted`. Each page of alerts is compared with the flags of
the epoch before, and a large ring is drawn from its new flags and joining links. An alert's first link opens the ring
that it names. While the list is held, no row is dropped, and reading pauses at 1,000 waiting alerts.

**Cost.** Two more reads for each page of a list, and up to eight for each page of alerts. New flags are named only
while the epoch before can be read, and for a page's first 1,120 flagged members.

**Tests.** `acceptance/test_console_marks.py`. One test in `test_console.py` now clicks the account that joined, in
place of the ring's name.
