//! The rules by which one build follows another. `crate::builds` defines the terms.
//!
//! Two invariants hold. The fence is never before the first epoch that is not trimmed. And whenever
//! the fence is put up or moved, or a handover changes the build, every generation stops in the same
//! command. So a generation has only ever run one build, and has never been fed past the fence.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

use super::announcements::Announcements;
use super::generations::Generations;
use super::rollout::Rollout;
use crate::{
    Build, BuildObjection, BuildStep, FailureKind, Handover, JobFailure, Membership, NewBuild,
};

/// The job halts once so many checkpoints in a row have ended in its failure. Two may be chance, as a
/// checkpoint is under way for much of the time.
const MAX_FAILED_SAVES: u8 = 3;

/// For so many ticks of the ledger's clock, announcements wait for a shadow that is about to take over.
const TICKS_TO_DRAW_LEVEL: u64 = 1;

/// What the rules need of the rest of the state.
pub(super) struct Context<'a> {
    /// The first epoch that is not trimmed.
    pub first: Epoch,
    pub open: Epoch,
    pub clock: u64,
    pub membership: &'a Membership,
    pub unsaved_bulk_load: Option<Epoch>,
    pub generations: &'a mut Generations,
    pub announcements: &'a mut Announcements,
}

/// The build that may run, and whatever is stopping it or replacing it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Builds {
    /// The only build that may announce, save, take input and answer for new epochs.
    pub current: Build,
    /// The first epoch after the last handover. Other code announced the earlier ones, so the current
    /// build works out no answer about them: equal digests do not show that its answers would be equal.
    pub job_since: Epoch,
    /// The first epoch of the present history, which is at most `job_since`. The stored feed of an
    /// earlier one is not the one that was announced, so it is not served, and its replays are not
    /// compared with its announcement.
    pub feed_since: Epoch,
    /// The first epoch that may not be computed, while the job is failing or being replaced. It has
    /// been announced already if the job has failed to compute it a second time.
    pub fence: Option<Epoch>,
    /// There is no handover without a fence.
    pub handover: Option<Handover>,
    /// The current build's latest failure, until a checkpoint covers its epoch.
    pub failure: Option<JobFailure>,
    /// Why the last upgrade was undone, until another handover is asked for.
    pub rejection: Option<String>,
    /// How often an operator has resumed or, since format 16, asked for a handover. Each calls off the
    /// requests that are still on their way.
    pub resumes: u64,
    /// How many checkpoints have ended in the job's failure since one was sealed, and the first epoch
    /// after that one.
    failed_saves: (u8, Epoch),
    /// The first epoch that was not announced when the handover began.
    unannounced_at_handover: Epoch,
    /// Oldest first. Format 15 lacks this field and the next, so only [`Builds::read`] reads them.
    #[borsh(deserialize_with = "leave_empty")]
    histories: Vec<History>,
    /// Present while nodes of a second build are allowed.
    #[borsh(deserialize_with = "leave_empty")]
    pub rollout: Option<Rollout>,
}

/// A history that a job change has begun, because its replay differed from what was announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct History {
    since: Epoch,
    build: Build,
    /// The digest of that build's output before its first epoch.
    digest: u64,
}

fn leave_empty<T: Default>(_: &mut impl Read) -> io::Result<T> {
    Ok(T::default())
}

impl Builds {
    pub(super) fn read(format: u32, from: &mut impl Read) -> io::Result<Builds> {
        let mut builds = Builds::deserialize_reader(from)?;
        if format >= 16 {
            (builds.histories, builds.rollout) = BorshDeserialize::deserialize_reader(from)?;
        }
        Ok(builds)
    }

    /// Whether a node of `build` may be part of the cluster.
    pub fn allows(&self, build: Build) -> bool {
        build == self.current || self.rollout.iter().any(|it| [it.from, it.to].contains(&build))
    }

    /// The build that a rollout is bringing in, until it has taken over.
    pub fn candidate(&self) -> Option<Build> {
        self.rollout.as_ref().map(|it| it.to).filter(|&to| to != self.current)
    }

    /// The build that a rollout has taken over from, while nodes still run it. One that was called off is none.
    pub fn succeeded(&self) -> Option<Build> {
        let rollout = self.rollout.as_ref()?;
        (rollout.to == self.current && rollout.from_since < self.job_since).then_some(rollout.from)
    }

