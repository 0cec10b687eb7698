//! Versions of the job, some of them flawed, and an operator who rolls them out during the storm.
//!
//! The operator is careless in every way that the cluster must catch: machines are started with
//! the wrong build, builds with other answers are passed off as upgrades, and epochs are given up
//! that were only slow, or were announced long ago. But `force` is used only where it is true.

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidewater_cluster::ledger::{Build, Builds, JobFailure, NewBuild};
use tidewater_cluster::{NodeId, NotServing};
use tidewater_dataflow::{Epoch, Stream, Watch};

use super::call::Request;
use super::dice::{Dice, seconds};
use super::job::Token;
use super::promises::{Promise, Verdict};
use super::world::World;
use super::{Bug, Scenario};

/// The operator in which every flaw lies.
pub(super) const FLAWED_OPERATOR: &str = "release";

/// Time for a handover that the storm has left unfinished, and for another that cures its flaw.
const RELEASED_WITHIN: Duration = seconds(120);

/// One version of the job. Its place among the releases is its [`Build`].
#[derive(Clone, Default)]
pub(super) struct Release {
    /// Added to the digest in every epoch, so that a digest shows which version computed it.
    pub salt: u64,
    /// Decides what the answers of look-ups are multiplied by, likewise.
    look_up_salt: u64,
    is_upgrade: bool,
    flaw: Option<(Epoch, Flaw)>,
    /// While this is set, the next worker to handle a record panics, and clears it.
    panic_once: Arc<AtomicBool>,
}

/// Why a release can never finish a certain epoch.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    Panics,
    /// To the cluster this is an endless loop, and it takes no steps to simulate.
    KeepsItsCapability,
}

pub(super) struct Releases {
    all: Vec<Release>,
    /// By the furthest ledger, as is the first epoch that is not trimmed.
    builds: Builds,
    first_epoch: Epoch,
    /// What the operator is asking for, until it has happened or been rejected.
    request: Option<NewBuild>,
    dice: Dice,
}

/// The release that is to have computed each epoch, by the first epoch of each.
#[derive(Default)]
pub(super) struct Timeline(BTreeMap<Epoch, (Build, Release)>);

impl Release {
    pub fn factor(&self) -> u64 {
        self.look_up_salt | 1
    }

    /// Adds this version's mark and flaw to a dataflow.
    pub fn attach_to(&self, tokens: &Stream<Token>) {
        let (Release { salt, flaw, panic_once, .. }, mut kept) = (self.clone(), Vec::new());
        let is_first_worker = tokens.scope().worker().0 == 0;
        let closes = tokens.scope().epochs().map(|()| true).concat(&tokens.map(|_| false));
        closes.unary::<()>(FLAWED_OPERATOR, Watch::Nothing, move |input, _, step| {
            for (capability, records) in input {
                let epoch = capability.epoch();
                if flaw == Some((epoch, Flaw::Panics)) || panic_once.swap(false, Ordering::Relaxed)
                {
                    // Unlike `panic!`, this prints nothing.
                    resume_unwind(Box::new(epoch.to_string()));
                }
                if is_first_worker && records.contains(&true) {
                    step.add_to_digest(&capability, salt);
                }
                kept.extend(
                    (flaw == Some((epoch, Flaw::KeepsItsCapability))).then_some(capability),
                );
            }
        });
    }
}

impl Timeline {
    pub fn release_of(&self, epoch: Epoch) -> Release {
        self.0.range(..=epoch).next_back().map(|(_, (_, it))| it.clone()).unwrap_or_default()
    }
}

impl Releases {
    pub fn new(scenario: &Scenario) -> Releases {
        let mut dice = Dice::new(scenario.seed, "releases");
        // Epochs that close on a timer would meet the flaw before the operator is at work.
        let flaw = draw_flaw(&mut dice, Epoch(0)).filter(|_| scenario.load.closers > 0);
        let first = Release { flaw, ..Release::default() };
        let (builds, first_epoch) = (Builds::default(), Epoch(0));
        Releases { all: vec![first], builds, first_epoch, request: None, dice }
    }

    fn get(&self, build: Build) -> &Release {
        &self.all[build.0 as usize]
    }

    /// The current build's flaw, unless the job is past it.
    fn flaw(&self) -> Option<(Epoch, Flaw)> {
        self.get(self.builds.current).flaw.filter(|&(epoch, _)| epoch >= self.first_epoch)
    }

    /// A job change or an upgrade, true or false. After the storm it is a sound job change.
    fn draw(&mut self, open: Epoch, is_storming: bool) -> NewBuild {
        let mut release = self.get(self.builds.current).clone();
        release.is_upgrade = is_storming && self.dice.bool();
        release.flaw = draw_flaw(&mut self.dice, open).filter(|_| is_storming);
        if !release.is_upgrade || self.dice.bool() {
            release.salt = self.dice.u64(..);
        }
        if !release.is_upgrade {
            release.look_up_salt = self.dice.u64(..);
        }
        let (build, gives_equal_answers) = (Build(self.all.len() as u64), release.is_upgrade);
        self.all.push(release);
        NewBuild { build, gives_equal_answers, give_up: None, force: false }
    }
}

fn draw_flaw(dice: &mut Dice, from: Epoch) -> Option<(Epoch, Flaw)> {
    let flaw = dice.pick(&[Some(Flaw::Panics), Some(Flaw::KeepsItsCapability), None])?;
    Some((Epoch(from.0 + dice.u64(..12)), flaw))
}

impl World {
    /// The build that a machine starts with, and its code if the run has several.
    pub(super) fn choose_release(&mut self) -> (Build, Option<Release>) {
        let (is_storming, releases) = (self.is_storming(), &mut self.releases);
        let build = match is_storming && releases.dice.one_in(6) {
            true => Build(releases.dice.u64(..releases.all.len() as u64)),
            false => releases.builds.current,
        };
        let name = if self.scenario.bug == Some(Bug::UnnamedBuild) { Build(0) } else { build };
        (name, self.scenario.has_releases.then(|| releases.get(build).clone()))
    }

