//! Everything that a seed fixes before its run begins.
//!
//! Each seed turns on only some kinds of fault and has settings of its own. Many lopsided runs
//! reach more corners than the same number of average ones. Timeouts are changed only on request:
//! the 30 seconds are promised for the ones that ship.

mod faults;
mod overload;
mod prices;
mod settings;
mod zones;

use std::ops::RangeInclusive;
use std::time::Duration;

use clap::ValueEnum;
use tidewater_cluster::{Config, NodeId};
use tidewater_dataflow::Pacing;

pub use self::faults::{Damage, Ending, FaultKind, FaultPlan};
pub use self::overload::{NANOS_PER_RECORD_BYTE, Overload, Overrides, RECORD_BYTES, Speeds};
pub use self::prices::Prices;
pub use self::zones::BETWEEN_ZONES;
use super::bugs::Bug;
use super::job::{TimesSeen, Variant};
use super::random::{Random, micros, millis, seconds};

/// The settings of one run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// Faults that were added to the simulator after this edition are left out, so that a seed
    /// which once failed still stands for the faults that it failed in.
    pub edition: u32,
    /// A bug to plant.
    pub bug: Option<Bug>,
    /// How much of the run to tell.
    pub trace: Option<Trace>,
    /// What becomes of the machines that are not healed.
    pub ending: Ending,
    /// Node 0's. The others differ only in their id.
    pub(in crate::cluster) config: Config,
    /// Whether the engines' queues and windows are much smaller than those that ship.
    pub(in crate::cluster) has_small_queues: bool,
    /// Machines beyond the initial ones. If there are any, nodes are added and removed.
    pub(in crate::cluster) spares: u32,
    /// Whether the job is changed and upgraded, and fails.
    pub has_releases: bool,
    /// Whether a node of another cluster, and any that are removed, talk all through the run.
    pub(in crate::cluster) has_strangers: bool,
    /// Whether slow epochs are followed by lulls, and the job has state that shows a cut made too late.
    pub(in crate::cluster) has_lulls: bool,
    /// Whether nodes refuse a growth after which one restored machine could fork the cluster.
    pub(in crate::cluster) vets_growth: bool,
    /// Present if the nodes know the time of day, and the job adds the time of each close to its digest.
    pub(in crate::cluster) times_seen: Option<TimesSeen>,
    pub(in crate::cluster) load: Load,
    pub(in crate::cluster) hardware: Hardware,
    pub(in crate::cluster) faults: FaultPlan,
    /// Present if bandwidth, disk speed and processor time are finite.
    pub(in crate::cluster) overload: Option<Overload>,
    /// Present in a timed run, whose nodes run the main job.
    pub(in crate::cluster) prices: Option<Prices>,
}

/// How much of a run to tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Trace {
    /// Faults, leaders, generations, checkpoints and announcements.
    Story,
    /// Also each request of a client, and its answer.
    Clients,
    /// Also everything that each node is given.
    Everything,
}

/// What the clients do.
#[derive(Clone, Debug)]
pub(in crate::cluster) struct Load {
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
    /// Whether the job takes its input in two parts, so that nodes make early cut-offs.
    pub has_early_input: bool,
    pub epoch_every: Duration,
}

/// How the machines and the network behave between faults.
#[derive(Clone, Debug)]
pub(in crate::cluster) struct Hardware {
    pub latency: Duration,
    pub jitter: Duration,
    /// Whether packets from one machine to another keep their order, as they do over TCP.
    pub is_ordered: bool,
    /// The share of packets that are lost, and of those that come again much later.
    pub loss: f64,
    pub duplication: f64,
    /// The longest that a step, and a use of the disk, normally take.
    pub step_time: Duration,
    pub disk_time: Duration,
    /// A machine whose packets are always late, even once the faults have stopped.
    pub straggler: Option<NodeId>,
    /// A machine that reports stolen processor time, and so is dealt fewer workers.
    pub starved: Option<NodeId>,
    /// The percent of its time that each machine is losing to other tenants. Empty if none is.
    pub stolen: Vec<u8>,
    /// The room for fragments on each disk, if it is tight. Batches and the state are then padded.
    pub disk_room: Option<u64>,
    /// Each machine's zone, by id. Empty in a run without zones.
    pub zones: Vec<u32>,
}

impl Scenario {
    /// The edition with every fault that there is.
    pub const LATEST_EDITION: u32 = 12;

    pub(in crate::cluster) const SPARES: u32 = 6;

