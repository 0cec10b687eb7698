//! Finds the pairs of nodes that cannot talk, though both can reach the leader.
//!
//! Pinging every node is expensive, so a node does it only while it has cause: its epoch is
//! stalled, the disks are full, or it has no seat and must show that it deserves one.

use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::context::Context;
use crate::message::Body;

/// The unanswered pings in a row that make a node unreachable. Pings are counted, not seconds,
/// so that a pause of the sender's own accuses nobody.
const PINGS_TO_GIVE_UP: u32 = 7;

#[derive(Default)]
pub(crate) struct Prober {
    next_round: Duration,
    /// By node; empty while there is no cause.
    unanswered: Vec<u32>,
}

impl Prober {
    pub fn tick(&mut self, cx: &mut Context, has_cause: bool) {
        let interval = cx.config.evict_after / 5;
        if !has_cause {
            self.unanswered.clear();
            self.next_round = cx.now + interval;
        } else if cx.now >= self.next_round {
            self.next_round = cx.now + interval;
            self.unanswered.resize(cx.config.ledger.nodes as usize, 0);
            for (node, unanswered) in cx.config.nodes().zip(&mut self.unanswered) {
                *unanswered += 1;
                cx.send(node, Body::Ping { sent_micros: None });
            }
        }
    }

    pub fn answered(&mut self, node: NodeId) {
        if let Some(unanswered) = self.unanswered.get_mut(node.0 as usize) {
            *unanswered = 0;
        }
    }

    /// Whether a node that the leader cannot reach has answered the latest ping.
    pub fn hears_more_than_the_leader(&self, cx: &Context) -> bool {
        let reachable = if self.unanswered.is_empty() { Vec::new() } else { cx.ledger.reachable() };
        let mut nodes = (0..).map(NodeId).zip(&self.unanswered);
        nodes.any(|(node, &count)| count == 0 && reachable.binary_search(&node).is_err())
    }

    pub fn unreachable(&self) -> Vec<NodeId> {
        let nodes = (0..).map(NodeId).zip(&self.unanswered);
        nodes.filter(|&(_, &count)| count >= PINGS_TO_GIVE_UP).map(|(node, _)| node).collect()
    }
}
