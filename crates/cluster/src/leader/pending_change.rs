//! When to start the generation that the planner has been asking for.

use std::time::Duration;

use tidewater_ledger::{Cut, NodeId, Stage};
use tidewater_progress::{Epoch, WorkerId};

use super::precaution::Precaution;
use super::seating::Seating;
use super::situation::Situation;
use crate::builds::is_seal_put_off;
use crate::checkpoint::cost;
use crate::health::is_ahead;
use crate::placement::{Change, Survey};
use crate::timing::{
    LONG_REPLAY, SHORT_REPLAY, WAIT_FOR_BACKLOG, WAIT_FOR_CHECKPOINT, WAIT_FOR_COVER,
    WAIT_FOR_OWN_SEAL, WAIT_FOR_PREPARATION,
};

/// How many increments a change lets pass, each shorter than the last, for its replay to become short.
const MOST_INCREMENTS_AWAITED: usize = 3;

/// A change that the planner has been asking for.
pub(super) struct PendingChange {
    replica: u32,
    is_urgent: bool,
    is_pressing: bool,
    since: Duration,
    /// The sealed checkpoint at that time.
    checkpoint: Option<Cut>,
    /// It is settled ahead, so that members can fetch their new workers. An urgent change has only its precaution's.
    seating: Option<Seating>,
    /// Whether they have.
    is_prepared: bool,
    /// The checkpoint when they first had, and each since.
    cuts_since_prepared: Vec<Cut>,
}

impl PendingChange {
    /// What is pending, now that the planner wants `change`. It keeps the age of the `last`, if that
    /// was alike.
    pub fn follow(
        last: Option<Self>,
        change: Option<&Change>,
        precaution: Option<&Precaution>,
        survey: &Survey,
        situation: Situation,
    ) -> Option<Self> {
        let change @ &Change { replica, is_urgent, .. } = change?;
        let cx = situation.cx;
        let (since, checkpoint) = (cx.now, cx.state().checkpoint().map(|sealed| sealed.cut()));
        let is_pressing = !is_urgent && survey.is_pressing(change);
        let kind = (replica, is_urgent, is_pressing);
        let last = last.filter(|it| (it.replica, it.is_urgent, it.is_pressing) == kind);
        let mut pending = last.unwrap_or(PendingChange {
            replica,
            is_urgent,
            is_pressing,
            since,
            checkpoint,
            seating: None,
            is_prepared: false,
            cuts_since_prepared: Vec::new(),
        });
        if is_urgent {
            pending.seating = precaution.and_then(|it| it.seating_for(cx, change));
        } else if !pending.seating.as_ref().is_some_and(|it| it.will_do_for(change)) {
            pending.seating = Some(Seating::of(change, situation));
        }
        let moves = pending.moves();
        let incoming = |node| moves.iter().filter(|it| it.1 == node).count();
        pending.is_prepared = cx.now >= pending.since + WAIT_FOR_PREPARATION
            || (situation.detector.heartbeats()).all(|(node, it)| {
                it.prepared_workers.is_none_or(|it| it as usize >= incoming(node))
            });
        let cuts = &mut pending.cuts_since_prepared;
        if (pending.is_prepared || !cuts.is_empty()) && cuts.len() <= MOST_INCREMENTS_AWAITED {
            cuts.extend(checkpoint.filter(|cut| cuts.last() != Some(cut)));
        }
        Some(pending)
    }

    pub fn seating(&self) -> Option<Seating> {
        self.seating.clone()
    }