    /// The run with faults that `seed` stands for.
    pub fn with_faults(
        seed: u64,
        edition: u32,
        machines: Option<u32>,
        workers: Option<u32>,
    ) -> Scenario {
        let mut random = Random::new(seed, "scenario");
        let drawn = draw_machines(&mut random);
        let workers = workers.or(machines.map(|machines| 4 * machines));
        let machines = machines.unwrap_or(drawn);
        let workers =
            workers.unwrap_or_else(|| random.u32(1..=(2 * machines).min(machines / 4 + 12)));
        let mut load = Load::draw(&mut random);
        let mut extras = Random::new(seed, "extras");
        let is_small = edition >= 3 && machines <= 16;
        let repairs_everything = is_small && extras.one_in(6);
        if is_small && !repairs_everything && extras.one_in(25) {
            // Enough state for a worker to be saved in several chunks, while it changes.
            (load.rows, load.cells) = (0..=300, 5000);
        }
        load.votes_early = edition >= 4 && extras.one_in(3);
        load.has_early_input = edition >= 7 && Random::new(seed, "parts").one_in(2);
        let mut scenario = Scenario {
            seed,
            edition,
            bug: None,
            trace: None,
            ending: random.pick(Ending::value_variants()),
            config: draw_config(&mut random, machines, workers, &load),
            spares: if edition >= 5 && extras.one_in(6) { Scenario::SPARES } else { 0 },
            has_releases: edition >= 8 && is_small && Random::new(seed, "has releases").one_in(6),
            has_strangers: false,
            has_lulls: false,
            vets_growth: false,
            times_seen: None,
            overload: None,
            prices: None,
            has_small_queues: false,
            load,
            hardware: Hardware::draw(&mut random),
            faults: FaultPlan { repairs_everything, ..FaultPlan::draw(&mut random, machines) },
        };
        let mut later = Random::new(seed, "later faults");
        let kinds = FaultKind::LATER.into_iter().filter(|_| edition >= 6 && later.one_in(4));
        scenario.faults.kinds.extend(kinds);
        let has_restores = edition >= 9 && Random::new(seed, "restores").one_in(3);
        scenario.faults.kinds.extend(has_restores.then_some(FaultKind::Restored));
        let has_hangs = edition >= 10 && Random::new(seed, "hung requests").one_in(4);
        scenario.faults.kinds.extend(has_hangs.then_some(FaultKind::RequestHung));
        // These states are small beside their input, and would seldom be worth an increment.
        if edition >= 12 {
            scenario.config.checkpoints.changes_one_in =
                Random::new(seed, "increments").pick(&[0, 0, 1, 3]);
        }
        let mut bulk = Random::new(seed, "bulk loads");
        if edition >= 8 && is_small && bulk.one_in(5) {
            scenario.config.checkpoints.every_bytes_per_node = bulk.u64(1..=30);
        }
        scenario.faults.restores_cold_copy =
            edition >= 8 && is_small && Random::new(seed, "cold copy").one_in(10);
        let mut slow = Random::new(seed, "which runs have slow disks");
        scenario.faults.slows_disks = edition >= 8 && slow.one_in(8);
        scenario.faults.ends_on_slow_disks = edition >= 8 && machines <= 16 && slow.one_in(16);
        scenario.faults.stays_lossy = edition >= 11 && Random::new(seed, "stays lossy").one_in(3);
        scenario
    }

    /// The same run, in which the only faults are partitions and machines restored from a backup.
    pub fn with_only_restores_and_partitions(mut self) -> Scenario {
        self.faults.kinds = vec![FaultKind::Restored, FaultKind::Partition];
        self
    }

    /// Only an epoch that closes on request can stay open for long.
    pub(in crate::cluster) fn add_lulls(&mut self) {
        self.has_lulls = true;
        (self.load.closers, self.config.ledger.epoch_every) = (self.load.closers.max(1), None);
    }

    /// A replica guesses only once there is a checkpoint, in a cluster that has relays.
    pub(in crate::cluster) fn add_guesses(&mut self) {
        self.times_seen = Some(TimesSeen::default());
        (self.has_releases, self.faults.restores_cold_copy) = (false, false);
        (self.config.replicas, self.config.ledger.relay_from) = (self.machines().min(2), 2);
        self.config.checkpoints.every_epochs = self.config.checkpoints.every_epochs.min(10);
    }

