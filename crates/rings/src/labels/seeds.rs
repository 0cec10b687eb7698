//! Starts floods among the accounts that are adrift, as few as will do.
//!
//! If every such account started a ring at once, each would take and broadcast several labels
//! before the best one arrived. So they wait. In the first round of the stage only the large rings
//! at their border send labels. In each later round the best linked of those still adrift start
//! rings, eight times as many as in the round before.

use super::account::{Place, Weight};
use super::worker::Worker;

/// One worker's accounts that are adrift.
#[derive(Default)]
pub struct Seeds {
    /// Some may have taken a label since. From the first wave on, the best linked are last.
    pub adrift: Vec<u64>,
    /// How many rings the latest wave may start in all, and how many more.
    quota: usize,
    left: usize,
}

impl Worker<'_> {
    /// Allows another wave, unless the last is still spreading here.
    pub(super) fn begin_seeding(&mut self) {
        if !self.work.floods.is_empty() || !self.work.bridges.is_empty() {
            return;
        }
        let Seeds { mut adrift, quota, .. } = std::mem::take(&mut self.work.seeds);
        if quota == 0 {
            adrift.retain(|&id| matches!(self.place(id), Place::Adrift));
            adrift.sort_by_cached_key(|&id| self.degree(id));
        }
        let quota = quota.saturating_mul(8).max(1);
        self.work.seeds = Seeds { adrift, quota, left: quota };
    }

    /// The next account that is still adrift starts a ring of its own.
    pub(super) fn seed_one(&mut self) -> Option<usize> {
        let seeds = &mut self.work.seeds;
        let id = seeds.adrift.pop_if(|_| seeds.left > 0)?;
        if !matches!(self.place(id), Place::Adrift) {
            return Some(1);
        }
        if self.neighbours(id, 0).next().is_none() {
            self.settle(id, None);
        } else {
            self.work.seeds.left -= 1;
            self.seed(id);
        }
        Some(1)
    }

    /// A ring's first weight is its anchor's degree, so the best linked account's label wins.
    pub(super) fn seed(&mut self, id: u64) {
        let (ring, weight) = (self.new_handle(), Weight::of(self.degree(id) as u64));
        self.take_label(id, ring, weight, id, 0);
    }
}
