//! The rules by which one build follows another. `crate::builds` defines the terms.
//!
//! Two invariants hold. The fence is never before the first epoch that is not trimmed. And whenever
//! the fence is put up or moved, or the build changes, every generation stops in the same command,
//! so a generation has only ever run one build and has never been fed past the fence.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

use super::generations::Generations;
use crate::{Build, BuildObjection, BuildStep, Fence, Handover, JobFailure, NewBuild, Poll};

/// What the rules need of the rest of the state.
pub(super) struct Context<'a> {
    /// The index of the entry that is being applied.
    pub applied: u64,
    /// The first epoch that is not trimmed.
    pub first: Epoch,
    pub open: Epoch,
    pub unsaved_bulk_load: Option<Epoch>,
    pub generations: &'a mut Generations,
}

/// The build that may run, and whatever is stopping it or replacing it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Builds {
    /// The only build that may run.
    pub current: Build,
    /// The first epoch after the last job change. Earlier ones were computed by other code.
    pub job_since: Epoch,
    /// Generations up to this one were stopped by a job change or an upgrade.
    pub retired_through: Generation,
    /// Present while the job is failing or being replaced.
    pub fence: Option<Fence>,
    /// There is no handover without a fence.
    pub handover: Option<Handover>,
    /// The current build's latest failure, until a checkpoint covers its epoch.
    pub failure: Option<JobFailure>,
    /// Why the last upgrade was undone, until another handover is asked for.
    pub rejection: Option<String>,
    /// Nodes keep announcements in memory. An epoch before this one had closed when some node
    /// restarted or left, so that node may have announced it, and cannot say.
    pub forgotten_before: Epoch,
}

impl Builds {
    /// Whether `epoch` is at or after the fence.
    pub fn is_fenced(&self, epoch: Epoch) -> bool {
        self.fence.is_some_and(|fence| epoch >= fence.epoch)
    }

    /// The fence's epoch, if it is certain that nothing from there on has been announced.
    pub fn proven_fence(&self) -> Option<Epoch> {
        self.fence.filter(|fence| fence.poll.is_none()).map(|fence| fence.epoch)
    }

    /// Whether the fence cannot be proven, even if every node answers the poll.
    pub fn needs_force(&self) -> bool {
        self.fence.is_some_and(|Fence { epoch, poll }| {
            poll.is_some_and(|poll| !poll.is_forced) && epoch < self.forgotten_before
        })
    }

    /// The failure that has halted the job, if one has.
    pub fn halting_failure(&self) -> Option<&JobFailure> {
        self.failure.as_ref().filter(|it| it.is_repeated && self.is_fenced(it.epoch))
    }

    /// The digests that the current build must give, while it is on trial.
    pub fn trial(&self) -> Option<&BTreeMap<Epoch, u64>> {
        match &self.handover {
            Some(Handover::Trial { digests, .. }) => Some(digests),
            _ => None,
        }
    }

    /// The epoch before which the old build is to seal its last checkpoint, if that is due.
    pub(super) fn sealing_before(&self) -> Option<Epoch> {
        self.proven_fence().filter(|_| matches!(self.handover, Some(Handover::JobChange(_))))
    }

    pub(super) fn take_step(
        &mut self,
        step: BuildStep,
        context: &mut Context,
    ) -> Result<(), BuildObjection> {
        match step {
            BuildStep::Request(new) => return self.request_build(new, context),
            BuildStep::Resume => self.resume(context),
            BuildStep::Failed(generation, failure) => self.fail(generation, failure, context),
            BuildStep::Polled { id, was_announced } => self.end_poll(id, was_announced, context),
            BuildStep::Digests(digests) => self.begin_trial(digests, context),
            BuildStep::Passed(generation) => {
                if context.generations.is_running(generation) && self.trial().is_some() {
                    (self.handover, self.fence) = (None, None);
                }
            }
        }
        Ok(())
    }

