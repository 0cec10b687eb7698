//! Figures that each part of the ledger fills in. Nothing is decided by them.

use std::time::Duration;

/// Figures for monitoring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Raft's term, which grows with each election.
    pub term: u64,
    /// The index of the last log entry applied.
    pub applied: u64,
    /// Log entries since the last snapshot.
    pub log_entries: u64,
    /// Blobs that the ledger refers to.
    pub blobs: u64,
    /// Producers' names that the ledger keeps for good.
    pub producer_names: u64,
    /// Fragments on this node's disk.
    pub fragments: u64,
    /// Fragments that this node should have, and lacks or has reason to doubt.
    pub missing_fragments: u64,
    /// Every fragment has been written or read back since this long ago.
    pub scrub_age: Duration,
    /// Fragments rebuilt since this node started.
    pub repaired: u64,
    /// The room that input must leave on each disk, at least.
    pub kept_from_input: u64,
    /// The room that each disk would need for a checkpoint like the last, if only a bare majority were up.
    pub room_for_a_bare_majority: u64,
    /// Input that this node has taken and not yet stored.
    pub pending_bytes: u64,
}