    /// Whether `generation` runs the build of a rollout that is not the current one.
    pub fn is_shadow(&self, generation: Generation) -> bool {
        self.rollout.iter().any(|it| it.shadows.contains(&generation))
    }

    /// The build of a generation that is running.
    pub fn build_of(&self, generation: Generation) -> Build {
        let rollout = self.rollout.as_ref().filter(|_| self.is_shadow(generation));
        rollout.map_or(self.current, |it| self.candidate().unwrap_or(it.from))
    }

    /// Whether the build that announced `epoch` has been succeeded, and still has a shadow to answer for it.
    pub fn is_left_to_shadows(&self, epoch: Epoch) -> bool {
        self.candidate().is_none()
            && (self.rollout.iter()).any(|it| {
                !it.shadows.is_empty() && (it.from_since..self.job_since).contains(&epoch)
            })
    }

    /// Whether a running `generation` may have epochs recorded at this tick of the `clock`.
    pub(super) fn may_record(&self, generation: Generation, clock: u64) -> bool {
        !self.is_shadow(generation) && self.rollout.iter().all(|it| clock >= it.holds_until)
    }

    /// If a history begins with `epoch`, the digest of the output that it starts from.
    pub fn digest_before(&self, epoch: Epoch) -> Option<u64> {
        self.histories.iter().rfind(|it| it.since == epoch).map(|it| it.digest)
    }

    /// Whether the current build may yet turn out to have another output than the earlier ones. Once it
    /// has announced an epoch or begun a history, a run that differs contradicts the build itself.
    pub fn may_begin_history(&self, unannounced: Epoch) -> bool {
        let has_begun = |it: &History| (it.since, it.build) == (self.job_since, self.current);
        unannounced == self.job_since
            && !self.is_on_trial()
            && !self.histories.last().is_some_and(has_begun)
    }

    /// Whether an operator's `step` has been overtaken by another, and would change something.
    pub(super) fn is_called_off(&self, step: &BuildStep) -> bool {
        match *step {
            BuildStep::Request { resumes, .. } => resumes < self.resumes,
            // A repeat of an order that has been carried out finds its own count, and must succeed.
            BuildStep::Order { new, resumes } => {
                resumes < self.resumes
                    && !new.map_or(self.fence.is_none(), |it| self.has_granted(it))
            }
            BuildStep::RollOut { build, resumes } => {
                resumes < self.resumes && self.candidate().unwrap_or(self.current) != build
            }
            _ => false,
        }
    }

    /// Whether `epoch` is at or after the fence.
    pub fn is_fenced(&self, epoch: Epoch) -> bool {
        self.fence.is_some_and(|fence| epoch >= fence)
    }

    /// The failure that has halted the job, if one has.
    pub fn halting_failure(&self) -> Option<&JobFailure> {
        self.failure.as_ref().filter(|it| it.is_repeated && self.is_fenced(it.epoch))
    }

    /// Whether the current build has yet to show that it gives the digests that are announced.
    pub fn is_on_trial(&self) -> bool {
        matches!(self.handover, Some(Handover::Trial { .. }))
    }

    /// The epoch before which the old build is to seal its last checkpoint, if that is due.
    pub fn sealing_before(&self) -> Option<Epoch> {
        self.fence.filter(|_| matches!(self.handover, Some(Handover::JobChange(_))))
    }

    /// Whether an operator's `step` ends workers that could save data which the disks have lost.
    ///
    /// A request that has been granted already ends none. Those of a halted job can never save, but a
    /// job change's do, and a trial's will once it has passed.
    pub fn may_end_last_copy(&self, step: &BuildStep) -> bool {
        match step {
            BuildStep::Request { new, .. } | BuildStep::Order { new: Some(new), .. } => {
                !self.has_granted(*new)
            }
            BuildStep::Resume | BuildStep::Order { new: None, .. } => self.handover.is_some(),
            BuildStep::Failed(..)
            | BuildStep::Passed(_)
            | BuildStep::TookOver(_)
            | BuildStep::NewHistory(..)
            | BuildStep::Contradicted(..)
            | BuildStep::RollOut { .. }
            | BuildStep::Arrived(..)
            | BuildStep::Matched { .. } => false,
        }
    }

