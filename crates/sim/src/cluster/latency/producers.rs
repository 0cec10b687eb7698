//! Producers that send as `tidewater bench` does: each to a node of its own, ten times a second, with
//! a small last batch and a vote to close at the instant at which the epoch is due.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_cluster::ledger::{After, Vote, fragments_needed};
use tidewater_cluster::{Backpressure, NewBatch, NodeId, Part, Urgency};
use tidewater_dataflow::{Epoch, encode_batch};
use tidewater_rings::{Change, LINKS};
use tidewater_workload::{self as workload, Workload};

use super::progress::log_progress;
use super::tenants::Tenants;
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::{Random, millis, seconds};
use crate::cluster::scenario::Prices;
use crate::cluster::simulation::Simulation;
use crate::cluster::world::World;

pub const PERIOD: Duration = seconds(1);

/// How far through the period each batch leaves, in thousandths.
const DEPARTURES: [u32; 11] = [100, 200, 300, 400, 500, 600, 700, 800, 900, 970, 1000];

/// What it takes to upload and parse a byte of a batch.
const NANOS_PER_UPLOADED_BYTE: u64 = 10;

/// How far apart the producers' clocks and threads may be. Traces of real runs show 7 to 10 ms.
const SKEW: Duration = millis(8);

/// A producer that has left a slow node stays with the next this long, and twice as long with each further one.
const SHORTEST_STAY: Duration = millis(500);

/// A server tells its clients that it is slow once it loses so much of its time.
const SLOW_FROM_PERCENT: u8 = 30;

enum Request {
    Batch(NewBatch),
    Vote(Part),
}

pub struct Producers {
    pub workload: Workload,
    /// The node that each sends to, and hears announcements from.
    pub nodes: Vec<NodeId>,
    /// When each may next leave a slow node, and how long it must then stay with the next.
    stays: Vec<(Duration, Duration)>,
    /// Whether they wait for a node that does not serve. Otherwise its refusal fails the run.
    pub may_wait: bool,
    /// Whether all of an epoch's batches leave when it is due.
    pub burst: bool,
    /// Whether they wait while too much is unsaved. Otherwise that refusal fails the run.
    pub await_saves: bool,
    /// Whether they then wait out every other refusal too.
    pub awaits_all: bool,
    /// Present on noisy machines.
    pub tenants: Option<Tenants>,
    /// How often they then look whether the wait is over. Whole periods keep the epochs in their rhythm.
    pub looks_every: Duration,
    /// For how long each epoch has been put off by that, and the longest that any one batch has.
    pub waits: BTreeMap<Epoch, Duration>,
    pub longest_wait: Duration,
    random: Random,
}

impl Producers {
    pub fn new(workload: Workload, nodes: Vec<NodeId>, seed: u64) -> Producers {
        let random = Random::new(seed, "producers");
        let stays = vec![(Duration::ZERO, SHORTEST_STAY); nodes.len()];
        Producers {
            workload,
            nodes,
            stays,
            may_wait: false,
            burst: false,
            await_saves: false,
            awaits_all: false,
            tenants: None,
            waits: BTreeMap::new(),
            longest_wait: Duration::ZERO,
            looks_every: PERIOD,
            random,
        }
    }

    /// Runs the simulation until all of an epoch that is `due` at that time has reached the nodes.
    pub fn send(&mut self, sim: &mut Simulation, epoch: Epoch, due: Duration) -> Verdict {
        self.send_over(sim, epoch, due, PERIOD)
    }

