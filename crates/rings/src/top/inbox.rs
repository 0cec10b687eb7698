//! The reports that wait for a forest of labels, and when a repair should come between them.
//!
//! What a repair tells others may be outdated by the reports that are still waiting. So a forest that is far behind
//! repairs seldom, and one that is not lets the next level start soon.

use std::collections::VecDeque;

use super::messages::ToTop;

/// Small parcels are joined up to this length, since only the cache misses of one parcel overlap.
const JOINED: usize = if cfg!(test) { 8 } else { 256 };

#[derive(Default)]
pub struct Inbox {
    parcels: VecDeque<Vec<ToTop>>,
    waiting: usize,
    /// How many reports have been taken since the last repair.
    pub heard: usize,
}

impl Inbox {
    pub fn push(&mut self, reports: Vec<ToTop>) {
        self.waiting += reports.len();
        match self.parcels.back_mut() {
            Some(last) if last.len() + reports.len() <= JOINED => last.extend(reports),
            _ => self.parcels.push_back(reports),
        }
    }

    /// No repair may come between the reports of one parcel.
    pub fn pop(&mut self) -> Option<Vec<ToTop>> {
        let reports = self.parcels.pop_front()?;
        (self.waiting, self.heard) = (self.waiting - reports.len(), self.heard + reports.len());
        Some(reports)
    }

    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty()
    }

    /// Whether more should be taken before a repair, since more are waiting than have been, and those are under `most`.
    pub fn is_far_behind(&self, most: usize) -> bool {
        self.heard < self.waiting.min(most)
    }
}
