# A first load of many merchants outgrew the memory forecast

**Partly fixed.** Such a load is now priced, and refused in time. It still takes several times the memory that it
should.

**How it showed.** A tester sent new customers, each linked to one of 14,000 merchants, to three nodes of 1,536 MiB with
96 workers. They acknowledged 10.4M links, and took 1,799 MiB at the close and 2,370 after one node was killed.

**Cause.** Each owner places its first 1,024 accounts blindly, before it begins to stage. With many workers those
include every merchant, and they lie on a few shards. The load deals most of their customers elsewhere, to keep the
shards even. A merchant of some hundred links does not become a hub then, so its links make ghosts and open trees. A
later epoch pays for links to old accounts, but the first had none. We inferred this from the code, and from one
control: when 400,000 separate pairs came first, the same nodes took 8.5M links and peaked at 997 MiB.

The estimate of the staged accounts had a bias too. It was scaled from the buckets that had been sorted, and those with
a busy account are sorted first.

**Fix.** An owner counts the staged links that lead to each account that it placed blindly, up to 2,048 for one account.
Each reserves 400 bytes. That is at most about 0.8 GiB for a worker, however large the load. An end in a bucket that has
not been sorted counts as an account.

| Budget, MiB | Workers | Merchants | Before: links, peak in MiB | After |
|--:|--:|--:|--:|--:|
| 1,536 | 48 | 6,000 | 8.8M, 1,529 | 3.0M, 929 |
| 1,536 | 96 | 14,000 | 10.4M, 2,370 | 2.4M, 978 |
| 1,536 | 96 | 40,000 | | 2.65M, 1,071 |
| 3,072 | 96 | 14,000 | | 6.55M, 2,022 |
| 768 | 96 | 14,000 | | 1.0M, 510 |
| 768 | 128 | 3,000 | | 0.95M, 486 |

These are single runs, and each peak includes the loss of a node.

**What is left.** The price is a rough fit: after the close, the forecast was still up to a quarter over its limit. The
first 2.4M links took far more than 400 bytes each. The cure is to stage from the first account, so that none is placed
blindly. No load at full scale has run with this price.

**Tests.** `the_first_load_reserves_for_the_customers_of_many_merchants_but_not_of_one` and
`a_few_busy_accounts_do_not_hide_the_others_from_the_estimate`.
