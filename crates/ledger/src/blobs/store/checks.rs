//! Which of its own fragments a node cannot vouch for until it has read them back.
//!
//! Damage seldom comes alone, so any sign of it puts every fragment in doubt, as a start does.

use std::collections::{BTreeMap, BTreeSet};

use crate::BlobId;

/// How many fragments are read back at once. A restore may be waiting for the same disk.
const AT_ONCE: usize = 2;

#[derive(Default)]
pub(super) struct Checks {
    /// Fragments that this run never confirmed: an earlier one left them, or their write failed.
    /// No descriptor that is still to commit counts on them, so they are in doubt only once claimed.
    unconfirmed: BTreeSet<BlobId>,
    doubted: BTreeSet<BlobId>,
    /// Those of them whose descriptors are known not to count on this node.
    spare: BTreeSet<BlobId>,
    /// Those that nothing speaks against, but that a change of nodes or of build wants read back.
    requested: BTreeSet<BlobId>,
    /// Reads under way, and whether each began after the latest reason for doubt.
    under_way: BTreeMap<BlobId, bool>,
}

impl Checks {
    pub fn new(unconfirmed: BTreeSet<BlobId>) -> Self {
        Self { unconfirmed, ..Self::default() }
    }

    pub fn doubted(&self) -> &BTreeSet<BlobId> {
        &self.doubted
    }

    pub fn doubt(&mut self, blob: BlobId) {
        self.doubted.insert(blob);
        self.spare.remove(&blob);
        self.under_way.entry(blob).and_modify(|is_fresh| *is_fresh = false);
    }

    pub fn request(&mut self, blob: BlobId) {
        self.requested.insert(blob);
        self.under_way.entry(blob).and_modify(|is_fresh| *is_fresh = false);
    }

    pub fn has_requests(&self) -> bool {
        !self.requested.is_empty()
    }

    pub fn mistrust(&mut self, blob: BlobId) {
        self.unconfirmed.insert(blob);
    }

    /// The doubted fragments that the ledger may be counting on.
    pub fn doubted_and_needed(&self) -> impl Iterator<Item = BlobId> {
        self.doubted.difference(&self.spare).copied()
    }

    /// The ledger has come to refer to a blob, which `is_new` if that was after this run's start.
    pub fn claim(&mut self, blob: BlobId, is_new: bool) {
        if self.unconfirmed.remove(&blob) {
            self.doubt(blob);
            self.spare.extend(is_new.then_some(blob));
        }
    }

    /// The fragment is gone, or about to be.
    pub fn forget(&mut self, blob: BlobId) {
        self.unconfirmed.remove(&blob);
        self.spare.remove(&blob);
        self.doubted.remove(&blob);
        self.requested.remove(&blob);
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.is_empty()
    }

    /// The next fragment to read back, if there is room for another read.
    pub fn next(&self, can_read: impl Fn(BlobId) -> bool) -> Option<BlobId> {
        if self.under_way.len() >= AT_ONCE {
            return None;
        }
        let mut due = self.doubted.iter().chain(&self.requested).copied();
        due.find(|&it| !self.under_way.contains_key(&it) && can_read(it))
    }

    pub fn begin(&mut self, blob: BlobId) {
        self.under_way.insert(blob, true);
    }

    pub fn finish(&mut self, blob: BlobId) {
        if self.under_way.remove(&blob) == Some(true) {
            self.spare.remove(&blob);
            self.doubted.remove(&blob);
            self.requested.remove(&blob);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leftover_that_commits_after_the_start_is_read_back_but_not_waited_for() {
        let [old, new] = [1, 2].map(|number| BlobId::from_bytes(&[number; 28]).unwrap());
        let mut checks = Checks::new([old, new].into());
        checks.claim(old, false);
        checks.claim(new, true);
        assert_eq!(Vec::from_iter(checks.doubted_and_needed()), [old]);
        assert_eq!(checks.next(|blob| blob == new), Some(new));
        checks.doubt(new);
        assert_eq!(checks.doubted_and_needed().count(), 2);
    }
}
