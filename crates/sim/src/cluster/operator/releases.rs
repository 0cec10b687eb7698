//! An operator who rolls out versions of the job during the fault phase.
//!
//! The operator is careless in every way that the cluster must catch: machines are started with
//! the wrong build, builds with other answers are passed off as upgrades, and epochs are given up
//! that were only slow, or were announced long ago.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewater_cluster::ledger::{Build, Builds, FailureKind, JobFailure, NewBuild};
use tidewater_cluster::{NodeId, NotServing};
use tidewater_dataflow::Epoch;

use crate::cluster::bugs::Bug;
use crate::cluster::history::{History, Request};
use crate::cluster::job::{FLAWED_OPERATOR, Flaw, Release};
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::Scenario;
use crate::cluster::world::World;

const FLAWS: &[Option<Flaw>] =
    &[Some(Flaw::Panics), Some(Flaw::KeepsItsCapability), None, Some(Flaw::Differs)];

pub struct Releases {
    all: Vec<Release>,
    /// By the furthest ledger, as are the first epochs that are not trimmed and not announced.
    builds: Builds,
    first_epoch: Epoch,
    unannounced: Epoch,
    /// The flaws to draw from.
    flaws: &'static [Option<Flaw>],
    /// What the operator is asking for, until it has happened or been rejected.
    request: Option<NewBuild>,
    /// An upgrade that the operator has stopped asking for. An earlier attempt may yet take effect.
    abandoned: Option<Build>,
    /// When that build was last seen to be the current one, and flawed or failing its trial.
    abandoned_flaw_seen_at: Duration,
    /// How often another build has become the current one.
    changes: u32,
    /// Whether its last request allowed a new history.
    has_consented: bool,
    /// The last build for which it has asked that before the job change. The request may have been lost.
    allowed: Option<Build>,
    random: Random,
}

fn asks_consent(failure: &JobFailure) -> bool {
    failure.message.contains("--allow-new-history")
}

impl Releases {
    pub fn new(scenario: &Scenario) -> Releases {
        let mut random = Random::new(scenario.seed, "releases");
        let flaws = if scenario.edition >= 10 { FLAWS } else { &FLAWS[..3] };
        // Epochs that close on a timer would meet the flaw before the operator is at work.
        let flaw = draw_flaw(&mut random, flaws, Epoch(0)).filter(|_| scenario.load.closers > 0);
        let first = Release { flaw, ..Release::default() };
        let (builds, first_epoch, unannounced) = Default::default();
        Releases {
            all: vec![first],
            builds,
            first_epoch,
            unannounced,
            flaws,
            request: None,
            abandoned: None,
            abandoned_flaw_seen_at: Duration::ZERO,
            changes: 0,
            has_consented: false,
            allowed: None,
            random,
        }
    }

    fn get(&self, build: Build) -> &Release {
        &self.all[build.0 as usize]
    }

    /// The current build's flaw, unless the job is past it.
    fn flaw(&self) -> Option<(Epoch, Flaw)> {
        let flaw = self.get(self.builds.current).flaw;
        flaw.filter(|&(epoch, flaw)| epoch >= self.first_epoch || flaw == Flaw::Differs)
    }

    /// A job change or an upgrade, true or false. After the fault phase it is a sound job change.
    fn draw(&mut self, open: Epoch, is_in_fault_phase: bool) -> NewBuild {
        let mut release = self.get(self.builds.current).clone();
        release.runs = Default::default();
        release.is_upgrade = is_in_fault_phase && self.random.bool();
        release.flaw = draw_flaw(&mut self.random, self.flaws, open).filter(|_| is_in_fault_phase);
        if !release.is_upgrade || self.random.bool() {
            release.salt = self.random.u64(..);
        }
        // No trial can tell that an upgrade answers look-ups in another way.
        release.look_up_salt = match release.is_upgrade {
            true => release.look_up_salt.wrapping_add(2),
            false => self.random.u64(..),
        };
        let (build, gives_equal_answers) = (Build(self.all.len() as u64), release.is_upgrade);
        self.all.push(release);
        NewBuild { build, gives_equal_answers, give_up: None }
    }

    /// The build that a machine starts with, and its code if the run has several.
    pub fn choose(&mut self, world: &World) -> (Build, Option<Release>) {
        let build = match world.is_in_fault_phase && self.random.one_in(6) {
            true => Build(self.random.u64(..self.all.len() as u64)),
            false => self.builds.current,
        };
        let name = if world.scenario.bug == Some(Bug::UnnamedBuild) { Build(0) } else { build };
        (name, world.scenario.has_releases.then(|| self.get(build).clone()))
    }

