//! What a node asks of whoever drives it.

use tidewater_dataflow::{Engine, Setup};
use tidewater_ledger::{Announcement, DiskId, DiskRequest, NodeId, Ticket, Urgency};

use super::{EngineHandle, Task};
use crate::protocol::{Failure, Message, Reply, Timing};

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
    Engine(Option<EngineHandle>),
    /// The node cannot go on: print this line and exit.
    Stop(String),
    /// Let this connection carry messages and records, in both directions.
    Open(tidewater_ledger::NewConnection),
    /// This node has left office. Drop every message so far that still waits for a connection.
    DropQueued,
    /// Stop, and [keep the disk's contents](tidewater_ledger::Effect::Quarantine) for the operator.
    Quarantine(String),
}
