//! What a cluster may spend on a backfill while every machine is short of the same things.
//!
//! Two checks together show that useful work goes on. The busiest device must be busy for half of
//! the time, which a deadlock or a needless wait breaks. And what the devices are busy with must be
//! needed, which resending and recoding break. Neither depends on any speed.

use std::fmt;
use std::time::Duration;

use tidewater_cluster::ledger::{Grid, fragments_needed};
use tidewater_cluster::{Config, NodeId, Urgency};

use crate::cluster::coverage::Coverage;
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::seconds;
use crate::cluster::scenario::Overload;
use crate::cluster::world::Usage;

/// Bytes sent, written and queued may be this many percent of those that are needed.
const BYTES_PERCENT: u64 = 150;

/// Heartbeats, progress and the live producers' small batches, for each machine and second.
const BACKGROUND_BYTES_PER_SECOND: u64 = 16 << 10;

/// What may be queued on each machine whatever the load.
const SPARE_QUEUED_BYTES: u64 = 1 << 20;

/// Time in which no device need be busy: for the last epoch to close, and for back-offs to end.
const IDLE_ALLOWANCE: Duration = seconds(15);

/// A backfill is sized for 20 s. This ends a run that stays busy, within its budget, for ever.
const LONGEST_BACKFILL: Duration = seconds(600);

/// How things stand, counting from the start of the backfill.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    pub elapsed: Duration,
    /// For how much of that time the busiest device worked. It is chosen afresh each second.
    pub busy: Duration,
    /// The bytes of all the batches that have been offered, each counted once.
    pub offered: u64,
    /// The bytes of acknowledged batches that were sent again, and of those still unanswered.
    pub repeated: u64,
    pub unanswered_repeats: u64,
    pub acknowledged: u64,
    pub checkpoints: u64,
    pub elections: u64,
    pub generations: u64,
    pub usage: Usage,
    /// The bytes that now wait in all machines' lanes and for their disks.
    pub queued: u64,
    pub most_queued: u64,
}

impl fmt::Display for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Reading { elapsed, busy, checkpoints, elections, generations, usage, .. } = *self;
        let [offered, acknowledged, messages, records, written, queued, most] = [
            self.offered,
            self.acknowledged,
            usage.messages,
            usage.records,
            usage.written,
            self.queued,
            self.most_queued,
        ]
        .map(|bytes| bytes as f64 / 1e6);
        write!(
            f,
            "BACKFILL after {elapsed:?}, busy {busy:.1?}; MB: {acknowledged:.1} of {offered:.1} \
             acknowledged, {messages:.1} messages, {records:.1} records, {written:.1} written, \
             {queued:.1} queued (at most {most:.1}); {checkpoints} checkpoints, {elections} \
             elections, {generations} generations"
        )
    }
}

/// One kind of spending.
#[derive(Clone, Copy, Debug)]
struct Item {
    name: &'static str,
    spent: u64,
    needed: u64,
    allowance: u64,
}

pub struct Budget {
    plan: Overload,
    machines: u32,
    replicas: u64,
    /// The most that one node may have asked others to read for it.
    read_window: u64,
    /// How many of its peers a machine reaches through a relay, at most, which doubles those bytes.
    relayed_peers: u64,
    /// How many machines have been lost.
    lost: u32,
}

impl Budget {
    pub fn new(plan: &Overload, config: &Config) -> Budget {
        let (machines, replicas) = (config.ledger.nodes, config.replicas);
        let read_window = config.ledger.max_pending_bytes as u64 / 8 + plan.batch_bytes;
        let grid = Grid::new((0..machines).map(NodeId), config.ledger.mesh_up_to);
        let apart =
            |&node: &NodeId| u64::from(machines - 1) - grid.neighbours_of(node).count() as u64;
        let relayed_peers =
            grid.nodes().iter().map(apart).max().filter(|_| grid.is_sparse()).unwrap_or(0);
        Budget {
            plan: plan.clone(),
            machines,
            replicas: replicas.into(),
            read_window,
            relayed_peers,
            lost: 0,
        }
    }

