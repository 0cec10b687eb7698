//! Deals pieces to shards, so that those end up even.
//!
//! Each worker deals by itself. A hash decides which pieces it meets, so it takes its own for a sample of all.

use crate::ids::Home;

/// What an account weighs without its link ends, and with the two that it usually has.
pub const ACCOUNT: u32 = 4;
const USUAL: u64 = ACCOUNT as u64 + 2;

/// A piece goes to its neighbour's shard, unless that is over the mean by one part in so many.
const SLACK: u64 = 16;

#[derive(Default)]
pub struct Dealer {
    /// Each shard, in order, with this worker's share of its weight.
    shards: Vec<(Home, u64)>,
    total: u64,
    next: usize,
}

impl Dealer {
    /// Takes the shards that may be given accounts, in order, with how many vertices each has.
    pub fn new(worker: Home, workers: u32, sizes: impl Iterator<Item = (Home, u64)>) -> Self {
        let shards = Vec::from_iter(sizes.map(|it| (it.0, it.1 * USUAL / u64::from(workers))));
        let (total, next) =
            (shards.iter().map(|it| it.1).sum(), usize::from(worker) % shards.len());
        Self { shards, total, next }
    }

    #[inline]
    pub fn deal(&mut self, weight: u32, near: Option<Home>) -> Home {
        self.total += u64::from(weight);
        let mean = self.total / self.shards.len() as u64;
        let near = near.and_then(|home| self.shards.binary_search_by_key(&home, |it| it.0).ok());
        let at = near.filter(|&it| self.shards[it].1 <= mean + mean / SLACK).unwrap_or_else(|| {
            loop {
                self.next = (self.next + 1) % self.shards.len();
                if self.shards[self.next].1 <= mean {
                    break self.next;
                }
            }
        });
        self.shards[at].1 += u64::from(weight);
        self.shards[at].0
    }
}
