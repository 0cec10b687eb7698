//! One timed run: it forms a cluster, loads a graph, and times steady epochs.

use std::time::Duration;

use clap::{Parser, value_parser};
use tidewater_cluster::{NodeId, usual_workers};
use tidewater_dataflow::Epoch;
use tidewater_ledger::Topology;
use tidewater_workload::{Recipe, Shape, Workload};

use super::backlog::{time_a_backlog, time_catching_up};
use super::figures::{EpochFigures, Figures, MachineFigures};
use super::findings::{check_digests, latest_generation};
use super::freeze::time_a_recovery;
use super::lost_member::time_the_loss_of_a_member;
use super::producers::{PERIOD, Producers};
use super::progress::log_progress;
use super::starvation::{Role, Spell};
use super::tenants::Tenants;
use super::thaw::time_a_return;
use crate::cluster::bugs::Bug;
use crate::cluster::phases::form;
use crate::cluster::promise::{Promise, Verdict, Violation};
use crate::cluster::random::seconds;
use crate::cluster::scenario::{Prices, Scenario, Trace};
use crate::cluster::simulation::Simulation;
use crate::cluster::world::World;

/// The nodes take so many epochs to learn the rhythm of the closes.
const UNTIMED_EPOCHS: u64 = 2;

/// A real load takes minutes. This much lets the leader find out which of many machines are quick.
const LONG_LOAD: Duration = seconds(14);

/// The settings of a timed run.
#[derive(Clone, Debug, Parser)]
pub struct Trial {
    /// How many machines
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(3..))]
    pub machines: u32,
    /// The cores of each. A machine with one handles its packets on that too
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u64).range(1..=4))]
    pub cores: u64,
    /// The workers of one replica [default: as `init` chooses]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub workers: Option<u32>,
    /// How many copies of the job race each other
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=8))]
    pub replicas: u32,
    /// How many epochs to time
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u64).range(1..=500))]
    pub epochs: u64,
    /// The most epochs before a checkpoint begins. By default one is always being saved
    #[arg(long, value_name = "EPOCHS", default_value_t = 1)]
    pub checkpoint_every: u64,
    /// Save the whole state in every checkpoint, as after a bulk load or on tight disks
    #[arg(long)]
    pub full_saves: bool,
    /// Have the producers wait while too much is unsaved [default: that refusal fails the run]
    #[arg(long)]
    pub await_saves: bool,
    /// Afterwards freeze the largest minority, with the leader, and time the next epoch
    #[arg(long)]
    pub freeze: bool,
    /// Freeze only so many machines
    #[arg(long, value_name = "MACHINES", requires = "freeze")]
    pub frozen: Option<u32>,
    /// Leave the leader out of the freeze
    #[arg(long, requires = "freeze")]
    pub spare_leader: bool,
    /// After the freeze, have the producers send all that they owe, and time how long it takes to catch up
    #[arg(long, requires = "freeze")]
    pub catch_up: bool,
    /// Resume the frozen machines after so many seconds of load, and time how long all takes to be as usual
    #[arg(long, value_name = "SECONDS", requires = "freeze", conflicts_with = "catch_up", value_parser = value_parser!(u64).range(1..=70))]
    pub thaw: Option<u64>,
    /// Afterwards freeze one member of the first replica, and time so many more epochs
    #[arg(long, value_name = "EPOCHS", conflicts_with = "freeze", value_parser = value_parser!(u64).range(1..=500))]
    pub lose_member: Option<u64>,
    /// Afterwards have the producers fall so many epochs behind, and time how long it takes to catch up
    #[arg(long, value_name = "EPOCHS", conflicts_with_all = ["freeze", "lose_member"], value_parser = value_parser!(u32).range(2..=100))]
    pub backlog: Option<u32>,
    /// Have every machine take so many times as long, apart from hops. Real machines are near 2
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=8))]
    pub slowdown: u32,
    /// Have other tenants take processor time from each machine, as they do from real ones. Producers wait out refusals
    #[arg(long, conflicts_with = "starve")]
    pub noisy: bool,
    /// Hold back all of an epoch's batches until it is due to close
    #[arg(long)]
    pub burst: bool,
    /// The kind of graph
    #[arg(long, default_value = "identity")]
    pub shape: Shape,
    /// The load, where 1 is 2M changes a second [default: 1 from 128 machines, or 1,000 of one core, and less for fewer]
    #[arg(long)]
    pub scale: Option<f64>,
    /// How many real records each simulated one stands for. Less is truer, and slower [default: 8 a machine, up to 512]
    #[arg(long, value_parser = value_parser!(u64).range(2..=4096))]
    pub weight: Option<u64>,
    /// The node that each producer sends to [default: eight, evenly spread from node 0]
    #[arg(long, value_name = "A,B,…", value_delimiter = ',')]
    pub takers: Vec<u32>,
    /// The machine that is slow, if there is such a machine [default: the first with no special role]
    #[arg(long, value_name = "NODE")]
    pub slow: Option<u32>,
    /// Hold a machine to a quarter of its speed for the first three quarters of the epochs
    #[arg(long, value_name = "ROLE")]
    pub starve: Option<Role>,
    /// Decides the graph, the leader and all jitter
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Plant `extra-commit-round` or `pause-until-close`, to see what it costs
    #[arg(long, value_name = "BUG", value_parser = Bug::named)]
    pub plant: Option<Bug>,
    /// Tell this much of the run, and show each epoch's figures
    #[arg(long)]
    pub trace: Option<Trace>,
}

