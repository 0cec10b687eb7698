//! The rules by which one build follows another. `crate::builds` defines the terms.
//!
//! Two invariants hold. The fence is never before the first epoch that is not trimmed. And whenever
//! the fence is put up or moved, or the build changes, every generation stops in the same command,
//! so a generation has only ever run one build and has never been fed past the fence.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

use super::{Changes, State};
use crate::{Build, BuildObjection, BuildStep, Fence, Handover, JobFailure, NewBuild, Poll};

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
    fn sealing_before(&self) -> Option<Epoch> {
        self.proven_fence().filter(|_| matches!(self.handover, Some(Handover::JobChange(_))))
    }
}

impl State {
    pub(super) fn take_build_step(
        &mut self,
        step: BuildStep,
        changes: &mut Changes,
    ) -> Result<(), BuildObjection> {
        match step {
            BuildStep::Request(new) => return self.request_build(new, changes),
            BuildStep::Resume => self.resume(changes),
            BuildStep::Failed(generation, failure) => self.fail(generation, failure, changes),
            BuildStep::Polled { id, was_announced } => self.end_poll(id, was_announced, changes),
            BuildStep::Digests(digests) => self.begin_trial(digests, changes),
            BuildStep::Passed(generation) => {
                if self.is_running(generation) && self.builds.trial().is_some() {
                    (self.builds.handover, self.builds.fence) = (None, None);
                }
            }
        }
        Ok(())
    }

    fn request_build(
        &mut self,
        new: NewBuild,
        changes: &mut Changes,
    ) -> Result<(), BuildObjection> {
        let NewBuild { build, gives_equal_answers, give_up, force } = new;
        // An unsaved bulk load will have been trimmed by the time that a trial begins, if the old
        // build is to compute it at all.
        let is_computed =
            |&load: &Epoch| !self.builds.is_fenced(load) && give_up.is_none_or(|it| load < it);
        let load = self.unsaved_bulk_load.filter(is_computed);
        let first_replayed = load.map_or(self.first_epoch(), Epoch::next);
        if build == self.builds.current {
            return Ok(());
        } else if self.builds.trial().is_some() {
            return Err(BuildObjection::OnTrial(self.builds.current));
        } else if let Some(epoch) = give_up.filter(|&epoch| epoch < self.first_epoch()) {
            return Err(BuildObjection::Announced(epoch));
        } else if gives_equal_answers && self.open == first_replayed {
            return Err(BuildObjection::NothingToCompare);
        }
        let handover = if gives_equal_answers { Handover::Upgrade } else { Handover::JobChange };
        if self.builds.handover.replace(handover(build)) != Some(handover(build)) {
            self.stop_generations(changes);
        }
        self.builds.rejection = None;
        self.fence_off(give_up.map_or(self.open, |epoch| epoch.min(self.open)), changes);
        if let Some(Fence { epoch, poll: Some(poll) }) = &mut self.builds.fence {
            // The operator's word is about one epoch, and a failure may since have fenced another.
            poll.is_forced |= force && give_up == Some(*epoch);
        }
        Ok(())
    }

    /// Makes sure that the fence is at `epoch` or before it.
    fn fence_off(&mut self, epoch: Epoch, changes: &mut Changes) {
        if !self.builds.is_fenced(epoch) {
            let poll = (epoch < self.open).then_some(Poll { id: self.applied, is_forced: false });
            self.builds.fence = Some(Fence { epoch, poll });
            self.stop_generations(changes);
        }
    }

    fn resume(&mut self, changes: &mut Changes) {
        if let Some(Handover::Trial { previous, .. }) = self.builds.handover.take() {
            self.switch_to(previous, changes);
        }
        self.lift_fence(changes);
    }

    fn lift_fence(&mut self, changes: &mut Changes) {
        if self.builds.fence.take().is_some() {
            self.builds.failure.iter_mut().for_each(|failure| failure.is_repeated = false);
            self.stop_generations(changes);
        }
    }

    /// A first failure costs only its generation, since the next may fare better. A second one
    /// fences off its epoch, so that the next generation stops short of it and serves the rest.
    fn fail(&mut self, generation: Generation, failure: JobFailure, changes: &mut Changes) {
        let (epoch, is_repeated) = (failure.epoch, failure.is_repeated);
        if !self.is_running(generation) {
            return;
        } else if self.builds.trial().is_some() {
            let build = self.builds.current;
            self.builds.rejection = Some(format!("on trial as build {build}, {failure}"));
            return self.resume(changes);
        } else if is_repeated && self.builds.is_fenced(epoch) {
            // It failed with nothing to compute, as in a restore. A new generation would as well.
            return self.builds.failure = Some(failure);
        }
        self.stop_generation(generation, changes);
        if epoch >= self.first_epoch() {
            self.builds.failure = Some(failure);
            if is_repeated {
                self.fence_off(epoch, changes);
            }
        }
    }

    fn end_poll(&mut self, id: u64, was_announced: bool, changes: &mut Changes) {
        let needs_force = self.builds.needs_force();
        let is_asked = |fence: &&mut Fence| fence.poll.is_some_and(|poll| poll.id == id);
        let Some(fence) = self.builds.fence.as_mut().filter(is_asked) else { return };
        if was_announced {
            // The old build can finish that epoch after all, so it keeps all that have closed.
            self.lift_fence(changes);
            if self.builds.handover.is_some() {
                self.fence_off(self.open, changes);
            }
        } else if !needs_force {
            fence.poll = None;
        }
    }

    fn begin_trial(&mut self, digests: BTreeMap<Epoch, u64>, changes: &mut Changes) {
        if let Some(Handover::Upgrade(build)) = self.builds.handover
            && let Some(fence) = self.builds.proven_fence()
            && digests.keys().map(|epoch| epoch.0).eq(self.first_epoch().0..fence.0)
        {
            self.builds.handover = Some(Handover::Trial { previous: self.builds.current, digests });
            self.switch_to(build, changes);
        }
    }

    fn switch_to(&mut self, build: Build, changes: &mut Changes) {
        self.stop_generations(changes);
        let builds = &mut self.builds;
        (builds.current, builds.failure) = (build, None);
        builds.retired_through =
            self.generations.values().map(|it| it.generation).max().unwrap_or_default();
    }

    /// Has a generation that has just started save the old build's last checkpoint, if that is due.
    pub(super) fn plan_last_checkpoint(&mut self, generation: Generation, changes: &mut Changes) {
        if let Some(fence) = self.builds.sealing_before()
            && self.pending.is_none()
            && self.is_running(generation)
        {
            self.plan_cut(generation, Epoch(fence.0 - 1), changes);
        }
    }

    /// Draws the consequences of whatever the last request did to the checkpoints.
    pub(super) fn follow_checkpoints(&mut self, changes: &mut Changes) {
        let first = self.first_epoch();
        self.builds.failure.take_if(|failure| failure.epoch < first);
        let (Some(fence), Some(Handover::JobChange(build))) =
            (self.builds.sealing_before(), &self.builds.handover)
        else {
            return;
        };
        if fence == first {
            self.switch_to(*build, changes);
            (self.builds.handover, self.builds.fence, self.builds.job_since) = (None, None, first);
        } else if self.pending.is_none() {
            // A generation must know of a cut before it passes that epoch, so it takes a new one.
            self.stop_generations(changes);
        }
    }
}
