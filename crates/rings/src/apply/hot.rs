//! Finds the accounts that would flood one block with changes, and holds those changes back.
//!
//! Most accounts are in one block, and any of them may gain millions of links in an epoch. Its owner
//! notices that from a sample of the ends that it forwards, and keeps the rest until the account has
//! been spread over many workers.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::end::End;
use crate::compact::Spread;
use crate::directory::Directory;
use crate::ids::{Address, BlockId};

/// An account is hot once it has been sampled so often.
const SAMPLES: u32 = 16;

/// The ends that are held back are spread in pieces so many times smaller than makes an account hot.
pub const PIECES: usize = 32;

#[derive(Default)]
pub struct HotAccounts {
    /// By account and block, how many of the ends that went there were sampled.
    samples: BTreeMap<(u64, BlockId), u32>,
    held_back: BTreeMap<(u64, BlockId), Vec<End>>,
}

impl HotAccounts {
    /// Whether `end` is kept here, because about `most` of its account's have gone to `block` already.
    #[inline]
    pub fn holds_back(&mut self, end: End, block: BlockId, most: u32, random: &mut Rng) -> bool {
        let place = (end.account, block);
        if let Some(ends) = self.held_back.get_mut(&place) {
            ends.push(end);
            return true;
        }
        if random.u32(..most) < SAMPLES {
            let samples = self.samples.entry(place).or_default();
            *samples += 1;
            if *samples >= most.min(SAMPLES) {
                self.held_back.insert(place, Vec::new());
            }
        }
        false
    }

    pub fn is_empty(&self) -> bool {
        self.held_back.is_empty()
    }

    /// How to cut up each hot account so that the pieces will get about equal shares of its ends.
    /// Each of the `sampled` vertices stands for a piece's worth of the ends that deputies hold.
    pub fn spreads(
        &self,
        sampled: &[Address],
        directory: &Directory,
        most: u32,
        random: &mut Rng,
    ) -> Vec<Spread> {
        // Compaction may have moved a vertex since its ends were held back.
        let place = |at: Address| Some(((at.account, directory.block_of(at)?), at.key));
        let mut boundaries = BTreeMap::<_, Vec<u64>>::new();
        for (place, key) in sampled.iter().copied().filter_map(place) {
            boundaries.entry(place).or_default().push(key);
        }
        for ends in self.held_back.values() {
            let cuts = (PIECES * ends.len() / most as usize).min(ends.len());
            let any_end = |_| ends[random.usize(..ends.len())].address();
            for (place, key) in (0..cuts).map(any_end).filter_map(place) {
                boundaries.entry(place).or_default().push(key);
            }
        }
        let spread = |((account, block), boundaries)| Spread {
            account,
            block,
            ranges: directory.ranges_in(account, block),
            boundaries,
        };
        boundaries.into_iter().map(spread).collect()
    }

    /// Gives up at most `count` of the ends.
    pub fn release(&mut self, count: usize) -> Option<Vec<End>> {
        let (&place, ends) = self.held_back.iter_mut().next()?;
        if ends.len() <= count {
            return self.held_back.remove(&place);
        }
        Some(ends.split_off(ends.len() - count))
    }
}
