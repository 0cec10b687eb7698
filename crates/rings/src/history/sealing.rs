//! Seals a journal in several steps, so that none holds the thread for long. The shard must not change meanwhile.

use std::mem::take;
use std::sync::Arc;

use super::comparison::{Changes, Comparison};
use super::feed::Draft;
use super::feed_rows::FeedRows;
use super::journal::Journal;
use super::sealed::{Logs, OldFacts};
use crate::limits::Limits;
use crate::shard::Shard;

/// How far a worker has come. It is not saved, since no epoch ends in between.
#[derive(Default)]
pub struct Sealing(Option<(Changes, Done)>);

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

impl Sealing {
    /// Takes the next step, or all of them if the journal is short.
    pub(super) fn step(
        &mut self,
        journal: &Journal,
        shard: &Shard,
        limits: &Limits,
    ) -> Option<Sealed> {
        let is_long = journal.slots.len() + journal.nodes.len() > limits.step;
        loop {
            let Some((changes, done)) = take(&mut self.0) else {
                self.0 = Some((Comparison::new(journal, shard).changes, Done::Comparing));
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
                    draft.list_newcomers(&comparison);
                    Done::ListingNewcomers(draft)
                }
                Done::ListingNewcomers(draft) => Done::Feed(
                    journal.feed.get_or_init(|| draft.finish(&comparison).into()).clone(),
                ),
                Done::Feed(feed) => {
                    let (facts, logs) = (OldFacts::new(&comparison), Logs::new(journal));
                    return Some(Sealed { feed, facts, logs });
                }
            };
            self.0 = Some((comparison.changes, done));
            if is_long {
                return None;
            }
        }
    }
}
