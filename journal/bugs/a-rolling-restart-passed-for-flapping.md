# A rolling restart passed for flapping

**Fixed.**

In an independent test, a rolling restart of five nodes made ten generations, and `TidewaterFlapping` fired.

**Cause.** The rule allowed six generations in ten minutes, whatever caused them.

**Fix.** It allows two more for each node that has restarted, however often. A higher limit for all would have hidden
one flapping node, and would still be too low for a larger cluster.

**Cost.** A node that keeps restarting raises the alert one restart later.

**Tests.** `five nodes that restart in turn are not flapping` and `one node that restarts five times is flapping`, in
`deploy/alerts.test.yml`.
