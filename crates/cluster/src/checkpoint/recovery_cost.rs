//! What a bare majority would need to restore the checkpoint, and to repeat the epochs since then.
//!
//! An epoch is timed in two ways, and each misses something. The time after its close leaves out what was
//! computed as its batches came. The time for which workers were busy leaves out their waits for each other.
//!
//! Every node keeps this estimate, since any may lead next. The leader hears how busy all workers are, and a
//! member goes by its own. Epochs that a node saw in neither role count by their size.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewater_ledger::GenerationRecord;
use tidewater_progress::Epoch;

use super::cost::restore_time;
use super::speed::{untimed_speed, weight_with_input};
use crate::context::Context;
use crate::protocol::MemberStatus;
use crate::timing::{LONGEST_RESTORE, LONGEST_UNSAVED, RESTORE_AND_REPLAY, SIGNALS_REMEMBERED};

/// How hard the members of a generation are working.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// The share of their workers that are busy.
    pub load: f64,
    /// How fast they move chunks, once they have moved any.
    pub bytes_per_second: Option<u64>,
}

impl Pace {
    /// As a `member` judges it, by its own workers. They stand for those of another replica too, unless
    /// they are at work on older epochs.
    pub fn of(
        record: &GenerationRecord,
        member: &MemberStatus,
        (busy, workers): (usize, usize),
    ) -> Option<Pace> {
        let is_alike = member.generation == record.generation || !member.is_recovering;
        (is_alike && workers > 0).then(|| Pace {
            load: busy as f64 / workers as f64,
            bytes_per_second: member.bytes_per_second,
        })
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Took {
    pub after_close: Duration,
    /// For how long the workers were seen to be busy, and the weight of the input that this accounts for.
    pub busy: Duration,
    pub seen_weight: u64,
}

#[derive(Default)]
pub(super) struct RecoveryCost {
    /// Every computed epoch since the checkpoint, and their sum.
    epochs: BTreeMap<Epoch, Took>,
    total: Took,
    /// The busy time of those that have been seen with input.
    busy_with_input: Duration,
    /// The epochs that are computed and unsaved, and their weight, whether they were seen or not.
    computed: (Range<Epoch>, u64),
    /// The busy time of epochs whose results a failure has lost.
    lost: BTreeMap<Epoch, Duration>,
    /// As of the last tick, if this node could tell.
    pub pace: Option<Pace>,
}

impl RecoveryCost {
    pub fn add(&mut self, epoch: Epoch, took: Took) {
        self.epochs.insert(epoch, took);
        self.total.after_close += took.after_close;
        self.total.busy += took.busy;
        self.total.seen_weight += took.seen_weight;
        if took.seen_weight > 0 {
            self.busy_with_input += took.busy.max(took.after_close);
        }
    }

    pub fn saved_before(&mut self, first: Epoch) {
        self.lost = self.lost.split_off(&first);
        self.retain(|epoch| epoch >= first);
    }

    pub fn lost_from(&mut self, first: Epoch) {
        // A replay may have timed several epochs as one, which then stands for them all.
        let computed = self.epochs.last_key_value().map_or(first, |(epoch, _)| epoch.next());
        self.lost = self.lost.split_off(&computed);
        self.lost.extend(self.epochs.range(first..).map(|(&epoch, took)| (epoch, took.busy)));
        self.retain(|epoch| epoch < first);
    }

    /// What the epochs from `first` on took before a failure, if they had been computed.
    pub fn to_repeat(&self, first: Epoch) -> Duration {
        self.lost.range(first..).map(|(_, busy)| busy).sum()
    }

    fn retain(&mut self, keeps: impl Fn(Epoch) -> bool) {
        (self.total, self.busy_with_input) = Default::default();
        let kept = std::mem::take(&mut self.epochs).into_iter().filter(|it| keeps(it.0));
        kept.for_each(|(epoch, took)| self.add(epoch, took));
    }

    /// Notes that the epochs before `end` are computed.
    pub fn follow(&mut self, cx: &Context, end: Epoch) {
        let epochs = cx.state().first_epoch()..end;
        if self.computed.0 != epochs {
            self.computed = (epochs.clone(), weight_with_input(cx, epochs));
        }
    }

    /// What the computed epochs took after their closes.
    pub fn after_closes(&self) -> Duration {
        self.total.after_close
    }

    /// The same for those from the `first` on.
    pub fn after_closes_from(&self, first: Epoch) -> Duration {
        self.epochs.range(first..).map(|it| it.1.after_close).sum()
    }

    /// For how long the workers have been busy. What the leader has not seen took as long as the rest, for
    /// its size. Other nodes leave that guess to the leader.
    pub fn busy(&self, cx: &Context) -> Duration {
        let Took { busy, seen_weight, .. } = self.total;
        let unseen =
            if is_leader(cx) { self.computed.1.saturating_sub(seen_weight) as f64 } else { 0.0 };
        busy + match seen_weight {
            0 => Duration::from_secs_f64(unseen / untimed_speed(cx)),
            seen => self.busy_with_input.mul_f64(unseen / seen as f64),
        }
    }

    /// How long the same members would take to repeat the computed epochs.
    pub fn work(&self, cx: &Context) -> Duration {
        // The leader hears running averages, which have yet to show the last few seconds.
        let load = self.pace.filter(|_| is_leader(cx)).map_or(0.0, |it| it.load);
        self.total.after_close.max(self.busy(cx) + SIGNALS_REMEMBERED.mul_f64(load))
    }

    /// The most such work that leaves the successor of a generation time to recover. Some is always
    /// allowed, or a cluster with a slow restore could take no input at all.
    pub fn limit(&self, cx: &Context, record: &GenerationRecord) -> Duration {
        let members = record.members.len() as u32;
        let survivors = members.min(cx.fewest_nodes());
        let restore = restore_time(cx, record, self.pace.and_then(|it| it.bytes_per_second))
            .min(LONGEST_RESTORE);
        ((RESTORE_AND_REPLAY - restore) * survivors / members).max(LONGEST_UNSAVED)
    }
}

pub(super) fn is_leader(cx: &Context) -> bool {
    cx.ledger.leader() == Some(cx.node())
}
