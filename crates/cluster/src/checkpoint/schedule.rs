//! When to take a checkpoint, and which replica is to save it.
//!
//! The generation that owns the chain saves an increment every few epochs. A full save rewrites the
//! whole state, so it is taken only where no increment will do, and as seldom as recovery allows: when
//! replaying what came after the last one would take too long, or that input takes too much disk.
//!
//! It is planned at the open epoch, or [within a backlog](super::lookahead), which costs no replay.
//! But a producer may not close that epoch
//! until its input is in. So if input waits for the checkpoint, and no close comes, it is cut earlier.

use std::cmp::Reverse;
use std::time::Duration;

use tidewater_ledger::{Cut, GenerationRecord};
use tidewater_progress::{Epoch, Generation};

use super::attempts::Attempts;
use super::budget::LEAST_BYTES;
use super::cost::{input_worth_trimming, saved_bytes};
use super::increments::{Increments, Pressure, segments_within};
use super::laggard::Laggard;
use super::{DiskSpace, UnsavedWork};
use crate::announce::Announcer;
use crate::context::Context;
use crate::placement::Plan;
use crate::timing::{LONG_REPLAY, RETRY_EARLIER_CUT, WAIT_FOR_CLOSE};

/// Without input, so many times as many epochs pass between checkpoints. Each is still a record in the ledger.
const IDLE_FACTOR: u64 = 30;

/// Where only increments fit, one is due before input has to wait for it: at one part in so many of the room.
const INPUT_OF_TIGHT_ROOM_ONE_IN: u64 = 64;

/// A checkpoint to plan at the first epoch that its saver cannot have closed.
pub(crate) enum Save {
    /// It says why no increment will do.
    Full(Generation, &'static str),
    Increment {
        generation: Generation,
        segments: u32,
    },
}

/// When the chain's owner may swap members.
pub(crate) enum Move {
    AtOnce,
    /// There is time for its replay, and none for a restore. So its new members must fetch their workers ahead,
    /// while it goes on saving. The others will roll back.
    OncePrepared,
    Never,
}

/// What the rest of the cluster wants of the next checkpoint.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// A new generation or a resize waits for it, or much work is unsaved.
    pub is_wanted: bool,
    /// A new generation will replay the epochs that close while it is saved, or has just replayed many.
    pub is_to_be_short: bool,
    /// What the unsaved epochs took after their closes.
    pub unsaved: Duration,
    /// The workers have been busy for long since the last one, however little the closes show of that.
    pub has_kept_workers_busy: bool,
    pub is_refused_by_disks: bool,
    /// An upgrade is about to be tried on the epochs since the last one.
    pub needs_unsaved_epochs: bool,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    attempts: Attempts,
    increments: Increments,
    laggard: Laggard,
    /// The checkpoint that input is waiting for, while that waits for a close, and since when.
    blocking: Option<(Cut, Duration)>,
    /// The generations that have waited long for one read.
    unable_to_read: Vec<Generation>,
    /// Since when an increment has fitted, and a full save has had no chance.
    tight_since: Option<Duration>,
    /// The first unsaved epoch, and whether the owner had time for a replay when it became that.
    replay_at_seal: Option<(Epoch, bool)>,
}

impl Scheduler {
    /// Notes how the checkpoints are faring. It comes first in each tick.
    pub fn follow(
        &mut self,
        cx: &Context,
        announcer: &Announcer,
        space: &DiskSpace,
        unable_to_read: Vec<Generation>,
        pressure: Pressure,
    ) {
        self.attempts.follow(cx, space);
        self.increments.follow(cx, pressure);
        self.laggard.follow(cx, announcer, pressure);
        self.unable_to_read = unable_to_read;
        let is_tight = space.slack_of_increment(cx, announcer).is_some()
            && (!space.may_fit_a_checkpoint(cx) || self.none_fits());
        self.tight_since = is_tight.then(|| self.tight_since.unwrap_or(cx.now));
    }

    /// Whether a checkpoint has been tried in as much room as there is, and has failed.
    pub fn none_fits(&self) -> bool {
        self.attempts.none_fits()
    }

