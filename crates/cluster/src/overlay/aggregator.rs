//! Carries heartbeats to the leader and replies back, through one relay for each row of the grid.
//!
//! The leader then handles √N messages in each interval, not N. No relay is ever relied on: when
//! the leader misses the heartbeats of a node that it can reach, it asks that node to come direct.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

use super::Neighbourhood;
use crate::context::Context;
use crate::protocol::{Body, Heartbeat, HeartbeatReply};
use crate::timing::DIRECT_FOR;

#[derive(Default)]
pub(crate) struct Aggregator {
    /// Other nodes' heartbeats, waiting to go along with this node's next.
    gathered: BTreeMap<NodeId, Heartbeat>,
    /// Whose heartbeats went last time, and so who should hear the answer.
    carried: Vec<NodeId>,
    direct_until: Duration,
}

impl Aggregator {
    pub fn gather(&mut self, from: NodeId, heartbeat: Heartbeat) {
        self.gathered.insert(from, heartbeat);
    }

    pub fn go_direct(&mut self, now: Duration) {
        self.direct_until = now + DIRECT_FOR;
    }

    /// Sends this node's heartbeat, and whatever it has gathered.
    pub fn send(&mut self, cx: &mut Context, leader: NodeId, own: Heartbeat) {
        let mut heartbeats: Vec<_> = std::mem::take(&mut self.gathered).into_iter().collect();
        self.carried = heartbeats.iter().map(|&(node, _)| node).collect();
        let relay = Neighbourhood::of(cx).relay_to(leader, &cx.ledger.reachable());
        if relay == leader || relay == cx.node() || cx.now < self.direct_until {
            heartbeats.push((cx.node(), own));
        } else {
            cx.send(relay, Body::HeartbeatToRelay(Box::new(own)));
        }
        if !heartbeats.is_empty() {
            cx.send(leader, Body::Heartbeats(heartbeats));
        }
    }

    pub fn pass_on(&self, cx: &mut Context, reply: &HeartbeatReply) {
        for &node in &self.carried {
            cx.send(node, Body::HeartbeatReply { reply: reply.clone().into(), is_relayed: true });
        }
    }
}