    fn has_granted(&self, new: NewBuild) -> bool {
        let handover =
            if new.gives_equal_answers { Handover::Upgrade } else { Handover::JobChange };
        self.current == new.build
            || (self.handover == Some(handover(new.build))
                && new.give_up.is_none_or(|epoch| self.is_fenced(epoch)))
    }

    pub(super) fn take_step(
        &mut self,
        step: BuildStep,
        context: &mut Context,
    ) -> Result<(), BuildObjection> {
        match step {
            BuildStep::Request { new, .. } => return self.request_build(new, context),
            BuildStep::Resume => {
                self.resumes += 1;
                self.resume(context);
            }
            BuildStep::Order { resumes, .. } | BuildStep::RollOut { resumes, .. }
                if resumes < self.resumes => {}
            BuildStep::RollOut { build, .. } => {
                self.roll_out(build, context)?;
                self.resumes += 1;
            }
            BuildStep::Arrived(node, build) => {
                let rollout = self.rollout.iter_mut().filter(|it| it.to == build);
                rollout.for_each(|it| _ = it.arrived.insert(node));
            }
            BuildStep::Matched { shadow, before, replica } => {
                if self.candidate().is_some() && self.is_shadow(shadow) {
                    self.take_over((shadow, replica), before, context);
                }
            }
            BuildStep::Failed(shadow, failure) | BuildStep::Contradicted(shadow, failure)
                if self.is_shadow(shadow) =>
            {
                context.generations.stop(shadow);
                if let Some(build) = self.candidate() {
                    self.rejection = Some(format!("on trial as build {build}, {failure}"));
                    self.turn_round(context);
                }
            }
            BuildStep::NewHistory(shadow, _) if self.is_shadow(shadow) => {}
            BuildStep::Order { new, .. } => {
                match new {
                    Some(new) => self.request_build(new, context)?,
                    None => self.resume(context),
                }
                self.resumes += 1;
            }
            BuildStep::NewHistory(generation, digest) => {
                let since = context.announcements.unannounced();
                if context.generations.is_running(generation) && self.may_begin_history(since) {
                    self.histories.push(History { since, build: self.current, digest });
                    self.feed_since = since;
                    context.announcements.drop_withheld_from(since);
                    context.generations.stop_all();
                }
            }
            // Builds of format 15 said this where later ones say `NewHistory`.
            BuildStep::Failed(
                generation,
                JobFailure { kind: FailureKind::Differing, epoch, .. },
            ) if epoch < self.job_since
                && context.generations.is_running(generation)
                && !self.is_on_trial() =>
            {
                self.feed_since = self.job_since;
                context.generations.stop_all();
            }
            BuildStep::Failed(generation, failure)
            | BuildStep::Contradicted(generation, failure) => {
                self.fail(generation, failure, context)
            }
            BuildStep::Passed(generation) => self.end_trial(generation, self.job_since, context),
            BuildStep::TookOver(generation) => {
                self.end_trial(generation, context.announcements.unannounced(), context)
            }
        }
        Ok(())
    }

    fn roll_out(&mut self, build: Build, context: &mut Context) -> Result<(), BuildObjection> {
        match &self.rollout {
            _ if self.candidate().unwrap_or(self.current) == build => return Ok(()),
            _ if self.fence.is_some() => return Err(BuildObjection::Fenced),
            Some(rollout) if rollout.from == build => self.turn_round(context),
            Some(rollout) => return Err(BuildObjection::RollingOut(rollout.to)),
            None => self.rollout = Some(Rollout::new(self.current, build, self.job_since)),
        }
        self.rejection = None;
        Ok(())
    }

    /// Sends the nodes back to the build that they were leaving. The others stay until they are replaced.
    fn turn_round(&mut self, context: &mut Context) {
        let Some(old) = self.rollout.take() else { return };
        self.rollout = Some(Rollout::new(old.to, old.from, self.job_since));
        old.stop_shadows(context.generations);
    }

    fn call_off_candidate(&mut self, context: &mut Context) {
        if self.candidate().is_some() {
            self.turn_round(context);
        }
    }

