# `cycles` takes minutes for a chain of 2,000 payments

**Fixed,** except in a cluster whose collections b7f5093d made.

An independent test of the other jobs sent a chain whose ids rise along it. The epoch took over 100 s.

**Cause.** `smallest_upstream` staggered labels only by their length in bits. Most ids share a length, so the *k*th
account held *k* labels in turn.

**Fix.** The labels of one length set out in waves, by a hash, each wave eight times the last. Saved traces hold the
iteration at which a label set out, and a removal must match it. So the saved list of collections now names this
*revision*, and a cluster whose list lacks it keeps the old order. No state is added or renumbered. Clusters that are
new, or come from edfac79, get the waves.

Seconds for the first epoch, on one node with two workers. These are single runs on a busy machine. Chains have 2,000
edges, and the random graphs 100,000.

| Head start, growth | Rising | Falling | Shuffled | Random, from 0 | Random, from 10⁹ |
|---|--:|--:|--:|--:|--:|
| 256, no waves | over 25 | 0.0 | 2.1 | 0.7 | 4.7 |
| **256, 8** | 2.5 | 0.2 | 2.7 | 0.7 | 3.7 |
| 256, 4 | 2.9 | 0.3 | 3.5 | 0.7 | 4.8 |
| 4,096, 8 | 9.0 | 0.2 | 7.1 | 0.7 | 4.2 |

A longer head start keeps waves from overlapping, which multiplies the rounds. With 256, a quadratic term is left: about
one label for each few hundred accounts upstream. To order the labels themselves by a hash would remove that, but needs
more operators, so old checkpoints would not open. It was not built.

**Tests.** `the_nodes_of_a_rising_chain_do_not_hold_every_earlier_label_in_turn`, and for saved states
`test_an_example_goes_on_from_the_folder_of_its_release`.
