//! What the log records of each node: its latest start, which of that run's requests have been
//! applied, and how far the node has synced the log.
//!
//! A request may reach the log more than once, or long after its sender gave up or died. Only the
//! first copy from a live run takes effect: otherwise a batch could be refused and then applied.
//!
//! Starts and synced positions are the evidence against a disk that has gone back in time. Only
//! committed entries count as synced, and no node ever gives up one of those.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::command::Descriptor;
use crate::node_set::NodeSet;
use crate::position::Position;
use crate::{Incarnation, Member, Membership, NodeId};

/// A start that the ledger has recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    pub incarnation: Incarnation,
    /// Drawn by the process when it began, so that it can recognise its own start.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    start: Start,
    /// No descriptor may count on it for a blob that expires by this tick.
    revoked_through: u64,
    /// It no longer waits for requests with a lower serial.
    floor: u64,
    applied: BTreeSet<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Runs {
    latest: BTreeMap<NodeId, Run>,
    /// By node, over all its runs.
    synced: Vec<Position>,
}

impl Runs {
    pub fn start_of(&self, node: NodeId) -> Option<Start> {
        self.latest.get(&node).map(|run| run.start)
    }

    pub fn synced_by(&self, node: NodeId) -> Position {
        self.synced.get(node.index()).copied().unwrap_or_default()
    }

    pub fn revoked_through(&self, node: NodeId) -> u64 {
        self.latest.get(&node).map_or(0, |run| run.revoked_through)
    }

    /// Whether any request has come from its latest run, which shows that it has caught up.
    pub fn has_spoken(&self, node: NodeId) -> bool {
        self.latest.get(&node).is_some_and(|run| run.floor > 0 || !run.applied.is_empty())
    }

    /// The holders that have neither restarted nor taken their word back since they confirmed.
    pub fn unbroken_holders(&self, descriptor: &Descriptor) -> NodeSet {
        // Every node does this for every blob, so it is one pass and not a search for each holder.
        let unbroken = self.latest.iter().filter(|(_, it)| {
            it.start.incarnation.0 <= descriptor.as_of
                && it.revoked_through < descriptor.blob.expires
        });
        unbroken.map(|(&node, _)| node).filter(|&node| descriptor.holders.contains(node)).collect()
    }

    pub fn start(&mut self, node: NodeId, start: Start) {
        let run = Run { start, revoked_through: 0, floor: 0, applied: BTreeSet::new() };
        self.latest.insert(node, run);
    }

    /// Says whether to apply a request, which it does at most once for each serial of a live run.
    pub fn admit(&mut self, origin: Member, serial: u64, floor: u64) -> bool {
        let is_live = |run: &&mut Run| run.start.incarnation == origin.incarnation;
        let Some(run) = self.latest.get_mut(&origin.node).filter(is_live) else { return false };
        if floor > run.floor {
            run.floor = floor;
            run.applied = run.applied.split_off(&floor);
        }
        serial >= run.floor && run.applied.insert(serial)
    }

    /// A copy that admits the requests of these `nodes` as this would, and no others.
    pub fn only(&self, nodes: impl Iterator<Item = NodeId>) -> Runs {
        let latest = nodes.filter_map(|node| Some((node, self.latest.get(&node)?.clone())));
        Runs { latest: latest.collect(), synced: Vec::new() }
    }

    pub fn revoke(&mut self, node: NodeId, through: u64) {
        if let Some(run) = self.latest.get_mut(&node) {
            run.revoked_through = through.max(run.revoked_through);
        }
    }

    pub fn note_synced(&mut self, through: Position, nodes: &NodeSet) {
        for node in nodes.iter().map(NodeId::index) {
            if self.synced.len() <= node {
                self.synced.resize(node + 1, Position::default());
            }
            self.synced[node] = self.synced[node].max(through);
        }
    }

    pub fn keep_only(&mut self, membership: &Membership) {
        self.latest.retain(|&node, _| membership.contains(node));
    }
}
