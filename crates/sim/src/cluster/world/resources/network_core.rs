//! In a timed run, the one queue in which a machine handles all that it sends and receives.
//!
//! A message costs its bytes and its packets. One that joins another on the same connection shares a
//! packet with it, as in TCP. Bulk messages yield to the rest, which are served in order.

use std::collections::BTreeMap;

use tidewater_cluster::{Lane, NodeId};

use super::fair_queue::Flow;
use crate::cluster::scenario::Prices;

/// A message on its way.
#[derive(Clone, Copy)]
pub struct Transit {
    pub from: NodeId,
    pub to: NodeId,
    pub lane: Lane,
    pub bytes: u64,
}

impl Transit {
    fn connection(self) -> (NodeId, NodeId, bool) {
        (self.from, self.to, self.lane == Lane::Bulk)
    }
}

#[derive(Default)]
pub struct NetworkCore {
    /// How many messages wait, for each connection that has any.
    waiting: BTreeMap<(NodeId, NodeId, bool), u32>,
}

impl NetworkCore {
    /// Returns the message's flow, and its cost in bytes.
    pub fn enter(&mut self, transit: Transit) -> (Flow, u64) {
        let waiting = self.waiting.entry(transit.connection()).or_default();
        let packets = transit.bytes / Prices::LARGEST_PACKET_BYTES + u64::from(*waiting == 0);
        *waiting += 1;
        let flow = match transit.lane {
            Lane::Bulk => Flow::new(0),
            _ => Flow { weight: 3, ..Flow::new(1) },
        };
        (flow, transit.bytes + packets * Prices::PACKET_COST_IN_BYTES)
    }

    pub fn leave(&mut self, transit: Transit) {
        let waiting = self.waiting.get_mut(&transit.connection()).expect("it has entered");
        *waiting -= 1;
        if *waiting == 0 {
            self.waiting.remove(&transit.connection());
        }
    }
}
