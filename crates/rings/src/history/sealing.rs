//! Seals a journal in several steps, so that none holds the thread for long. The shard must not change meanwhile.
//!
//! Some of that needs no verdict. A worker that is behind does it *ahead*, while it waits for the epoch's last ones.

use std::mem::take;
use std::sync::Arc;

use tidewater_dataflow::Epoch;

use super::changed_slots::ChangedSlots;
use super::comparison::{Changes, Comparison};
use super::feed::{Draft, Newcomers};
use super::feed_rows::FeedRows;
use super::journal::Journal;
use super::sealed::{Logs, OldFacts};
use crate::limits::Limits;
use crate::shard::Shard;

/// What is found ahead takes more memory than the journal does, so it is done for at most so many steps' worth of slots.
const STEPS_AHEAD: usize = 16;

/// How far a worker has come. It is not saved, since it can all be done again.
#[derive(Default)]
pub struct Sealing {
    /// What has been found ahead, and in which epoch.
    slots: Option<(Epoch, ChangedSlots)>,
    newcomers: Option<Newcomers>,
    done: Option<(Changes, Done)>,
}

enum Done {
    Comparing,
    ChoosingTrees(Draft),
    ListingNewcomers(Draft),
    Feed(Arc<FeedRows>),
}

pub(super) struct Sealed {
    pub feed: Arc<FeedRows>,
    pub facts: Option<OldFacts>,
    pub logs: Option<Logs>,
}

pub(super) fn is_long(journal: &Journal, limits: &Limits) -> bool {
    journal.slots.len() + journal.nodes.len() > limits.step
}

impl Sealing {
    /// Takes a step ahead, and returns whether there is another. Only verdicts may change from now until the epoch ends.
    pub fn work_ahead(&mut self, journal: &Journal, shard: &Shard, limits: &Limits) -> bool {
        let is_huge = journal.slots.len() > STEPS_AHEAD * limits.step;
        if self.newcomers.is_some() || !is_long(journal, limits) || is_huge {
            return false;
        }
        let slots = match self.slots.take() {
            None => ChangedSlots::new(journal, shard),
            Some((_, slots)) => {
                let comparison = Comparison::with_slots(journal, shard, slots);
                self.newcomers = Some(Newcomers::new(&comparison));
                comparison.changes.slots
            }
        };
        self.slots = Some((journal.epoch, slots));
        self.newcomers.is_none()
    }

    /// Whether a step has been taken, and the last has not.
    pub fn has_begun(&self) -> bool {
        self.done.is_some()
    }

    /// Takes the next step, or all of them if the journal is short.
    pub(super) fn step(
        &mut self,
        journal: &Journal,
        shard: &Shard,
        limits: &Limits,
    ) -> Option<Sealed> {
        let is_long = is_long(journal, limits);
        loop {
            let Some((changes, done)) = take(&mut self.done) else {
                let ahead = self.slots.take().inspect(|it| assert_eq!(it.0, journal.epoch));
                let slots = ahead.map_or_else(|| ChangedSlots::new(journal, shard), |it| it.1);
                let changes = Comparison::with_slots(journal, shard, slots).changes;
                self.done = Some((changes, Done::Comparing));
                if is_long {
                    return None;
                }
                continue;
            };
            let comparison = Comparison { shard, journal, changes };
            // A read may have made the feed meanwhile.
            let done = match journal.feed.get().cloned().map_or(done, Done::Feed) {
                Done::Comparing => {
                    Done::ChoosingTrees(Draft::new(&comparison, limits.listed_one_in))
                }
                Done::ChoosingTrees(mut draft) => {
                    draft.list_newcomers(&comparison, self.newcomers.take());
                    Done::ListingNewcomers(draft)
                }
                Done::ListingNewcomers(draft) => Done::Feed(
                    journal.feed.get_or_init(|| draft.finish(&comparison).into()).clone(),
                ),
                Done::Feed(feed) => {
                    self.newcomers = None;
                    let (facts, logs) = (OldFacts::new(&comparison), Logs::new(journal));
                    return Some(Sealed { feed, facts, logs });
                }
            };
            self.done = Some((comparison.changes, done));
            if is_long {
                return None;
            }
        }
    }
}
