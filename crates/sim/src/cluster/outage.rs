//! Times a cluster of three zones through the loss and return of some machines, or while its machines stall.
//!
//! Clients keep at work on the other machines, and every promise is checked as in any run.

use std::time::Duration;

use tidewater_cluster::NodeId;

use super::history::check_outputs;
use super::job::TimesSeen;
use super::phases::form;
use super::promise::{Promise, Verdict, Violation};
use super::random::{Random, millis, seconds};
use super::scenario::{FaultKind, Scenario};
use super::simulation::Simulation;
use super::waits::Waits;
use super::world::{Event, Fault, World};

const PERIOD: Duration = seconds(1);
/// How often each client sends a request, and how finely announcements are timed.
const STEP: Duration = millis(20);
/// Long enough for the lost replica to be stopped.
const AWAY: Duration = seconds(8);
/// Long enough for it to be at work again.
const BACK: Duration = seconds(15);

/// Which machines are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victims {
    /// One that does not lead.
    Machine,
    /// The one that does.
    Leader,
    /// A zone without the leader.
    Zone,
    /// The zone with it.
    LeadersZone,
}

/// The worst that clients met.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delays {
    /// By how much the time between two announcements exceeded the period.
    pub epoch: Duration,
    /// How long a batch took.
    pub batch: Duration,
    /// How long a look-up took, or the question which epoch is the latest.
    pub look_up: Duration,
    /// How many requests failed.
    pub failures: u32,
    /// How many terms began.
    pub elections: u64,
}

struct Trial {
    sim: Simulation,
    /// The first epoch that is not announced, and since when.
    unannounced: (u64, Duration),
    late: Duration,
    first_term: u64,
}

/// Freezes the `victims`, or cuts them off, and then brings them back.
pub fn time_an_outage(
    (machines, seed): (u32, u64),
    victims: Victims,
    is_frozen: bool,
) -> Result<Delays, Violation> {
    let mut trial = Trial::new(machines, seed)?;
    let world = &mut trial.sim.world;
    let leader = world.leader().expect("the cluster has formed");
    let first = match victims {
        Victims::Leader | Victims::LeadersZone => leader,
        Victims::Machine | Victims::Zone => NodeId((leader.0 + machines / 3) % machines),
    };
    let is_zone = matches!(victims, Victims::Zone | Victims::LeadersZone);
    let is_lost = |&it: &NodeId| it == first || (is_zone && world.scenario.share_a_zone(first, it));
    let (lost, left): (Vec<_>, _) = world.scenario.nodes().partition(is_lost);
    trial.sim.clients.healed = Some(left);
    trial.run_for(PERIOD + Random::new(seed, "outage").up_to(PERIOD))?;
    trial.sim.waits = Some(Waits::default());
    let kind = if is_frozen { FaultKind::Pause } else { FaultKind::Partition };
    trial.sim.nemesis.enable(&mut trial.sim.world, &[], Duration::MAX);
    let fault = Fault { kind, victims: lost, lasts: AWAY };
    trial.sim.world.events.after(Duration::ZERO, Event::Inject(fault.into()));
    trial.run_for(AWAY + BACK)?;
    trial.sim.wait("every replica to be back", |sim| sim.world.are_all_at_work())?;
    trial.finish()
}

/// Every machine is held up for half of the `time`, as by another tenant, in stalls of that `mean` length.
/// About one in a hundred is five times as long.
pub fn time_stolen_processors(
    (machines, seed): (u32, u64),
    mean: Duration,
    time: Duration,
) -> Result<Delays, Violation> {
    let (mut trial, mut random) = (Trial::new(machines, seed)?, Random::new(seed, "stalls"));
    trial.sim.waits = Some(Waits::default());
    let mut draw = || mean.mul_f64(-(f64::from(random.u32(1..=10_000)) / 1e4).ln());
    let began = trial.sim.now();
    for node in trial.sim.world.scenario.nodes() {
        let mut at = began + draw();
        while at < began + time {
            let fault = Fault { kind: FaultKind::Pause, victims: vec![node], lasts: draw() };
            let next = at + fault.lasts + draw();
            trial
                .sim
                .world
                .events
                .at(std::mem::replace(&mut at, next), Event::Inject(fault.into()));
        }
    }
    trial.sim.nemesis.enable(&mut trial.sim.world, &[], Duration::MAX);
    trial.run_for(time)?;
    trial.finish()
}

fn latest_term(world: &World) -> u64 {
    world.scenario.nodes().map(|it| world.node(it).ledger().statistics().term).max().unwrap_or(0)
}

impl Trial {
    fn new(machines: u32, seed: u64) -> Result<Trial, Violation> {
        let mut scenario = Scenario { seed, ..Scenario::without_faults(machines, 6) };
        scenario.put_in_zones((0..machines).map(|node| 3 * node / machines).collect());
        (scenario.config.replicas, scenario.config.checkpoints.every_epochs) = (3, 3);
        (scenario.load.producers, scenario.load.hops) = (1, 4..=4);
        (scenario.hardware.latency, scenario.hardware.jitter) = (millis(1) / 10, millis(1) / 10);
        scenario.faults.longest_gap = seconds(60);
        scenario.times_seen = Some(TimesSeen::default());
        let mut sim = Simulation::new(scenario);
        form(&mut sim)?;
        sim.clients.wake_all(&mut sim.world);
        sim.wait("the first epochs", |sim| sim.history.unannounced().0 >= 4)?;
        let (unannounced, first_term) =
            ((sim.history.unannounced().0, sim.now()), latest_term(&sim.world));
        Ok(Trial { sim, unannounced, late: Duration::ZERO, first_term })
    }

    fn run_for(&mut self, time: Duration) -> Verdict {
        let (sim, (epoch, since)) = (&mut self.sim, &mut self.unannounced);
        for _ in 0..time.as_millis() / STEP.as_millis() {
            sim.clients.wake_all(&mut sim.world);
            sim.run_for(STEP)?;
            self.late = self.late.max((sim.now() - *since).saturating_sub(PERIOD));
            if sim.history.unannounced().0 > *epoch {
                (*epoch, *since) = (sim.history.unannounced().0, sim.now());
            }
        }
        sim.run_for(millis(time.as_millis() as u64 % STEP.as_millis() as u64))
    }

    fn finish(mut self) -> Result<Delays, Violation> {
        let elections = latest_term(&self.sim.world) - self.first_term;
        // Every request that was made in time gets its answer, or its failure, and every batch its outcome.
        self.sim.clients.is_winding_down = true;
        self.sim.run_for(seconds(10))?;
        Promise::Completion
            .require(self.sim.clients.are_settled(), || "a batch is in doubt".into())?;
        check_outputs(&self.sim.history, self.sim.world.scenario.load.cells)?;
        let Waits { worst_batch: batch, worst_look_up: look_up, failures, .. } =
            self.sim.waits.expect("the waits were timed");
        Ok(Delays { epoch: self.late, batch, look_up, failures, elections })
    }
}
