//! Bounds the work that a failure would repeat, which is every epoch since the checkpoint.
//!
//! A cluster that keeps up is left to the schedule of checkpoints. One that is *behind*, because it is
//! replaying or its epochs close faster than it computes them, can outrun any schedule. So once too
//! much of that work is unsaved, the checkpoint is hurried, and input waits for it.
//!
//! **Input waits only for a checkpoint whose epoch has closed.** That needs no batch and no close, so
//! the wait cannot be what keeps it from ending. And if it does not end in good time, input goes on,
//! as fast as it is computed.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::{Availability, Cut};
use tidewater_progress::{Epoch, Generation};

use super::cost::is_haste_futile;
use super::speed::Speed;
use crate::announce::Announcer;
use crate::context::Context;
use crate::placement::{Plan, first_epoch};
use crate::timing::{
    LONGEST_BACKLOG, LONGEST_UNSAVED, STRANDED_AFTER, USUAL_PERIOD, WAIT_FOR_SAVE,
};

#[derive(Default)]
pub(crate) struct UnsavedWork {
    speed: Speed,
    front: Option<Front>,
    has_followed: bool,
    /// The first epoch that was not recorded, and the open one with the time at which it opened.
    unrecorded: Epoch,
    open: (Epoch, Duration),
    /// What each computed epoch took, if that was long or the cluster was behind with it.
    slow: BTreeMap<Epoch, Took>,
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

struct Took {
    time: Duration,
    was_behind: bool,
}

/// The wait for the next seal. Whatever it has found holds until then, through any failure.
#[derive(Default)]
struct Wait {
    /// The first epoch after the last seal.
    first: Epoch,
    is_hurried: bool,
    is_too_much: bool,
    /// A hurried checkpoint has failed, or has taken too long.
    is_in_vain: bool,
    /// The hurried checkpoint, and since when its epoch has been computed.
    saving: Option<(Cut, Duration)>,
}

impl UnsavedWork {
    pub fn follow(&mut self, cx: &Context, announcer: &Announcer) {
        let (first, open) = (cx.state().first_epoch(), cx.state().open_epoch());
        if self.wait.first != first {
            self.wait = Wait { first, ..Wait::default() };
            self.slow = self.slow.split_off(&first);
        }
        if self.open.0 != open {
            self.open = (open, cx.now);
        }
        self.follow_front(cx, announcer);
        self.follow_save(cx);
        let is_computed = self.front.as_ref().is_some_and(|front| front.epoch >= open);
        if !is_computed || cx.state().checkpoints().closed_cut().is_some() {
            self.busy_at = cx.now;
        }
        if cx.state().checkpoints().closed_cut().is_some() && !self.wait.is_too_much {
            self.wait.is_too_much =
                self.work_behind(cx).max(work_behind_the_saver(cx, announcer)) > LONGEST_UNSAVED;
            self.wait.is_hurried |=
                self.slow.values().map(|it| it.time).sum::<Duration>() > LONGEST_UNSAVED;
        }
        self.wait.is_hurried |= self.wait.is_too_much;
        self.wait.is_in_vain |= self.is_hurried() && is_haste_futile(cx);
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
            self.slow.split_off(&heard);
            self.wait.is_too_much |= first_epoch(record) == state.first_epoch()
                && Plan::of(record).has_too_much_to_replay;
            let follows_restore = record.base.is_some() && heard == first_epoch(record);
            let since = (heard < open).then_some(cx.now);
            let arrival = match since {
                None => Arrival::InTime,
                Some(_) if has_followed => Arrival::Behind,
                Some(_) => Arrival::Unknown,
            };
            self.front = Some(Front { generation, epoch: heard, since, arrival, follows_restore });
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
            front =
                Front { generation, epoch: reached, since: None, arrival, follows_restore: false };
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
        let time = match front.since.filter(|_| !front.follows_restore) {
            Some(since) => {
                self.speed.measured(cx, epochs, cx.now - since);
                cx.now - since
            }
            None => self.speed.time_for(cx, epochs),
        };
        if front.arrival != Arrival::InTime || time > USUAL_PERIOD {
            let was_behind = front.arrival == Arrival::Behind;
            self.slow.insert(Epoch(end.0 - 1), Took { time, was_behind });
        }
    }

