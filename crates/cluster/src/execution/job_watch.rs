//! Tells the ledger that a member's job has failed, or that it has passed an upgrade's trial.
//!
//! The ledger acts on the first member to say so, which changes the state that is read here. Until
//! then each says it again now and then, so a request that was lost costs only time.

use std::time::Duration;

use tidewater_dataflow::{Engine, Failure};
use tidewater_ledger::{BuildStep, JobFailure};
use tidewater_progress::Epoch;

use crate::config::planted;
use crate::context::{Context, Waiter};
use crate::driver::EngineHandle;
use crate::timing::REPEAT_EVERY;

/// Every node keeps a failure's message, and a panic's may hold a whole batch.
const MAX_MESSAGE_BYTES: usize = 1000;

pub(super) struct JobWatch {
    /// The epoch of the failure that this generation is trying again, if there is one.
    retries: Option<Epoch>,
    /// An epoch whose digest was not the one that the trial asks for.
    wrong_digest: Option<Failure>,
    next_at: Duration,
}

impl JobWatch {
    /// Prepares an engine that has not started.
    pub fn new(cx: &Context, engine: &mut Engine) -> JobWatch {
        let retries = cx.state().builds().failure.as_ref().map(|failure| failure.epoch);
        engine.catch_panics();
        retries.into_iter().for_each(|last| engine.run_singly_through(last));
        JobWatch { retries, wrong_digest: None, next_at: cx.now }
    }

    /// Whether a digest that has just been computed may be announced. Once one may not, none may.
    pub fn accepts(&mut self, cx: &Context, epoch: Epoch, digest: u64) -> bool {
        if let Some(&announced) = cx.state().builds().trial().and_then(|trial| trial.get(&epoch))
            && announced != digest
            && !planted!(cx, TrustedUpgrade)
        {
            let message =
                format!("epoch {epoch} has the digest {announced:016x}, not {digest:016x}");
            self.wrong_digest.get_or_insert(Failure { operator: None, epoch, message });
        }
        self.wrong_digest.is_none()
    }

    /// `unfinished` is the first epoch that the member has not completed, once it has started.
    pub fn tell(&mut self, cx: &mut Context, handle: &EngineHandle, unfinished: Option<Epoch>) {
        if cx.now >= self.next_at
            && let Some(step) = self.step(cx, handle, unfinished)
        {
            self.next_at = cx.now + REPEAT_EVERY;
            cx.request(Waiter::Nobody, |ledger, now| ledger.take_build_step(step, now));
        }
    }

    fn step(
        &self,
        cx: &Context,
        handle: &EngineHandle,
        unfinished: Option<Epoch>,
    ) -> Option<BuildStep> {
        let builds = cx.state().builds();
        let Some(failure) = self.wrong_digest.clone().or_else(|| handle.engine.failure()) else {
            let has_passed = builds.trial().is_some() && builds.is_fenced(unfinished?);
            return has_passed.then_some(BuildStep::Passed(handle.generation));
        };
        let Failure { operator, epoch, mut message } = failure;
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
        // A trial's digests are known epoch by epoch, and it gets no second try.
        let is_repeated = Some(epoch) <= self.retries || self.wrong_digest.is_some();
        let is_known = builds.halting_failure().is_some_and(|known| known.epoch <= epoch);
        let failure = JobFailure { operator, epoch, message, is_repeated };
        let is_news = !is_known && !planted!(cx, IgnoredFailure);
        is_news.then_some(BuildStep::Failed(handle.generation, failure))
    }
}
