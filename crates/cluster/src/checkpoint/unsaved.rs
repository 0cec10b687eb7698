//! Bounds the work that a failure would repeat, which is every epoch since the checkpoint.
//!
//! All of that work has a *limit*, which is what a bare majority could [repeat in time](RecoveryCost).
//! The nearer the limit, the more [haste](super::haste) a checkpoint has, and input is [paced](super::pacing) so
//! that the checkpoint comes first. **At the limit input waits for it, however long it takes.**
//!
//! A checkpoint needs a close, and a producer may not close an epoch until its input is in. So while none is
//! being saved, **two more epochs are let in.** After that the timer closes an empty epoch for each attempt,
//! or it is cut earlier.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidewater_ledger::{Availability, GenerationRecord};
use tidewater_progress::{Epoch, Generation};

use super::cost::restore_time;
use super::haste::{HURRIED_FROM, PRESSED_FROM};
use super::pacing::Pacing;
use super::recovery_cost::{Pace, RecoveryCost, Took, is_leader};
use super::speed::{Speed, weight_with_input};
use crate::announce::Announcer;
use crate::context::Context;
use crate::placement::{Plan, first_epoch};
use crate::timing::{
    CLOSE_WHILE_SAVING, LONGEST_UNSAVED, PAUSE, SAVE_DEADLINE, STRANDED_AFTER,
    STRANDED_NEAR_THE_LIMIT_AFTER, USUAL_PERIOD,
};

/// One failed checkpoint is not yet worth the replay that an earlier cut takes.
const MOST_LET_IN: usize = 2;

#[derive(Default)]
pub(crate) struct UnsavedWork {
    speed: Speed,
    front: Option<Front>,
    has_followed: bool,
    /// The first epoch that was not recorded, and the open one with the time at which it opened.
    unrecorded: Epoch,
    open: (Epoch, Duration),
    cost: RecoveryCost,
    pacing: Pacing,
    /// The unsaved work as a share of its limit.
    share_of_limit: f64,
    followed_at: Duration,
    paced_at: Duration,
    wait: Wait,
    /// The last time that a closed epoch was being computed or saved.
    busy_at: Duration,
}

/// The first epoch that no running generation has computed.
struct Front {
    /// The generation that has come so far.
    generation: Generation,
    epoch: Epoch,
    /// Since when it could be worked on, unless it is open.
    since: Option<Duration>,
    arrival: Arrival,
    /// Whether its time includes a restore, and so says nothing of the epoch.
    follows_restore: bool,
    /// For how long the workers have been busy with it, if this node has seen all of that.
    busy: Option<Duration>,
}

/// How the front came to its epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Arrival {
    /// Before the close.
    InTime,
    /// Just after it. Epochs overlap so whenever their rounds take longer than their period.
    Overlapping,
    Behind,
    /// The generation is older than this process, and may have computed everything long ago.
    Unknown,
}

/// The wait for the next seal. Whatever it has found holds until then, through any failure.
#[derive(Default)]
struct Wait {
    /// The first epoch after the last seal.
    first: Epoch,
    /// Since when the checkpoint has come before all else.
    hurried_at: Option<Duration>,
    /// Since when the epoch of the one that is being saved has been computed.
    computed_at: Option<Duration>,
    /// The epochs before this one were over the limit when a generation began to replay them. That holds until they
    /// have been timed again, since a node that has restarted could not tell.
    too_much_before: Epoch,
    /// The epochs that were let in at the limit, since a checkpoint needed their close.
    let_in: BTreeSet<Epoch>,
    /// When the first epoch after those was not.
    stopped_at: Option<Duration>,
}

