//! Keeps batch ids for a time, since epochs may close so quickly that a sender's retry outlasts any number of them.
//!
//! The time is a tick for each retained epoch.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

/// The first format in which ids last for a time.
pub const IDS_LAST_SINCE_FORMAT: u32 = 20;

/// Ids are kept for their time only within this part of the most that are remembered, since more would fill a small node.
pub const TIMED_ONE_IN: u64 = 20;

/// About so many ticks are noted, so an id may last longer by that part of its time.
const NOTES: u64 = 30;

/// Some recent ticks of the ledger's clock, each with the first epoch that was not announced then.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdAges(VecDeque<(u64, Epoch)>);

impl IdAges {
    /// Notes the present, and returns an epoch before which all have been announced for so many `ticks`.
    pub fn announced_before(&mut self, ticks: u64, (clock, unannounced): (u64, Epoch)) -> Epoch {
        // A salvage may have taken announcements back.
        self.0.retain(|it| it.1 <= unannounced);
        match self.0.back_mut() {
            Some(last) if last.1 == unannounced => {}
            Some(last) if last.0 == clock => last.1 = unannounced,
            Some(last) if clock < last.0 + ticks / NOTES => {}
            _ => self.0.push_back((clock, unannounced)),
        }
        let old = self.0.partition_point(|it| it.0 + ticks <= clock);
        self.0.drain(..old.saturating_sub(1));
        self.0.front().filter(|_| old > 0).map_or(Epoch(0), |it| it.1)
    }
}
