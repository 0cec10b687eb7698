//! Labels the initial graph, a part at a time, so that a billion links need little extra memory.
//!
//! While epoch 0 is open its links are only stored, and every account is dormant. Then each pass
//! through the stages wakes some accounts. One that wakes is treated as lost, and brings its whole
//! ring with it: a small ring is gathered, and a large one is flooded.
//!
//! The best linked accounts go first, and few at first. So a giant ring is flooded once, from its
//! largest hub, and the small rings follow a few million at a time.

use std::cmp::Reverse;

use super::account::{Origin, Piece, Place};
use super::message::Standing;
use super::shortcuts::THIN;
use super::worker::Worker;

/// One worker's accounts of the initial graph.
#[derive(Default)]
pub struct Sleepers {
    /// The best linked of those that were dormant when they were last listed, best last.
    listed: Vec<u64>,
    /// Whether that was all of them.
    are_all_listed: bool,
    /// How many this pass may wake in all, and how many more.
    quota: usize,
    left: usize,
    /// How many accounts in chains their neighbours have woken.
    chained: usize,
}

/// For how many passes accounts are listed at once. Most are woken by their neighbours instead.
const PASSES_LISTED: usize = 16;

/// How many accounts in chains earn a pass one more to wake.
const CHAINED_FOR_ONE_MORE: usize = 16;

impl Worker<'_> {
    /// Whether another pass is needed.
    pub(super) fn has_sleepers(&self) -> bool {
        let sleepers = &self.work.sleepers;
        self.is_loading() && !(sleepers.are_all_listed && sleepers.listed.is_empty())
    }

    pub(super) fn begin_waking(&mut self) {
        if !self.has_sleepers() {
            return;
        }
        if self.work.sleepers.listed.is_empty() {
            self.list_sleepers();
        }
        let quota = (self.work.sleepers.quota * 8).clamp(1, self.most_to_wake());
        let sleepers = &mut self.work.sleepers;
        (sleepers.quota, sleepers.left, sleepers.chained) = (quota, quota, 0);
    }

    /// Lists enough for some passes. A list of all would take gigabytes, when memory is shortest.
    fn list_sleepers(&mut self) {
        let (most, mut best) = (PASSES_LISTED * self.most_to_wake(), Vec::new());
        let keep_best = |best: &mut Vec<(usize, u64)>| {
            best.sort_by_key(|&(degree, _)| Reverse(degree));
            best.truncate(most);
        };
        let mut least = 0;
        for (&id, account) in self.tables.accounts.iter() {
            let degree = account.links.rough_len(self.limits.page);
            if matches!(account.place, Place::Dormant) && degree >= least {
                best.push((degree, id));
            }
            if best.len() == 2 * most {
                keep_best(&mut best);
                least = best[most - 1].0 + 1;
            }
        }
        keep_best(&mut best);
        self.work.sleepers.are_all_listed = best.len() < most;
        self.work.sleepers.listed = best.iter().rev().map(|&(_, id)| id).collect();
    }

    /// Wakes the next account if it is still dormant, unless this pass has woken enough.
    pub(super) fn wake_one(&mut self) -> Option<usize> {
        let sleepers = &mut self.work.sleepers;
        let id = sleepers.listed.pop_if(|_| sleepers.left > 0)?;
        if matches!(self.place(id), Place::Dormant) {
            self.work.sleepers.left -= 1;
            self.lose(id, None);
        }
        Some(1)
    }

    /// Wakes an account whose neighbour has woken. That takes a hop for each link of a chain, so
    /// while chains are being followed more accounts wake, and a long one is entered at many points.
    pub(super) fn rouse(&mut self, id: u64, neighbours: Standing) {
        self.lose(id, Some(neighbours));
        if self.degree(id) == THIN && self.work.sleepers.quota < self.most_to_wake() {
            let sleepers = &mut self.work.sleepers;
            sleepers.chained += 1;
            if sleepers.chained.is_multiple_of(CHAINED_FOR_ONE_MORE) {
                sleepers.quota += 1;
                sleepers.left += 1;
            }
        }
    }

    /// Nothing else would stop the waking short of the whole giant ring, so it is given up for a
    /// flood as soon as it may have become wide.
    pub(super) fn standing_when_woken(&self, id: u64, cause: Option<Standing>) -> Standing {
        let children = u32::try_from(self.degree(id).max(2) - 1).unwrap_or(u32::MAX);
        let (piece, spread) = match cause {
            Some(Standing::Woken { piece, spread }) => (piece, spread.saturating_mul(children)),
            _ => (Piece { origin: Origin::loss(0), id }, children),
        };
        if spread <= self.limits.spread {
            Standing::Woken { piece, spread }
        } else {
            Standing::Adrift
        }
    }

    fn most_to_wake(&self) -> usize {
        self.limits.woken.div_ceil(self.router.workers() as usize)
    }
}
