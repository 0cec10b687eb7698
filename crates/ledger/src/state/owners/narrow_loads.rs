//! Which loads are only the word of a *narrow* token: one that may not send to every input.
//!
//! Readers may leave out the epochs of a load. A narrow token must not be able to make them miss another input's news.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use crate::state::bookmarks::Bookmarks;

/// The first format that knows who has marked a load.
pub(crate) const NARROW_LOADS_SINCE_FORMAT: u32 = 20;

const LOADING: &str = "loading-";

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct NarrowLoads {
    /// The marks of loads that a narrow token was the last to set.
    marks: BTreeSet<String>,
    /// The retained epochs that closed while there were such marks, and no others.
    epochs: BTreeSet<Epoch>,
}

impl NarrowLoads {
    /// Takes word that the bookmark of this `name` has been set, perhaps to a value and by a narrow token.
    pub fn note(&mut self, name: String, is_narrow: bool) {
        match is_narrow && name.starts_with(LOADING) {
            true => self.marks.insert(name),
            false => self.marks.remove(&name),
        };
    }

    pub fn close(&mut self, epoch: Epoch, bookmarks: &Bookmarks) {
        let others = || bookmarks.list_where(LOADING, "", |it| !self.marks.contains(it)).next();
        // A salvage may have opened it again.
        match !self.marks.is_empty() && others().is_none() {
            true => self.epochs.insert(epoch),
            false => self.epochs.remove(&epoch),
        };
    }

    pub fn has(&self, epoch: Epoch) -> bool {
        self.epochs.contains(&epoch)
    }

    pub fn forget_before(&mut self, oldest: Epoch) {
        self.epochs.extract_if(..oldest, |_| true).for_each(drop);
    }
}
