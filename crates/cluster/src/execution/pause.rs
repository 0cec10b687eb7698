//! Keeps the newest closed epoch fit to be saved, until it is known that a failure would repeat little.
//!
//! An engine saves one cut at a time, and cannot cut at an epoch once it has begun the next. So the
//! epochs that close during one checkpoint would stay unsaved until a later close, which may never
//! come. A member therefore *pauses* before the open epoch, and goes on as soon as the last closed one
//! is complete, unless the unsaved ones **have taken** too long. Then it offers the leader a cut.
//! Steady input is never held back for that, since its next close brings a cut of its own.
//!
//! A pause refuses no input, and a close ends it. The ledger plans no such cut after that close. But a
//! producer may need its batches computed before it can close, so an offer that keeps them waiting
//! *lapses*, and so does the wait for an earlier save, if they leave no room for more. A member cuts
//! only while it is paused, and gives up a cut that is planned too late.

use std::time::Duration;

use tidewater_dataflow::Engine;
use tidewater_ledger::Cut;
use tidewater_progress::{Epoch, Generation};

use crate::checkpoint::UnsavedWork;
use crate::config::planted;
use crate::context::{Context, Waiter};
use crate::timing::{
    LONGEST_UNSAVED, OFFER_LAPSES_AFTER, REPEAT_EVERY, WAIT_FOR_CLOSE, WAIT_FOR_SAVE,
};

#[derive(Default)]
pub(super) struct Pause {
    /// The last epoch that the engine may work on.
    after: Option<Epoch>,
    is_offered: bool,
    /// The last time that no batch was waiting for an offer, and no input for the end of a save.
    harmless_at: Duration,
    /// The last pause that lapsed, and when its cut may next be given up.
    lapsed: Option<(Epoch, Duration)>,
    /// The first epoch that was not complete at the last step.
    unfinished: Option<Epoch>,
    /// The last time that an epoch was completed, or a checkpoint was being saved.
    busy_at: Duration,
}

impl Pause {
    /// The last epoch that may be fed, if there is such a limit.
    pub fn after(&self) -> Option<Epoch> {
        self.after
    }

    /// The epoch at which this member offers to cut.
    pub fn offer(&self) -> Option<Epoch> {
        self.after.filter(|_| self.is_offered)
    }

    /// Makes the cut that was offered, if the ledger has planned it.
    pub fn take_cut(&mut self, cx: &Context, engine: &Engine, ours: Generation) -> Option<Cut> {
        let cut = Cut { generation: ours, epoch: self.offer()? };
        cx.state().pending_checkpoint().filter(|pending| pending.cut() == cut)?;
        (self.after, self.is_offered) = (None, false);
        engine.resume(true);
        Some(cut)
    }

    /// Has the ledger drop a cut that it has planned on an offer that had lapsed.
    pub fn refuse_lapsed_cut(&mut self, cx: &mut Context, ours: Generation) {
        let Some((epoch, not_before)) = &mut self.lapsed else { return };
        let cut = Cut { generation: ours, epoch: *epoch };
        if cx.now >= *not_before && cx.state().checkpoints().closed_cut() == Some(cut) {
            *not_before = cx.now + REPEAT_EVERY;
            cx.request(Waiter::Nobody, |ledger, now| ledger.abandon_checkpoint(cut, now));
        }
    }

    /// `unfinished` is the first epoch that is not complete, and `unclosed` the engine's open one. This
    /// member `is_cramped` if what waits in it may be why input is refused. The last closes foretell
    /// the next, at `close_at`.
    pub fn advance(
        &mut self,
        cx: &Context,
        (engine, unsaved): (&Engine, &UnsavedWork),
        (unfinished, unclosed): (Epoch, Epoch),
        is_cramped: bool,
        close_at: Duration,
    ) {
        let has_completed = self.unfinished.replace(unfinished).is_some_and(|it| it < unfinished);
        if has_completed || cx.state().checkpoints().closed_cut().is_some() {
            self.busy_at = cx.now;
        }
        let last = cx.state().checkpoints().last_closed_if_unsaved();
        if self.after.is_some() && self.after != last {
            self.end(engine);
        }
        let Some(last) = last else { return };
        let has_batch = cx.state().epoch(last.next()).is_some_and(|it| !it.batches.is_empty());
        let is_waiting = self.after.is_some() && unfinished > last;
        let (does_harm, patience) = match self.is_offered {
            true => (has_batch, OFFER_LAPSES_AFTER),
            false => (is_waiting && is_cramped, WAIT_FOR_SAVE),
        };
        if !does_harm {
            self.harmless_at = cx.now;
        }
        if self.after.is_none() && unclosed <= last {
            self.after = Some(last);
            engine.pause_after(last);
        } else if is_waiting && !self.is_offered {
            // Batches do not wait in case the checkpoint that is being saved should fail.
            let covered =
                cx.state().checkpoints().closed_cut().filter(|_| has_batch).map(|cut| cut.epoch);
            let is_much = unsaved.after_closes(covered) > LONGEST_UNSAVED;
            // That close would end the pause before any offer, with the whole epoch still to compute.
            // Closes come early or late for a while after any stall.
            let is_close_near = close_at.abs_diff(cx.now) < WAIT_FOR_CLOSE;
            let must_wait =
                (is_much && !(has_batch && is_close_near)) || planted!(cx, PauseUntilClose);
            // One lapse after another would keep taking the place of the cuts that closes bring, or
            // hold up input in every epoch.
            let has_lapsed =
                self.lapsed.is_some_and(|(epoch, _)| epoch >= cx.state().first_epoch());
            if !must_wait || (has_lapsed && (is_cramped || (has_batch && covered.is_none()))) {
                self.end(engine);
            } else if cx.now >= self.busy_at + WAIT_FOR_CLOSE {
                // Any sooner, a close might have brought a cut of its own, and one save would do.
                (self.is_offered, self.harmless_at) = (true, cx.now);
            }
        }
        if self.after.is_some() && cx.now > self.harmless_at + patience + cx.ledger.backoff() {
            self.lapsed = Some((last, cx.now));
            self.end(engine);
        }
    }

    /// An epoch that is closed as a cut needs no pause, and must not be cut twice.
    pub fn end_if_after(&mut self, cut: Epoch, engine: &Engine) {
        if self.after == Some(cut) {
            self.end(engine);
        }
    }

    fn end(&mut self, engine: &Engine) {
        self.is_offered = false;
        if self.after.take().is_some() {
            engine.resume(false);
        }
    }
}
