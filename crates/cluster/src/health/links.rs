//! Finds the pairs of nodes that cannot talk, though both can reach the leader.
//!
//! A node pings only while it has cause: its epoch is stalled, it cannot store input, its link to the
//! leader is poor, or it has no workers and must show that it deserves some. It then pings its
//! neighbours, and any other node that it may be waiting for. One broken link seldom comes alone, and
//! finding the rest one by one would cost a generation each. So at the first sign of one, a node pings
//! everyone once; and it goes on pinging whoever does not answer, cause or no cause, so that what was
//! found is not forgotten.
//!
//! Pings are never relayed, however large the cluster. The next generation may use any link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::context::Context;
use crate::overlay::Neighbourhood;
use crate::protocol::Body;

/// The unanswered pings in a row that make a node unreachable. Pings are counted, not seconds,
/// so that a pause of the sender's own accuses nobody.
const PINGS_TO_GIVE_UP: u32 = 7;

/// The number that is a sign of a broken link. It is more than a dead node misses before the leader
/// stops reaching it, so that an ordinary failure does not set everyone pinging everyone.
const PINGS_TO_SUSPECT: u32 = 3;

#[derive(Default)]
pub(super) struct LinkProber {
    next_round: Duration,
    /// For each node in the last round.
    unanswered: BTreeMap<NodeId, u32>,
    /// Those that have answered it, but whose disks keep them from answering any leader.
    stalled: BTreeSet<NodeId>,
    /// Until when each link counts as alive, though pings may wait long in its queues.
    backed_up_until: BTreeMap<NodeId, Duration>,
    /// Whether the next round is to go to everyone.
    pub must_sweep: bool,
    has_unswept_suspect: bool,
    pub hears_more_than_the_leader: bool,
}

impl LinkProber {
    /// Sends a round of pings, if one is due. `awaited` is `None` if there is no cause.
    pub fn probe(
        &mut self,
        cx: &mut Context,
        innocent_silence: Duration,
        is_overloaded: bool,
        awaited: impl FnOnce(&Context) -> Option<Vec<NodeId>>,
    ) {
        if cx.now < self.next_round {
            return;
        }
        let awaited = awaited(cx);
        if awaited.is_none() && self.unanswered.is_empty() && !self.must_sweep {
            self.hears_more_than_the_leader = false;
            return;
        }
        // Where every answer is slow, a late one is no sign of a broken link.
        let least = cx.timings.stalled;
        self.next_round = cx.now + (innocent_silence / 5).clamp(least, 4 * least);
        let (before, reachable) = (std::mem::take(&mut self.unanswered), cx.ledger.reachable());
        let is_there = |node: &NodeId| reachable.binary_search(node).is_ok();
        let (heard, missed): (Vec<_>, Vec<_>) = before.keys().partition(|node| before[node] == 0);
        let stalled = std::mem::take(&mut self.stalled);
        self.hears_more_than_the_leader = heard.len() + 1 >= cx.majority()
            && heard.iter().any(|node| !is_there(node) && !stalled.contains(node));

        let mut targets: Vec<NodeId> = missed.into_iter().filter(is_there).collect();
        let missed_pings = || targets.iter().map(|node| before[node]);
        self.has_unswept_suspect |= missed_pings().any(|count| count == PINGS_TO_SUSPECT);
        let has_new_suspect = !is_overloaded
            && std::mem::take(&mut self.has_unswept_suspect)
            && missed_pings().any(|count| count >= PINGS_TO_SUSPECT);
        if std::mem::take(&mut self.must_sweep) || has_new_suspect {
            targets.extend(&reachable);
        }
        if let Some(awaited) = awaited {
            targets.extend(Neighbourhood::of(cx).neighbours().into_iter().chain(awaited));
        }
        for node in targets.into_iter().filter(|&node| node != cx.node()) {
            self.unanswered.insert(node, before.get(&node).map_or(1, |count| count + 1));
        }
        self.unanswered.keys().for_each(|&node| cx.send(node, Body::Ping { sent_micros: None }));
    }

    pub fn answered(&mut self, node: NodeId, has_stalled_log: bool) {
        self.stalled.extend(has_stalled_log.then_some(node));
        self.unanswered.entry(node).and_modify(|count| *count = 0);
    }

    pub fn link_is_backed_up(&mut self, cx: &Context, node: NodeId) {
        self.backed_up_until.insert(node, cx.now + cx.timings.longest_failure_timeout);
    }

    pub fn is_any_backed_up(&self, now: Duration) -> bool {
        self.backed_up_until.values().any(|&until| now < until)
    }

    /// The unreachable nodes whose links have lately carried bytes all the same.
    pub fn backed_up(&self, now: Duration) -> Vec<NodeId> {
        let is_alive = |node: &NodeId| self.backed_up_until.get(node).is_some_and(|&it| now < it);
        self.unreachable().into_iter().filter(is_alive).collect()
    }

    pub fn unreachable(&self) -> Vec<NodeId> {
        let given_up = self.unanswered.iter().filter(|&(_, &count)| count >= PINGS_TO_GIVE_UP);
        given_up.map(|(&node, _)| node).collect()
    }
}
