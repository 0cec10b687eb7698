# A segment that could not be opened failed every start

**Fixed.**

**How it showed.** It was suspected from the code. With one such file among its fragments, as after damage to an inode,
a node refused to start until an operator moved the file.

**The cause.** A start passed over a segment that it could not read, but not one that it could not open or sync.

**The fix.** All three are treated alike. The file is kept for the next start to try, and its fragments are missing, so
they are rebuilt. A lack of permission, descriptors, memory or room still fails the start: that says nothing against the
file, and could strike every node at once.

**The test** is `a_segment_that_cannot_be_opened_is_kept_and_costs_only_its_own_fragments`. The fix costs nothing.

**Found in review,** each with a test:

- The first fix let a full disk pass for damage. The node went on without sound segments, even once there was room.
  `a_node_does_not_start_without_the_segments_that_it_has_no_room_to_sync`
- A start did not see the versions in such a segment, and could give lower ones to what it rebuilt. If a later start
  read the segment, its copies won, sound or not, and the rebuilt ones were deleted. Versions now jump past any that it
  can hold. `a_segment_that_can_be_opened_again_does_not_displace_what_was_rebuilt_meanwhile`
- A salvage passed over a segment that it could read but not sync, as on a file system that has failed. It no longer
  syncs them. `a_salvage_reads_a_segment_that_cannot_be_synced`
