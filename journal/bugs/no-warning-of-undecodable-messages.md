# The status gave no warning when two builds could not decode each other

**Fixed.** For a minute after a message that it cannot decode, a node's status names the sender.

**How it showed.** A rolling upgrade between two unreleased builds
[stopped all input](../outside-check-of-upgrades-and-tokens.md), and `status` looked well.

**Cause.** Such a message only dropped the connection, which was made again at once.

**Fix.** The warning is in `warning`, or in the `503` if the node has no majority. A frame has a checksum, so damage on
the wire does not raise it. Only the node that received the message knows, since telling the others would take a new
message between builds that already disagree.

**Test.** `transport/undecodable.rs` in the crate `server`.
