//! The one way out of the ledger: every part leaves its effects here.

use std::collections::VecDeque;

use crate::membership::Applied;
use crate::message::Body;
use crate::relay::Relays;
use crate::{
    ClusterId, Config, DiskId, DiskRequest, Effect, Failure, Grid, Membership, Message, NodeId,
    Reply, Task, Ticket, Urgency,
};

/// Gathers effects until the next poll.
pub(crate) struct Outbox {
    pub node: NodeId,
    /// Stamped on every message.
    pub cluster: Option<ClusterId>,
    /// So is this.
    pub applied: Applied,
    pub effects: Vec<Effect>,
    /// Messages to this node, so that its own disk is a holder like any other.
    pub loopback: VecDeque<Body>,
    pub relays: Relays,
    pub grid: Grid,
    disk_requests: u64,
}

impl Outbox {
    pub fn new(config: &Config, membership: &Membership) -> Self {
        let grid = Grid::new(membership.nodes(), config.mesh_up_to);
        let (node, relays) = (config.node, Relays::new(config.relay_from));
        let (applied, effects, loopback) = Default::default();
        Self { node, cluster: None, applied, effects, loopback, relays, grid, disk_requests: 0 }
    }

    pub fn send(&mut self, to: NodeId, body: impl Into<Body>) {
        self.send_as(Urgency::Urgent, to, body);
    }

    pub fn send_as(&mut self, urgency: Urgency, to: NodeId, body: impl Into<Body>) {
        if to == self.node {
            self.loopback.push_back(body.into());
        } else {
            let message =
                Message { cluster: self.cluster, applied: self.applied, body: body.into() };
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

    pub fn quarantine(&mut self, reason: &str) {
        self.effects.push(Effect::Quarantine(reason.to_owned()));
    }

    pub fn stop(&mut self, reason: impl Into<String>) {
        self.effects.push(Effect::Stop(reason.into()));
    }
}
