# An upgrade that is asked for just after a checkpoint is refused

**Open.** Nothing is lost, and asking again works.

`cargo xtask test last-release` failed in its rehearsal of an upgrade of all nodes at once. The nodes of release
63785029 answered `409`, since they had finished no epoch since their last checkpoint. Epochs were closing every 100 ms,
so `upgrade` could have waited for one and asked again by itself.

The rolling upgrade under load passed. A second rehearsal, run to check the steps after that one, applied all 1,580
batches once. The test is unchanged.