    pub fn moves(&self) -> Vec<(WorkerId, NodeId)> {
        self.seating.as_ref().map(|it| it.moves.clone()).unwrap_or_default()
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Whether it is waiting for a checkpoint, which would shorten its replay.
    pub fn awaits_checkpoint(&self, situation: Situation) -> bool {
        !self.is_urgent && !self.is_pressing && !self.is_cheap(situation)
    }

    /// Whether that is all that it waits for, so that the next increment should be as short as can be.
    pub fn awaits_short_increment(&self, situation: Situation) -> bool {
        self.rolls_back(situation) && self.is_prepared && self.awaits_checkpoint(situation)
    }

    /// Whether its replay will be nearly all that it costs.
    fn rolls_back(&self, Situation { cx, .. }: Situation) -> bool {
        self.seating.as_ref().is_some_and(|it| !it.moves.is_empty())
            && cx.state().checkpoint().is_some_and(|sealed| sealed.is_increment())
    }

    /// A generation is expensive, so even an urgent one waits a moment for a node that may be
    /// failing or returning along with the first. An optional one waits until it is cheap.
    pub fn is_due(&self, situation: Situation, survey: &Survey) -> bool {
        let Situation { cx, announcer, detector, .. } = situation;
        let (state, waited) = (cx.state(), cx.now - self.since);
        // A broken replica may be waiting for a sound one's nodes. That is no hurry, unless it is
        // the one that was to save a bulk load, or may be the one to save for a job change, for then the
        // sound one may announce nothing.
        let load = state.unsaved_bulk_load().and(state.pending_checkpoint());
        let saver = load.and_then(|checkpoint| cx.generation(checkpoint.cut().generation));
        let for_handover = cx.generations().filter(|_| state.builds().sealing_before().is_some());
        if self.is_urgent || for_handover.chain(saver).any(|it| survey.is_broken(it.replica)) {
            return !survey.awaits_a_node() || waited >= cx.config.failure_timeout;
        }
        if self.is_pressing && state.open_epoch() == Epoch(0) {
            return self.is_cheap(situation) && !survey.awaits_a_node();
        } else if self.is_pressing {
            return self.is_covered(situation, survey) && !self.awaits_own_seal(situation);
        }
        let is_saving = state.pending_checkpoint().is_some_and(|checkpoint| {
            let cut = checkpoint.cut();
            let last_needed = if is_seal_put_off(cx, cut) { cut.epoch.next() } else { cut.epoch };
            last_needed < state.open_epoch() && waited < 2 * WAIT_FOR_CHECKPOINT
        });
        // An operator waits for a removal, and the close that its checkpoint needs may never come.
        let is_forced = state.membership().stage() == Stage::Leaving
            && state.pending_checkpoint().is_some_and(|it| it.cut().epoch == state.open_epoch());
        let is_bearable = is_forced || cost::replay_time(cx, announcer) <= LONG_REPLAY;
        let is_cheap = self.is_cheap(situation) || (waited >= WAIT_FOR_CHECKPOINT && is_bearable);
        // Neither add to a backlog, nor restart one replica while another is still catching up.
        let has_backlog = announcer.backlog_from(cx).next() < state.open_epoch();
        // A broken one never will, and may be waiting for this very change.
        let is_covered = (cx.generations().filter(|other| other.replica != self.replica))
            .filter(|other| !survey.is_broken(other.replica))
            .all(|other| announcer.unfinished_in(other).next() >= state.open_epoch());
        let may_disturb = match has_backlog {
            true => waited >= WAIT_FOR_BACKLOG && !detector.is_any_recovering(cx),
            false => is_covered || waited >= WAIT_FOR_COVER,
        };
        waited >= cx.config.failure_timeout
            && self.is_prepared
            && may_disturb
            && is_cheap
            && !is_saving
    }

    /// Whether a sound replica has got as far as this one, and none is recovering. A bulk load would be repeated.
    fn is_covered(&self, situation: Situation, survey: &Survey) -> bool {
        let Situation { cx, announcer, detector, .. } = situation;
        cx.state().generation(self.replica).is_some_and(|it| !is_ahead(cx, announcer, it))
            && !cx.generations().any(|it| survey.is_broken(it.replica))
            && !survey.awaits_a_node()
            && !detector.is_any_recovering(cx)
            && cx.state().unsaved_bulk_load().is_none()
    }

    /// Whether the replica is saving, and that is worth waiting for. The move would undo it.
    fn awaits_own_seal(&self, Situation { cx, unsaved, .. }: Situation) -> bool {
        let saver =
            cx.state().checkpoints().closed_cut().and_then(|it| cx.generation(it.generation));
        let wait = if unsaved.is_at_limit() { WAIT_FOR_CHECKPOINT } else { WAIT_FOR_OWN_SEAL };
        saver.is_some_and(|it| it.replica == self.replica) && cx.now < self.since + wait
    }

    /// Whether there is little to replay, or as little as one more checkpoint could make it.
    /// Before the first announcement, a longer replay delays nothing but the load.
    fn is_cheap(&self, situation @ Situation { cx, announcer, .. }: Situation) -> bool {
        let replay = cost::replay_time(cx, announcer);
        if self.rolls_back(situation) {
            return replay <= SHORT_REPLAY / 2
                || self.cuts_since_prepared.len() > MOST_INCREMENTS_AWAITED;
        }
        let is_loading = cx.state().unannounced() == Epoch(0);
        replay <= if is_loading { LONG_REPLAY } else { SHORT_REPLAY }
            || cx.state().checkpoint().map(|sealed| sealed.cut()) != self.checkpoint
    }
}
