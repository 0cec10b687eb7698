//! What a node asks of whoever drives it.

use std::fmt;
use std::sync::Arc;

use tidewater_dataflow::{Engine, Setup};
use tidewater_ledger::{DiskId, DiskRequest, NodeId, Ticket, Urgency};
use tidewater_progress::{Generation, Seat};

use crate::{Announcement, Failure, Message, Reply, Task, Timing};

/// Builds this node's engine for a generation. The driver does it, since it runs the engine and
/// so chooses how to be woken. When the engine has completed an epoch, it calls
/// [`Node::poll`](crate::Node::poll).
pub type BuildEngine = Box<dyn FnMut(Setup) -> Result<Engine, String> + Send>;

/// Something for the driver to do.
#[derive(Debug)]
pub enum Effect {
    /// Send a message to another node. It may be lost, repeated or reordered.
    Send {
        /// Never this node itself.
        to: NodeId,
        /// For that node's [`Node::receive`](crate::Node::receive).
        message: Message,
        /// Bulk traffic should yield to urgent traffic.
        urgency: Urgency,
    },
    /// Use the disk, then call [`Node::disk_done`](crate::Node::disk_done).
    Disk {
        /// Names the request in its answer.
        id: DiskId,
        /// What to read, write or delete.
        request: DiskRequest,
    },
    /// Run this on another thread, then call [`Node::task_done`](crate::Node::task_done).
    Run(Task),
    /// The one answer to a client's request.
    Answer {
        /// As returned when the request was made.
        ticket: Ticket,
        /// How it ended.
        result: Result<Reply, Failure>,
    },
    /// An epoch is final. These come in order, and skip only epochs that are past retention.
    Announce {
        /// What to tell clients.
        announcement: Announcement,
        /// Absent if this process did not see the epoch close.
        timing: Option<Timing>,
    },
    /// Run this engine from now on, or none. Drop the old one off the control thread.
    Seat(Option<Seated>),
    /// The node cannot go on: print this line and exit.
    Stop(String),
}

/// This node's engine, and where the other seats of its generation are.
///
/// Dataflow packets go straight between the transport and the engine, never through the
/// [`Node`](crate::Node). The engine ignores other generations, and resends what is dropped.
#[derive(Clone)]
pub struct Seated {
    /// This node's share of the generation.
    pub engine: Arc<Engine>,
    /// The generation that it belongs to.
    pub generation: Generation,
    /// The node in each seat.
    pub nodes: Arc<[NodeId]>,
}

impl Seated {
    /// The seat that `node` holds in this generation, if any.
    pub fn seat_of(&self, node: NodeId) -> Option<Seat> {
        let seat = self.nodes.iter().position(|&seated| seated == node)?;
        Some(Seat(seat as u32))
    }

    /// The node that holds `seat`.
    pub fn node_of(&self, seat: Seat) -> NodeId {
        self.nodes[seat.0 as usize]
    }
}

impl fmt::Debug for Seated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} on {:?}", self.generation, self.nodes)
    }
}
