# A follower that was far behind caught up at two entries a sync

**Fixed.**

**How it showed.** `a_follower_that_is_far_behind_is_sent_entries_only_as_fast_as_it_syncs_them` failed once
[each entry was followed by a record](two-resumed-nodes-elect-a-false-entry.md). The fault was older, and needs
syncs that take longer than a heartbeat.

**The cause.** The leader asked after its last message with one more entry, and that took the place of the next full
message, time after time.

**The fix.** It now asks with an empty append, at no cost.

**The tests** are that one, and `it_catches_up_though_whole_messages_are_lost_or_it_restarts_meanwhile`.
