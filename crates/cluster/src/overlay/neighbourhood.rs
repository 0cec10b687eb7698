//! Which nodes this one talks to as a matter of routine: in a large cluster, about 2√N of them.
//!
//! They are its row and its column of the [`Grid`]. In a small cluster everyone is a neighbour.

use tidewater_ledger::{Grid, NodeId, Topology};

use crate::context::Context;

pub(crate) struct Neighbourhood<'a> {
    grid: &'a Grid,
    us: NodeId,
}

impl Neighbourhood<'_> {
    pub fn of(cx: &Context) -> Neighbourhood<'_> {
        Neighbourhood { grid: cx.ledger.grid(), us: cx.node() }
    }

    pub fn has_relays(&self) -> bool {
        Topology::of(self.grid.nodes().len()).gathers_heartbeats()
    }

    /// They do not include ourselves.
    pub fn neighbours(&self) -> Vec<NodeId> {
        if self.has_relays() {
            self.grid.neighbours_of(self.us).collect()
        } else {
            self.grid.nodes().iter().copied().filter(|&node| node != self.us).collect()
        }
    }

    /// Those of `nodes` that our control messages go to without a relay.
    pub fn direct_peers(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let is_relayed =
            |node| self.grid.is_sparse() && self.grid.corners(self.us, node).next().is_some();
        nodes.iter().copied().filter(|&node| !is_relayed(node)).collect()
    }

    /// The node in our row that is to carry messages to `leader`: the one in the leader's column,
    /// or else the next that the leader can reach. `reachable` is sorted.
    pub fn relay_to(&self, leader: NodeId, reachable: &[NodeId]) -> NodeId {
        let (row, (_, column)) = (self.grid.row_of(self.us), self.grid.place_of(leader));
        let mut candidates = row.iter().cycle().skip(column).take(row.len());
        let relay = candidates.find(|node| reachable.binary_search(node).is_ok());
        relay.copied().filter(|_| self.has_relays()).unwrap_or(leader)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_leader_hears_from_one_live_relay_a_row_whichever_nodes_are_down() {
        let nodes: Vec<NodeId> = (0..1000).map(NodeId).collect();
        let grid = Grid::new(nodes.iter().copied(), 0);
        for every in [1, 2, 3, 7] {
            let up: Vec<NodeId> = nodes.iter().copied().step_by(every).collect();
            let (leader, mut relays) = (up[up.len() / 3], BTreeSet::new());
            for &node in &up {
                let neighbourhood = Neighbourhood { grid: &grid, us: node };
                let (relay, near) =
                    (neighbourhood.relay_to(leader, &up), neighbourhood.neighbours());
                assert!(near.len() <= 62 && (relay == node || near.contains(&relay)));
                relays.insert(relay);
            }
            assert!(relays.len() <= 32 && relays.iter().all(|relay| up.contains(relay)));
        }
    }
}
