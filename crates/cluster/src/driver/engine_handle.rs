//! What the driver is handed to run a generation.

use std::fmt;
use std::sync::Arc;

use tidewater_dataflow::Engine;
use tidewater_ledger::NodeId;
use tidewater_progress::{Generation, Rank};

/// This node's engine, and where the other seats of its generation are.
///
/// Dataflow packets go straight between the transport and the engine, never through the
/// [`Node`](crate::Node). The engine ignores other generations, and resends what is dropped.
#[derive(Clone)]
pub struct EngineHandle {
    /// This node's share of the generation.
    pub engine: Arc<Engine>,
    /// The generation that it belongs to.
    pub generation: Generation,
    /// The node in each seat.
    pub nodes: Arc<[NodeId]>,
}

impl EngineHandle {
    /// The seat that `node` holds in this generation, if any.
    pub fn seat_of(&self, node: NodeId) -> Option<Rank> {
        let seat = self.nodes.iter().position(|&seated| seated == node)?;
        Some(Rank(seat as u32))
    }

    /// The node that holds `seat`.
    pub fn node_of(&self, seat: Rank) -> NodeId {
        self.nodes[seat.0 as usize]
    }
}

impl fmt::Debug for EngineHandle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} on {:?}", self.generation, self.nodes)
    }
}
