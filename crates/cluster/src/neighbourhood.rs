//! Which nodes this one talks to as a matter of routine: in a large cluster, about 2√N of them.
//!
//! Nodes are laid out in order on a square grid, the same shape that the dataflow relays over, and
//! a node's neighbours are its row and its column. In a small cluster everyone is a neighbour.

use tidewater_ledger::NodeId;

use crate::context::Context;

/// Up to this size, a relay would save too few packets to be worth its hop.
const MAX_SMALL_CLUSTER: usize = 32;

pub(crate) struct Neighbourhood {
    nodes: Vec<NodeId>,
    columns: usize,
    us: NodeId,
}

impl Neighbourhood {
    pub fn of(cx: &Context) -> Neighbourhood {
        Neighbourhood::new(cx.state().membership().nodes().collect(), cx.node())
    }

    fn new(nodes: Vec<NodeId>, us: NodeId) -> Neighbourhood {
        let count = nodes.len().max(1);
        let columns = if count <= MAX_SMALL_CLUSTER { count } else { (count - 1).isqrt() + 1 };
        Neighbourhood { nodes, columns, us }
    }

    pub fn has_relays(&self) -> bool {
        self.columns < self.nodes.len()
    }

    /// Our row and our column, without ourselves.
    pub fn neighbours(&self) -> Vec<NodeId> {
        let column = self.nodes.iter().skip(self.column_of(self.us)).step_by(self.columns);
        self.row().iter().chain(column).copied().filter(|&node| node != self.us).collect()
    }

    /// The node in our row that is to carry messages to `leader`: the one in the leader's column,
    /// or else the next that the leader can reach. `reachable` is sorted.
    pub fn relay_to(&self, leader: NodeId, reachable: &[NodeId]) -> NodeId {
        let row = self.row();
        let mut candidates = row.iter().cycle().skip(self.column_of(leader)).take(row.len());
        let relay = candidates.find(|node| reachable.binary_search(node).is_ok());
        relay.copied().filter(|_| self.has_relays()).unwrap_or(leader)
    }

    fn place_of(&self, node: NodeId) -> usize {
        self.nodes.partition_point(|&other| other < node)
    }

    fn column_of(&self, node: NodeId) -> usize {
        self.place_of(node) % self.columns
    }

    fn row(&self) -> &[NodeId] {
        self.nodes.chunks(self.columns).nth(self.place_of(self.us) / self.columns).unwrap_or(&[])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_leader_hears_from_one_live_relay_a_row_whichever_nodes_are_down() {
        let nodes: Vec<NodeId> = (0..1000).map(NodeId).collect();
        for every in [1, 2, 3, 7] {
            let up: Vec<NodeId> = nodes.iter().copied().step_by(every).collect();
            let (leader, mut relays) = (up[up.len() / 3], BTreeSet::new());
            for &node in &up {
                let neighbourhood = Neighbourhood::new(nodes.clone(), node);
                let (relay, near) =
                    (neighbourhood.relay_to(leader, &up), neighbourhood.neighbours());
                assert!(near.len() <= 62 && (relay == node || near.contains(&relay)));
                relays.insert(relay);
            }
            assert!(relays.len() <= 32 && relays.iter().all(|relay| up.contains(relay)));
        }
    }
}
