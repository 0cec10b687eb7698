//! Which bookmarks were deleted lately.
//!
//! A deleted bookmark's versions begin again at 1. So a version cannot tell a new request from a late copy
//! of an old one, which would bring the bookmark back, or delete its successor. A request therefore says
//! how many deletions there had been when it was made.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::strong_hash::strong_hash;

/// A request that is late by more deletions than this is refused, whichever names they had.
const MOST_KEPT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Deletions {
    count: u64,
    /// Hashes of the names, the latest first.
    names: VecDeque<u128>,
}

impl Deletions {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn note(&mut self, name: &str) {
        self.count += 1;
        self.names.truncate(MOST_KEPT - 1);
        self.names.push_front(strong_hash(&name));
    }

    /// Whether `name` may be among those that were deleted after the first `seen`.
    pub fn may_include(&self, name: &str, seen: u64) -> bool {
        let (unseen, name) = (self.count.saturating_sub(seen) as usize, strong_hash(&name));
        unseen > self.names.len() || self.names.range(..unseen).any(|&it| it == name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deletion_that_is_no_longer_kept_may_be_of_any_name() {
        let mut deletions = Deletions::default();
        deletions.note("first");
        (0..MOST_KEPT).for_each(|_| deletions.note("other"));
        assert_eq!([0, 1].map(|seen| deletions.may_include("first", seen)), [true, false]);
    }
}