    /// The run with finite resources that `seed` stands for. It has the faults of the run without,
    /// but none of the later phases, and the settings that ship.
    pub fn overloaded(
        seed: u64,
        edition: u32,
        machines: Option<u32>,
        workers: Option<u32>,
        overrides: &Overrides,
    ) -> Scenario {
        let mut random = Random::new(seed, "overloaded cluster");
        let drawn = random.pick(&[3, 3, 4, 5, 5, 6, 7, 7, 9, 16]);
        let machines = machines.unwrap_or(drawn);
        let workers = workers.unwrap_or(machines * random.pick(&[1, 2]));
        let mut scenario = Scenario::with_faults(seed, edition, Some(machines), Some(workers));
        let mut config = Config::new(NodeId(0), machines, workers);
        config.replicas = random.pick(&[1, 1, 2]).min(machines);
        config.ledger.epoch_every = scenario.config.ledger.epoch_every;
        let overload = Overload::draw(seed, machines, config.replicas, overrides);
        // Backfills are small here, so in some runs the limits that they should meet are small too.
        scenario.has_small_queues = random.bool();
        if scenario.has_small_queues {
            config.max_backlog_bytes = 2 << 20;
            config.ledger.max_pending_bytes = 4 << 20;
            config.checkpoints.every_bytes_per_node = 1 << 20;
        }
        config.checkpoints.every_epochs = random.pick(&[10, 120]);
        scenario.overload = Some(overload);
        (scenario.config, scenario.spares, scenario.has_releases) = (config, 0, false);
        // Enough cells that no worker gets much more than its share.
        (scenario.load.cells, scenario.load.rows) = (64 * workers, 0..=6);
        // Connections are TCP's, and lose nothing until a fault is injected.
        scenario.hardware =
            Hardware { is_ordered: true, loss: 0.0, duplication: 0.0, ..scenario.hardware };
        let FaultPlan { kinds, lasts, longest_gap, longest_fault, stays_lossy, .. } =
            scenario.faults;
        scenario.faults = FaultPlan {
            kinds,
            lasts,
            longest_gap,
            longest_fault,
            stays_lossy,
            ..FaultPlan::default()
        };
        scenario
    }

    /// A run without faults, in which every epoch keeps every worker busy for 40 iterations. One
    /// checkpoint falls among the measured epochs.
    pub fn without_faults(machines: u32, workers: u32) -> Scenario {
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
            has_early_input: false,
            epoch_every: seconds(1),
        };
        let hardware = Hardware {
            latency: micros(1000),
            jitter: micros(400),
            is_ordered: true,
            loss: 0.0,
            duplication: 0.0,
            step_time: micros(100),
            disk_time: millis(2),
            straggler: None,
            starved: None,
            stolen: Vec::new(),
            disk_room: None,
            zones: Vec::new(),
        };
        let (ending, faults) = (Ending::Destroyed, FaultPlan::default());
        Scenario {
            seed: 0,
            edition: Scenario::LATEST_EDITION,
            bug: None,
            trace: None,
            ending,
            config,
            spares: 0,
            has_releases: false,
            has_strangers: false,
            has_lulls: false,
            vets_growth: false,
            times_seen: None,
            load,
            hardware,
            faults,
            overload: None,
            prices: None,
            has_small_queues: false,
        }
    }

    /// A timed run. It has the settings that `init` gives so many hosts, with their sizes in bytes
    /// shrunk as the graph is.
    pub(in crate::cluster) fn timed(
        machines: u32,
        replicas: u32,
        workers: u32,
        prices: Prices,
    ) -> Scenario {
        let mut config = Config { replicas, ..Config::new(NodeId(0), machines, workers) };
        let Config { ledger, checkpoints, .. } = &mut config;
        // At their real size, the batches would be too large to forward.
        ledger.forward_from = usize::MAX;
        checkpoints.every_bytes_per_node /= prices.weight;
        checkpoints.chunk_bytes /= prices.weight as usize;
        checkpoints.least_window_bytes /= prices.weight as usize;
        checkpoints.bytes_per_second /= prices.weight;
        let plain = Scenario::without_faults(machines, workers);
        let ((latency, jitter), (_, disk_time)) = (Prices::HOP, Prices::SYNC);
        let hardware = Hardware { latency, jitter, disk_time, ..plain.hardware };
        Scenario { config, hardware, prices: Some(prices), ..plain }
    }

    /// How many machines the cluster is formed with.
    pub fn machines(&self) -> u32 {
        self.config.ledger.nodes
    }

    /// Every machine, spares included.
    pub(in crate::cluster) fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        (0..self.machines() + self.spares).map(NodeId)
    }

    /// How the engines of a generation of this size pace themselves.
    pub(in crate::cluster) fn pacing(&self) -> fn(u32) -> Pacing {
        match self.has_small_queues {
            true => |ranks| Pacing {
                queue_bytes: 1 << 20,
                window_bytes: 256 << 10,
                ..Pacing::for_ranks(ranks)
            },
            false => Pacing::for_ranks,
        }
    }

    /// The job for a process that is starting.
    pub(in crate::cluster) fn job(&self) -> Variant {
        let state_bytes = self.overload.as_ref().map(|plan| plan.state_bytes);
        let state_bytes = state_bytes.or(self.hardware.disk_room.map(|it| it / 8)).unwrap_or(0);
        Variant {
            cells: self.load.cells,
            has_early_input: self.load.has_early_input,
            saves_loop_state: self.bug != Some(Bug::UnsavedLoopState),
            times_seen: self.times_seen.clone(),
            counts_starts: self.has_lulls,
            filler_bytes: state_bytes / u64::from(self.load.cells),
            handled_bytes: Default::default(),
        }
    }

    pub(in crate::cluster) fn config_of(&self, node: NodeId, ids: u32) -> Config {
        let mut config = self.config.clone();
        (config.ledger.node, config.ledger.nodes) = (node, ids);
        self.bug.into_iter().for_each(|bug| bug.plant_in(&mut config));
        config
    }
}

