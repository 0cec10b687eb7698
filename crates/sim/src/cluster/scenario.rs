//! Everything that a seed fixes before its run begins.
//!
//! Each seed turns on only some kinds of fault and turns the knobs its own way. Many lopsided runs
//! reach more corners than the same number of average ones. Timeouts are never changed: the
//! 30 seconds are promised for the ones that ship.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use clap::ValueEnum;
use tidewater_cluster::{Config, NodeId};

use super::dice::{Dice, micros, millis, seconds};
use super::faults::Kind;
use super::job::Variant;
use super::overload::{Overrides, Plan};
use super::{Bug, Trace};

/// The settings of one run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// Faults that were added to the simulator after this edition are left out, so that a seed
    /// which once failed still stands for the storm that it failed in.
    pub edition: u32,
    /// A bug to plant.
    pub bug: Option<Bug>,
    /// How much of the run to tell.
    pub trace: Option<Trace>,
    /// What becomes of the machines that are not healed.
    pub ending: Ending,
    /// Node 0's. The others differ only in their id.
    pub(super) config: Config,
    /// Machines beyond the initial ones. If there are any, nodes are added and removed.
    pub(super) spares: u32,
    /// Whether the job is changed and upgraded, and fails.
    pub has_releases: bool,
    pub(super) load: Load,
    pub(super) hardware: Hardware,
    pub(super) storm: Storm,
    /// Present if bandwidth, disk speed and processor time are finite.
    pub(super) overload: Option<Plan>,
}

/// What becomes of the machines outside the bare majority that is healed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Ending {
    /// They are destroyed.
    Destroyed,
    /// They are destroyed, and the leader is among them if the others are enough.
    LeaderDestroyed,
    /// Each stays broken in its own way: dead, paused, deaf, mute, or in touch with only some.
    Lingering,
}

/// What the clients do.
#[derive(Clone, Debug)]
pub(super) struct Load {
    pub producers: u32,
    /// The longest that a producer rests between batches.
    pub rest: Duration,
    pub rows: RangeInclusive<u32>,
    pub hops: RangeInclusive<u32>,
    pub cells: u32,
    /// How many clients must vote to close an epoch. None if the leader closes them on a timer.
    pub closers: u32,
    /// Whether each of them votes along with a batch that the epoch must wait for.
    pub votes_early: bool,
    /// Whether the job takes its input in two parts, so that seats make last calls.
    pub in_two_parts: bool,
    pub epoch_every: Duration,
}

/// How the machines and the network behave between faults.
#[derive(Clone, Debug)]
pub(super) struct Hardware {
    pub latency: Duration,
    pub jitter: Duration,
    /// Whether packets from one machine to another keep their order, as they do over TCP.
    pub is_ordered: bool,
    /// The share of packets that are lost, and of those that come again much later.
    pub loss: f64,
    pub echo: f64,
    /// The longest that a step, and a use of the disk, normally take.
    pub step_time: Duration,
    pub disk_time: Duration,
    /// A machine whose packets are always late, even once the faults have stopped.
    pub straggler: Option<NodeId>,
    /// A machine that reports stolen processor time, and so is dealt fewer workers.
    pub starved: Option<NodeId>,
}

/// The faults that strike.
#[derive(Clone, Debug, Default)]
pub(super) struct Storm {
    pub kinds: Vec<Kind>,
    pub lasts: Duration,
    pub longest_gap: Duration,
    pub longest_fault: Duration,
    pub strikes_while_forming: bool,
    pub has_aftermath: bool,
    /// Whether the run ends with a copy of every disk being put back.
    pub restores_cold_copy: bool,
    /// Whether the ending waits for a leader that it can take away.
    pub awaits_leader: bool,
    /// Whether some disks become slow during the storm.
    pub slows_disks: bool,
    /// Whether the recovery is followed by a restart on slow disks.
    pub ends_on_slow_disks: bool,
}

impl Scenario {
    /// The edition with every fault that there is.
    pub const LATEST_EDITION: u32 = 8;

    pub(super) const SPARES: u32 = 6;

