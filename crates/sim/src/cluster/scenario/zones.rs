//! The zones of a run that has some.

use std::time::Duration;

use tidewater_cluster::NodeId;

use super::Scenario;
use crate::cluster::random::{Random, millis};

/// How much longer a packet takes from one zone to another.
pub const BETWEEN_ZONES: Duration = millis(2);

impl Scenario {
    /// Puts the machines in zones, which then fail together. In some runs the zones are uneven, or the
    /// cluster hears of them only from its operator.
    pub(in crate::cluster) fn add_zones(&mut self) {
        let mut random = Random::new(self.seed, "zones");
        let (count, is_even) = (random.pick(&[2, 3, 3, 3, 3, 4]), !random.one_in(3));
        let zone_of = |node: NodeId| if is_even { node.0 % count } else { random.u32(..count) };
        self.put_in_zones(self.nodes().map(zone_of).collect());
        if random.one_in(4) {
            self.config.zones.clear();
        } else if !random.one_in(4) {
            self.config.replicas = count.min(self.machines());
        }
        self.vets_growth = true;
    }

    /// `zones` has each machine's, by id.
    pub(in crate::cluster) fn put_in_zones(&mut self, zones: Vec<u32>) {
        self.config.zones = self.nodes().zip(zones.iter().map(u32::to_string)).collect();
        self.hardware.zones = zones;
    }

    /// Whether two machines are known to share a zone.
    pub(in crate::cluster) fn share_a_zone(&self, one: NodeId, other: NodeId) -> bool {
        let zones = &self.hardware.zones;
        !zones.is_empty() && zones[one.index()] == zones[other.index()]
    }
}
