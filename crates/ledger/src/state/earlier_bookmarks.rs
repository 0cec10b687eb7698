//! What the bookmarks were when each unannounced epoch opened.
//!
//! A restore ends with an announced epoch, and drops the later batches. A bookmark that was set after
//! that epoch closed may vouch for one of those, and its producer would then never send it again.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::bookmarks::{Bookmark, Bookmarks};
use super::changes::Batch;
use super::epochs::Epochs;

/// How the name begins of the bookmark that `replay` deletes once its last epoch has closed.
const REPLAYING: &str = "workload-unfinished-";

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct WhileOpen {
    /// What each bookmark that was set had been before.
    replaced: BTreeMap<String, Option<Bookmark>>,
    /// How many batches each later epoch had when the last was set.
    ahead: BTreeMap<Epoch, u32>,
}

/// By the epoch that was open.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct EarlierBookmarks(BTreeMap<Epoch, WhileOpen>);

impl EarlierBookmarks {
    /// Takes word that the bookmark `name` has been set, and what it was `before`.
    pub fn note(&mut self, name: String, before: Option<Bookmark>, epochs: &Epochs) {
        let record = self.0.entry(epochs.open()).or_default();
        record.replaced.entry(name).or_insert(before);
        let ahead = epochs.records().range(epochs.open().next()..);
        record.ahead = ahead.map(|(&epoch, it)| (epoch, it.batches.len() as u32)).collect();
    }

    pub fn forget_before(&mut self, unannounced: Epoch) {
        let is_needless =
            |_: &Epoch, it: &mut WhileOpen| it.ahead.keys().all(|&it| it < unannounced);
        self.0.extract_if(..unannounced, is_needless).for_each(drop);
    }

    /// Forgets the bookmarks that a salvage has put back, which no restore may then bring forward again.
    pub fn forget(&mut self, names: &BTreeSet<String>) {
        self.0.values_mut().for_each(|it| it.replaced.retain(|name, _| !names.contains(name)));
    }

    /// Puts `bookmarks` back as they were when `epoch` opened. A `replay` that ended while it was open stays
    /// ended, since that needs no batch of this epoch.
    pub fn undo_from(&mut self, epoch: Epoch, bookmarks: &mut Bookmarks) {
        let latest_first = self.0.split_off(&epoch.next()).into_values().rev();
        bookmarks.put_back(epoch.next(), latest_first.flat_map(|it| it.replaced));
        let mut replaced = self.0.remove(&epoch).unwrap_or_default().replaced;
        let unfinished = BTreeSet::from_iter(bookmarks.list(REPLAYING, "").map(|it| it.name));
        replaced.retain(|name, _| !name.starts_with(REPLAYING) || unfinished.contains(name));
        bookmarks.put_back(epoch, replaced.into_iter());
    }

    /// Whether `batch` was pinned to an epoch that had yet to open, and a bookmark was set after it.
    pub fn may_vouch_for(&self, batch: &Batch) -> bool {
        self.0.values().any(|it| it.ahead.get(&batch.epoch).is_some_and(|&had| batch.index < had))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_stays_ended_only_if_all_its_epochs_are_restored() {
        for (name, reopened, is_back) in
            [(REPLAYING, 2, false), (REPLAYING, 1, true), ("own", 2, true)]
        {
            let mark = Bookmark { name: name.into(), version: 1, value: "x".into() };
            let replaced = BTreeMap::from([(name.into(), Some(mark))]);
            let deleted = WhileOpen { replaced, ..Default::default() };
            let mut bookmarks = Bookmarks::default();
            EarlierBookmarks([(Epoch(2), deleted)].into())
                .undo_from(Epoch(reopened), &mut bookmarks);
            assert_eq!(bookmarks.count(), usize::from(is_back), "{name} {reopened}");
        }
    }
}
