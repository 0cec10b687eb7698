# The size of the code

**Measuring and testing.** From 0.5 to 0.6 the crates grew by 16%, in lines and in named constants. None shrank, though
each redesign was meant to remove the rules that it replaced.

This is from `scripts/code-size.py 63785029 1060742d`. It counts each crate's `src/`, without blank lines, comments or
test modules. A constant is any `const` item, so names and formats count along with thresholds. `sim` is the simulator,
and is not shipped.

| Crate | Lines before | Lines after | Constants before | Constants after |
|---|--:|--:|--:|--:|
| `client` | 1,957 | 2,101 | 37 | 39 |
| `cluster` | 12,619 | 13,734 | 284 | 309 |
| `dataflow` | 6,162 | 7,495 | 56 | 66 |
| `fraud` | 5,424 | 8,592 | 99 | 159 |
| `incremental` | 1,484 | 1,484 | 8 | 8 |
| `kafka` | 6,890 | 7,886 | 110 | 129 |
| `ledger` | 18,272 | 19,092 | 215 | 229 |
| `migrate` | 302 | 302 | 7 | 7 |
| `pool` | 302 | 302 | 4 | 4 |
| `program` | 2,010 | 2,810 | 26 | 35 |
| `progress` | 1,199 | 1,199 | 6 | 6 |
| `rings` | 10,827 | 11,842 | 165 | 184 |
| `rings-18` | 0 | 521 | 0 | 3 |
| `server` | 16,301 | 18,700 | 310 | 339 |
| `sim` | 9,254 | 10,068 | 106 | 131 |
| `tidewater` | 6,439 | 8,910 | 96 | 127 |
| `trace` | 908 | 1,124 | 15 | 19 |
| `workload` | 1,688 | 2,241 | 55 | 67 |
| All | 102,038 | 118,403 | 1,599 | 1,861 |

- **`rings` has a new algorithm, and is 9% larger.** `rings-18`, which reads the old one's state, is on top of that.
- **`fraud` grew most,** by 58% and 60 constants. One counted budget was to replace most of `fraud/src/reserve`. All
  eight of its files are still there, with a ninth.
- **`cluster` grew by 9% and 25 constants,** so the new rule for saving did not make it smaller.
