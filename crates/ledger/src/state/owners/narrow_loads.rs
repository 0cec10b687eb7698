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
    /// The marks of loads that another token was the last to set. Any that an earlier format left may be a narrow one's.
    trusted: BTreeSet<String>,
    /// The retained epochs that closed while there were marks, and none of those.
    epochs: BTreeSet<Epoch>,
}

impl NarrowLoads {
    /// Takes word that the bookmark of this `name` has been set, perhaps to a value and by a token that is not narrow.
    pub fn note(&mut self, name: String, is_trusted: bool) {
        match is_trusted && name.starts_with(LOADING) {
            true => self.trusted.insert(name),
            false => self.trusted.remove(&name),
        };
    }

    pub fn close(&mut self, epoch: Epoch, bookmarks: &Bookmarks) {
        // Only a name with an input can be a narrow token's.
        let is_trusted = |name: &str| self.trusted.contains(name) || !name.contains('@');
        let is_narrow = bookmarks.list(LOADING, "").next().is_some()
            && bookmarks.list_where(LOADING, "", is_trusted).next().is_none();
        // A salvage may have opened it again.
        match is_narrow {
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
