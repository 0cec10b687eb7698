//! A *rollout*: the nodes pass from one build to another one at a time, while the job runs on.
//!
//! ```text
//!  `from` is current, `to` is on trial ── equal digests ─▶ `to` is current ── all have arrived ─▶ end
//!         └─ a difference, a failure or `resume` ─▶ the same rollout, turned round
//! ```
//!
//! Nodes of both builds vote and store, so no majority is ever lost to a rollout. A generation of the
//! build that is not current is a *shadow*. The invariant is that a shadow has no epoch recorded, and
//! saves no checkpoint. It only compares its digests with those that are announced.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

use super::generations::Generations;
use crate::{Build, NodeId};

/// A rollout that is under way.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rollout {
    /// The build that the nodes are leaving.
    pub from: Build,
    /// The build that they are all to run.
    pub to: Build,
    /// The nodes whose latest runs have said that they are of that build.
    pub arrived: BTreeSet<NodeId>,
    /// The shadows that are running.
    pub(super) shadows: BTreeSet<Generation>,
    /// The first epoch that `from` answers for.
    pub(super) from_since: Epoch,
    /// No epoch is recorded before this tick, so that a shadow which has passed can draw level.
    pub(super) holds_until: u64,
}

impl Rollout {
    pub(super) fn new(from: Build, to: Build, from_since: Epoch) -> Rollout {
        let (arrived, shadows) = Default::default();
        Rollout { from, to, arrived, shadows, from_since, holds_until: 0 }
    }

    pub(super) fn stop_shadows(self, generations: &mut Generations) {
        self.shadows.into_iter().for_each(|shadow| generations.stop(shadow));
    }
}