    /// The operator's next request, if any.
    pub fn next_request(&mut self, is_in_fault_phase: bool, open: Epoch) -> Option<Request> {
        self.all[0]
            .panic_once
            .store(is_in_fault_phase && self.random.one_in(12), Ordering::Relaxed);
        let (flaw, fence) = (self.flaw(), self.builds.fence);
        let endless = flaw.filter(|it| it.1 == Flaw::KeepsItsCapability).map(|(epoch, _)| epoch);
        if self.builds.is_on_trial() {
            // A trial that never ends is for the operator to call off.
            return endless.filter(|&it| !self.builds.is_fenced(it)).map(|_| Request::Resume);
        }
        // The answer may be lost, so this alternates with the `resume` that must follow it.
        self.has_consented =
            self.builds.halting_failure().is_some_and(asks_consent) && !self.has_consented;
        if self.has_consented {
            return Some(Request::AllowNewHistory(self.builds.current, self.builds.resumes));
        } else if self.builds.halting_failure().is_some_and(asks_consent)
            && self.builds.handover.is_none()
        {
            return Some(Request::Resume);
        }
        // An endless loop shows itself. Anything else is for the cluster to report.
        let hopeless =
            endless.filter(|&epoch| epoch >= self.unannounced || self.builds.handover.is_some());
        let is_stuck = !is_in_fault_phase || self.random.one_in(20);
        let is_hopeless = |epoch| {
            flaw.is_some_and(|(at, flaw)| at == epoch || (flaw == Flaw::Differs && at < epoch))
        };
        let is_wanted = self.builds.handover.is_some() && self.request.is_some();
        if fence.is_some_and(|it| !is_hopeless(it) && !is_wanted) && is_stuck {
            return Some(Request::Resume);
        }
        // An upgrade is refused if giving that epoch up would leave it nothing to match.
        let is_refused = !is_wanted || endless.is_some_and(|it| !self.builds.is_fenced(it));
        let abandoned =
            self.request.take_if(|new| !is_in_fault_phase && new.gives_equal_answers && is_refused);
        self.abandoned = abandoned.map(|new| new.build).or(self.abandoned);
        let is_due = match is_in_fault_phase {
            // Nothing is wrong with such a job, to the operator, until a second run halts it.
            true if flaw.is_some_and(|it| it.1 == Flaw::Differs) && fence.is_none() => false,
            true => {
                self.random.one_in(if flaw.is_some_and(|(epoch, _)| epoch < open) { 4 } else { 30 })
            }
            false => flaw.is_some(),
        };
        if self.request.is_none() && is_due {
            self.request = Some(self.draw(open, is_in_fault_phase));
        }
        let request = self.request.as_mut()?;
        if !request.gives_equal_answers
            && self.allowed.replace(request.build) != Some(request.build)
        {
            return Some(Request::AllowNewHistory(request.build, self.builds.resumes));
        }
        let rash = (is_in_fault_phase && self.random.one_in(4))
            .then(|| open.0.saturating_sub(self.random.u64(..4)));
        request.give_up = rash.map(Epoch).or(hopeless);
        Some(Request::NewBuild(*request))
    }

    /// Takes in the furthest ledger. Returns whether another build may now run.
    fn note_builds(
        &mut self,
        world: &mut World,
        history: &mut History,
        builds: Builds,
        first_epoch: Epoch,
    ) -> bool {
        if world.scenario.has_releases && history.releases.is_empty() {
            history.releases.insert(Epoch(0), (Build(0), self.all[0].clone()));
        }
        let before = std::mem::replace(&mut self.builds, builds.clone());
        self.first_epoch = first_epoch;
        if builds == before {
            return false;
        }
        world.log(format_args!("{builds:?}"));
        let has_halted = builds.halting_failure().is_some() && before.halting_failure().is_none();
        world.coverage.add("jobs halted by a failure", has_halted.into());
        let has_differed =
            builds.failure.as_ref().is_some_and(|it| it.kind == FailureKind::Differing);
        world
            .coverage
            .add("jobs halted by a run that differs", (has_halted && has_differed).into());
        let is_early = builds.job_since != before.job_since
            && builds.job_since > first_epoch
            && !before.is_on_trial();
        world.coverage.add("job changes from an earlier checkpoint", is_early.into());
        if builds.rejection.is_some() && before.rejection.is_none() {
            world.coverage.count("upgrades undone");
            self.request = None;
        }
        if let Some(digest) = builds.digest_before(builds.feed_since)
            && history.new_histories.get(&builds.feed_since).is_none_or(|it| it.0 != digest)
        {
            let release = self.get(builds.current).clone();
            history.new_histories.insert(builds.feed_since, (digest, release));
            world.coverage.count("job changes that began a new history");
        }
        let timeline = &mut history.releases;
        let settled = timeline.last_key_value().map_or(Build(0), |(_, (build, _))| *build);
        if !builds.is_on_trial() && builds.current != settled {
            let release = self.get(builds.current).clone();
            world.coverage.count(if release.is_upgrade { "upgrades" } else { "job changes" });
            self.request.take_if(|request| request.build == builds.current);
            timeline.insert(first_epoch.max(builds.job_since), (builds.current, release));
        }
        self.changes += u32::from(builds.current != before.current);
        builds.current != before.current
    }

