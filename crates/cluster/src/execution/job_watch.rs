//! Tells the ledger that a member's job has failed, has passed an upgrade's trial, or must begin a new
//! history after a job change.
//!
//! The ledger acts on the first member to say so, which changes the state that is read here. Until
//! then each says it again now and then, so a request that was lost costs only time.

use std::time::Duration;

use tidewater_dataflow::{Engine, Failure};
use tidewater_ledger::{BuildStep, FailureKind, JobFailure};
use tidewater_progress::Epoch;

use super::recorder::Recorder;
use crate::builds::{Conversion, Trial};
use crate::config::planted;
use crate::context::{Context, Waiter};
use crate::driver::EngineHandle;
use crate::timing::REPEAT_EVERY;

/// Every node keeps a failure's message, and a panic's may hold a whole batch.
const MAX_MESSAGE_BYTES: usize = 1000;

pub(super) struct JobWatch {
    /// The epoch of the failure that this generation is trying again, if there is one.
    retries: Option<Epoch>,
    next_at: Duration,
    trial: Trial,
    conversion: Conversion,
}

impl JobWatch {
    /// Prepares an engine that has not started.
    pub fn new(cx: &Context, engine: &mut Engine) -> JobWatch {
        let retries = cx.state().builds().failure.as_ref().map(|failure| failure.epoch);
        engine.catch_panics();
        retries.into_iter().for_each(|last| engine.run_singly_through(last));
        JobWatch {
            retries,
            next_at: cx.now,
            trial: Trial::default(),
            conversion: Conversion::default(),
        }
    }

    /// The member has a `recorder` to show once it has started. It `is_saving` from a cut until that
    /// checkpoint ends, and meanwhile its operators too encode the entries that they change.
    pub fn tell(
        &mut self,
        cx: &mut Context,
        handle: &EngineHandle,
        recorder: Option<&Recorder>,
        is_saving: bool,
    ) {
        if cx.now >= self.next_at
            && let Some(step) = self.step(cx, handle, recorder, is_saving)
        {
            self.next_at = cx.now + REPEAT_EVERY;
            cx.request(Waiter::Nobody, |ledger, now| ledger.take_build_step(step, now));
        }
        if cx.stands_aside()
            && handle.nodes[0] == cx.node()
            && handle.engine.failure().is_none()
            && let Some((recorder, shadow)) = recorder.zip(cx.generation(handle.generation))
            && recorder.difference().is_none()
            && let Some(step) = self.trial.step(cx, shadow, recorder.unconfirmed())
            && self.conversion.has_passed(cx, &handle.engine)
        {
            cx.request(Waiter::Nobody, |ledger, now| ledger.take_build_step(step, now));
        }
    }

    fn step(
        &mut self,
        cx: &Context,
        handle: &EngineHandle,
        recorder: Option<&Recorder>,
        is_saving: bool,
    ) -> Option<BuildStep> {
        let builds = cx.state().builds();
        let difference = recorder.and_then(Recorder::difference);
        // Such a run goes on through the earlier builds' epochs, to find the digest that they lead to.
        let needs_new_history = difference.is_some_and(|it| it.epoch < builds.job_since)
            && !cx.stands_aside()
            && builds.may_begin_history(cx.state().unannounced());
        let is_forbidden = needs_new_history && cx.state().must_keep_history();
        let is_new_history = needs_new_history && !is_forbidden;
        let (failure, kind) =
            match (difference.filter(|_| !is_new_history), handle.engine.failure()) {
                (Some(difference), _) => (difference.clone(), FailureKind::Differing),
                (None, Some(failure)) if is_saving => (failure, FailureKind::Saving),
                (None, Some(failure)) => (failure, FailureKind::Computing),
                (None, None) if is_new_history => {
                    let digest = recorder?.digest_at_handover()?;
                    return Some(BuildStep::NewHistory(handle.generation, digest));
                }
                (None, None) => {
                    let has_passed = match builds.is_on_trial() {
                        true if !builds.is_fenced(recorder?.unconfirmed()) => false,
                        true => self.conversion.has_passed(cx, &handle.engine),
                        // Format 15 is kept until a generation has loaded the checkpoint.
                        false => recorder.is_some() && cx.state().format() < 16,
                    };
                    return has_passed.then_some(BuildStep::TookOver(handle.generation));
                }
            };
        let Failure { operator, epoch, mut message } = failure;
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
        if is_forbidden {
            message +=
                "; to go on in a new history, run this build's `change-job --allow-new-history`";
        }
        // Two runs that differ are proof enough, and a third might agree by chance.
        let is_repeated = Some(epoch) <= self.retries || kind == FailureKind::Differing;
        let is_known = kind == FailureKind::Computing
            && !cx.stands_aside()
            && builds.halting_failure().is_some_and(|known| known.epoch <= epoch);
        let failure = JobFailure { operator, epoch, message, is_repeated, kind };
        let is_news = !is_known && !planted!(cx, IgnoredFailure);
        let would_be_excused =
            kind == FailureKind::Differing && epoch < builds.job_since && !builds.is_on_trial();
        let step = if would_be_excused { BuildStep::Contradicted } else { BuildStep::Failed };
        is_news.then_some(step(handle.generation, failure))
    }
}
