//! An operator who brings in builds by rolling upgrades, all through the faults.
//!
//! Nodes are restarted in any order, and without waiting for them. Some builds give other answers or
//! panic, most know a later format, and some machines are started with a build that is long gone.

use std::collections::BTreeSet;

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::{Build, Builds, FORMAT};
use tidewater_dataflow::Epoch;

use crate::cluster::history::{History, Request};
use crate::cluster::job::{Flaw, Release};
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::Scenario;
use crate::cluster::world::World;

pub struct Rollouts {
    all: Vec<Release>,
    /// By the furthest ledger, as are the next two.
    builds: Builds,
    format: u32,
    has_nothing_to_match: bool,
    /// The build that each machine was last started with, and the machines that have had the next format.
    running: Vec<Build>,
    have_had_next_format: BTreeSet<NodeId>,
    random: Random,
}

impl Rollouts {
    pub fn new(scenario: &Scenario) -> Rollouts {
        Rollouts {
            all: vec![Release::default()],
            builds: Builds::default(),
            format: FORMAT,
            has_nothing_to_match: false,
            running: scenario.nodes().map(|_| Build(0)).collect(),
            have_had_next_format: BTreeSet::new(),
            random: Random::new(scenario.seed, "rollouts"),
        }
    }

    fn get(&self, build: Build) -> &Release {
        &self.all[build.0 as usize]
    }

    fn wanted(&self) -> Build {
        self.builds.candidate().unwrap_or(self.builds.current)
    }

    /// The build that a machine starts with, and its code.
    pub fn choose(&mut self, world: &World, node: NodeId) -> (Build, Option<Release>) {
        let build = match world.is_in_fault_phase && self.random.one_in(6) {
            true => Build(self.random.u64(..self.all.len() as u64)),
            false => self.wanted(),
        };
        if !world.is_running(node) {
            self.running[node.index()] = build;
            self.have_had_next_format.extend(self.get(build).has_next_format.then_some(node));
        }
        (build, Some(self.get(build).clone()))
    }

    /// Restarts a machine that has the wrong build, and returns the operator's next request, if any.
    pub fn next_request(&mut self, world: &mut World, unannounced: Epoch) -> Option<Request> {
        let is_left =
            |&it: &NodeId| world.awake(it).is_some() && self.running[it.index()] != self.wanted();
        let left = Vec::from_iter(world.scenario.nodes().filter(is_left));
        if !left.is_empty() && (!world.is_in_fault_phase || self.random.one_in(3)) {
            world.crash(self.random.pick(&left), world.now() + self.random.up_to(seconds(1)));
        }
        match &self.builds.rollout {
            _ if !world.is_in_fault_phase => {
                let is_stuck = self.builds.candidate().is_some() && self.has_nothing_to_match;
                (is_stuck && left.is_empty()).then_some(Request::Resume)
            }
            None => self
                .random
                .one_in(5)
                .then(|| Request::RollOut(self.draw(unannounced), self.builds.resumes)),
            Some(_) if self.random.one_in(150) => Some(Request::Resume),
            Some(it) => {
                let has_taken_over = self.builds.current == it.to && it.from.0 < it.to.0;
                let turns_round = self.random.one_in(if has_taken_over { 8 } else { 100 });
                turns_round.then_some(Request::RollOut(it.from, self.builds.resumes))
            }
        }
    }

    fn draw(&mut self, unannounced: Epoch) -> Build {
        let build = Build(self.all.len() as u64);
        let is_false = unannounced > Epoch(0) && self.random.one_in(3);
        self.all.push(Release {
            salt: is_false.into(),
            flaw: (is_false && self.random.bool()).then_some((unannounced, Flaw::Panics)),
            look_up_salt: 2 * build.0,
            is_upgrade: true,
            has_next_format: cfg!(feature = "planted-bugs"),
            ..Release::default()
        });
        build
    }

    /// Follows the node whose ledger is now the furthest.
    pub fn follow(&mut self, world: &mut World, history: &mut History, id: NodeId) -> Verdict {
        let state = world.node(id).ledger().state();
        self.has_nothing_to_match = state.first_epoch() == state.unannounced();
        let before = std::mem::replace(&mut self.builds, state.builds().clone());
        if state.format() > self.format {
            self.format = state.format();
            let voters = state.membership().nodes().filter(|&it| state.membership().is_voter(it));
            let behind = voters.filter(|it| !self.have_had_next_format.contains(it)).min();
            Promise::Consistency
                .require(behind.is_none(), || format!("the format rose without {behind:?}"))?;
            world.coverage.count("formats raised by a rollout");
        }
        let Builds { current, job_since, rejection, fence, .. } = &self.builds;
        if self.builds != before {
            world.log(format_args!("{:?}", self.builds));
        }
        Promise::Completion.require(fence.is_none(), || "a rollout halted the job".into())?;
        world
            .coverage
            .add("rollouts undone", (rejection.is_some() && before.rejection.is_none()).into());
        if *current != before.current {
            let release = self.get(*current).clone();
            Promise::Correctness.require(release.salt == 0, || {
                format!("build {current} took over, though it gives other digests")
            })?;
            world.coverage.count(if current.0 > before.current.0 {
                "take-overs"
            } else {
                "rollouts back"
            });
            history.releases.insert(*job_since, (*current, release));
        }
        Ok(())
    }

    /// Whether the `healed` members all run the current build, and no other is to be tried.
    pub fn is_settled(&self, world: &World, healed: &[NodeId]) -> bool {
        let mut members = healed.iter().filter(|it| world.members.voters().contains(it));
        self.builds.candidate().is_none()
            && members.all(|it| self.running[it.index()] == self.wanted())
    }
}
