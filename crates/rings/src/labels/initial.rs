//! Labels the initial graph, a part at a time, so that a billion links need little extra memory.
//!
//! While epoch 0 is open its links are only stored, and every account is dormant. Then each pass
//! through the stages wakes some accounts. One that wakes is treated as lost, and brings its whole
//! ring with it: a small ring is gathered, and a large one is flooded.
//!
//! The best linked accounts go first, and few at first. So a giant ring is flooded once, from its
//! largest hub, and the small rings follow a few million at a time.

use super::account::Place;
use super::message::Standing;
use super::shortcuts::THIN;
use super::worker::Worker;

/// One worker's accounts of the initial graph.
#[derive(Default)]
pub struct Sleepers {
    /// Those that may still be dormant, best linked last, once they have been listed.
    dormant: Option<Vec<u64>>,
    /// How many this pass may wake in all, and how many more.
    quota: usize,
    left: usize,
    /// How many accounts in chains their neighbours have woken.
    chained: usize,
}

/// How many accounts in chains earn a pass one more to wake.
const CHAINED_FOR_ONE_MORE: usize = 16;

impl Worker<'_> {
    /// Whether another pass is needed.
    pub(super) fn has_sleepers(&self) -> bool {
        self.is_loading() && self.work.sleepers.dormant.as_ref().is_none_or(|ids| !ids.is_empty())
    }

    pub(super) fn begin_waking(&mut self) {
        if !self.has_sleepers() {
            return;
        }
        let mut dormant = self.work.sleepers.dormant.take().unwrap_or_else(|| {
            let mut ids: Vec<u64> = self.tables.accounts.iter().map(|(&id, _)| id).collect();
            ids.sort_by_cached_key(|&id| self.degree(id));
            ids
        });
        dormant.shrink_to_fit();
        let quota = (self.work.sleepers.quota * 8).clamp(1, self.most_to_wake());
        self.work.sleepers = Sleepers { dormant: Some(dormant), quota, left: quota, chained: 0 };
    }

    /// Wakes the next account if it is still dormant, unless this pass has woken enough.
    pub(super) fn wake_one(&mut self) -> Option<usize> {
        let sleepers = &mut self.work.sleepers;
        let id = sleepers.dormant.as_mut().filter(|_| sleepers.left > 0)?.pop()?;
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

    fn most_to_wake(&self) -> usize {
        self.limits.woken.div_ceil(self.router.workers() as usize)
    }
}
