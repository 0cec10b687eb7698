//! A hash of a block's content that follows each change, so that reading it costs nothing.
//!
//! It is the sum of the hashes of *facts*, such as that one vertex has one end. So it depends on neither
//! their order nor their history, and a decoded block has the same as the block that was encoded.
//! Increments store it, so the hash of a fact must never change.

use crate::change::mix;
use crate::ids::{Label, Range, Slot};

#[derive(Clone, Copy, Default)]
pub struct Fingerprint(pub u64);

#[derive(Clone, Copy)]
pub enum Fact {
    Vertex {
        slot: Slot,
        account: u64,
        label: Label,
    },
    Part {
        slot: Slot,
        range: Range,
    },
    Inner {
        slot: Slot,
        far: Slot,
        sum: i8,
    },
    Outer {
        slot: Slot,
        far: u64,
        sum: i8,
    },
    LargeSum {
        account: u64,
        key: u64,
        exact: i64,
    },
    /// It is counted once for each unit of the segment's weight, and 2³² times for each link out.
    Size {
        label: Label,
    },
    Origin {
        label: Label,
        origin: u64,
    },
}

impl Fingerprint {
    #[inline(always)]
    pub fn add(&mut self, fact: Fact) {
        self.add_times(fact, 1);
    }

    #[inline(always)]
    pub fn remove(&mut self, fact: Fact) {
        self.add_times(fact, -1);
    }

    #[inline(always)]
    pub fn add_times(&mut self, fact: Fact, times: i64) {
        let (kind, subject, detail, word): (u64, u32, u32, u64) = match fact {
            Fact::Vertex { slot, account, label } => (1, slot, label, account),
            Fact::Part { slot, range } => (2, slot, 0, hash([range.low, range.high])),
            Fact::Inner { slot, far, sum } => (3, slot, sum as u32, far.into()),
            Fact::Outer { slot, far, sum } => (4, slot, sum as u32, far),
            Fact::LargeSum { account, key, exact } => (5, 0, 0, hash([account, key, exact as u64])),
            Fact::Size { label } => (6, label, 0, 0),
            Fact::Origin { label, origin } => (7, label, 0, origin),
        };
        let head = kind << 56 | u64::from(subject) << 32 | u64::from(detail);
        let hash = mix(head.wrapping_mul(0x9E37_79B9_7F4A_7C15) ^ word);
        self.0 = self.0.wrapping_add(hash.wrapping_mul(times as u64));
    }
}

/// A hash of some numbers in their order.
pub fn hash(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0, |hash, word| mix(hash ^ word))
}
