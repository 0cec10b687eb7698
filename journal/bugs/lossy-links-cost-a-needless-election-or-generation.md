# Lossy links cost a needless election or generation

**Partly fixed.** Two stories failed once
[each entry was followed by a record](two-resumed-nodes-elect-a-false-entry.md), which changed only which packets
were lost. The faults were older: each story had passed by the luck of its one seed. Nothing was lost, and no answer was
wrong.

## A poor link that the majority needs

**The slack faded between the long gaps of a lossy link,** and the next one deposed the leader. It now fades only once
most followers' gaps are short again. Of 80 seeds,
`a_node_with_a_hung_disk_is_no_reason_to_replace_a_leader_over_a_poor_link` fails with 25 without that, and with 6 with
it. The rule's own test is `the_slack_of_a_long_gap_is_kept_until_the_shorter_gaps_end_too`.

**The cost** is that, after congestion, a dead leader is replaced up to 4 s late for longer than it was: for as long as
most followers still miss two heartbeats running now and then.

**Still open:** `known_bug_a_poor_link_that_the_majority_needs_can_cost_an_election`. Those 6 are silences that
outlast the timeout. Three came in the first seconds of the loss, before there was much slack, and three at the most
slack there is, which five losses running outlast. Until it ends, such a silence looks just like a dead node. Twice as
much slack was tried: 6 of 80 still had a needless election or generation, and a dead leader would wait 4 s more.

## Loss that all links share

**Some link of many stood out by chance,** since each is judged on a few hundred packets at most. The usual loss was
taken from the best links of the best nodes, which were often those that had had too few packets to lose any. To count
such a link as losing a quarter of a packet mended one seed of 60, and has been taken out.

**The fix** is a likelihood-ratio test, in `cluster/src/health/chance.rs`, whose bar rises with the number of links. A
node's usual loss is pooled over all the links that this cannot tell apart. A link is poor only if it passes the test
against the usual too, in the direction in which it stalls. With 4% lost on every link, these runs had a needless
election or generation:

| Nodes | Before | After |
|--:|--:|--:|
| 3 | 1 of 60 | 0 of 60 |
| 5 | 3 of 60 | 0 of 200 |
| 7 | 2 of 30 | 0 of 30 |
| 9 | 5 of 20 | 0 of 20 |

Where two nodes of five lost 25% and all others 2%, the lossy ones still had workers after 30 s in 3 runs of 20, and now
in none after 11 s. The tests are `loss_that_all_links_share_costs_nothing_whichever_packets_are_lost` and those in
`chance.rs`.

**Only one link must pass the test.** At first all the lossy links that it led to then counted, from node to node. When
each had to pass, they did so one at a time, and the sound end was often blamed: four nodes of nine that lost 5% cost
109 generations and 36 elections in six runs of 90 s. To count only the links at either end of the first mended that
under load. But on quiet links few pass at any one time, and a sound end, with a lossy link to each of the four, was
still taken for a lossy node. If it led, it resigned. With next to no input, 24 runs had so many generations and
elections, of which 12 replace a lossy leader:

| Lose 5% | Without the test | With the links at either end | With all that it leads to |
|---|--:|--:|--:|
| 4 of 9 | 210 and 24 | 588 and 158 | 143 and 19 |
| 2 of 5 | 156 and 33 | 77 and 21 | 52 and 18 |

The tests are `a_minority_that_loses_little_is_not_taken_for_one_sound_node_after_another` and
`on_quiet_links_a_minority_that_loses_little_does_not_cost_one_generation_after_another`.

**The cost.** A heartbeat says of each lossy link how many packets it was judged on. A lossy node is dropped about as
soon as before: after a median of 4 s at 20%, and 10 s at 5%. Chance is made rare and not impossible, and shared loss
can still cause a silence like those above.

## Slight loss beside a lossy node

**Sound nodes lost their workers again and again,** and where the sound ones were a bare majority, a lossy node had
workers back for a few seconds. There were four causes:

- Every node has a link to a lossy one, so that led to every link that had been unlucky, and the test guarded none. Now
  a node's lossy links must pass it together. The node with most is judged first, and if it is lossy, its links say
  nothing of their other ends.
- A sound member was dropped when only its links to two lossy nodes happened to count as poor, though those two had no
  workers. Now no member is dropped while the links between members are sound, if a majority is left without that. At
  first that held for a lone member too, which has no such links: two sound leaders in turn blamed themselves and
  resigned, and the simulator's seed 156 missed the 30 s. So the members must be a majority.
- Once a lossy node had no workers, the sound links carried no ballast, and too few packets to be told from its own. Its
  loss then passed for the usual. Now they carry ballast whenever that happens.
- A lossy node that was dropped for its silence had to seem sound for only 5 s. Now one that has been poorly linked for
  10 s waits 40 s, whatever it was dropped for.

Runs of 90 s had so many generations, of which one a run is needed. In brackets are the runs in which a lossy node had
workers after 30 s. The input was light, except in the last row.

| Lossy nodes | They lose | The rest lose | Runs | Before | After |
|---|--:|--:|--:|--:|--:|
| 1 of 9 | 25% | 1% | 40 | 507 (0) | 41 (0) |
| 4 of 9 | 25% | 1% | 40 | 69 (8) | 43 (0) |
| 2 of 5 | 20% | 2% | 40 | 53 (4) | 42 (0) |
| 2 of 5 | 5% | none | 12 | 22 (2) | 14 (0) |

The tests are `beside_a_lossy_node_slight_loss_on_all_links_does_not_cost_one_generation_after_another` and the two
after it.

Beside the longer wait, the ballast does little. Without it, 80 fresh runs of 300 s like the second row had 88
generations (1), against 82 (0), and 40 like the third had 42 either way. It stays, since one of the tests fails without
it.

**The cost** is more ballast while a lossy node is out, and the longer wait, which a new leader begins without. Lossy
nodes are dropped as soon as before. No format changes.
