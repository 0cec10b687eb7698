//! Everything that the ledger wants done in the outside world.

use crate::{
    DiskId, DiskRequest, Failure, Message, NodeId, Reply, StateEvent, Task, Ticket, Urgency,
};

/// A connection that has been made, and carries nothing until it gets an [`Effect::Open`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewConnection {
    /// The node at its other end.
    pub peer: NodeId,
    /// The host's number for it, since a later one may take its place before it opens.
    pub serial: u64,
    /// Whether the last connection to that node, or attempt at one, ended other than by lying idle.
    pub follows_a_failure: bool,
}

/// Something for the ledger's host to do.
#[derive(Debug)]
pub enum Effect {
    /// Send a message to another node. It may be lost, repeated or overtaken.
    Send {
        /// The receiver, never this node.
        to: NodeId,
        /// What to pass to its [`Ledger::receive`](crate::Ledger::receive).
        message: Message,
        /// Whether it should yield to other traffic.
        urgency: Urgency,
    },
    /// Let this connection carry messages of every kind, in both directions.
    Open(NewConnection),
    /// This node has left office. Drop every message so far that still waits for a connection.
    DropQueued,
    /// Use the disk, then call [`Ledger::disk_done`](crate::Ledger::disk_done).
    Disk {
        /// To pass back with the result.
        id: DiskId,
        /// What to do.
        request: DiskRequest,
    },
    /// Run this on another thread, then call [`Ledger::task_done`](crate::Ledger::task_done).
    Run(Task),
    /// A request has ended. This follows any events that the request caused.
    Answer {
        /// Which request.
        ticket: Ticket,
        /// How it ended.
        result: Result<Reply, Failure>,
    },
    /// The state has changed. Events come in the ledger's order.
    Event(StateEvent),
    /// This node cannot safely go on. Show the line to the operator and exit.
    Stop(String),
    /// This node's log is not part of the cluster's history, for the reason given, and may hold the
    /// last copy of something. Carry out no later effect, and exit. Keep the log and the fragments for
    /// the operator, and next time start with the fragments alone.
    Quarantine(String),
}
