//! The time of day that a leader puts in its entries: the latest that a majority's clocks have reached.
//!
//! Followers give their clocks in their replies to heartbeats, so it costs no message and no round. Any
//! majority has a node outside a given minority, so no minority can advance it, even with the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::node_set::NodeSet;
use crate::time::Timestamp;
use crate::timing::CLOCK_RUNS_ON_FOR;
use crate::{Membership, NodeId};

/// What a clock said, and when that was on this node's monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub time: Timestamp,
    pub taken: Duration,
}

#[derive(Default)]
pub(super) struct Clocks {
    readings: BTreeMap<NodeId, Reading>,
    agreed: Option<Reading>,
}

impl Reading {
    /// The monotonic clock is one node's too, so it may add only a little.
    pub fn at(self, now: Duration) -> Timestamp {
        self.time + now.saturating_sub(self.taken).min(CLOCK_RUNS_ON_FOR)
    }
}

impl Clocks {
    pub fn hear(&mut self, node: NodeId, reading: Option<Reading>) {
        self.readings.extend(reading.map(|reading| (node, reading)));
    }

    /// Works the time out afresh, if it is due, from the latest readings and the leader's `own`.
    pub fn agree(&mut self, own: (NodeId, Reading), membership: &Membership, now: Duration) {
        if self.agreed.is_some_and(|it| now < it.taken + CLOCK_RUNS_ON_FOR / 4) {
            return;
        }
        self.readings.extend([own]);
        let mut times = Vec::from_iter(self.readings.iter().map(|(&node, it)| (it.at(now), node)));
        times.sort_unstable();
        let mut reached = NodeSet::default();
        self.agreed = times.into_iter().rev().find_map(|(time, node)| {
            reached.insert(node);
            membership.is_quorum(&reached).then_some(Reading { time, taken: now })
        });
    }

    /// There is none until a majority has been heard from.
    pub fn time(&self, now: Duration) -> Option<Timestamp> {
        self.agreed.map(|it| it.at(now))
    }
}