    /// The run with faults that `seed` stands for.
    pub fn stormy(
        seed: u64,
        edition: u32,
        machines: Option<u32>,
        workers: Option<u32>,
    ) -> Scenario {
        let mut dice = Dice::new(seed, "scenario");
        let drawn = draw_machines(&mut dice);
        let workers = workers.or(machines.map(|machines| 4 * machines));
        let machines = machines.unwrap_or(drawn);
        let workers =
            workers.unwrap_or_else(|| dice.u32(1..=(2 * machines).min(machines / 4 + 12)));
        let mut load = Load::draw(&mut dice);
        let mut extras = Dice::new(seed, "extras");
        let is_small = edition >= 3 && machines <= 16;
        let has_aftermath = is_small && extras.one_in(6);
        if is_small && !has_aftermath && extras.one_in(25) {
            // Enough state for a worker to be saved in several chunks, while it changes.
            (load.rows, load.cells) = (0..=300, 5000);
        }
        load.votes_early = edition >= 4 && extras.one_in(3);
        load.in_two_parts = edition >= 7 && Dice::new(seed, "parts").one_in(2);
        let mut scenario = Scenario {
            seed,
            edition,
            bug: None,
            trace: None,
            ending: dice.pick(Ending::value_variants()),
            config: draw_config(&mut dice, machines, workers, &load),
            spares: if edition >= 5 && extras.one_in(6) { Scenario::SPARES } else { 0 },
            has_releases: edition >= 8 && is_small && Dice::new(seed, "has releases").one_in(6),
            overload: None,
            load,
            hardware: Hardware::draw(&mut dice),
            storm: Storm { has_aftermath, ..Storm::draw(&mut dice, machines) },
        };
        let mut later = Dice::new(seed, "later faults");
        let kinds = Kind::LATER.into_iter().filter(|_| edition >= 6 && later.one_in(4));
        scenario.storm.kinds.extend(kinds);
        let mut bulk = Dice::new(seed, "bulk loads");
        if edition >= 8 && is_small && bulk.one_in(5) {
            scenario.config.checkpoints.every_bytes_per_node = bulk.u64(1..=30);
        }
        scenario.storm.restores_cold_copy =
            edition >= 8 && is_small && Dice::new(seed, "cold copy").one_in(10);
        let mut slow = Dice::new(seed, "which runs have slow disks");
        scenario.storm.slows_disks = edition >= 8 && slow.one_in(8);
        scenario.storm.ends_on_slow_disks = edition >= 8 && machines <= 16 && slow.one_in(16);
        scenario
    }

    /// The run with finite resources that `seed` stands for. It has the storm of the run without,
    /// but none of the later acts, and the settings that ship.
    pub fn overloaded(
        seed: u64,
        edition: u32,
        machines: Option<u32>,
        workers: Option<u32>,
        overrides: &Overrides,
    ) -> Scenario {
        let mut dice = Dice::new(seed, "overloaded cluster");
        let drawn = dice.pick(&[3, 3, 4, 5, 5, 6, 7, 7, 9, 16]);
        let machines = machines.unwrap_or(drawn);
        let workers = workers.unwrap_or(machines * dice.pick(&[1, 2]));
        let mut scenario = Scenario::stormy(seed, edition, Some(machines), Some(workers));
        let mut config = Config::new(NodeId(0), machines, workers);
        config.replicas = dice.pick(&[1, 1, 2]).min(machines);
        config.ledger.epoch_every = scenario.config.ledger.epoch_every;
        // Backfills are small here, so in some runs the limits that they should meet are small too.
        if dice.bool() {
            config.max_backlog_bytes = 2 << 20;
            config.ledger.max_pending_bytes = 4 << 20;
            config.checkpoints.every_bytes_per_node = 1 << 20;
        }
        config.checkpoints.every_epochs = dice.pick(&[10, 120]);
        scenario.overload = Some(Plan::draw(seed, machines, config.replicas, overrides));
        (scenario.config, scenario.spares, scenario.has_releases) = (config, 0, false);
        // Enough cells that no worker gets much more than its share.
        (scenario.load.cells, scenario.load.rows) = (64 * workers, 0..=6);
        // Connections are TCP's, and lose nothing until a fault strikes them.
        scenario.hardware =
            Hardware { is_ordered: true, loss: 0.0, echo: 0.0, ..scenario.hardware };
        let Storm { kinds, lasts, longest_gap, longest_fault, .. } = scenario.storm;
        scenario.storm = Storm { kinds, lasts, longest_gap, longest_fault, ..Storm::default() };
        scenario
    }

    /// A run without faults, in which every epoch keeps every worker busy for 40 iterations. One
    /// checkpoint falls among the measured epochs.
    pub fn calm(machines: u32, workers: u32) -> Scenario {
        let mut config = Config::new(NodeId(0), machines, workers);
        config.ledger.epoch_every = Some(seconds(1));
        config.checkpoints.replay_budget = seconds(3600);
        config.checkpoints.every_epochs = 15;
        let rows = workers.div_ceil(16);
        let load = Load {
            producers: 4,
            rest: millis(500),
            rows: rows..=rows,
            hops: 40..=40,
            cells: 16 * workers,
            closers: 0,
            votes_early: false,
            in_two_parts: false,
            epoch_every: seconds(1),
        };
        let hardware = Hardware {
            latency: micros(1000),
            jitter: micros(400),
            is_ordered: true,
            loss: 0.0,
            echo: 0.0,
            step_time: micros(100),
            disk_time: millis(2),
            straggler: None,
            starved: None,
        };
        let (ending, storm) = (Ending::Destroyed, Storm::default());
        Scenario {
            seed: 0,
            edition: Scenario::LATEST_EDITION,
            bug: None,
            trace: None,
            ending,
            config,
            spares: 0,
            has_releases: false,
            load,
            hardware,
            storm,
            overload: None,
        }
    }

