//! Finds the pairs of nodes that cannot talk, though both can reach the leader.
//!
//! A node pings only while it has cause: its epoch is stalled, it cannot store input, its link to the
//! leader is poor, or it has no workers and must show that it deserves some. It then pings its
//! neighbours, and any other node that it may be waiting for. One broken link seldom comes alone, and
//! finding the rest one by one would cost a generation each. So at the first sign of one, a node pings
//! everyone once; and it goes on pinging whoever does not answer, cause or no cause, so that what was
//! found is not forgotten.
//!
//! Pings are never relayed, however large the cluster. The next generation may use any link. But on a
//! sparse grid a ping may need a new connection, and a late epoch must not bring a flood. So there a round
//! takes only the next few neighbours, and the next part of a sweep over everyone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_ledger::{NodeId, Topology};

use crate::context::Context;
use crate::overlay::Neighbourhood;
use crate::protocol::Body;

/// The unanswered pings in a row that make a node unreachable. Pings are counted, not seconds,
/// so that a pause of the sender's own accuses nobody.
const PINGS_TO_GIVE_UP: u32 = 7;

/// The number that is a sign of a broken link. It is more than a dead node misses before the leader
/// stops reaching it, so that an ordinary failure does not set everyone pinging everyone.
const PINGS_TO_SUSPECT: u32 = 3;

/// On a sparse grid, the most neighbours in one round, and the most nodes of a sweep.
const NEIGHBOURS_A_ROUND: usize = 4;
const SWEPT_A_ROUND: usize = 96;

#[derive(Default)]
pub(super) struct LinkProber {
    next_round: Duration,
    /// The neighbours that have yet to have their turn.
    unpinged: Vec<NodeId>,
    /// The nodes that the present sweep has yet to reach.
    unswept: Vec<NodeId>,
    /// For each node in the last round.
    unanswered: BTreeMap<NodeId, u32>,
    /// Those that have answered it, but whose disks keep them from answering any leader.
    stalled: BTreeSet<NodeId>,
    /// Until when each link counts as alive, though pings may wait long in its queues.
    backed_up_until: BTreeMap<NodeId, Duration>,
    /// Whether the next round is to begin a sweep.
    pub must_sweep: bool,
    has_unswept_suspect: bool,
    pub hears_more_than_the_leader: bool,
}

impl LinkProber {
    /// Sends a round of pings, if one is due. `awaited` is `None` if the job gives no cause.
    pub fn probe(
        &mut self,
        cx: &mut Context,
        innocent_silence: Duration,
        is_overloaded: bool,
        doubts_the_leader: bool,
        awaited: impl FnOnce(&Context) -> Option<Vec<NodeId>>,
    ) {
        if cx.now < self.next_round {
            return;
        }
        let awaited = awaited(cx).or(doubts_the_leader.then(Vec::new));
        let is_sweeping = self.must_sweep || !self.unswept.is_empty();
        if awaited.is_none() && self.unanswered.is_empty() && !is_sweeping {
            self.hears_more_than_the_leader = false;
            return;
        }
        // Where every answer is slow, a late one is no sign of a broken link.
        // Nor is it among hundreds of nodes, where a restore has each make many connections at once.
        let stalled = cx.timings.stalled;
        let least = if Topology::of(cx.voters()).is_sparse() { 2 * stalled } else { stalled };
        self.next_round = cx.now + (innocent_silence / 5).clamp(least, 4 * stalled);
        let (before, reachable) = (std::mem::take(&mut self.unanswered), cx.ledger.reachable());
        let is_there = |node: &NodeId| reachable.binary_search(node).is_ok();
        let (heard, missed): (Vec<_>, Vec<_>) = before.keys().partition(|node| before[node] == 0);
        let stalled = std::mem::take(&mut self.stalled);
        let hears_another = heard.iter().any(|node| !is_there(node) && !stalled.contains(node));
        self.hears_more_than_the_leader = hears_another && heard.len() + 1 >= cx.majority();

        let mut targets: Vec<NodeId> = missed.into_iter().filter(is_there).collect();
        let missed_pings = || targets.iter().map(|node| before[node]);
        self.has_unswept_suspect |= missed_pings().any(|count| count == PINGS_TO_SUSPECT);
        let has_new_suspect = !is_overloaded
            && std::mem::take(&mut self.has_unswept_suspect)
            && missed_pings().any(|count| count >= PINGS_TO_SUSPECT);
        if (std::mem::take(&mut self.must_sweep) || has_new_suspect) && self.unswept.is_empty() {
            self.unswept = in_own_order(cx, reachable.clone());
        }
        targets.extend(take_turn(cx, &mut self.unswept, SWEPT_A_ROUND));
        if let Some(awaited) = awaited {
            if self.unpinged.is_empty() {
                self.unpinged = in_own_order(cx, Neighbourhood::of(cx).neighbours());
            }
            targets.extend(take_turn(cx, &mut self.unpinged, NEIGHBOURS_A_ROUND));
            targets.extend(awaited);
        }
        if doubts_the_leader {
            // Whether this node hears a majority matters only if it hears a node that the leader does not.
            targets.extend(
                cx.state().membership().nodes().filter(|it| hears_another || !is_there(it)),
            );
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

/// Each node begins at another place, so that they do not all ping the same few at once.
fn in_own_order(cx: &Context, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
    nodes.sort_by_key(|node| node.0.wrapping_sub(cx.node().0));
    nodes
}

/// Takes all of the `waiting` nodes, or on a sparse grid at `most` so many.
fn take_turn(cx: &Context, waiting: &mut Vec<NodeId>, most: usize) -> Vec<NodeId> {
    let is_sparse = cx.ledger.grid().is_sparse();
    waiting.split_off(if is_sparse { waiting.len().saturating_sub(most) } else { 0 })
}
