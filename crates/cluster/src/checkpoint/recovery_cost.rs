//! What a bare majority would need to restore the checkpoint, and to repeat the epochs since then.
//!
//! An epoch is timed in two ways, and each misses something. The time after its close leaves out what was
//! computed as its batches came. The time for which workers were busy leaves out their waits for each other.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::GenerationRecord;
use tidewater_progress::Epoch;

use super::cost::restore_time;
use crate::context::Context;
use crate::timing::{LONGEST_RESTORE, LONGEST_UNSAVED, RESTORE_AND_REPLAY};

/// What the members of a generation tell the leader.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// The share of their workers that are busy.
    pub load: f64,
    /// How fast they move chunks, once they have moved any.
    pub bytes_per_second: Option<u64>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Took {
    pub after_close: Duration,
    /// Only the leader knows this.
    pub busy: Duration,
}

#[derive(Default)]
pub(super) struct RecoveryCost {
    /// Every computed epoch since the checkpoint, and their sum.
    epochs: BTreeMap<Epoch, Took>,
    total: Took,
    pub bytes_per_second: Option<u64>,
}

impl RecoveryCost {
    pub fn computed(&mut self, epoch: Epoch, took: Took) {
        self.epochs.insert(epoch, took);
        self.total.after_close += took.after_close;
        self.total.busy += took.busy;
    }

    pub fn retain(&mut self, keeps: impl Fn(Epoch) -> bool) {
        self.total = Took::default();
        let kept = std::mem::take(&mut self.epochs).into_iter().filter(|it| keeps(it.0));
        kept.for_each(|(epoch, took)| self.computed(epoch, took));
    }

    pub fn busy(&self) -> Duration {
        self.total.busy
    }

    /// How long the same members would take to repeat the computed epochs.
    ///
    /// With several replicas, a full save is rare, and takes a minute at the main job's size. Busy time
    /// would stop the input of a sound cluster in each, so it is then left out.
    pub fn work(&self, cx: &Context) -> Duration {
        let is_full = cx.state().pending_checkpoint().is_some_and(|it| !it.is_increment());
        match is_full && cx.generations().count() > 1 {
            true => self.total.after_close,
            false => self.total.after_close.max(self.total.busy),
        }
    }

    /// The most such work that leaves the successor of a generation time to recover. Some is always
    /// allowed, or a cluster with a slow restore could take no input at all.
    pub fn limit(&self, cx: &Context, record: &GenerationRecord) -> Duration {
        let members = record.members.len() as u32;
        let survivors = members.min(cx.voters() / 2 + 1);
        let restore = restore_time(cx, record, self.bytes_per_second).min(LONGEST_RESTORE);
        ((RESTORE_AND_REPLAY - restore) * survivors / members).max(LONGEST_UNSAVED)
    }
}
