//! Keeps the newest closed epoch fit to be saved, for as long as nothing follows it.
//!
//! An engine saves one cut at a time, and cannot cut at an epoch once it has begun the next. So the
//! epochs that close during one checkpoint would stay unsaved until a later close, which may never
//! come. But while the open epoch is empty, there is no hurry to begin it. A member *pauses* there, and
//! goes on as soon as the last closed epoch is complete, unless the unsaved ones **have taken** too
//! long. Then it offers the leader a cut.
//!
//! A pause holds nobody up, since a batch or a close ends it. Nothing else takes an offer back, and the
//! ledger plans such a cut only before either, so every member can still make it when it hears of it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_dataflow::Engine;
use tidewater_ledger::Cut;
use tidewater_progress::{Epoch, Generation};

use crate::context::Context;
use crate::timing::{LONGEST_UNSAVED, WAIT_FOR_CLOSE};

#[derive(Default)]
pub(super) struct Pause {
    /// The last epoch that the engine may work on.
    after: Option<Epoch>,
    is_offered: bool,
    /// The closed epoch that this member is working on, and since when.
    working_on: Option<(Epoch, Duration)>,
    /// What each complete epoch since the checkpoint took.
    took: BTreeMap<Epoch, Duration>,
    /// The last time that an epoch was completed, or a checkpoint was being saved.
    busy_at: Duration,
}

impl Pause {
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

    /// `unfinished` is the first epoch that is not complete, and `unclosed` the engine's open one.
    pub fn advance(&mut self, cx: &Context, engine: &Engine, unfinished: Epoch, unclosed: Epoch) {
        self.measure(cx, unfinished);
        let last = cx.state().last_closed_if_quiet();
        if self.after.is_some() && self.after != last {
            self.end(engine);
        }
        let Some(last) = last else { return };
        if self.after.is_none() && unclosed <= last {
            self.after = Some(last);
            engine.pause_after(last);
        } else if self.after.is_some() && unfinished > last && !self.is_offered {
            if self.took.values().sum::<Duration>() > LONGEST_UNSAVED {
                // A close would bring a cut of its own, and one save would do.
                self.is_offered = cx.now >= self.busy_at + WAIT_FOR_CLOSE;
            } else {
                self.end(engine);
            }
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

    fn measure(&mut self, cx: &Context, unfinished: Epoch) {
        let (first, open) = (cx.state().first_epoch(), cx.state().open_epoch());
        if let Some((epoch, since)) = self.working_on.take_if(|(epoch, _)| *epoch < unfinished) {
            self.took.insert(epoch, cx.now - since);
            self.busy_at = cx.now;
        }
        if unfinished < open {
            self.working_on.get_or_insert((unfinished, cx.now));
        }
        while self.took.first_key_value().is_some_and(|(&epoch, _)| epoch < first) {
            self.took.pop_first();
        }
        if cx.state().pending_checkpoint().is_some_and(|pending| pending.cut().epoch < open) {
            self.busy_at = cx.now;
        }
    }
}
