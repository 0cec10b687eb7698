//! Which block has each key of an account whose vertices are in several.
//!
//! The invariant is that the ranges cover every key, and that no two adjacent ones have the same block.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ids::{BlockId, Range};
use crate::range_map::RangeMap;

/// It is encoded as a list of each range's low end and block.
#[derive(Clone)]
pub struct Homes(RangeMap<BlockId>);

impl Homes {
    pub fn all_in(block: BlockId) -> Self {
        let mut ranges = RangeMap::default();
        ranges.insert(Range::ALL, block);
        Self(ranges)
    }

    #[inline]
    pub fn ranges(&self) -> &RangeMap<BlockId> {
        &self.0
    }

    /// The range that holds `key`.
    #[inline]
    pub fn at(&self, key: u64) -> (Range, BlockId) {
        self.0.get(key).expect("the ranges cover every key")
    }

    /// Gives `range` to `block`.
    pub fn assign(&mut self, range: Range, block: BlockId) {
        let (mut joined, mut next) = (range, Some(range.low.saturating_sub(1)));
        while let Some(key) = next.filter(|&key| key <= range.high.saturating_add(1)) {
            let (old, home) = self.at(key);
            self.0.remove(key);
            next = old.high.checked_add(1);
            if home == block {
                joined = Range { low: joined.low.min(old.low), high: joined.high.max(old.high) };
                continue;
            }
            if old.low < range.low {
                self.0.insert(Range { high: range.low - 1, ..old }, home);
            }
            if old.high > range.high {
                self.0.insert(Range { low: range.high + 1, ..old }, home);
            }
        }
        self.0.insert(joined, block);
    }
}

impl BorshSerialize for Homes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.0.iter().map(|(range, block)| (range.low, block))).serialize(writer)
    }
}

impl BorshDeserialize for Homes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let lows = Vec::<(u64, BlockId)>::deserialize_reader(reader)?;
        if lows.first().is_none_or(|it| it.0 > 0) || !lows.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(io::Error::other("a hub's ranges are out of order"));
        }
        let highs = lows[1..].iter().map(|next| next.0 - 1).chain([u64::MAX]);
        let mut ranges = RangeMap::default();
        lows.iter()
            .zip(highs)
            .for_each(|(&(low, it), high)| ranges.insert(Range { low, high }, it));
        Ok(Self(ranges))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn homes_are_encoded_as_a_sorted_map_of_the_keys_at_which_the_block_changes() {
        let (mut homes, mut model) = (Homes::all_in(BlockId(0)), [BlockId(0); 200]);
        let mut random = fastrand::Rng::with_seed(1);
        for step in 0..3000 {
            let (low, block) = (random.usize(..200), BlockId(random.u32(..4)));
            let high = (low + random.usize(..if step % 100 == 0 { 200 } else { 3 })).min(199);
            model[low..=high].fill(block);
            let high = if high == 199 { u64::MAX } else { high as u64 };
            homes.assign(Range { low: low as u64, high }, block);
            let starts = (0..200).filter(|&key| key == 0 || model[key - 1] != model[key]);
            let bytes =
                borsh::to_vec(&BTreeMap::from_iter(starts.map(|it| (it as u64, model[it]))))
                    .unwrap();
            assert_eq!(borsh::to_vec(&homes).unwrap(), bytes);
            if step % 50 == 0 {
                homes = borsh::from_slice(&bytes).unwrap();
            }
        }
    }
}