    /// The operator's next request, if any.
    pub(super) fn choose_release_step(&mut self) -> Option<Request> {
        let (is_storming, open, it) = (self.is_storming(), self.history.open, &mut self.releases);
        it.all[0].panic_once.store(is_storming && it.dice.one_in(12), Ordering::Relaxed);
        let (flaw, fence) = (it.flaw(), it.builds.fence);
        if let Some(trial) = it.builds.trial() {
            // A trial that never ends is for the operator to call off.
            let is_endless = flaw
                .is_some_and(|(epoch, flaw)| flaw != Flaw::Panics && trial.contains_key(&epoch));
            return is_endless.then_some(Request::Resume);
        }
        // An endless loop shows itself. A panic is for the cluster to report.
        let hopeless = flaw
            .filter(|&(epoch, flaw)| {
                flaw != Flaw::Panics || fence.is_some_and(|it| it.epoch == epoch)
            })
            .map(|(epoch, _)| epoch);
        let is_stuck = it.builds.needs_force() || !is_storming || it.dice.one_in(20);
        let is_hopeless = |epoch| flaw.is_some_and(|(flawed, _)| flawed == epoch);
        let is_wanted = it.builds.handover.is_some() && it.request.is_some();
        if fence.is_some_and(|it| !is_hopeless(it.epoch) && (it.poll.is_some() || !is_wanted))
            && is_stuck
        {
            return Some(Request::Resume);
        }
        it.request.take_if(|new| !is_storming && new.gives_equal_answers && !is_wanted);
        let is_due = match is_storming {
            true => {
                it.dice.one_in(if flaw.is_some_and(|(epoch, _)| epoch < open) { 4 } else { 30 })
            }
            false => flaw.is_some(),
        };
        if it.request.is_none() && is_due {
            it.request = Some(it.draw(open, is_storming));
        }
        let request = it.request.as_mut()?;
        let rash =
            (is_storming && it.dice.one_in(4)).then(|| open.0.saturating_sub(it.dice.u64(..4)));
        request.give_up = rash.map(Epoch).or(hopeless);
        request.force = request.give_up == hopeless && (!is_storming || it.dice.one_in(3));
        Some(Request::NewBuild(*request))
    }

    /// Takes in the furthest ledger. Returns whether another build may now run.
    fn note_builds(&mut self, builds: Builds, first_epoch: Epoch) -> bool {
        let before = std::mem::replace(&mut self.releases.builds, builds.clone());
        self.releases.first_epoch = first_epoch;
        if builds == before {
            return false;
        }
        self.tell(format_args!("{builds:?}"));
        let has_halted = builds.halting_failure().is_some() && before.halting_failure().is_none();
        self.coverage.add("jobs halted by a failure", has_halted.into());
        let was_polled = before.fence.filter(|fence| fence.poll.is_some()).map(|fence| fence.epoch);
        let is_proven = was_polled.is_some() && was_polled == builds.proven_fence();
        self.coverage.add("fences proven by a poll", is_proven.into());
        if builds.rejection.is_some() && before.rejection.is_none() {
            self.coverage.count("upgrades undone");
            self.releases.request = None;
        }
        let timeline = &mut self.history.releases.0;
        let settled = timeline.last_key_value().map_or(Build(0), |(_, (build, _))| *build);
        if builds.trial().is_none() && builds.current != settled {
            let release = self.releases.get(builds.current).clone();
            self.coverage.count(if release.is_upgrade { "upgrades" } else { "job changes" });
            self.releases.request.take_if(|request| request.build == builds.current);
            timeline.insert(first_epoch, (builds.current, release));
        }
        builds.current != before.current
    }

    /// Follows the node whose ledger is now the furthest.
    pub(super) fn follow_releases(&mut self, id: NodeId) -> Verdict {
        let Some(process) = &self.machines[id.index()].process else { return Ok(()) };
        let state = process.node.ledger().state();
        let (builds, first_epoch) = (state.builds().clone(), state.first_epoch());
        // Each panic's message is its epoch.
        if let Some(failure @ JobFailure { operator, epoch, message, .. }) =
            builds.halting_failure()
        {
            let is_named =
                operator.as_deref() == Some(FLAWED_OPERATOR) && *message == epoch.to_string();
            Promise::Consistency.require(is_named, || format!("wrongly reported: {failure}"))?;
        }
        if self.note_builds(builds, first_epoch) && self.releases.dice.bool() {
            // Otherwise the operator leaves the old build's nodes to stop by themselves.
            for node in self.scenario.nodes().filter(|&node| node != id) {
                let until = self.now() + self.releases.dice.up_to(seconds(2));
                if self.awake(node).is_some() {
                    self.crash(node, until);
                }
            }
        }
        Ok(())
    }

    /// Gives the operator time to put a sound build on the `healed` machines.
    pub(super) fn await_sound_release(&mut self, healed: &[NodeId]) -> Verdict {
        let deadline = self.now() + RELEASED_WITHIN;
        self.wait_until(deadline, "a sound build", |world| world.is_released(healed))
    }

    fn is_released(&self, healed: &[NodeId]) -> bool {
        let Releases { builds, request, .. } = &self.releases;
        let is_refused = |&node: &NodeId| {
            self.awake(node)
                .is_some_and(|it| matches!(it.serving(), Err(NotServing::WrongBuild(_))))
        };
        builds.fence.is_none()
            && request.is_none()
            && self.releases.flaw().is_none()
            && !healed.iter().any(is_refused)
    }
}
