//! Places in the log, and the hash chain that tells apart two logs which Raft takes to be the same.
//!
//! Raft matches entries by term and index, which is sound because a leader fills each place once.
//! A leader that is resumed from a snapshot of its memory fills some a second time. So each place
//! also has a hash of the whole log up to it, and every message that names a place gives that too.

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A place in the log. Of two logs, the one that ends at the greater position is more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

/// A hash of the contents of every entry up to some index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogHash(pub u64);

impl LogHash {
    /// The hash of the next entry.
    pub fn then(self, data: &[u8]) -> Self {
        Self(xxh3_64_with_seed(data, self.0))
    }
}

/// A place in one particular log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HashedPosition {
    pub at: Position,
    pub hash: LogHash,
}