    /// A shadow takes over only once it has matched every recorded epoch. If it is behind, the others wait
    /// for a moment, since it could lose that race in every epoch.
    fn take_over(
        &mut self,
        (shadow, replica): (Generation, u32),
        before: Epoch,
        context: &mut Context,
    ) {
        let Some(rollout) = &mut self.rollout else { return };
        if before < context.announcements.unrecorded() {
            return rollout.holds_until = context.clock + TICKS_TO_DRAW_LEVEL;
        }
        let succeeded = context.generations.running().filter(|it| !rollout.shadows.contains(it));
        (rollout.shadows, rollout.holds_until) = (succeeded.collect(), 0);
        context.generations.move_to(shadow, replica);
        (self.current, self.job_since) = (rollout.to, context.announcements.unannounced());
        (self.fence, self.failure, self.failed_saves.0) = (None, None, 0);
    }

    fn end_trial(&mut self, generation: Generation, job_since: Epoch, context: &Context) {
        if context.generations.is_running(generation) && self.is_on_trial() {
            (self.handover, self.fence, self.job_since) = (None, None, job_since);
        }
    }

    fn request_build(
        &mut self,
        new: NewBuild,
        context: &mut Context,
    ) -> Result<(), BuildObjection> {
        let NewBuild { build, gives_equal_answers, give_up } = new;
        let unannounced = context.announcements.unannounced();
        let fence = give_up.into_iter().chain(self.fence).fold(context.open, Epoch::min);
        // An unsaved bulk load will have been trimmed by the time that a trial begins, if the old
        // build is to compute it at all.
        let load = context.unsaved_bulk_load.filter(|&load| load < fence);
        let first_replayed = load.map_or(context.first, Epoch::next);
        if build == self.current {
            return Ok(());
        } else if self.is_on_trial() {
            return Err(BuildObjection::OnTrial(self.current));
        } else if let Some(epoch) = give_up.filter(|&it| !self.may_be_stuck_in(it, context)) {
            return Err(BuildObjection::Announced(epoch));
        } else if gives_equal_answers && self.proves_nothing(first_replayed, fence.max(unannounced))
        {
            return Err(BuildObjection::NothingToCompare);
        }
        self.call_off_candidate(context);
        if self.handover.is_none() {
            self.unannounced_at_handover = unannounced;
        }
        let handover = if gives_equal_answers { Handover::Upgrade } else { Handover::JobChange };
        if self.handover.replace(handover(build)) != Some(handover(build)) {
            context.generations.stop_all();
        }
        self.rejection = None;
        self.fence_off(fence, context);
        Ok(())
    }

    /// An epoch may be announced just as it is given up, and then the old build is not stuck at all. A
    /// handover, though, has it replay the earlier ones.
    fn may_be_stuck_in(&self, epoch: Epoch, context: &Context) -> bool {
        let is_replayed = self.handover.is_some()
            && (context.first..self.unannounced_at_handover).contains(&epoch);
        epoch >= context.announcements.unannounced() || self.is_fenced(epoch) || is_replayed
    }

    /// Whether there are announcements before `end`, and a replay from `first` would check none.
    fn proves_nothing(&self, first: Epoch, end: Epoch) -> bool {
        end > Epoch(0) && end <= first.max(self.feed_since)
    }

    /// Makes sure that the fence is at `epoch` or before it.
    fn fence_off(&mut self, epoch: Epoch, context: &mut Context) {
        if !self.is_fenced(epoch) {
            self.fence = Some(epoch);
            context.generations.stop_all();
            context.announcements.drop_withheld_from(epoch);
        }
    }

    fn resume(&mut self, context: &mut Context) {
        self.call_off_candidate(context);
        if let Some(Handover::Trial { previous }) = self.handover.take() {
            self.switch_to(previous, context);
        }
        if self.fence.take().is_some() {
            self.failure.iter_mut().for_each(|failure| failure.is_repeated = false);
            self.failed_saves.0 = 0;
            context.generations.stop_all();
        }
    }

