//! What goes up the tree, and what comes down.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Antichain, Deltas, Epoch, WatchId};

/// A value for each epoch to which any step may contribute, such as a checksum of the output.
///
/// Contributions are merged in any order and grouping, so `merge` must be associative and
/// commutative, with the default as its identity.
pub trait Aggregate: Clone + Default {
    /// Takes in another contribution to the same epoch.
    fn merge(&mut self, other: Self);
}

/// The net effect of some whole steps, of one worker or of many.
///
/// Reports are only ever added together, never split. Totals ride with the deltas of the step that
/// made them, so the root has all of an epoch's totals by the time it sees that epoch complete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Report<A> {
    /// What the steps created and retired.
    pub deltas: Deltas,
    /// What they contributed to each epoch's [`Aggregate`].
    pub totals: BTreeMap<Epoch, A>,
}

/// What the root has concluded since the last advance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Advance<A> {
    /// The new frontier of each watch that moved.
    pub frontiers: BTreeMap<WatchId, Antichain>,
    /// The epochs for which no work is left anywhere, in order and without gaps, with their totals.
    pub completions: Vec<(Epoch, A)>,
}

impl<A: Aggregate> Report<A> {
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

impl<A> Advance<A> {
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
