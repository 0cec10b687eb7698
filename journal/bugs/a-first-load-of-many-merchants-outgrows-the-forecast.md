# A first load of many merchants outgrew the memory forecast

**Fixed.** Such a load took several times the memory that it should, and was not priced for that.

**How it showed.** A tester sent new customers, each linked to one of 14,000 merchants, to three nodes of 1,536 MiB with
96 workers. They acknowledged 10.4M links, and took 1,799 MiB at the close and 2,370 after one node was killed.

**Cause.** Each owner places its first 1,024 accounts blindly, before it begins to stage. With many workers those
include every merchant, and they lie on a few shards. The load deals most of their customers elsewhere, to keep the
shards even. A merchant of some hundred links does not become a hub then, so its links make ghosts and open trees. A
later epoch pays for links to old accounts, but the first had none. We inferred this from the code, and from one
control: when 400,000 separate pairs came first, the same nodes took 8.5M links and peaked at 997 MiB.

The estimate of the staged accounts had a bias too. It was scaled from the buckets that had been sorted, and those with
a busy account are sorted first.

**The first fix only priced it,** at 400 bytes for each staged link to a blindly placed account. The nodes then took
2.4M links, where release 0.5 had taken 6.2M.

**Fix.** An owner that has no account stages from the first. If it has under 1,024 ends at the close, it sends them on
in the load's first round, so that a small graph needs no search. Such an epoch has two more barriers. The price is
gone. The staged accounts are now estimated from a fixed 32 of the 1,024 buckets, which are kept nearly sorted.

A graph that has a few accounts already still places some blindly, and is priced for links to old accounts. There an
owner now sends each new pair to another shard, until it has thousands of accounts, so that merchants are spread.

Each row is one run. The links are those of the first epoch, and then of six. The last peak includes the loss of a node.

| Budget, MiB | Workers | Merchants | Design | Links | Peaks, MiB |
|--:|--:|--:|---|--:|--:|
| 1,536 | 96 | 14,000 | At first | 10.4M in all | 1,799, 2,370 |
| | | | Priced | 2.4M in all | 978 |
| | | | Pairs spread, and nothing else | 6.65M, 6.65M | 948, 1,057 |
| | | | Staged from the first, with the old estimate | 4.45M, 8.75M | 434, 759 |
| | | | **Staged from the first** | **6.1M, 10.25M** | **584, 837** |
| 1,536 | 48 | 6,000 | Priced | 3.0M in all | 929 |
| | | | **Staged from the first** | **6.85M, 11.1M** | **553, 909** |
| 768 | 128 | 3,000 | Priced | 0.95M in all | 486 |
| | | | **Staged from the first** | **1.65M, 2.45M** | **302, 481** |

**What is left.** A merchant of 512 links or more becomes a hub, with a ghost on each shard, and those ghosts have no
price. The last two loads have such merchants, and stayed within their budgets.

**Tests.** `a_first_load_keeps_the_customers_of_many_merchants_beside_them`,
`every_change_is_sent_on_once_though_some_owners_give_up`,
`the_first_load_reserves_as_much_for_the_customers_of_many_merchants_as_of_one` and
`a_few_busy_accounts_do_not_hide_the_others_from_the_estimate`.
