//! Carries reports to the leader and bulletins back, through one relay for each row of the grid.
//!
//! The leader then handles √N messages in each interval, not N. No relay is ever relied on: when
//! the leader misses the reports of a node that it can reach, it asks that node to come direct.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::context::Context;
use crate::overlay::neighbourhood::Neighbourhood;
use crate::protocol::heartbeat::{Bulletin, Report};
use crate::protocol::message::Body;

/// How long a node that was asked to come direct does so, before trying a relay again.
const DIRECT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Courier {
    /// Other nodes' reports, waiting to go along with this node's next.
    gathered: BTreeMap<NodeId, Report>,
    /// Whose reports went last time, and so who should hear the answer.
    carried: Vec<NodeId>,
    direct_until: Duration,
}

impl Courier {
    pub fn gather(&mut self, from: NodeId, report: Report) {
        self.gathered.insert(from, report);
    }

    pub fn go_direct(&mut self, now: Duration) {
        self.direct_until = now + DIRECT_FOR;
    }

    /// Sends this node's report, and whatever it has gathered.
    pub fn send(&mut self, cx: &mut Context, leader: NodeId, own: Report) {
        let mut reports: Vec<_> = std::mem::take(&mut self.gathered).into_iter().collect();
        self.carried = reports.iter().map(|&(node, _)| node).collect();
        let relay = Neighbourhood::of(cx).relay_to(leader, &cx.ledger.reachable());
        if relay == leader || relay == cx.node() || cx.now < self.direct_until {
            reports.push((cx.node(), own));
        } else {
            cx.send(relay, Body::ReportToCarry(Box::new(own)));
        }
        if !reports.is_empty() {
            cx.send(leader, Body::Reports(reports));
        }
    }

    pub fn pass_on(&self, cx: &mut Context, bulletin: &Bulletin) {
        for &node in &self.carried {
            cx.send(node, Body::CarriedBulletin(bulletin.clone()));
        }
    }
}