    /// Notes whether `input_waits` for the pending checkpoint. Refusals come and go as producers pause,
    /// so the wait counts from the first.
    pub fn note_wait_for_close(&mut self, cx: &Context, input_waits: bool) {
        if input_waits
            && cx.state().checkpoints().saver_awaiting_close().is_some()
            && let Some(cut) = cx.state().pending_checkpoint().map(|it| it.cut())
            && self.blocking.is_none_or(|it| it.0 != cut)
        {
            self.blocking = Some((cut, cx.now));
        }
    }

    /// The generation that must give way to one that cuts earlier, if input is still waiting for its
    /// checkpoint. If that is for the limit on unsaved work, no disk will show that a try could succeed. So
    /// one is put off for no longer than input has been `at_limit_since`.
    pub fn stuck_saver<'a>(
        &self,
        cx: &'a Context,
        at_limit_since: Option<Duration>,
    ) -> Option<&'a GenerationRecord> {
        let saver = cx.state().checkpoints().saver_awaiting_close()?;
        let (cut, since) = self.blocking?;
        let last_closed = cx.state().epoch(Epoch(cut.epoch.0 - 1));
        let has_failed = last_closed.is_some_and(|record| record.cut_for == Some(cut.generation));
        let wait = self.attempts.wait_to_repeat().filter(|_| has_failed).unwrap_or(WAIT_FOR_CLOSE);
        let longest = at_limit_since.map(|at| since.saturating_sub(at).max(RETRY_EARLIER_CUT));
        (cx.now >= since + wait.min(longest.unwrap_or(wait))).then_some(saver)
    }

    /// The leader is giving up a checkpoint, for a reason that says nothing of the room.
    pub fn note_withdrawn(&mut self, cut: Cut) {
        self.attempts.withdraw(cut);
    }

    /// The generation that must give way to one that saves for a job change, once that has been given up.
    /// Only a new one can, since workers must know of a cut before they pass it.
    pub fn stuck_handover<'a>(&self, cx: &'a Context) -> Option<&'a GenerationRecord> {
        let state = cx.state();
        let is_due = state.builds().sealing_before().is_some()
            && state.pending_checkpoint().is_none()
            && state.unreadable_blobs() == 0
            && self.attempts.may_repeat(cx);
        cx.generations().next().filter(|_| is_due)
    }

    /// Whether a full save has no chance, and an increment has. On tight disks a full save is otherwise
    /// the better, since it leaves more room.
    pub fn only_increments_fit(&self) -> bool {
        self.tight_since.is_some()
    }

    /// Whether a generation that started now should save an increment, and not the whole state.
    pub fn prefers_increment(
        &self,
        cx: &Context,
        announcer: &Announcer,
        space: &DiskSpace,
    ) -> bool {
        cx.state().checkpoints().is_extensible()
            && saved_bytes(cx) > LEAST_BYTES as u64
            && space
                .slack(cx, announcer)
                .is_some_and(|it| self.increments.segments(cx, it).is_some())
    }

    /// The replica that alone can extend the chain, and how it may be moved by choice just now. Nothing is saved
    /// until its successor has restored, replayed and saved an increment. If that took long, the checkpoint would be
    /// given to another replica to save in full, or input would wait.
    pub fn move_of_owner(
        &mut self,
        cx: &Context,
        announcer: &Announcer,
        space: &DiskSpace,
        unsaved: &UnsavedWork,
    ) -> Option<(u32, Move)> {
        let view = cx.state().checkpoints();
        let has_no_heir = |owner: &&GenerationRecord| {
            let mut others = cx.generations().filter(|it| it.replica != owner.replica).peekable();
            others.peek().is_some() && !others.any(|it| view.can_extend(it.generation))
        };
        let owner = cx.generations().filter(|it| view.is_owner(it.generation)).find(has_no_heir)?;
        let (restore, replay, room) = unsaved.recovery_and_room(cx, owner);
        let is_in_time = |recovery| {
            recovery <= self.laggard.patience(cx, owner)
                && recovery + self.increments.took() <= room
        };
        let (first, can_restore) = (cx.state().first_epoch(), is_in_time(restore + replay));
        // A prepared move is made just after a seal, so that is when its replay is judged.
        if self.replay_at_seal.is_none_or(|it| it.0 != first) {
            self.replay_at_seal = Some((first, is_in_time(replay)));
        }
        let how = match self.replay_at_seal {
            _ if can_restore || !self.prefers_increment(cx, announcer, space) => Move::AtOnce,
            Some((_, true)) if cx.config.checkpoints.keeps_undo => Move::OncePrepared,
            _ => Move::Never,
        };
        Some((owner.replica, how))
    }

    /// The full save that waits for a close, if only an increment fits.
    pub fn oversized_cut(&self, cx: &Context) -> Option<Cut> {
        let full = cx.state().pending_checkpoint().filter(|it| !it.is_increment())?.cut();
        let is_hopeless = self.only_increments_fit() && !self.attempts.may_have_shrunk(cx);
        (is_hopeless && full.epoch == cx.state().open_epoch()).then_some(full)
    }

    /// The generation that must give way to another, because only an increment fits, and none of them
    /// knows what has changed since the sealed checkpoint.
    pub fn unable_to_extend<'a>(&self, cx: &'a Context) -> Option<&'a GenerationRecord> {
        let view = cx.state().checkpoints();
        let is_due = cx.now >= self.tight_since? + WAIT_FOR_CLOSE
            && cx.state().retained_batch_bytes() > 0
            && cx.state().pending_checkpoint().is_none()
            && !cx.generations().any(|it| view.can_extend(it.generation))
            && self.attempts.may_repeat(cx);
        cx.generations().max_by_key(|it| view.is_owner(it.generation)).filter(|_| is_due)
    }

    /// The checkpoint to give up, because data is unreadable, its saver may never get to the cut, and
    /// another generation can. That one may hold the last copy, and could not save it meanwhile.
    pub fn unreachable_cut(&self, cx: &Context, announcer: &Announcer) -> Option<Cut> {
        let state = cx.state();
        let cut = state.pending_checkpoint().filter(|_| state.unreadable_blobs() > 0)?.cut();
        let saver = cx.generation(cut.generation)?;
        let can_read = |it: &GenerationRecord| !self.unable_to_read.contains(&it.generation);
        let reached = announcer.unfinished_in(saver);
        let is_in_doubt =
            reached <= cut.epoch && (reached < Plan::of(saver).live_from || !can_read(saver));
        let goal = cut.epoch.next().min(state.open_epoch());
        let could_save = |it| announcer.unfinished_in(it) >= goal && can_read(it);
        let is_needed = state.builds().fence.is_some();
        (is_in_doubt && !is_needed && cx.generations().any(could_save)).then_some(cut)
    }

    /// The checkpoint to give up, because its saver is too far behind another replica.
    pub fn cut_of_a_laggard(&self, cx: &Context, announcer: &Announcer) -> Option<Cut> {
        self.laggard.cut_to_give_up(cx, announcer)
    }

    /// The checkpoint to plan now, if one is due.
    pub fn next(
        &self,
        cx: &Context,
        announcer: &Announcer,
        space: &DiskSpace,
        demand: Demand,
    ) -> Option<Save> {
        let is_pending = cx.state().pending_checkpoint().is_some();
        if is_pending || cx.state().builds().fence.is_some() || self.attempts.is_resting(cx) {
            return None;
        }
        self.next_by_the_last(cx, announcer, space, demand).or_else(|| {
            self.attempts.may_have_shrunk(cx).then_some(())?;
            let saver = choose_saver(cx, announcer, true, &self.unable_to_read)?;
            Some(Save::Full(saver, "input has long waited for room, and the state may have shrunk"))
        })
    }

    /// The same, if the state is about as large as it was at the last checkpoint.
    fn next_by_the_last(
        &self,
        cx: &Context,
        announcer: &Announcer,
        space: &DiskSpace,
        demand: Demand,
    ) -> Option<Save> {
        let (state, view) = (cx.state(), cx.state().checkpoints());
        // If input waits for it, it is tried however large it is expected to be. That is only a guess.
        let input_waits = demand.is_refused_by_disks
            || space.has_only_the_reserve(cx)
            || space.waits_on_a_guess(cx, announcer);
        let slack = space.slack(cx, announcer);
        // Of replicas that are restoring, the oldest goes first.
        let owner = cx
            .generations()
            .filter(|it| view.can_extend(it.generation))
            .max_by_key(|it| (announcer.unfinished_in(it), Reverse(it.generation)));
        let segments =
            slack.filter(|_| !input_waits).and_then(|it| self.increments.segments(cx, it));
        let segments = segments.map(|it| if demand.is_to_be_short { 0 } else { it });
        let tight = space.slack_of_increment(cx, announcer).filter(|_| self.only_increments_fit());
        let within = |it| if space.can_rewrite_the_state(cx) { segments_within(cx, it) } else { 0 };
        let increment = owner.zip(segments.or(tight.map(within)));
        let slack = slack.or(tight.map(|it| it / INPUT_OF_TIGHT_ROOM_ONE_IN));
        let is_patient = increment.is_some() && demand.needs_unsaved_epochs;
        let is_wanted = demand.is_wanted || (demand.has_kept_workers_busy && !is_patient);
        let work_worth_saving = match increment {
            Some(_) if is_patient => patient_budget(cx),
            Some(_) => self.increments.work_worth_saving(cx),
            None => cx.config.checkpoints.replay_budget,
        };
        let holds_back_input = input_waits && state.retained_batch_bytes() > 0;
        let is_due = |slack| is_wanted || is_due(cx, demand.unsaved, work_worth_saving, slack);
        if !holds_back_input && !slack.is_some_and(is_due) {
            return None;
        }
        let why_full = match owner {
            None => "no generation knows what has changed since the last",
            Some(_) if increment.is_some() => "the owner of the chain has stood still",
            Some(_) if input_waits => "input waits for room on the disks",
            Some(_) => "an increment would need every image, or more room",
        };
        let is_passed_over = |it| tight.is_none() && self.laggard.is_passed_over(cx, announcer, it);
        match increment.filter(|&(owner, _)| !is_passed_over(owner)) {
            Some((owner, segments)) => {
                Some(Save::Increment { generation: owner.generation, segments })
            }
            None if self.only_increments_fit() => None,
            // The disks have room for two full saves, and a slower replica may be holding one of them.
            None if view.first_untrimmed() < view.first_unsaved() => None,
            None => choose_saver(cx, announcer, demand.is_wanted, &self.unable_to_read)
                .map(|it| Save::Full(it, why_full)),
        }
    }
}

