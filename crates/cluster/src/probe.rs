//! Finds the pairs of nodes that cannot talk, though both can reach the leader.
//!
//! A node pings only while it has cause: its epoch is stalled, it cannot store input, or it has no
//! seat and must show that it deserves one. It then pings its neighbours, and any other node that
//! it may be waiting for. Only if one of those fails to answer does it ping everyone.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::context::Context;
use crate::message::Body;
use crate::neighbourhood::Neighbourhood;

/// The unanswered pings in a row that make a node unreachable. Pings are counted, not seconds,
/// so that a pause of the sender's own accuses nobody.
const PINGS_TO_GIVE_UP: u32 = 7;

#[derive(Default)]
pub(crate) struct Prober {
    next_round: Duration,
    /// For each node in the last round; empty while there is no cause.
    unanswered: BTreeMap<NodeId, u32>,
    /// This node lost its seat over a broken link, which only the other end may have noticed.
    pub was_severed: bool,
    pub hears_more_than_the_leader: bool,
}

impl Prober {
    /// There is no cause to ping: forget everything.
    pub fn rest(&mut self, cx: &Context) {
        *self = Prober { next_round: cx.now + interval(cx), ..Prober::default() };
    }

    /// Sends a round of pings, if one is due.
    pub fn probe(&mut self, cx: &mut Context, awaited: impl FnOnce(&Context) -> Vec<NodeId>) {
        if cx.now < self.next_round {
            return;
        }
        self.next_round = cx.now + interval(cx);
        let (before, reachable) = (std::mem::take(&mut self.unanswered), cx.ledger.reachable());
        let is_there = |node: &NodeId| reachable.binary_search(node).is_ok();
        let (heard, missed): (Vec<_>, Vec<_>) = before.keys().partition(|node| before[node] == 0);
        self.hears_more_than_the_leader =
            heard.len() + 1 >= cx.config.majority() && !heard.iter().all(is_there);

        let mut targets = Neighbourhood::of(cx).neighbours();
        targets.extend(awaited(cx));
        // One broken link seldom comes alone, and finding the rest one by one would cost a
        // generation each.
        if self.was_severed || missed.iter().any(is_there) {
            targets.extend(&reachable);
        }
        for node in targets.into_iter().filter(|&node| node != cx.node()) {
            self.unanswered.insert(node, before.get(&node).map_or(1, |count| count + 1));
        }
        self.unanswered.keys().for_each(|&node| cx.send(node, Body::Ping { sent_micros: None }));
    }

    pub fn answered(&mut self, node: NodeId) {
        self.unanswered.entry(node).and_modify(|count| *count = 0);
    }

    pub fn unreachable(&self) -> Vec<NodeId> {
        let given_up = self.unanswered.iter().filter(|&(_, &count)| count >= PINGS_TO_GIVE_UP);
        given_up.map(|(&node, _)| node).collect()
    }
}

fn interval(cx: &Context) -> Duration {
    cx.config.evict_after / 5
}
