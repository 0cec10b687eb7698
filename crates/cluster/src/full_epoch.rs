//! Tells a wait for room on the disks that will end from one that cannot.
//!
//! Only a checkpoint frees room, and it trims only closed epochs. So once the open epoch's own input
//! is all that could be trimmed, nothing more fits until that epoch closes. A batch that names it can
//! then never be taken: there is no room before the close, and it is too late after. Its producer is
//! told so, since it is often the one that holds the close back.

use std::time::Duration;

use tidewater_ledger as ledger;
use tidewater_progress::Epoch;

use crate::context::Context;
use crate::protocol::{Backpressure, Failure};
use crate::timing::{EPOCH_FULL_AFTER, REFUSALS_APART};

#[derive(Default)]
pub(crate) struct FullEpoch {
    /// The open epoch and its bytes, and since when the disks have had no room to add to them.
    stuck: Option<((Epoch, u64), Duration)>,
    refused_at: Duration,
}

impl FullEpoch {
    /// `disks_refuse` input at this moment, and `free_disk` is this node's.
    pub fn tick(&mut self, cx: &Context, disks_refuse: bool, free_disk: Option<u64>) {
        let (state, reserve) = (cx.state(), cx.ledger.kept_from_input(0));
        let input = (state.open_epoch(), state.computable_bytes_from(state.open_epoch()));
        let nothing_will_free_room = input.1 > 0
            && cx.config.ledger.epoch_every.is_none()
            && state.retained_batch_bytes() == state.batch_bytes_from(input.0)
            && state.membership().target_nodes().all(|node| cx.ledger.reaches(node))
            // With none at all, or plenty, it is another program that has the room, here or elsewhere.
            && free_disk.is_some_and(|free| (1..2 * reserve).contains(&free));
        let is_unbroken = cx.now < self.refused_at + REFUSALS_APART;
        self.refused_at = if disks_refuse { cx.now } else { self.refused_at };
        let ongoing = self.stuck.filter(|stuck| stuck.0 == input && is_unbroken);
        let stuck = ongoing.or(disks_refuse.then_some((input, cx.now)));
        self.stuck = stuck.filter(|_| nothing_will_free_room);
    }

    /// The open epoch, if a refusal by the disks is now final for it.
    pub fn get(&self, cx: &Context) -> Option<Epoch> {
        let ((epoch, _), since) = self.stuck?;
        (cx.now >= since + EPOCH_FULL_AFTER).then_some(epoch)
    }

    /// What to tell the sender of a batch that `names` an epoch, and has met this `failure`.
    pub fn judge(&self, cx: &Context, names: Option<Epoch>, failure: Failure) -> Failure {
        match (self.get(cx).filter(|&full| names == Some(full)), failure) {
            (
                Some(epoch),
                Failure::Backpressure(Backpressure::Disk | Backpressure::Outgrown { .. })
                | Failure::Ledger(ledger::Failure::NotStored { disks_full: true }),
            ) => Failure::EpochFull(epoch),
            (_, failure) => failure,
        }
    }
}
