//! The epochs that long reads were using lately, so that a node knows of them as soon as it has started.
//!
//! Running nodes also tell each other directly, which is quicker than a commit.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use crate::timing::{HOLD_RENEWAL_TICKS, HOLD_TICKS};

/// The tick at which each was last renewed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Holds(BTreeMap<Epoch, u64>);

impl Holds {
    pub fn renew(&mut self, epoch: Epoch, tick: u64) {
        self.0.insert(epoch, tick);
    }

    pub fn has(&self, epoch: Epoch) -> bool {
        self.0.contains_key(&epoch)
    }

    pub fn is_due(&self, epoch: Epoch, tick: u64) -> bool {
        self.0.get(&epoch).is_none_or(|renewed| tick >= renewed + HOLD_RENEWAL_TICKS)
    }

    pub fn forget_lapsed(&mut self, tick: u64) {
        self.0.retain(|_, renewed| tick <= *renewed + HOLD_RENEWAL_TICKS + HOLD_TICKS);
    }

    /// The oldest and the newest.
    pub fn span(&self) -> Option<(Epoch, Epoch)> {
        self.0.keys().next().copied().zip(self.0.keys().next_back().copied())
    }
}
