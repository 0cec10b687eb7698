//! Divides the nodes into groups, and chooses each group's relay.
//!
//! On a sparse [`Grid`] the groups are its columns. Otherwise each zone has groups of its own, or without
//! zones, nodes are grouped by their ids modulo a power of two. Replicas divide the nodes in the same way, so
//! a paused relay holds up only one of them.
//!
//! Nodes need not agree on any of this. If they do not, it only costs packets.

use std::collections::BTreeMap;

use tidewater_progress::Epoch;

use super::slow::SlowRelays;
use crate::message::{Envelope, Topic};
use crate::node_set::NodeSet;
use crate::{Grid, NodeId, State};

/// Off the grid there are no more groups than this. Each costs the origin four packets.
const MOST_GROUPS: usize = 8;

/// Larger fragments take their writer's own relays. A shared relay would be short of bandwidth.
const MAX_SHARED_BYTES: usize = 4 << 10;

/// How much an epoch is delayed if this node is kept busy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    TakesInput,
    Computes,
    /// The first ranks sum progress, and the last is likely to coordinate the job.
    AlsoCoordinates,
}

pub(super) struct Choice {
    node: NodeId,
    pub grid: Grid,
    duties: BTreeMap<NodeId, Duty>,
    /// At least 1.
    zones: usize,
    /// With several zones, each node's zone and its place there.
    seats: BTreeMap<NodeId, (usize, usize)>,
}

impl Choice {
    pub fn new(node: NodeId, state: &State, mesh_up_to: u32) -> Self {
        let last_closed = state.epoch(Epoch(state.open_epoch().0.saturating_sub(1)));
        let batches = last_closed.into_iter().flat_map(|record| &record.batches);
        let mut duties = BTreeMap::new();
        duties.extend(batches.map(|batch| (batch.blob.node, Duty::TakesInput)));
        for members in state.replicas() {
            let plain = members.len().isqrt() + 1..members.len() - 1;
            let duty =
                |rank| if plain.contains(&rank) { Duty::Computes } else { Duty::AlsoCoordinates };
            duties.extend(members.iter().enumerate().map(|(rank, it)| (it.node, duty(rank))));
        }
        let members = state.replicas().flatten().map(|it| it.node).collect();
        let (mut grid, mut seats) =
            (Grid::new(state.membership().nodes(), mesh_up_to), BTreeMap::new());
        let zones = state.arrangement().nodes_by_zone();
        if zones.len() > 1 {
            for (zone, nodes) in zones.clone().enumerate() {
                seats.extend(nodes.iter().enumerate().map(|(place, node)| (node, (zone, place))));
            }
            grid = grid.with_zones(|node| seats.get(&node).map(|it| it.0));
        }
        Self { node, grid: grid.with_members(&members), duties, zones: zones.len().max(1), seats }
    }

    pub fn groups(&self, responsive: &NodeSet) -> usize {
        let usual = (responsive.len() as usize).isqrt().next_power_of_two().min(MOST_GROUPS);
        match self.grid.is_sparse() {
            true => self.grid.columns(),
            false => usual.next_multiple_of(self.zones.min(usual)),
        }
    }

    pub fn group_of(&self, node: NodeId, groups: usize) -> usize {
        match self.seats.get(&node) {
            _ if self.grid.is_sparse() => self.grid.place_of(node).1,
            Some(&(zone, _)) if self.zones > groups => zone % groups,
            Some(&(zone, place)) => (zone + self.zones * place) % groups,
            None => node.index() % groups,
        }
    }

    /// Whether such an envelope is worth holding, to share a packet with those of other origins.
    pub fn may_share(&self, envelope: &Envelope) -> bool {
        self.grid.is_sparse() && envelope.fragment().is_some_and(|it| it.len() <= MAX_SHARED_BYTES)
    }

    pub fn is_spare(&self, node: NodeId) -> bool {
        !self.duties.contains_key(&node)
    }

    /// The relay that all writers share. It has so much to do that it must have no other duty.
    pub fn shared_relay(
        &self,
        group: &[(NodeId, Envelope)],
        leader: Option<NodeId>,
        slow: &SlowRelays,
    ) -> Option<NodeId> {
        // The leader seeks its own in the other direction.
        let mut in_turn = self.in_turn(group, leader.unwrap_or_default(), 1).rev();
        in_turn.find(|&node| {
            self.is_spare(node)
                && Some(node) != leader
                && slow.slowness(Topic::Fragment, node).is_none()
        })
    }

    /// Always the same relay for one origin unless it is slow, and different ones for different origins.
    /// The leader's are busy while epochs are computed, so they are those with the least other duty.
    pub fn own_relay(
        &self,
        group: &[(NodeId, Envelope)],
        groups: usize,
        slow: &SlowRelays,
    ) -> NodeId {
        let topic = group[0].1.topic();
        let duty = |node| self.duties.get(&node).filter(|_| topic == Topic::Raft);
        let in_turn = self.in_turn(group, self.node, groups);
        in_turn
            .min_by_key(|&it| (slow.slowness(topic, it), duty(it)))
            .expect("a group is not empty")
    }

    /// All of a `group`, from the place that is `origin`'s. On a sparse grid that is in its row.
    fn in_turn(
        &self,
        group: &[(NodeId, Envelope)],
        origin: NodeId,
        groups: usize,
    ) -> impl DoubleEndedIterator<Item = NodeId> {
        let row_of = |node| self.grid.place_of(node).0;
        let first = match self.grid.is_sparse() {
            true => group.partition_point(|&(node, _)| row_of(node) < row_of(origin)),
            false => origin.index() + origin.index() / groups,
        };
        let (before, after) = group.split_at(first % group.len());
        after.iter().chain(before).map(|&(node, _)| node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_group_has_nodes_of_two_zones() {
        let zone_of = |node: NodeId| node.0 * 7 % 11 % 3;
        let nodes: NodeSet = (0..100).map(NodeId).collect();
        let state =
            State::new(100).with_zones(nodes.iter().map(|it| (it, zone_of(it).to_string())));
        let choice = Choice::new(NodeId(0), &state, 128);
        let (groups, mut zones) = (choice.groups(&nodes), BTreeMap::new());
        for node in nodes.iter() {
            let group = choice.group_of(node, groups);
            assert_eq!(*zones.entry(group).or_insert(zone_of(node)), zone_of(node));
        }
        assert_eq!(zones.len(), 9);
    }
}