impl UnsavedWork {
    pub fn follow(&mut self, cx: &Context, announcer: &Announcer) {
        let (first, open) = (cx.state().first_epoch(), cx.state().open_epoch());
        if self.wait.first != first {
            self.wait = Wait { first, ..Wait::default() };
            self.share_of_limit = 0.0;
            self.cost.saved_before(first);
        }
        if self.open.0 != open {
            self.open = (open, cx.now);
        }
        self.leave_out_stalls(cx);
        self.follow_front(cx, announcer);
        self.cost.follow(cx, self.front.as_ref().map_or(first, |front| front.epoch));
        self.follow_save(cx);
        let is_computed = self.front.as_ref().is_some_and(|front| front.epoch >= open);
        if !is_computed || cx.state().checkpoints().closed_cut().is_some() {
            self.busy_at = cx.now;
        }
        // While no generation runs, the work is no less than it was.
        self.share_of_limit = self.find_share_of_limit(cx).unwrap_or(self.share_of_limit);
        self.pacing.follow(cx, self.share_of_limit);
        if self.share_of_limit > HURRIED_FROM || self.most_input(cx).is_some() {
            self.wait.hurried_at.get_or_insert(cx.now);
        }
        if self.is_at_limit() && cx.state().checkpoints().closed_cut().is_none() {
            if self.wait.let_in.len() < MOST_LET_IN {
                self.wait.let_in.insert(open);
            } else if !self.wait.let_in.contains(&open) {
                self.wait.stopped_at.get_or_insert(cx.now);
            }
        }
    }

    /// Takes what this node knows of a generation's pace, at each tick.
    pub fn follow_pace(
        &mut self,
        cx: &Context,
        pace_of: impl Fn(&GenerationRecord) -> Option<Pace>,
    ) {
        let elapsed = (cx.now - std::mem::replace(&mut self.paced_at, cx.now)).min(PAUSE);
        let pace = self.front.as_ref().and_then(|it| pace_of(cx.generation(it.generation)?));
        self.cost.pace = pace;
        self.pacing.tick(cx, self.share_of_limit);
        if let Some(front) = &mut self.front {
            front.busy = front.busy.zip(pace).map(|(busy, it)| busy + elapsed.mul_f64(it.load));
        }
    }

    fn find_share_of_limit(&self, cx: &Context) -> Option<f64> {
        let front = self.front.as_ref().filter(|it| it.arrival != Arrival::Unknown)?;
        let (coming, is_saving) =
            (self.coming(cx), cx.state().checkpoints().closed_cut().is_some());
        // To refuse input would not make a lone epoch any smaller, nor bring a close that it waits for.
        let coming = if is_saving { coming } else { Duration::ZERO };
        if self.wait.first.next() >= self.open.0 && coming <= USUAL_PERIOD {
            return Some(0.0);
        }
        let closed = self.speed.time_for(cx, front.epoch..self.open.0);
        let uncomputed = closed.max(self.cost.to_repeat(front.epoch)) + coming;
        let limit = self.cost.limit(cx, cx.generation(front.generation)?);
        Some((self.cost.work(cx) + uncomputed).div_duration_f64(limit))
    }

    /// No replay would repeat the time for which this node was paused, or had no majority.
    fn leave_out_stalls(&mut self, cx: &Context) {
        let elapsed = cx.now - std::mem::replace(&mut self.followed_at, cx.now);
        if let Some(since) = self.front.as_mut().and_then(|front| front.since.as_mut())
            && (elapsed > PAUSE || cx.ledger.availability() != Availability::Ready)
        {
            *since += elapsed;
        }
    }

    fn follow_front(&mut self, cx: &Context, announcer: &Announcer) {
        let running = cx.generations().map(|record| (record, announcer.unfinished_in(record)));
        let furthest = running.max_by_key(|&(_, unfinished)| unfinished);
        let has_followed = std::mem::replace(&mut self.has_followed, true);
        let (state, open) = (cx.state(), cx.state().open_epoch());
        let unrecorded = state.announcements().unrecorded();
        let has_recorded = std::mem::replace(&mut self.unrecorded, unrecorded) != unrecorded;
        let Some((record, heard)) = furthest else { return self.front = None };
        let (generation, heard) = (record.generation, heard.max(state.first_epoch()).min(open));
        let Some(mut front) = self.front.take().filter(|it| cx.generation(it.generation).is_some())
        else {
            self.cost.lost_from(heard);
            let plan = Plan::of(record);
            if plan.has_too_much_to_replay && first_epoch(record) == state.first_epoch() {
                self.wait.too_much_before = plan.live_from;
            }
            let follows_restore = record.base.is_some() && heard == first_epoch(record);
            let since = (heard < open).then_some(cx.now);
            let arrival = match since {
                None => Arrival::InTime,
                Some(_) if has_followed => Arrival::Behind,
                Some(_) => Arrival::Unknown,
            };
            self.front = Some(Front {
                generation,
                epoch: heard,
                since,
                arrival,
                follows_restore,
                busy: Some(Duration::ZERO),
            });
            return;
        };
        // A member's news may be lost, but only a running generation has an epoch recorded.
        let reached = if has_recorded { heard.max(unrecorded) } else { heard };
        if reached > front.epoch {
            self.computed(cx, &front, reached);
            let arrival = match announcer.closed_at(reached) {
                _ if reached >= open => Arrival::InTime,
                Some(at) if cx.now <= at + USUAL_PERIOD => Arrival::Overlapping,
                _ => Arrival::Behind,
            };
            front = Front {
                generation,
                epoch: reached,
                since: None,
                arrival,
                follows_restore: false,
                busy: self.cost.pace.map(|_| Duration::ZERO),
            };
        }
        front.since = front.since.or((front.epoch < open).then_some(cx.now));
        self.front = Some(front);
    }