    /// Follows the node whose ledger is now the furthest.
    pub fn follow(&mut self, world: &mut World, history: &mut History, id: NodeId) -> Verdict {
        let state = world.node(id).ledger().state();
        let (builds, first_epoch) = (state.builds().clone(), state.first_epoch());
        self.unannounced = state.unannounced();
        let lacks_consent = state.must_keep_history() && builds.may_begin_history(self.unannounced);
        let fails_its_trial = self.builds.is_on_trial() && builds.rejection.is_some();
        if self.abandoned == Some(self.builds.current) && (self.flaw().is_some() || fails_its_trial)
        {
            self.abandoned_flaw_seen_at = world.now();
        }
        if let Some(failure @ JobFailure { operator, epoch, message, kind, .. }) =
            builds.halting_failure()
        {
            let is_flawed = operator.as_deref() == Some(FLAWED_OPERATOR);
            match kind {
                FailureKind::Differing => {
                    let flaw = self.get(builds.current).flaw;
                    let may_differ = world.scenario.has_releases
                        && flaw.is_some_and(|it| it.1 == Flaw::Differs && it.0 <= *epoch);
                    // The consent may come just after the halt.
                    let awaits_consent = *epoch < builds.job_since
                        && (lacks_consent || self.builds.halting_failure() == Some(failure))
                        && asks_consent(failure);
                    Promise::Correctness
                        .require(may_differ || awaits_consent, || failure.to_string())?;
                }
                // Each panic's message is its epoch, but no one epoch is to blame for failed saves.
                _ => {
                    let is_named = *kind == FailureKind::Saving || *message == epoch.to_string();
                    Promise::Consistency.require(is_flawed && is_named, || {
                        format!("wrongly reported: {failure}")
                    })?;
                }
            }
        }
        if self.note_builds(world, history, builds, first_epoch) && self.random.bool() {
            // Otherwise the operator leaves the old build's nodes to stop by themselves.
            for node in world.scenario.nodes().filter(|&node| node != id) {
                let until = world.now() + self.random.up_to(seconds(2));
                if world.awake(node).is_some() {
                    world.crash(node, until);
                }
            }
        }
        Ok(())
    }

    pub fn changes(&self) -> u32 {
        self.changes
    }

    /// Until when a flawed build has run because of an upgrade that was abandoned while in doubt.
    pub fn abandoned_flaw_seen_at(&self) -> Duration {
        self.abandoned_flaw_seen_at
    }

    /// Makes the first build sound, and has the operator want an upgrade to this one.
    #[cfg(test)]
    pub fn want_upgrade(&mut self, release: Release) -> NewBuild {
        self.all[0].flaw = None;
        self.all.push(Release { is_upgrade: true, ..release });
        *self.request.insert(NewBuild { build: Build(1), gives_equal_answers: true, give_up: None })
    }

    /// Whether a sound build runs on the `healed` machines.
    pub fn is_sound(&self, world: &World, healed: &[NodeId]) -> bool {
        let Releases { builds, request, .. } = self;
        let is_refused = |&node: &NodeId| {
            world
                .awake(node)
                .is_some_and(|it| matches!(it.serving(), Err(NotServing::WrongBuild(_))))
        };
        builds.fence.is_none()
            && request.is_none()
            && self.flaw().is_none()
            && !healed.iter().any(is_refused)
    }
}

fn draw_flaw(random: &mut Random, flaws: &[Option<Flaw>], from: Epoch) -> Option<(Epoch, Flaw)> {
    let flaw = random.pick(flaws)?;
    Some((Epoch(from.0 + random.u64(..12)), flaw))
}