impl Trial {
    /// The usual run on so many machines.
    pub fn on(machines: u32) -> Trial {
        Trial { machines, ..Trial::parse_from(["latency"]) }
    }

    /// Runs it. It fails if a request is refused, a digest is wrong or an epoch is never announced.
    pub fn run(&self) -> Result<Figures, String> {
        let share = f64::from(self.machines) / if self.cores == 1 { 1000.0 } else { 128.0 };
        let scale = self.scale.unwrap_or(share.min(1.0)) / self.weight() as f64;
        let workload = Workload::new(Recipe::new(self.shape, scale, self.seed));
        let takers = match self.takers.as_slice() {
            [] => (0..8).map(|producer| NodeId(producer * self.machines / 8)).collect(),
            named => Vec::from_iter(named.iter().copied().map(NodeId)),
        };
        if let Some(node) = takers.iter().find(|node| node.0 >= self.machines) {
            return Err(format!("--takers names node {node}, and there is no such machine"));
        }
        let mut producers =
            Producers::new(workload.map_err(|it| it.to_string())?, takers, self.seed);
        (producers.burst, producers.await_saves) = (self.burst, self.await_saves || self.noisy);
        (producers.may_wait, producers.awaits_all) = (self.noisy, self.noisy);
        self.play(producers).map_err(|violation| violation.to_string())
    }

    fn weight(&self) -> u64 {
        self.weight.unwrap_or((8 * u64::from(self.machines)).min(512))
    }

    fn play(&self, mut producers: Producers) -> Result<Figures, Violation> {
        let sim = &mut self.load(&mut producers)?;
        let term = |sim: &Simulation| sim.world.node(NodeId(0)).ledger().term();
        let (first_term, first_generation) = (term(sim), latest_generation(sim));
        let mut saves = 0;
        let (start, last, mut timed) = (sim.now(), UNTIMED_EPOCHS + self.epochs, Vec::new());
        let (mut first_unsaved, mut checkpoint_age) = (Epoch(0), 0);
        let (mut unsaved_at_half_time, mut spell) = (Epoch(0), None);
        for epoch in (1..=last).map(Epoch) {
            let due_for = |it: &Producers| {
                start + PERIOD * epoch.0 as u32 + it.waits.values().sum::<Duration>()
            };
            producers.send(sim, epoch, due_for(&producers))?;
            let due = due_for(&producers);
            let state = sim.world.node(NodeId(0)).ledger().state();
            let is_new = std::mem::replace(&mut first_unsaved, state.first_epoch()) < first_unsaved;
            if 2 * epoch.0 <= last {
                unsaved_at_half_time = first_unsaved;
            }
            checkpoint_age = if is_new { 1 } else { checkpoint_age + 1 };
            log_progress(sim, NodeId(0), format_args!("epoch {epoch} is due"));
            if epoch.0 == UNTIMED_EPOCHS {
                MachineFigures::start(&mut sim.world);
                let begin = |it| Spell::begin(it, 3 * self.epochs / 4, &mut sim.world, &producers);
                spell = self.starve.map(begin);
                producers.may_wait |= self.starve == Some(Role::Leader);
            } else if epoch.0 > UNTIMED_EPOCHS {
                spell.iter_mut().for_each(|it| it.advance(&mut sim.world));
                timed.push((epoch, due, checkpoint_age));
                saves += u64::from(is_new);
            }
        }
        let machines = MachineFigures::read(&mut sim.world, self.epochs);
        wait_for_announcement(sim, Epoch(last))?;
        sim.wait_until(sim.now() + seconds(120), "the saved epochs to be trimmed", |sim| {
            sim.world.node(NodeId(0)).ledger().state().checkpoints().first_untrimmed()
                >= unsaved_at_half_time
        })?;

        check_digests(sim, &producers, 0..last + 1)?;
        let splits = &sim.stopwatch.as_ref().expect("this run is timed").epochs;
        let of = |it: (Epoch, _, _)| {
            let (splits, listeners) = (&splits[&it.0], &producers.nodes);
            let undivided =
                || EpochFigures::undivided(it, splits, listeners).filter(|_| self.noisy);
            EpochFigures::of(it, splits, &sim.world, listeners).or_else(undivided)
        };
        let epochs = timed.into_iter().map(of).collect::<Option<_>>();
        let epochs =
            epochs.ok_or_else(|| Promise::Overload.broken("the workers were moved".to_owned()))?;
        let (leader, elections) = (sim.world.leader(), term(sim) - first_term);
        let generations = latest_generation(sim) - first_generation;
        let lose =
            |epochs| time_the_loss_of_a_member(sim, &mut producers, last + 1..last + 1 + epochs);
        let loss = self.lose_member.map(lose).transpose()?;
        let (takers, origin) = (producers.nodes.clone(), sim.now() + PERIOD);
        let minority = (self.machines - 1) / 2;
        let frozen = (self.frozen.unwrap_or(minority).min(minority), self.spare_leader);
        let freeze = || time_a_recovery(sim, &mut producers, Epoch(last + 1), frozen);
        let stall = self.freeze.then(freeze).transpose()?;
        let thaw = |away| time_a_return(sim, &mut producers, (last + 2, origin), seconds(away));
        let thaw = self.thaw.map(thaw).transpose()?;
        let catching_up = match self.backlog {
            Some(late) => Some(time_a_backlog(sim, &mut producers, last + 1, late)?),
            None if self.catch_up => Some(time_catching_up(sim, &mut producers, last + 2, origin)?),
            None => None,
        };
        Ok(Figures {
            epochs,
            machines,
            takers,
            leader,
            elections,
            generations,
            saves,
            waits: producers.waits,
            longest_wait: producers.longest_wait,
            loss,
            catching_up,
            stall,
            thaw,
        })
    }

