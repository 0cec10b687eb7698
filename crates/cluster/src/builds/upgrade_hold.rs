//! Holds an upgrade back until there are enough epochs to try it on.
//!
//! A new build must give the digests of the epochs since the checkpoint, and increments leave very few of
//! those. So the node that is asked has the leader put off increments, and waits while more epochs are
//! announced. Like a read-back, that goes on for as long as the request is repeated.

use std::time::Duration;

use tidewater_ledger::{BuildStep, NewBuild, Ticket};
use tidewater_progress::Epoch;

use super::trial::TRIAL_EPOCHS;
use crate::context::Context;
use crate::protocol::Failure;
use crate::timing::{WAIT_FOR_CLOSE, WAIT_FOR_TRIAL_EPOCHS};

#[derive(Default)]
pub(crate) struct UpgradeHold {
    /// The requests that are held back, and when each came.
    requests: Vec<(Ticket, BuildStep, Duration)>,
    wait: Option<Wait>,
}

struct Wait {
    began_at: Duration,
    asked_at: Duration,
    /// The first epoch that is not announced, and since when it has been.
    unannounced: (Epoch, Duration),
}

impl UpgradeHold {
    /// Returns whether the `step` that asks for `new` is held back. Only an upgrade from a chain is.
    pub fn holds(&mut self, cx: &Context, client: Ticket, new: NewBuild, step: &BuildStep) -> bool {
        let state = cx.state();
        let is_upgrade = new.gives_equal_answers && new.build != state.builds().current;
        let has_increments = state
            .checkpoint()
            .into_iter()
            .chain(state.pending_checkpoint())
            .any(|it| it.is_increment());
        if !is_upgrade || !has_increments || state.builds().fence.is_some() {
            return false;
        }
        let new =
            Wait { began_at: cx.now, asked_at: cx.now, unannounced: (state.unannounced(), cx.now) };
        self.wait.get_or_insert(new).asked_at = cx.now;
        self.requests.push((client, step.clone(), cx.now));
        true
    }

    pub fn withdraw(&mut self, cx: &mut Context, client: Ticket) {
        if self.requests.extract_if(.., |(it, ..)| *it == client).count() > 0 {
            cx.answer(client, Err(Failure::Withdrawn));
        }
    }

    /// Whether the leader is to put off increments.
    pub fn is_active(&self) -> bool {
        self.wait.is_some()
    }

    /// Returns the requests that may now go on.
    pub fn tick(&mut self, cx: &mut Context) -> Vec<(Ticket, BuildStep)> {
        let patience = cx.config.ledger.request_timeout + cx.ledger.backoff();
        // A request may wait here, and then for the read-back, before it is repeated.
        self.wait.take_if(|wait| self.requests.is_empty() && cx.now > wait.asked_at + 3 * patience);
        let Some(wait) = &mut self.wait else { return Vec::new() };
        let (state, unannounced) = (cx.state(), cx.state().unannounced());
        if wait.unannounced.0 != unannounced {
            wait.unannounced = (unannounced, cx.now);
        }
        let first =
            state.pending_checkpoint().map_or(state.first_epoch(), |it| it.cut().epoch.next());
        if unannounced.0 >= first.0 + TRIAL_EPOCHS
            || cx.now >= wait.unannounced.1 + WAIT_FOR_CLOSE
            || cx.now >= wait.began_at + WAIT_FOR_TRIAL_EPOCHS
        {
            return self.requests.drain(..).map(|(client, step, _)| (client, step)).collect();
        }
        let now = cx.now;
        for (client, ..) in self.requests.extract_if(.., |(.., came_at)| now > *came_at + patience)
        {
            cx.answer(client, Err(Failure::GatheringEpochs));
        }
        Vec::new()
    }
}