    fn follow_save(&mut self, cx: &Context) {
        let is_computed = |cut: &Cut| {
            let is_past = |it: &Front| it.epoch > cut.epoch || it.arrival == Arrival::Unknown;
            self.front.as_ref().is_some_and(is_past)
        };
        let (wait, cut) = (&mut self.wait, cx.state().checkpoints().closed_cut());
        let ended = wait.saving.take_if(|(saving, _)| Some(*saving) != cut);
        wait.is_in_vain |=
            cut.is_none() && ended.is_some_and(|(it, _)| cx.generation(it.generation).is_some());
        let is_ready = cx.ledger.availability() == Availability::Ready;
        if let Some(cut) = cut.filter(|cut| is_ready && wait.is_hurried && is_computed(cut)) {
            let (_, since) = *wait.saving.get_or_insert((cut, cx.now));
            wait.is_in_vain |= cx.now > since + WAIT_FOR_SAVE + cx.ledger.backoff();
        } else {
            wait.saving = None;
        }
    }

    /// How long the unsaved work would take that the cluster has not kept up with. Input for epochs
    /// that have not closed counts only as far as it has come faster than it can be computed.
    fn work_behind(&self, cx: &Context) -> Duration {
        if self.front.as_ref().is_none_or(|it| it.arrival == Arrival::Unknown) {
            return Duration::ZERO;
        }
        let (open, opened_at) = self.open;
        let computed: Duration =
            self.slow.values().filter(|it| it.was_behind).map(|it| it.time).sum();
        let coming = self.speed.time_for(cx, open..Epoch(u64::MAX));
        computed + self.backlog(cx) + coming.saturating_sub(cx.now - opened_at)
    }

    /// How long the closed epochs will take that have had to wait for an earlier one.
    fn backlog(&self, cx: &Context) -> Duration {
        let waiting = self.front.as_ref().and_then(|front| match front.arrival {
            Arrival::Unknown => None,
            Arrival::Behind => Some(front.epoch),
            Arrival::InTime | Arrival::Overlapping => Some(front.epoch.next()),
        });
        let open = cx.state().open_epoch();
        waiting.map_or(Duration::ZERO, |first| self.speed.time_for(cx, first..open))
    }

    /// Whether there is so much work since the checkpoint that another is due.
    pub fn is_due(&self, cx: &Context) -> bool {
        let uncomputed = self.front.as_ref().map_or(self.wait.first, |front| front.epoch);
        let computed: Duration = self.slow.values().map(|it| it.time).sum();
        self.wait.is_hurried
            || computed + self.speed.time_for(cx, uncomputed..Epoch(u64::MAX)) > LONGEST_UNSAVED
    }

    /// Whether the unsaved epochs have taken too long, and nothing has happened since that would save them.
    pub fn is_stranded(&self, cx: &Context) -> bool {
        self.slow.values().map(|it| it.time).sum::<Duration>() > LONGEST_UNSAVED
            && cx.now > self.busy_at.max(self.open.1) + STRANDED_AFTER + cx.ledger.backoff()
    }

    /// Whether input is to wait for the next checkpoint, once that needs no close.
    pub fn is_too_much(&self) -> bool {
        self.wait.is_too_much && !self.wait.is_in_vain
    }

    /// Whether the next checkpoint comes before all else.
    pub fn is_hurried(&self) -> bool {
        self.wait.is_hurried && !self.wait.is_in_vain
    }

    /// Whether input waits for the pending checkpoint. Once that wait has been given up, it still may
    /// not outrun the workers, or the next wait would be for all that it had piled up.
    pub fn holds_input(&self, cx: &Context) -> bool {
        cx.state().checkpoints().closed_cut().is_some()
            && (self.is_too_much() || (self.wait.is_in_vain && self.backlog(cx) > LONGEST_BACKLOG))
    }

    /// Whether the work is past its bound, and no checkpoint could be sealed in time to cut it short.
    pub fn is_unbounded(&self) -> bool {
        self.wait.is_in_vain
    }

    /// The input that the epochs after the open one may hold. They can all close at once, with no cut.
    pub fn most_ahead(&self, cx: &Context) -> u64 {
        let least = cx.config.checkpoints.every_bytes_per_node.saturating_mul(cx.voters().into());
        self.speed.bytes_within(cx, LONGEST_UNSAVED).map_or(u64::MAX, |bytes| bytes.max(least))
    }
}

/// How long a replay would take, if the replica that is to save an increment has fallen behind. Among
/// hundreds of small machines it may never catch up, though another replica serves on time. An epoch
/// takes about twice as long to replay as it took after its close.
fn work_behind_the_saver(cx: &Context, announcer: &Announcer) -> Duration {
    let increment = cx.state().pending_checkpoint().filter(|it| it.is_increment());
    let saver = increment.and_then(|it| cx.generation(it.cut().generation));
    let is_behind = saver
        .is_some_and(|it| !announcer.keeps_up(cx, it) && announcer.is_covered(cx, it.generation));
    match is_behind && cx.ledger.grid().is_sparse() {
        true => 2 * announcer.cost_since_checkpoint(),
        false => Duration::ZERO,
    }
}
