//! The network: each direction between two machines delays, loses, repeats or holds up packets.
//!
//! A fault is a time until which it lasts, so nothing has to undo it.

use std::time::Duration;

use tidewater_cluster::NodeId;

use crate::cluster::random::{Random, millis, seconds};
use crate::cluster::scenario::{BETWEEN_ZONES, Hardware, Scenario};

/// Enough to make every epoch slow, and too little to look like a failure.
const STRAGGLER_LAG: Duration = Duration::from_millis(150);

/// One direction between two machines.
#[derive(Clone, Default)]
pub struct Path {
    /// Until then packets vanish, those in flight included.
    pub cut_until: Duration,
    /// Until then packets wait, as in a connection that stalls and then carries on.
    pub stalled_until: Duration,
    /// Until then a third of the packets vanish.
    pub lossy_until: Duration,
    last_arrival: Duration,
}

impl Path {
    pub fn is_clear(&self, now: Duration) -> bool {
        now >= self.cut_until.max(self.stalled_until)
    }
}

pub struct Network {
    hardware: Hardware,
    machines: usize,
    paths: Vec<Path>,
    random: Random,
}

impl Network {
    pub fn new(scenario: &Scenario) -> Network {
        let machines = scenario.nodes().len();
        Network {
            hardware: scenario.hardware.clone(),
            machines,
            paths: vec![Path::default(); machines * machines],
            random: Random::new(scenario.seed, "network"),
        }
    }

    pub fn path(&mut self, from: NodeId, to: NodeId) -> &mut Path {
        &mut self.paths[from.index() * self.machines + to.index()]
    }

    /// When a packet sent now arrives, if it does.
    pub fn arrival(&mut self, from: NodeId, to: NodeId, now: Duration) -> Option<Duration> {
        let path = &mut self.paths[from.index() * self.machines + to.index()];
        let loss = if now < path.lossy_until { 0.33 } else { self.hardware.loss };
        if now < path.cut_until || self.random.chance(loss) {
            return None;
        }
        let delay = self.hardware.latency + self.random.up_to(self.hardware.jitter);
        let lag = STRAGGLER_LAG * u32::from(self.hardware.straggler == Some(from));
        let crosses = self.hardware.zones.get(from.index()) != self.hardware.zones.get(to.index());
        let mut arrival =
            now.max(path.stalled_until) + delay + lag + BETWEEN_ZONES * crosses.into();
        if self.hardware.is_ordered {
            arrival = arrival.max(path.last_arrival);
            path.last_arrival = arrival;
        }
        Some(arrival)
    }

    /// How long after a packet a copy of it arrives, if one does.
    pub fn duplicate_delay(&mut self) -> Option<Duration> {
        self.random
            .chance(self.hardware.duplication)
            .then(|| self.random.spread(millis(1), seconds(10)))
    }

    /// Makes every path as good as new, a straggler's too.
    pub fn repair(&mut self) {
        self.paths.fill(Path::default());
        self.hardware.straggler = None;
    }

    /// Ends the losses that are not any one fault's.
    pub fn stop_losing(&mut self) {
        self.hardware.loss = 0.0;
    }
}