    fn request_build(
        &mut self,
        new: NewBuild,
        context: &mut Context,
    ) -> Result<(), BuildObjection> {
        let NewBuild { build, gives_equal_answers, give_up, force } = new;
        // An unsaved bulk load will have been trimmed by the time that a trial begins, if the old
        // build is to compute it at all.
        let is_computed =
            |&load: &Epoch| !self.is_fenced(load) && give_up.is_none_or(|it| load < it);
        let load = context.unsaved_bulk_load.filter(is_computed);
        let first_replayed = load.map_or(context.first, Epoch::next);
        if build == self.current {
            return Ok(());
        } else if self.trial().is_some() {
            return Err(BuildObjection::OnTrial(self.current));
        } else if let Some(epoch) = give_up.filter(|&epoch| epoch < context.first) {
            return Err(BuildObjection::Announced(epoch));
        } else if gives_equal_answers && context.open == first_replayed {
            return Err(BuildObjection::NothingToCompare);
        }
        let handover = if gives_equal_answers { Handover::Upgrade } else { Handover::JobChange };
        if self.handover.replace(handover(build)) != Some(handover(build)) {
            context.generations.stop_all();
        }
        self.rejection = None;
        self.fence_off(give_up.map_or(context.open, |epoch| epoch.min(context.open)), context);
        if let Some(Fence { epoch, poll: Some(poll) }) = &mut self.fence {
            // The operator's word is about one epoch, and a failure may since have fenced another.
            poll.is_forced |= force && give_up == Some(*epoch);
        }
        Ok(())
    }

    /// Makes sure that the fence is at `epoch` or before it.
    fn fence_off(&mut self, epoch: Epoch, context: &mut Context) {
        if !self.is_fenced(epoch) {
            let poll =
                (epoch < context.open).then_some(Poll { id: context.applied, is_forced: false });
            self.fence = Some(Fence { epoch, poll });
            context.generations.stop_all();
        }
    }

    fn resume(&mut self, context: &mut Context) {
        if let Some(Handover::Trial { previous, .. }) = self.handover.take() {
            self.switch_to(previous, context);
        }
        self.lift_fence(context);
    }

    fn lift_fence(&mut self, context: &mut Context) {
        if self.fence.take().is_some() {
            self.failure.iter_mut().for_each(|failure| failure.is_repeated = false);
            context.generations.stop_all();
        }
    }

    /// A first failure costs only its generation, since the next may fare better. A second one
    /// fences off its epoch, so that the next generation stops short of it and serves the rest.
    fn fail(&mut self, generation: Generation, failure: JobFailure, context: &mut Context) {
        let (epoch, is_repeated) = (failure.epoch, failure.is_repeated);
        if !context.generations.is_running(generation) {
            return;
        } else if self.trial().is_some() {
            let build = self.current;
            self.rejection = Some(format!("on trial as build {build}, {failure}"));
            return self.resume(context);
        } else if is_repeated && self.is_fenced(epoch) {
            // It failed with nothing to compute, as in a restore. A new generation would as well.
            return self.failure = Some(failure);
        }
        context.generations.stop(generation);
        if epoch >= context.first {
            self.failure = Some(failure);
            if is_repeated {
                self.fence_off(epoch, context);
            }
        }
    }

    fn end_poll(&mut self, id: u64, was_announced: bool, context: &mut Context) {
        let needs_force = self.needs_force();
        let is_asked = |fence: &&mut Fence| fence.poll.is_some_and(|poll| poll.id == id);
        let Some(fence) = self.fence.as_mut().filter(is_asked) else { return };
        if was_announced {
            // The old build can finish that epoch after all, so it keeps all that have closed.
            self.lift_fence(context);
            if self.handover.is_some() {
                self.fence_off(context.open, context);
            }
        } else if !needs_force {
            fence.poll = None;
        }
    }

    fn begin_trial(&mut self, digests: BTreeMap<Epoch, u64>, context: &mut Context) {
        if let Some(Handover::Upgrade(build)) = self.handover
            && let Some(fence) = self.proven_fence()
            && digests.keys().map(|epoch| epoch.0).eq(context.first.0..fence.0)
        {
            self.handover = Some(Handover::Trial { previous: self.current, digests });
            self.switch_to(build, context);
        }
    }

    fn switch_to(&mut self, build: Build, context: &mut Context) {
        context.generations.stop_all();
        (self.current, self.failure) = (build, None);
        self.retired_through = context.generations.newest();
    }

    /// Draws the consequences of whatever the last request did to the checkpoints.
    pub(super) fn follow_checkpoints(&mut self, has_pending: bool, context: &mut Context) {
        let first = context.first;
        self.failure.take_if(|failure| failure.epoch < first);
        let (Some(fence), Some(Handover::JobChange(build))) =
            (self.sealing_before(), &self.handover)
        else {
            return;
        };
        if fence == first {
            self.switch_to(*build, context);
            (self.handover, self.fence, self.job_since) = (None, None, first);
        } else if !has_pending {
            // A generation must know of a cut before it passes that epoch, so it takes a new one.
            context.generations.stop_all();
        }
    }
}