    /// The epochs from `front` up to `end` have just been computed.
    fn computed(&mut self, cx: &Context, front: &Front, end: Epoch) {
        let epochs = front.epoch.max(cx.state().first_epoch())..end;
        if epochs.is_empty() || front.arrival == Arrival::Unknown {
            return;
        }
        let seen_weight = front.busy.map_or(0, |_| weight_with_input(cx, epochs.clone()));
        let time = match front.since.filter(|_| !front.follows_restore) {
            Some(since) => {
                self.speed.measured(cx, epochs, cx.now - since);
                cx.now - since
            }
            None => self.speed.time_for(cx, epochs),
        };
        // Short epochs that overlap leave no gaps, however light they are. A replay waits for no close.
        let is_paced_by_closes = front.arrival == Arrival::Overlapping && time <= USUAL_PERIOD / 2;
        let after_close = if is_paced_by_closes { time / 2 } else { time };
        let busy = front.busy.unwrap_or_default();
        self.cost.add(Epoch(end.0 - 1), Took { after_close, busy, seen_weight });
    }

    fn follow_save(&mut self, cx: &Context) {
        let is_ready = cx.ledger.availability() == Availability::Ready;
        let saving = cx.state().checkpoints().closed_cut().zip(self.front.as_ref());
        let is_computed = saving.is_some_and(|(cut, front)| {
            front.epoch > cut.epoch || front.arrival == Arrival::Unknown
        });
        self.wait.computed_at =
            (is_ready && is_computed).then(|| self.wait.computed_at.unwrap_or(cx.now));
    }

    /// Input for epochs that have not closed counts as far as it has come faster than it can be computed.
    fn coming(&self, cx: &Context) -> Duration {
        let (open, opened_at) = self.open;
        self.speed.time_for(cx, open..Epoch(u64::MAX)).saturating_sub(cx.now - opened_at)
    }

    /// How long those of `epochs` that the ledger has would take to compute.
    pub fn time_for(&self, cx: &Context, epochs: Range<Epoch>) -> Duration {
        self.speed.time_for(cx, epochs)
    }

    /// What the computed epochs that follow the checkpoint, and any later `cut`, took after their closes.
    pub fn after_closes(&self, cut: Option<Epoch>) -> Duration {
        match cut {
            Some(cut) => self.cost.after_closes_from(cut.next()),
            None => self.cost.after_closes(),
        }
    }

    /// The unsaved work as a share of its limit.
    pub fn share_of_limit(&self) -> f64 {
        self.share_of_limit
    }

    /// How long a successor of `record` would take to restore and to replay, and how much more work the
    /// limit allows.
    pub fn recovery_and_room(
        &self,
        cx: &Context,
        record: &GenerationRecord,
    ) -> (Duration, Duration, Duration) {
        let limit = self.cost.limit(cx, record);
        let work = limit.mul_f64(self.share_of_limit);
        let restore = restore_time(cx, record, self.cost.pace.and_then(|it| it.bytes_per_second));
        (restore, work, limit.saturating_sub(work))
    }

    /// Whether there is so much work since the checkpoint that another is due.
    pub fn is_due(&self, cx: &Context) -> bool {
        let uncomputed = self.front.as_ref().map_or(self.wait.first, |front| front.epoch);
        let computed = self.cost.after_closes();
        self.is_hurried()
            || self.is_at_limit()
            || computed + self.speed.time_for(cx, uncomputed..Epoch(u64::MAX)) > LONGEST_UNSAVED
    }