    /// The same for an epoch that lasts for `span`.
    pub fn send_over(
        &mut self,
        sim: &mut Simulation,
        epoch: Epoch,
        due: Duration,
        span: Duration,
    ) -> Verdict {
        let weight = sim.world.scenario.prices.expect("this run is timed").weight;
        let machines = sim.world.scenario.machines();
        let needed = fragments_needed(machines, machines, Urgency::Urgent).expect("all are up");
        self.tenants.iter_mut().for_each(|it| it.follow(&mut sim.world));
        let mut arrivals = Vec::new();
        for producer in 0..self.nodes.len() {
            for (thousandths, request) in self.requests(producer as u32, epoch) {
                let bytes = if let Request::Batch(it) = &request { it.payload.len() } else { 0 };
                let upload = Duration::from_nanos(bytes as u64 * weight * NANOS_PER_UPLOADED_BYTE);
                let sent_at = due - span + span * thousandths / 1000 + self.random.up_to(SKEW);
                arrivals.push((sent_at + Prices::HOP.0 + upload, producer, request));
            }
        }
        arrivals.sort_by_key(|&(at, ..)| at);
        for (at, producer, request) in arrivals {
            let (node, is_batch) = (self.nodes[producer], matches!(request, Request::Batch(_)));
            let delay = self.waits.get(&epoch).copied().unwrap_or_default();
            sim.run_for((at + delay).saturating_sub(sim.now()))?;
            if self.await_saves && is_batch {
                self.await_a_save(sim, node, epoch)?;
            }
            // While the leader hands over, a real producer is refused and tries again.
            if self.may_wait && !sim.world.is_serving(node) {
                sim.wait("a taker to serve", |sim| sim.world.is_serving(node))?;
            }
            // As real producers do, it votes to close an epoch only once that is open.
            let is_open =
                |sim: &Simulation| sim.world.node(node).ledger().state().open_epoch() >= epoch;
            if self.awaits_all && !is_batch && !is_open(sim) {
                sim.wait("the epoch to open", is_open)?;
            }
            if let (Request::Batch(batch), Some(prices)) =
                (&request, &mut sim.world.scenario.prices)
            {
                prices.batch_fragment_bytes =
                    batch.payload.len() as u64 * weight / u64::from(needed);
            }
            let (now, process) = (sim.now(), sim.world.process(node));
            let local = process.clock.read(now);
            match request {
                Request::Batch(batch) => process.node.submit(batch, local),
                Request::Vote(part) => process.node.close(epoch, Some(part), local),
            };
            process.has_news = true;
            sim.stopwatch.as_mut().expect("this run is timed").storing.insert(node, epoch);
            sim.world.schedule_step(node);
            if is_batch {
                self.heed_speed(producer, &sim.world);
            }
        }
        Ok(())
    }

    fn await_a_save(&mut self, sim: &mut Simulation, node: NodeId, epoch: Epoch) -> Verdict {
        let awaits_all = self.awaits_all;
        let is_awaited = |why| awaits_all || why == Backpressure::Unsaved;
        let mut waited = Duration::ZERO;
        while let Some(why) = sim.world.node(node).admission().err().filter(|&it| is_awaited(it)) {
            waited += self.looks_every;
            self.longest_wait = self.longest_wait.max(waited);
            let in_all = self.waits.entry(epoch).or_default();
            *in_all += self.looks_every;
            Promise::Completion
                .require(*in_all <= seconds(120), || "input waits for good".into())?;
            sim.run_for(self.looks_every)?;
            if waited.subsec_nanos() == 0 {
                log_progress(
                    sim,
                    node,
                    format_args!("epoch {epoch} waits at node {node} ({why:?})"),
                );
            }
            self.tenants.iter_mut().for_each(|it| it.follow(&mut sim.world));
        }
        Ok(())
    }

    /// As both clients do, a producer tries another node if the reply to a batch says that its own is slow.
    fn heed_speed(&mut self, producer: usize, world: &World) {
        let (node, stay) = (&mut self.nodes[producer], &mut self.stays[producer]);
        let is_slow = world.scenario.hardware.stolen_from(*node) >= SLOW_FROM_PERCENT;
        if !is_slow && !world.node(*node).has_idler_peers() {
            *stay = (Duration::ZERO, SHORTEST_STAY);
        } else if world.now() >= stay.0 {
            let machines = world.scenario.machines();
            let next = node.0 + machines * 3 / 8 + 3;
            let mut others = (next..next + machines).map(|it| NodeId(it % machines));
            *node = others.find(|&it| world.awake(it).is_some()).unwrap_or(*node);
            *stay = (world.now() + stay.1, 2 * stay.1);
        }
    }

    /// One producer's requests for an epoch, each with its departure.
    fn requests(&self, index: u32, epoch: Epoch) -> Vec<(u32, Request)> {
        let (of, name) = (self.nodes.len() as u32, index.to_string());
        let part = workload::Part::new(index, of).expect("each producer has a node");
        let changes = self.workload.changes(epoch.0, part).into_iter();
        let rows =
            Vec::from_iter(changes.map(|it| Change { from: it.from, to: it.to, delta: it.delta }));
        let (mut requests, mut sent) = (Vec::new(), 0);
        for (sequence, departure) in (epoch.0 * DEPARTURES.len() as u64..).zip(DEPARTURES) {
            let rows = &rows[sent..rows.len() * departure as usize / 1000];
            sent += rows.len();
            let batch = NewBatch {
                input: LINKS.to_owned(),
                producer: name.clone(),
                sequence,
                epoch: Some(epoch),
                rows: rows.len() as u64,
                payload: encode_batch(rows),
                room: None,
            };
            requests.push((if self.burst { 1000 } else { departure }, Request::Batch(batch)));
        }
        let vote = Vote::After(After::new(LINKS, &name, DEPARTURES.len() as u32));
        requests.push((1000, Request::Vote(Part { index, of, vote })));
        requests
    }
}
