//! How vertices, blocks and segments are named in messages.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{WorkerId, varint};

/// Names one vertex: that of `account` whose range holds `key`.
///
/// An account's end of a link is at the vertex whose range holds the far account's id. Most accounts
/// have one vertex, whose range holds every id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Address {
    pub account: u64,
    pub key: u64,
}

/// The far accounts for which a vertex holds its account's link ends. Both bounds are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Range {
    pub low: u64,
    pub high: u64,
}

impl Range {
    pub const ALL: Self = Self { low: 0, high: u64::MAX };
}

/// A block, and so also the worker that has it: its *home*.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BlockId(
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")] pub u32,
);

impl BlockId {
    pub fn new(home: WorkerId, index: u32, workers: u32) -> Self {
        Self(index * workers + home.0)
    }

    #[inline]
    pub fn home(self, workers: u32) -> WorkerId {
        WorkerId(self.0 % workers)
    }

    /// Its number among its home's blocks.
    #[inline]
    pub fn index(self, workers: u32) -> u32 {
        self.0 / workers
    }
}

/// A segment's number within its block.
pub type Label = u32;

/// A segment.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct SegmentId {
    pub block: BlockId,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub label: Label,
}
