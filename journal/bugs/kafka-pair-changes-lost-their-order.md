# A topic of `pair_changes` lost the order of its unlinks

**Fixed.**

**How it showed.** An independent test of the connector wrote `add` and then `unlink` while it was down. The pair stayed
linked.

**Cause.** Rows were put in order only if there were several topics.

**Fix.** That input's rows go the same way. A partition keeps its own order, and a row that another partition has
overtaken is treated as with `--also`.

**Tests.** `test_one_topic_of_pair_changes_keeps_the_order_of_its_unlinks`.
