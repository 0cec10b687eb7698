//! Names parts of a worker's saved state. The engine writes those parts, and the ledger lists them.

use borsh::{BorshDeserialize, BorshSerialize};

/// Some of the *segments* into which every keyed state is divided by the hashes of its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentSet(u128);

impl SegmentSet {
    /// How many segments there are.
    pub const COUNT: usize = u128::BITS as usize;
    /// Every segment.
    pub const ALL: Self = Self(u128::MAX);
    /// No segment.
    pub const NONE: Self = Self(0);

    /// So many segments from `first` on, going on from 0 after the last.
    pub fn wrapping(first: usize, count: usize) -> Self {
        let lowest = !u128::MAX.unbounded_shl(count.min(Self::COUNT) as u32);
        Self(lowest.rotate_left((first % Self::COUNT) as u32))
    }

    /// Whether `segment`, which must be below [`Self::COUNT`], is one of them.
    pub fn contains(self, segment: usize) -> bool {
        self.0 >> segment & 1 == 1
    }

    /// Adds `segment`, which must be below [`Self::COUNT`].
    pub fn insert(&mut self, segment: usize) {
        self.0 |= 1 << segment;
    }

    /// Those that are in either set.
    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Those that are not in `other`.
    #[must_use]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// How many there are.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_segments_wraps_round_the_end() {
        let run = SegmentSet::wrapping(126, 4);
        assert!((0..128).filter(|&it| run.contains(it)).eq([0, 1, 126, 127]));
        assert_eq!(SegmentSet::ALL.without(run), SegmentSet::wrapping(2, 124));
        assert_eq!(SegmentSet::wrapping(5, 0), SegmentSet::NONE);
        assert_eq!(SegmentSet::wrapping(5, 128), SegmentSet::ALL);
    }
}
