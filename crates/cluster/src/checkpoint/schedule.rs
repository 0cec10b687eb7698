//! When to take a checkpoint, and which replica is to save it.
//!
//! A checkpoint rewrites the whole state, so it is taken as seldom as recovery allows: when
//! replaying what came after the last one would take too long, or that input takes too much disk.
//!
//! It is planned at the open epoch, which costs no replay. But a producer may not close that epoch
//! until its input is in. So if input waits for the checkpoint, and no close comes, it is cut earlier.

use std::time::Duration;

use tidewater_ledger::{Cut, GenerationRecord};
use tidewater_progress::{Epoch, Generation};

use super::DiskSpace;
use super::attempts::Attempts;
use super::cost::{input_worth_trimming, saved_bytes, transfer_time};
use crate::announce::Announcer;
use crate::context::Context;
use crate::placement::Plan;
use crate::timing::{LONGEST_RESTORE, WAIT_FOR_CLOSE};

const LEAST_LEFT_FOR_REPLAY: f64 = 0.25;

#[derive(Default)]
pub(crate) struct Scheduler {
    attempts: Attempts,
    /// The checkpoint that input is waiting for, while that waits for a close, and since when.
    blocking: Option<(Cut, Duration)>,
    /// The generations that have waited long for one read.
    unable_to_read: Vec<Generation>,
}

impl Scheduler {
    /// Notes how the checkpoints are faring. It comes first in each tick.
    pub fn follow(&mut self, cx: &Context, space: &DiskSpace, unable_to_read: Vec<Generation>) {
        self.attempts.follow(cx, space);
        self.unable_to_read = unable_to_read;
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
    /// checkpoint.
    pub fn stuck_saver<'a>(&self, cx: &'a Context) -> Option<&'a GenerationRecord> {
        let saver = cx.state().checkpoints().saver_awaiting_close()?;
        let (cut, since) = self.blocking?;
        let last_closed = cx.state().epoch(Epoch(cut.epoch.0 - 1));
        let has_failed = last_closed.is_some_and(|record| record.cut_for == Some(cut.generation));
        let wait = self.attempts.wait_to_repeat().filter(|_| has_failed).unwrap_or(WAIT_FOR_CLOSE);
        (cx.now >= since + wait).then_some(saver)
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

    /// The generation that is to save a checkpoint now, if one is due. It `is_wanted` if a new
    /// generation waits for it, or much work is unsaved. `bytes_per_second` is how fast members have
    /// moved chunks.
    pub fn next(
        &self,
        cx: &Context,
        announcer: &Announcer,
        space: &DiskSpace,
        bytes_per_second: Option<u64>,
        is_wanted: bool,
        is_refused_by_disks: bool,
    ) -> Option<Generation> {
        let (state, policy) = (cx.state(), &cx.config.checkpoints);
        let is_pending = state.pending_checkpoint().is_some();
        if is_pending || state.builds().fence.is_some() || self.attempts.is_resting(cx) {
            return None;
        }
        let input_bytes = state.retained_batch_bytes();
        let left = left_for_replay(saved_bytes(cx), cx.majority(), bytes_per_second);
        let is_due = |slack| {
            is_wanted
                // What the workers hold in memory may be all that is left of it.
                || state.unreadable_blobs() > 0
                || state.open_epoch().next().0 - state.first_epoch().0 >= policy.every_epochs
                || input_bytes >= input_worth_trimming(cx)
                || announcer.cost_since_checkpoint().div_f64(left) >= policy.replay_budget
                // Soon it will not fit, and then nothing could ever be trimmed.
                || input_bytes > slack
        };
        // If input waits for it, it is tried however large it is expected to be. That is only a guess.
        let input_waits = is_refused_by_disks
            || space.has_only_the_reserve(cx)
            || space.waits_on_a_guess(cx, announcer);
        let holds_back_input = input_bytes > 0 && input_waits;
        (holds_back_input || space.slack(cx, announcer).is_some_and(is_due))
            .then(|| choose_saver(cx, announcer, &self.unable_to_read))?
    }
}

/// The part of the replay's budget that remains, once a bare majority has fetched so large a
/// checkpoint from each other.
fn left_for_replay(saved_bytes: u64, majority: usize, bytes_per_second: Option<u64>) -> f64 {
    let fetched_by_each = saved_bytes as f64 * (majority - 1) as f64 / majority.pow(2) as f64;
    let restore = transfer_time(fetched_by_each, bytes_per_second);
    (1.0 - restore.div_duration_f64(LONGEST_RESTORE)).max(LEAST_LEFT_FOR_REPLAY)
}

/// Of the generations that keep up, the one that is seldom first has least to lose. But if data is
/// unreadable, one that is at all behind may never get further.
fn choose_saver(
    cx: &Context,
    announcer: &Announcer,
    unable_to_read: &[Generation],
) -> Option<Generation> {
    let is_readable = cx.state().unreadable_blobs() == 0;
    let keeping_up = cx.generations().filter(|it| is_readable && announcer.keeps_up(cx, it));
    let can_go_on = |generation| is_readable || !unable_to_read.contains(&generation);
    let furthest = || {
        cx.generations().max_by_key(|it| (announcer.unfinished_in(it), can_go_on(it.generation)))
    };
    let loser = keeping_up.min_by_key(|record| announcer.recent_wins(record.generation));
    loser.or_else(furthest).map(|record| record.generation)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longer_a_restore_would_take_the_sooner_a_checkpoint_is_due() {
        let percent = |gigabytes: u64, majority| {
            (100.0 * left_for_replay(gigabytes * 1_000_000_000, majority, Some(200_000_000)))
                .round()
        };
        assert_eq!(percent(21, 1), 100.0, "one node fetches nothing");
        assert_eq!(percent(21, 65), 84.0);
        assert_eq!(percent(21, 15), 35.0);
        assert_eq!(percent(500, 15), 25.0, "an idle job is not saved without end");
    }
}
