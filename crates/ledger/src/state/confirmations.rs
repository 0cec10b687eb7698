//! How far each node is known to have synced the log.
//!
//! Only committed entries are counted, and no node ever gives up one of those. So a log that ends
//! before its node's place here has gone back in time, and anyone with this state can tell it so.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::NodeId;
use crate::ids::Position;
use crate::node_set::NodeSet;

/// By node.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Confirmations(Vec<Position>);

impl Confirmations {
    pub fn of(&self, node: NodeId) -> Position {
        self.0.get(node.index()).copied().unwrap_or_default()
    }

    pub fn note(&mut self, through: Position, nodes: &NodeSet) {
        for node in nodes.iter().map(NodeId::index) {
            if self.0.len() <= node {
                self.0.resize(node + 1, Position::default());
            }
            self.0[node] = self.0[node].max(through);
        }
    }
}
