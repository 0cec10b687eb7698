//! Tells apart two logs that Raft takes to be the same.
//!
//! Raft matches entries by term and index, which is sound because a leader fills each place once.
//! A leader that is resumed from a snapshot of its memory fills some a second time. So each place
//! also has a hash of the whole log up to it, and every message that names a place gives that too.

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ids::Position;

/// A hash of the contents of every entry up to some index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lineage(pub u64);

impl Lineage {
    /// The lineage of the next entry.
    pub fn then(self, data: &[u8]) -> Self {
        Self(xxh3_64_with_seed(data, self.0))
    }
}

/// A place in one particular log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Landmark {
    pub at: Position,
    pub lineage: Lineage,
}
