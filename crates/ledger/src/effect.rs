//! Everything that the ledger wants done in the outside world.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::message::Body;
use crate::relay::Relays;
use crate::{
    ClusterId, Config, DiskId, DiskRequest, Fact, Failure, Message, NodeId, Reply, Task, Ticket,
};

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
    /// Use the disk, then call [`Ledger::disk_done`](crate::Ledger::disk_done).
    Disk {
        /// To pass back with the result.
        id: DiskId,
        /// What to do.
        request: DiskRequest,
    },
    /// Run this on another thread, then call [`Ledger::task_done`](crate::Ledger::task_done).
    Run(Task),
    /// A request has ended. This follows any facts that the request caused.
    Answer {
        /// Which request.
        ticket: Ticket,
        /// How it ended.
        result: Result<Reply, Failure>,
    },
    /// The state has changed. Facts come in the ledger's order.
    Fact(Fact),
    /// This node cannot safely go on. Show the line to the operator and exit.
    Stop(String),
}

/// Whether anyone is waiting for a piece of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Urgency {
    /// On the way to an acknowledgement or a close.
    Urgent,
    /// Checkpoints, snapshots and repair.
    Bulk,
}

/// Gathers effects until the next poll.
pub(crate) struct Outbox {
    pub node: NodeId,
    /// Stamped on every message.
    pub cluster: Option<ClusterId>,
    pub effects: Vec<Effect>,
    /// Messages to this node, so that its own disk is a holder like any other.
    pub loopback: VecDeque<Body>,
    pub relays: Relays,
    disk_requests: u64,
}

impl Outbox {
    pub fn new(config: &Config) -> Self {
        let (node, relays) = (config.node, Relays::new(config.relay_from));
        let (effects, loopback) = Default::default();
        Self { node, cluster: None, effects, loopback, relays, disk_requests: 0 }
    }

    pub fn send(&mut self, to: NodeId, body: impl Into<Body>) {
        self.send_as(Urgency::Urgent, to, body);
    }

    pub fn send_as(&mut self, urgency: Urgency, to: NodeId, body: impl Into<Body>) {
        if to == self.node {
            self.loopback.push_back(body.into());
        } else {
            let message = Message { cluster: self.cluster, body: body.into() };
            self.effects.push(Effect::Send { to, message, urgency });
        }
    }

    pub fn disk(&mut self, request: DiskRequest) -> DiskId {
        self.disk_requests += 1;
        let id = DiskId(self.disk_requests);
        self.effects.push(Effect::Disk { id, request });
        id
    }

    pub fn run(&mut self, task: Task) {
        self.effects.push(Effect::Run(task));
    }

    pub fn answer(&mut self, ticket: Ticket, result: Result<Reply, Failure>) {
        self.effects.push(Effect::Answer { ticket, result });
    }

    pub fn fail(&mut self, tickets: impl IntoIterator<Item = Ticket>, failure: &Failure) {
        for ticket in tickets {
            self.answer(ticket, Err(failure.clone()));
        }
    }

    pub fn stop(&mut self, reason: impl Into<String>) {
        self.effects.push(Effect::Stop(reason.into()));
    }
}