    /// A first failure costs only its generation, since the next may fare better. A second one
    /// fences off its epoch, so that the next generation stops short of it and serves the rest.
    fn fail(&mut self, generation: Generation, mut failure: JobFailure, context: &mut Context) {
        let is_fencing = failure.is_repeated && !self.is_fenced(failure.epoch);
        if !context.generations.is_running(generation) {
            return;
        } else if self.is_on_trial() {
            let build = self.current;
            self.rejection = Some(format!("on trial as build {build}, {failure}"));
            return self.resume(context);
        }
        match failure.kind {
            // Another replica's checkpoint must not make the difference pass unnoticed.
            FailureKind::Differing => failure.epoch = failure.epoch.max(context.first),
            FailureKind::Saving if !is_fencing => {
                self.failed_saves = (self.failed_saves.0.saturating_add(1), context.first);
                if self.cannot_save() {
                    let unannounced = context.announcements.unannounced();
                    failure.epoch = self.fence.map_or(unannounced, |it| it.min(unannounced));
                    failure.is_repeated = true;
                } else if self.is_fenced(failure.epoch) {
                    return context.generations.stop(generation);
                }
            }
            FailureKind::Computing if failure.is_repeated && !is_fencing => {
                // It failed with nothing to compute, as in a restore. A new generation would as well.
                return self.failure = Some(failure);
            }
            FailureKind::Saving | FailureKind::Computing => {}
        }
        context.generations.stop(generation);
        if failure.epoch >= context.first {
            if failure.is_repeated {
                self.fence_off(failure.epoch, context);
            }
            self.failure = Some(failure);
        }
    }

    fn cannot_save(&self) -> bool {
        self.failed_saves.0 >= MAX_FAILED_SAVES
    }

    fn switch_to(&mut self, build: Build, context: &mut Context) {
        context.generations.stop_all();
        self.rollout = None;
        (self.current, self.failure, self.failed_saves.0) = (build, None, 0);
    }

    /// Draws the consequences of whatever the last request did to checkpoints and announcements.
    pub(super) fn follow(&mut self, has_saver: bool, context: &mut Context) {
        let (first, unannounced) = (context.first, context.announcements.unannounced());
        self.failure.take_if(|failure| failure.epoch < first);
        if self.failed_saves.1 != first {
            self.failed_saves = Default::default();
        }
        self.follow_rollout(context);
        let Some(fence) = self.fence else { return };
        match self.handover {
            // An old build that cannot get to a checkpoint there leaves the last one to the new.
            Some(Handover::JobChange(build))
                if fence == first || fence < unannounced || self.cannot_save() =>
            {
                self.switch_to(build, context);
                (self.handover, self.fence, self.job_since) = (None, None, unannounced);
            }
            // A generation must know of a cut before it passes that epoch, so it takes a new one.
            Some(Handover::JobChange(_)) if !has_saver => context.generations.stop_all(),
            Some(Handover::Upgrade(_))
                if fence <= unannounced && self.proves_nothing(first, unannounced) =>
            {
                self.handover = None;
                self.rejection = Some(BuildObjection::NothingToCompare.to_string());
                if self.halting_failure().is_none() {
                    self.resume(context);
                }
            }
            Some(Handover::Upgrade(build)) if fence <= unannounced => {
                self.handover = Some(Handover::Trial { previous: self.current });
                self.fence = Some(unannounced);
                self.switch_to(build, context);
            }
            _ => {}
        }
    }

    fn follow_rollout(&mut self, context: &mut Context) {
        let Some(mut rollout) = self.rollout.take() else { return };
        rollout.shadows.retain(|&it| context.generations.is_running(it));
        let mut nodes = context.membership.nodes();
        if rollout.to == self.current && nodes.all(|it| rollout.arrived.contains(&it)) {
            rollout.stop_shadows(context.generations);
        } else {
            self.rollout = Some(rollout);
        }
    }

    /// For a restore: takes any history that the current build went on to begin, as `later` has it.
    pub(super) fn take_history_from(&mut self, later: &Builds) {
        let is_own = |it: &&History| (it.since, it.build) == (self.job_since, self.current);
        if let Some(&history) = later.histories.get(self.histories.len()).filter(is_own) {
            self.histories.push(history);
            self.feed_since = history.since;
        }
    }

    /// For a salvage, which has taken back the announcements from some epoch on.
    pub(super) fn forget_retracted(&mut self, context: &mut Context) {
        let unannounced = context.announcements.unannounced();
        self.job_since = self.job_since.min(unannounced);
        self.feed_since = self.feed_since.min(unannounced);
        self.histories.retain(|it| it.since <= unannounced);
        if self.is_on_trial() {
            self.fence = Some(unannounced);
            if self.proves_nothing(context.first, unannounced) {
                self.rejection = Some(BuildObjection::NothingToCompare.to_string());
                self.resume(context);
            }
        }
    }
}
