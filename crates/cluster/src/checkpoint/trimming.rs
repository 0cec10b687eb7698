//! When the leader trims the epochs that a seal has kept for a slower replica.
//!
//! They go once every replica has passed them. A replica is *overtaken* if they go sooner, and it then
//! starts again from the new checkpoint. That happens only if it is stuck, or is in somebody's way.
//! What a rollout's trial would need goes only if it is in the way of input.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_progress::Epoch;

use crate::announce::Announcer;
use crate::config::planted;
use crate::context::Context;
use crate::timing::{BRIEF_WAIT_FOR_REPLICA, WAIT_FOR_REPLICA};

/// What the replicas that are behind the sealed checkpoint are doing.
#[derive(Clone, Copy)]
pub(crate) struct Laggards {
    /// One is restoring or replaying, and making progress.
    pub is_recovering: bool,
    /// One is at work, and is not stuck on a read.
    pub can_go_on: bool,
    /// Input waits for a checkpoint to be planned, and a full one is not while they keep the last.
    pub hold_up_input: bool,
}

#[derive(Default)]
pub(crate) struct Trimming {
    /// The epoch after each seal that is not trimmed, and since when it has waited without an excuse.
    seals: VecDeque<(Epoch, Duration)>,
    /// The last time that they were in nobody's way.
    harmless_at: Duration,
    due_before: Option<Epoch>,
}

impl Trimming {
    pub fn follow(
        &mut self,
        cx: &Context,
        announcer: &Announcer,
        laggards: Laggards,
        input_waits: bool,
    ) {
        let view = cx.state().checkpoints();
        let (first, unsaved) = (view.first_untrimmed(), view.first_unsaved());
        if self.seals.back().is_none_or(|&(end, _)| end < unsaved) {
            self.seals.push_back((unsaved, cx.now));
        }
        self.seals.retain(|&(end, _)| end > first);
        if self.seals.is_empty() || planted!(cx, NeverTrims) {
            return self.due_before = None;
        }

        let reached = || cx.generations_and_shadows().map(|record| announcer.unfinished_in(record));
        // The replica that is furthest on may lack a lost batch that a slower one still holds.
        let may_hold_last_copy =
            laggards.can_go_on && view.unreadable_epochs().any(|it| Some(it) >= reached().max());
        // To restore a bulk load is far quicker than to begin computing it again.
        let repeats_load =
            laggards.is_recovering && view.untrimmed_epochs().any(|(_, it)| it.is_bulk_load);
        let hinders_input = input_waits
            || laggards.hold_up_input
            || cx.state().unreadable_blobs() + view.unreadable_untrimmed() > 0;
        let is_in_the_way = hinders_input || repeats_load;
        // On slow links a recovery might never end if it had to start again after each seal.
        if may_hold_last_copy || (laggards.is_recovering && !is_in_the_way) {
            self.seals.iter_mut().for_each(|(_, since)| *since = cx.now);
        }
        if !is_in_the_way {
            self.harmless_at = cx.now;
        }
        let overdue = self.seals.iter().rfind(|&&(_, since)| {
            cx.now
                > (since + WAIT_FOR_REPLICA)
                    .min(since.max(self.harmless_at) + BRIEF_WAIT_FOR_REPLICA)
        });
        let passed = reached().fold(unsaved, Epoch::min);
        let end = overdue.map_or(passed, |&(end, _)| end.max(passed));
        let for_trial = cx.state().kept_for_trial().filter(|_| !hinders_input || overdue.is_none());
        let end = for_trial.map_or(end, |(first, _)| end.min(first));
        self.due_before = (end > first).then_some(end);
    }

    /// The epoch before which the ledger should be trimmed now.
    pub fn due_before(&self) -> Option<Epoch> {
        self.due_before
    }
}
