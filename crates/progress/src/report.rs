//! What goes up the tree, and what comes down.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Antichain, Deltas, Epoch, WatchId};

/// Figures about an epoch that every worker contributes to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// The wrapping sum of all changes to the output's digest.
    pub digest_change: u64,
    /// The greatest sum of loop coordinates at which any record was handled.
    pub iterations: u64,
}

/// The net effect of some whole steps, of one worker or of many.
///
/// Reports are only ever added together, never split. Totals ride with the deltas of the step that
/// made them, so the root has all of an epoch's totals by the time it sees that epoch complete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// What the steps created and retired.
    pub deltas: Deltas,
    /// What they contributed to each epoch.
    pub totals: BTreeMap<Epoch, Totals>,
}

/// The news that no work is left anywhere for an epoch, nor for any before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Completion {
    /// The epoch that is complete.
    pub epoch: Epoch,
    /// What to add, wrapping, to the previous epoch's digest.
    pub digest_change: u64,
    /// See [`Totals::iterations`].
    pub iterations: u64,
}

/// What the root has concluded since the last advance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Advance {
    /// The new frontier of each watch that moved.
    pub frontiers: BTreeMap<WatchId, Antichain>,
    /// The epochs that became complete, in order and without gaps.
    pub completions: Vec<Completion>,
}

impl Totals {
    /// Takes in another contribution to the same epoch.
    pub fn merge(&mut self, other: Self) {
        self.digest_change = self.digest_change.wrapping_add(other.digest_change);
        self.iterations = self.iterations.max(other.iterations);
    }
}

impl Report {
    /// Adds all of `other`.
    pub fn merge(&mut self, other: Self) {
        self.deltas.merge(other.deltas);
        for (epoch, totals) in other.totals {
            self.totals.entry(epoch).or_default().merge(totals);
        }
    }

    /// Whether there is nothing to tell.
    pub fn is_empty(&self) -> bool {
        self.deltas.is_empty() && self.totals.is_empty()
    }
}

impl Advance {
    /// Follows this advance with a later one.
    pub fn merge(&mut self, later: Self) {
        self.frontiers.extend(later.frontiers);
        self.completions.extend(later.completions);
    }

    /// Whether there is nothing to tell.
    pub fn is_empty(&self) -> bool {
        self.frontiers.is_empty() && self.completions.is_empty()
    }
}