    /// Allows for one recovery, and for the larger fragments that fewer machines must hold.
    pub fn allow_for_losing(&mut self, machines: u32) {
        self.lost = machines;
    }

    fn items(&self, reading: &Reading) -> [Item; 4] {
        let (Reading { offered, usage, .. }, machines) = (*reading, u64::from(self.machines));
        let background = BACKGROUND_BYTES_PER_SECOND * machines * (reading.elapsed.as_secs() + 1);
        // One checkpoint may be under way beyond those that are sealed.
        let saved = (reading.checkpoints + 1) * self.plan.state_bytes;
        let in_flight = offered.min(self.plan.batch_bytes * u64::from(self.plan.streams));
        let (stored, in_flight) =
            (offered + reading.repeated, in_flight + reading.unanswered_repeats);
        let item = |name, spent, needed, allowance| Item { name, spent, needed, allowance };
        let reads = self.reads(offered);
        let messages = (machines - 1) * self.share(stored, saved) + reads;
        let relayed = messages * self.relayed_peers / (machines - 1).max(1);
        let records = offered * u64::from(self.plan.hops) * self.replicas * (1 + self.recoveries());
        [
            item("bytes of messages", usage.messages, messages + relayed, background),
            item("bytes of records", usage.records, records, background),
            item("bytes written", usage.written, machines * self.share(stored, saved), background),
            item(
                "bytes queued",
                reading.most_queued,
                machines * self.share(in_flight, self.plan.state_bytes)
                    + reads.min(machines * self.read_window),
                SPARE_QUEUED_BYTES * machines,
            ),
        ]
    }

    pub fn check(&self, reading: &Reading) -> Verdict {
        for Item { name, spent, needed, allowance } in self.items(reading) {
            self.require(spent <= needed * BYTES_PERCENT / 100 + allowance, || {
                format!("waste: {spent} {name} where {needed} are needed")
            })?;
        }
        let Reading { elapsed, busy, .. } = *reading;
        self.require(elapsed < LONGEST_BACKFILL, || {
            format!("stall: the backfill has not ended after {LONGEST_BACKFILL:?}")
        })?;
        self.require(elapsed <= 2 * busy + IDLE_ALLOWANCE, || {
            format!("stall: the busiest device worked for {busy:.1?} of {elapsed:.1?}")
        })
    }

    /// Unless machines have been lost, the leader and the generations must be those of the start.
    pub fn check_stability(&self, reading: &Reading) -> Verdict {
        let Reading { elections, generations, .. } = *reading;
        self.require(self.lost > 0 || elections + generations == 0, || {
            format!("churn: shared load caused {elections} elections and {generations} generations")
        })
    }

    /// Records how much of the budget a backfill used.
    pub fn measure(&self, reading: &Reading, coverage: &mut Coverage, seed: u64) {
        for Item { name, spent, needed, .. } in self.items(reading) {
            coverage.measure(name, "percent of needed", 100 * spent / needed.max(1), seed);
        }
        let idle = reading.elapsed.saturating_sub(reading.busy).div_duration_f64(reading.elapsed);
        coverage.measure("backfill", "percent idle", (100.0 * idle) as u64, seed);
        coverage.measure("backfill", "seconds", reading.elapsed.as_secs(), seed);
    }

    fn require(&self, holds: bool, otherwise: impl FnOnce() -> String) -> Verdict {
        Promise::Overload.require(holds || self.plan.observe.is_some(), otherwise)
    }

    fn recoveries(&self) -> u64 {
        (self.lost > 0).into()
    }

    /// What each node stores of these batches and checkpoints.
    fn share(&self, batches: u64, saved: u64) -> u64 {
        let usable = self.machines - self.lost;
        let needed =
            |urgency| fragments_needed(self.machines, usable, urgency).map_or(1, u64::from);
        batches / needed(Urgency::Urgent) + saved / needed(Urgency::Bulk)
    }

    /// Every replica but one reads each batch. In a recovery all read it again, and a checkpoint.
    fn reads(&self, batches: u64) -> u64 {
        let again = self.recoveries() * self.replicas * (batches + self.plan.state_bytes);
        (self.replicas - 1) * batches + again
    }
}