    /// Whether the workers have done so much that a save should begin now, to end well below the limit.
    pub fn has_kept_workers_busy(&self, cx: &Context) -> bool {
        self.cost.busy(cx) > cx.config.checkpoints.replay_budget.max(LONGEST_UNSAVED / 2)
    }

    /// Whether the unsaved epochs have taken too long, and nothing has happened since that would save them.
    /// Near the limit they wait only for a timer's close that will come before a replay could end.
    pub fn is_stranded(&self, cx: &Context) -> bool {
        let (work, opened_at) = (self.cost.after_closes(), self.open.1);
        let record = self.front.as_ref().and_then(|it| cx.generation(it.generation));
        let is_near_the_limit =
            record.is_some_and(|it| work > self.cost.limit(cx, it).mul_f64(HURRIED_FROM));
        let is_close_sooner =
            cx.config.ledger.epoch_every.is_some_and(|every| opened_at + every < cx.now + work);
        let patience = match is_near_the_limit && !is_close_sooner {
            true => STRANDED_NEAR_THE_LIMIT_AFTER,
            false => STRANDED_AFTER,
        };
        work > LONGEST_UNSAVED
            && cx.now > self.busy_at.max(opened_at) + patience + cx.ledger.backoff()
    }

    /// Whether a recovery has no time for more.
    pub fn is_at_limit(&self) -> bool {
        let front = self.front.as_ref().filter(|it| it.arrival != Arrival::Unknown);
        let is_untimed = front.is_some_and(|it| it.epoch < self.wait.too_much_before);
        self.share_of_limit > 1.0 || self.wait.stopped_at.is_some() || is_untimed
    }

    /// Whether the unsaved work is a good part of what a recovery has time for.
    pub fn is_pressed(&self) -> bool {
        self.share_of_limit > PRESSED_FROM
    }

    /// Whether the next checkpoint comes before all else.
    pub fn is_hurried(&self) -> bool {
        self.wait.hurried_at.is_some()
    }

    /// Whether input waits for the next checkpoint. Only the leader can bring one about. So while none is
    /// being saved, a follower goes by the leader's news, and not by its own estimate.
    pub fn holds_input(&self, cx: &Context) -> bool {
        let view = cx.state().checkpoints();
        let needs_no_input =
            || cx.state().pending_checkpoint().is_none() || view.saver_awaiting_close().is_some();
        match view.closed_cut() {
            Some(_) => self.is_at_limit(),
            None => self.wait.stopped_at.is_some() && is_leader(cx) && needs_no_input(),
        }
    }

    /// The most input that the ledger may retain just now, if this node leads and input is paced.
    pub fn most_input(&self, cx: &Context) -> Option<u64> {
        self.pacing.most_input(cx, self.share_of_limit)
    }

    /// Since when input has waited, if the checkpoint that it waits for is planned at the open epoch.
    pub fn awaits_close_since(&self, cx: &Context) -> Option<Duration> {
        self.wait.stopped_at.filter(|_| cx.state().checkpoints().saver_awaiting_close().is_some())
    }

    /// Whether the timer is to close an epoch though input waits: to make a cut, or so that a long wait
    /// stops no announcements.
    pub fn is_close_due(&self, cx: &Context) -> bool {
        let (open, opened_at) = self.open;
        let saving = cx.state().checkpoints().closed_cut();
        let idle_since = saving.map_or(Some(opened_at), |_| self.wait.computed_at);
        let has_idled =
            idle_since.is_some_and(|at| cx.now > at.max(opened_at) + CLOSE_WHILE_SAVING);
        self.awaits_close_since(cx).is_some() || (cx.state().unannounced() == open && has_idled)
    }

    /// Whether a hurried checkpoint has long been waited for.
    pub fn is_saved_too_slowly(&self, cx: &Context) -> bool {
        self.wait.hurried_at.is_some_and(|at| cx.now > at + SAVE_DEADLINE)
    }

    /// The input that the epochs after the open one may hold. They can all close at once, with no cut.
    pub fn most_ahead(&self, cx: &Context) -> u64 {
        let least = cx.config.checkpoints.every_bytes_per_node.saturating_mul(cx.voters().into());
        self.speed.bytes_within(cx, LONGEST_UNSAVED).map_or(u64::MAX, |bytes| bytes.max(least))
    }
}