    fn are_replicas_at_work(&self, world: &World) -> bool {
        let state = world.node(NodeId(0)).ledger().state();
        let has_engine = |node: NodeId| {
            world.machines[node.index()].process.iter().any(|it| it.engine.is_some())
        };
        // A larger cluster may leave more nodes spare, once its replicas have at least one for every eight workers.
        let (busy, spare): (Vec<_>, Vec<_>) =
            world.scenario.nodes().partition(|&it| has_engine(it));
        let has_enough = Topology::of(self.machines).limits_size_of(self.replicas)
            && busy.len() as u32 >= self.replicas * (world.scenario.config.workers / 8)
            && spare.into_iter().all(|it| world.is_serving(it));
        if !has_enough && !world.are_all_at_work() {
            return false;
        }
        (0..self.replicas).all(|replica| {
            state
                .generation(replica)
                .is_some_and(|it| it.members.iter().all(|it| has_engine(it.node)))
        })
    }

    /// A cluster that has computed the initial graph, and may still be saving it.
    fn load(&self, producers: &mut Producers) -> Result<Simulation, Violation> {
        let prices = Prices { weight: self.weight(), batch_fragment_bytes: 0, cores: self.cores };
        let workers = self.workers.unwrap_or(usual_workers(self.machines, self.replicas));
        let mut scenario = Scenario::timed(self.machines, self.replicas, workers, prices);
        scenario.config.checkpoints.every_epochs = self.checkpoint_every;
        if self.full_saves {
            scenario.config.checkpoints.changes_one_in = u64::MAX;
        }
        let (seed, bug, trace) = (self.seed, self.plant, self.trace);
        let mut sim = Simulation::new(Scenario { seed, bug, trace, ..scenario });
        sim.world.scenario.prices = Some(prices.while_loading());
        form(&mut sim)?;
        let leader = sim.world.leader();
        let is_plain = |node: &NodeId| {
            node.0 >= self.replicas && Some(*node) != leader && !producers.nodes.contains(node)
        };
        let slow = self.slow.map(NodeId).or(sim.world.scenario.nodes().find(is_plain));
        let slow = slow.filter(|_| !self.noisy || self.slow.is_some());
        let mut speeds = Vec::new();
        for node in sim.world.scenario.nodes() {
            let slowdown = self.slowdown + u32::from(Some(node) == slow);
            speeds.push(prices.speeds(node, slowdown.into()));
            sim.world.resources().set_speeds(node, speeds[node.index()]);
            let sync = Prices::SYNC.0 * slowdown;
            sim.world.machines[node.index()].disk.slow_syncs = Some((Duration::ZERO, sync));
        }
        sim.wait("the workers", |sim| self.are_replicas_at_work(&sim.world))?;
        producers.tenants = self.noisy.then(|| Tenants::new(speeds, self.seed));
        let span = if self.cores == 1 || self.noisy { LONG_LOAD } else { PERIOD };
        let due = sim.now() + span;
        producers.send_over(&mut sim, Epoch(0), due, span)?;
        wait_for_announcement(&mut sim, Epoch(0))?;
        sim.run_for(PERIOD)?;
        sim.world.scenario.prices = Some(prices);
        Ok(sim)
    }
}

fn wait_for_announcement(sim: &mut Simulation, epoch: Epoch) -> Verdict {
    let knows = |world: &World, node| world.node(node).announcements().unannounced() > epoch;
    sim.wait_until(sim.now() + seconds(120), &format!("epoch {epoch}"), |sim| sim.world.all(knows))
}