/// Whether the epochs since the checkpoint call for another. A full one would leave `slack` on the disks.
fn is_due(cx: &Context, unsaved: Duration, work_worth_saving: Duration, slack: u64) -> bool {
    let (state, every_epochs) = (cx.state(), cx.config.checkpoints.every_epochs);
    // A tiny state costs no more to save than the empty epochs do to keep.
    let is_needless = saved_bytes(cx) > LEAST_BYTES as u64
        && state.epochs().all(|(_, record)| record.batches.is_empty());
    let (epochs, work) = match is_needless {
        true => (every_epochs.saturating_mul(IDLE_FACTOR), patient_budget(cx)),
        false => (every_epochs, work_worth_saving),
    };
    state.open_epoch().next().0 - state.first_epoch().0 >= epochs
        || unsaved >= work
        || state.retained_batch_bytes() >= input_worth_trimming(cx)
        // What the workers hold in memory may be all that is left of it.
        || state.unreadable_blobs() > 0
        // Soon it will not fit, and then nothing could ever be trimmed.
        || state.retained_batch_bytes() > slack
}

/// The unsaved work that is borne when there is a reason to put the next checkpoint off.
fn patient_budget(cx: &Context) -> Duration {
    cx.config.checkpoints.replay_budget.max(LONG_REPLAY)
}

/// Of the generations that keep up, the one that is seldom first has least to lose. But a save that `is_wanted` soon
/// should not wait for the leader, which has least time for its share. And if data is unreadable, a generation that is
/// at all behind may never get further.
fn choose_saver(
    cx: &Context,
    announcer: &Announcer,
    is_wanted: bool,
    unable_to_read: &[Generation],
) -> Option<Generation> {
    let is_readable = cx.state().unreadable_blobs() == 0;
    let keeping_up = cx.generations().filter(|it| is_readable && announcer.keeps_up(cx, it));
    let can_go_on = |generation| is_readable || !unable_to_read.contains(&generation);
    let furthest = || {
        cx.generations().max_by_key(|it| (announcer.unfinished_in(it), can_go_on(it.generation)))
    };
    let has_leader =
        |it: &GenerationRecord| it.members.iter().any(|member| member.node == cx.node());
    let loser = keeping_up
        .min_by_key(|it| (is_wanted && has_leader(it), announcer.recent_wins(it.generation)));
    loser.or_else(furthest).map(|record| record.generation)
}
