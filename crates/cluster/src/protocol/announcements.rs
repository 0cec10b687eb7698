//! What a node keeps beside the ledger's announcements.

use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::Checkpoint;

/// Where one epoch's time went, on this node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// When this node learned from the ledger that the epoch had closed.
    pub closed_at: Duration,
    /// When this node's member had fed all of its share. That may be before it learned of the close.
    pub fed_at: Option<Duration>,
    /// When this node announced it.
    pub announced_at: Duration,
}

/// A checkpoint's summary is the memory that one worker takes, which a node needs to know before it
/// has restored any.
pub(crate) fn summary(worker_memory: u64) -> Bytes {
    borsh::to_vec(&worker_memory).expect("writing to memory cannot fail").into()
}

/// The bytes of memory that one worker took when a sealed checkpoint was saved.
pub(crate) fn worker_memory_of(checkpoint: &Checkpoint) -> u64 {
    let summary = checkpoint.summary().expect("a sealed checkpoint has a summary");
    borsh::from_slice(summary).expect("the ledger keeps a summary as the root wrote it")
}