/// Small clusters are cheap, and meet the corners of quorum arithmetic most often.
fn draw_machines(random: &mut Random) -> u32 {
    match random.u32(..1000) {
        0..300 => 3,
        300..900 => random.u32(4..=7),
        900..980 => random.u32(8..=16),
        980..995 => random.u32(17..=48),
        995..998 => random.u32(49..128),
        _ => 128,
    }
}

fn draw_config(random: &mut Random, machines: u32, workers: u32, load: &Load) -> Config {
    let mut config = Config::new(NodeId(0), machines, workers);
    config.replicas = random.pick(&[1, 1, 1, 1, 2, 2, 3]).min(machines);
    config.max_backlog_bytes = random.pick(&[4 << 10, 1 << 30, 1 << 30, 1 << 30]);
    // A checkpoint sends each worker's chunks to every machine, so large clusters take fewer.
    let rarity = u64::from(machines).div_ceil(32);
    config.checkpoints.every_epochs = random.pick(&[1, 3, 3, 10, 10, 120]) * rarity;
    config.checkpoints.chunk_bytes = random.pick(&[256, 4 << 20]);
    config.checkpoints.bytes_per_second = random.pick(&[16 << 10, 16 << 20]);
    config.ledger.epoch_every = (load.closers == 0).then_some(load.epoch_every);
    config.ledger.retained_epochs = random.pick(&[12, 300, 300]);
    config.ledger.snapshot_every = random.pick(&[4, 64, 4096]);
    config.ledger.relay_from =
        if config.ledger.snapshot_every == 64 { 2 } else { config.ledger.relay_from };
    config
}

impl Load {
    fn draw(random: &mut Random) -> Load {
        Load {
            producers: random.u32(1..=4),
            rest: random.pick(&[millis(200), millis(1000), millis(3000)]),
            rows: 0..=random.u32(1..=6),
            hops: 1..=random.pick(&[2, 4, 8]),
            cells: random.u32(2..=24),
            closers: random.pick(&[0, 0, 1, 1, 2]),
            votes_early: false,
            has_early_input: false,
            epoch_every: random.pick(&[millis(300), seconds(1), seconds(1)]),
        }
    }
}

impl Hardware {
    /// What a machine reports of stolen processor time, in percent.
    pub fn stolen_from(&self, node: NodeId) -> u8 {
        let usual = self.stolen.get(node.index()).copied().unwrap_or(0);
        if self.starved == Some(node) { 70 } else { usual }
    }

    fn draw(random: &mut Random) -> Hardware {
        Hardware {
            latency: random.spread(micros(50), millis(20)),
            jitter: random.spread(micros(20), millis(20)),
            is_ordered: random.bool(),
            loss: random.pick(&[0.0, 0.0, 0.0, 0.001, 0.02]),
            duplication: random.pick(&[0.0, 0.0, 0.001, 0.02]),
            step_time: random.spread(micros(20), millis(2)),
            disk_time: random.spread(micros(200), millis(50)),
            straggler: None,
            starved: None,
            stolen: Vec::new(),
            disk_room: None,
            zones: Vec::new(),
        }
    }
}
