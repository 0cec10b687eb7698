//! Where each epoch's time went: when its outermost loop reached each iteration.
//!
//! The engine has no clock, so a milestone is noted as it happens and dated by the next flush.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_progress::Epoch;

const KEPT_EPOCHS: usize = 512;
const MOST_PER_EPOCH: usize = 32;

/// A point in the life of an epoch, as one rank saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Milestone {
    /// This rank ended the epoch's input.
    Closed,
    /// A watched frontier passed every iteration of the outermost loop before this one.
    Reached(u32),
    /// The epoch is complete.
    Complete,
}

#[derive(Default)]
pub(super) struct Timeline {
    epochs: BTreeMap<Epoch, Vec<(Milestone, Duration)>>,
    undated: VecDeque<(Epoch, usize)>,
}

impl Timeline {
    /// Returns whether the milestone is a new one.
    pub fn note(&mut self, epoch: Epoch, milestone: Milestone) -> bool {
        let noted = self.epochs.entry(epoch).or_default();
        let has_room = noted.len() < MOST_PER_EPOCH || milestone == Milestone::Complete;
        let is_new = has_room && noted.last().is_none_or(|last| last.0 < milestone);
        if is_new {
            self.undated.push_back((epoch, noted.len()));
            noted.push((milestone, Duration::ZERO));
        }
        if self.epochs.len() > KEPT_EPOCHS {
            self.epochs.pop_first();
        }
        is_new
    }

    pub fn needs_dating(&self) -> bool {
        !self.undated.is_empty()
    }

    pub fn date(&mut self, now: Duration) {
        for (epoch, place) in self.undated.drain(..) {
            if let Some(noted) = self.epochs.get_mut(&epoch).and_then(|all| all.get_mut(place)) {
                noted.1 = now;
            }
        }
    }

    /// The milestones of a recent epoch, each with how long after this rank's close it came.
    pub fn of(&self, epoch: Epoch) -> Vec<(Milestone, Duration)> {
        let noted = self.epochs.get(&epoch).map_or(&[][..], Vec::as_slice);
        let [(Milestone::Closed, closed), later @ ..] = noted else { return Vec::new() };
        later
            .iter()
            .filter_map(|(milestone, at)| Some((*milestone, at.checked_sub(*closed)?)))
            .collect()
    }
}
