//! What the driver is handed to run a generation.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_dataflow::Engine;
use tidewater_ledger::NodeId;
use tidewater_progress::{Generation, Rank};

/// This node's engine, and where the other members of its generation are.
///
/// Dataflow packets go straight between the transport and the engine, never through the
/// [`Node`](crate::Node). The engine ignores other generations, and resends what is dropped.
///
/// A generation is made of particular runs of its nodes. So each packet ends with the number that its
/// sender drew when it started, and no process but the one that the ledger names is taken for a member:
/// not one with the same id in another cluster or history, where generations are numbered alike.
#[derive(Clone)]
pub struct EngineHandle {
    /// This node's share of the generation.
    pub engine: Arc<Engine>,
    /// The generation that it belongs to.
    pub generation: Generation,
    /// The members, by rank.
    pub nodes: Arc<[NodeId]>,
    /// The number that each of them drew, unless it had started again before this node joined.
    pub(crate) nonces: Arc<[Option<u64>]>,
}

impl EngineHandle {
    /// What to append to each of the engine's packets.
    pub fn trailer(&self) -> Bytes {
        let nonce = self.nonces[self.engine.setup().rank.index()];
        Bytes::copy_from_slice(&nonce.unwrap_or_default().to_le_bytes())
    }

    /// What to give the engine of a packet that has come from `node`, if that is a member.
    pub fn accept(&self, node: NodeId, mut packet: Bytes) -> Option<(Rank, Bytes)> {
        let rank = self.nodes.iter().position(|&member| member == node)?;
        let length = packet.strip_suffix(&self.nonces[rank]?.to_le_bytes())?.len();
        packet.truncate(length);
        Some((Rank(rank as u32), packet))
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
