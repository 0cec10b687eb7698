//! Finds the pairs of nodes that cannot talk, though both can reach the leader.
//!
//! Pinging every node is expensive, so a node does it only while it has cause: its epoch is
//! stalled, it cannot store input, or it has no seat and must show that it deserves one.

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
    pub hears_more_than_the_leader: bool,
}

impl Prober {
    pub fn tick(&mut self, cx: &mut Context, has_cause: bool) {
        let interval = cx.config.evict_after / 5;
        if !has_cause {
            self.unanswered.clear();
            self.hears_more_than_the_leader = false;
            self.next_round = cx.now + interval;
        } else if cx.now >= self.next_round {
            self.next_round = cx.now + interval;
            self.hears_more_than_the_leader = self.compare_with_the_leader(cx);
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

    /// Whether a majority answered the last round, and among them a node that the leader cannot
    /// reach.
    fn compare_with_the_leader(&self, cx: &Context) -> bool {
        let nodes = cx.config.nodes().zip(&self.unanswered);
        let heard: Vec<NodeId> = nodes.filter(|&(_, &count)| count == 0).map(|it| it.0).collect();
        let reachable = cx.ledger.reachable();
        heard.len() >= cx.config.majority()
            && heard.iter().any(|node| reachable.binary_search(node).is_err())
    }

    pub fn unreachable(&self) -> Vec<NodeId> {
        let nodes = (0..).map(NodeId).zip(&self.unanswered);
        nodes.filter(|&(_, &count)| count >= PINGS_TO_GIVE_UP).map(|(node, _)| node).collect()
    }
}
