//! What the driver is handed to run a generation.

use std::fmt;
use std::sync::Arc;

use tidewater_dataflow::Engine;
use tidewater_ledger::NodeId;
use tidewater_progress::{Generation, Rank};

/// This node's engine, and where the other members of its generation are.
///
/// Dataflow packets go straight between the transport and the engine, never through the
/// [`Node`](crate::Node). The engine ignores other generations, and resends what is dropped.
#[derive(Clone)]
pub struct EngineHandle {
    /// This node's share of the generation.
    pub engine: Arc<Engine>,
    /// The generation that it belongs to.
    pub generation: Generation,
    /// The members, by rank.
    pub nodes: Arc<[NodeId]>,
}

impl EngineHandle {
    /// The rank of `node` in this generation, if any.
    pub fn rank_of(&self, node: NodeId) -> Option<Rank> {
        let rank = self.nodes.iter().position(|&member| member == node)?;
        Some(Rank(rank as u32))
    }

    /// The node that has `rank`.
    pub fn node_of(&self, rank: Rank) -> NodeId {
        self.nodes[rank.index()]
    }
}

impl fmt::Debug for EngineHandle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} on {:?}", self.generation, self.nodes)
    }
}