    /// How many machines the cluster is formed with.
    pub fn machines(&self) -> u32 {
        self.config.ledger.nodes
    }

    /// Every machine, spares included.
    pub(super) fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        (0..self.machines() + self.spares).map(NodeId)
    }

    /// The job for a process that is starting.
    pub(super) fn job(&self) -> Variant {
        let state_bytes = self.overload.as_ref().map_or(0, |plan| plan.state_bytes);
        Variant {
            cells: self.load.cells,
            in_two_parts: self.load.in_two_parts,
            saves_loop_state: self.bug != Some(Bug::UnsavedLoopState),
            filler_bytes: state_bytes / u64::from(self.load.cells),
            handled_bytes: Default::default(),
        }
    }

    pub(super) fn config_of(&self, node: NodeId, ids: u32) -> Config {
        let mut config = self.config.clone();
        (config.ledger.node, config.ledger.nodes) = (node, ids);
        self.bug.into_iter().for_each(|bug| bug.plant_in(&mut config));
        config
    }
}

/// Small clusters are cheap, and meet the corners of quorum arithmetic most often.
fn draw_machines(dice: &mut Dice) -> u32 {
    match dice.u32(..1000) {
        0..300 => 3,
        300..900 => dice.u32(4..=7),
        900..980 => dice.u32(8..=16),
        980..995 => dice.u32(17..=48),
        995..998 => dice.u32(49..128),
        _ => 128,
    }
}

fn draw_config(dice: &mut Dice, machines: u32, workers: u32, load: &Load) -> Config {
    let mut config = Config::new(NodeId(0), machines, workers);
    config.replicas = dice.pick(&[1, 1, 1, 1, 2, 2, 3]).min(machines);
    config.max_backlog_bytes = dice.pick(&[4 << 10, 1 << 30, 1 << 30, 1 << 30]);
    // A checkpoint sends each worker's chunks to every machine, so large clusters take fewer.
    let rarity = u64::from(machines).div_ceil(32);
    config.checkpoints.every_epochs = dice.pick(&[1, 3, 3, 10, 10, 120]) * rarity;
    config.checkpoints.chunk_bytes = dice.pick(&[256, 4 << 20]);
    config.checkpoints.bytes_per_second = dice.pick(&[16 << 10, 16 << 20]);
    config.ledger.epoch_every = (load.closers == 0).then_some(load.epoch_every);
    config.ledger.retained_epochs = dice.pick(&[12, 300, 300]);
    config.ledger.snapshot_every = dice.pick(&[4, 64, 4096]);
    config.ledger.relay_from =
        if config.ledger.snapshot_every == 64 { 2 } else { config.ledger.relay_from };
    config
}

impl Load {
    fn draw(dice: &mut Dice) -> Load {
        Load {
            producers: dice.u32(1..=4),
            rest: dice.pick(&[millis(200), millis(1000), millis(3000)]),
            rows: 0..=dice.u32(1..=6),
            hops: 1..=dice.pick(&[2, 4, 8]),
            cells: dice.u32(2..=24),
            closers: dice.pick(&[0, 0, 1, 1, 2]),
            votes_early: false,
            in_two_parts: false,
            epoch_every: dice.pick(&[millis(300), seconds(1), seconds(1)]),
        }
    }
}

impl Hardware {
    fn draw(dice: &mut Dice) -> Hardware {
        Hardware {
            latency: dice.spread(micros(50), millis(20)),
            jitter: dice.spread(micros(20), millis(20)),
            is_ordered: dice.bool(),
            loss: dice.pick(&[0.0, 0.0, 0.0, 0.001, 0.02]),
            echo: dice.pick(&[0.0, 0.0, 0.001, 0.02]),
            step_time: dice.spread(micros(20), millis(2)),
            disk_time: dice.spread(micros(200), millis(50)),
            straggler: None,
            starved: None,
        }
    }
}

impl Storm {
    fn draw(dice: &mut Dice, machines: u32) -> Storm {
        let share = dice.pick(&[0.2, 0.5, 1.0]);
        let mut kinds: Vec<Kind> = Kind::ALL.into_iter().filter(|_| dice.chance(share)).collect();
        kinds.push(dice.pick(&Kind::ALL));
        // Long enough for an uncommitted fragment to expire, which takes a minute.
        let is_long = dice.one_in(25) && machines <= 16;
        Storm {
            kinds,
            lasts: if is_long { seconds(120) } else { seconds(3) + dice.up_to(seconds(30)) },
            longest_gap: dice.pick(&[seconds(1), seconds(3), seconds(8)]),
            longest_fault: if is_long {
                seconds(90)
            } else {
                dice.pick(&[seconds(3), seconds(15)])
            },
            strikes_while_forming: dice.one_in(8),
            has_aftermath: false,
            restores_cold_copy: false,
            awaits_leader: false,
            slows_disks: false,
            ends_on_slow_disks: false,
        }
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}
