//! The one way out of the ledger: every part leaves its effects here.

use std::collections::VecDeque;

use crate::blobs::{self, FragmentMessage};
use crate::format::OLDEST_FORMAT;
use crate::membership::Applied;
use crate::message::{Body, Envelope, RaftMessage};
use crate::node_set::NodeSet;
use crate::relay::Relays;
use crate::state::Storing;
use crate::{
    ClusterId, Config, DiskId, DiskRequest, Effect, Failure, Message, NodeId, Reply, State, Task,
    Ticket, Urgency,
};

/// Gathers effects until the next poll.
pub(crate) struct Outbox {
    node: NodeId,
    /// Goes with every message.
    pub cluster: Option<ClusterId>,
    /// So does this.
    pub applied: Applied,
    pub effects: Vec<Effect>,
    /// Messages to this node, so that its own disk is a holder like any other.
    pub loopback: VecDeque<Body>,
    pub relays: Relays,
    /// The cluster's format. No message of a later one may be sent, since some nodes could not read it.
    pub format: u32,
    disk_requests: u64,
}

impl Outbox {
    pub fn new(config: &Config, state: &State) -> Self {
        let (node, relays) = (config.node, Relays::new(config, state));
        let (applied, effects, loopback) = Default::default();
        Self {
            node,
            cluster: None,
            applied,
            effects,
            loopback,
            relays,
            format: OLDEST_FORMAT,
            disk_requests: 0,
        }
    }

    pub fn send(&mut self, to: NodeId, body: impl Into<Body>) {
        self.send_as(Urgency::Urgent, to, body);
    }

    pub fn send_as(&mut self, urgency: Urgency, to: NodeId, body: impl Into<Body>) {
        let body: Body = body.into();
        #[cfg(feature = "planted-bugs")]
        let body = match body {
            Body::Propose(commands) if self.format > crate::FORMAT => Body::Rehearsal(commands),
            body => body,
        };
        if to == self.node {
            self.loopback.push_back(body);
        } else {
            self.effects.push(Effect::Send { to, message: self.wrap(body), urgency });
        }
    }

    /// Sends a follower a question about entries or a snapshot of that `urgency`, which it must not overtake.
    pub fn ask_after(&mut self, urgency: Urgency, to: NodeId, question: RaftMessage) {
        let message = Message { is_question: true, ..self.wrap(question.into()) };
        self.effects.push(Effect::Send { to, message, urgency });
    }

    fn wrap(&self, body: Body) -> Message {
        let Self { cluster, applied, .. } = *self;
        Message { cluster, applied, stamp: None, body, is_question: false }
    }

    /// Sends many envelopes at once. Those for `responsive` nodes may go through relays.
    pub fn spread(&mut self, envelopes: Vec<(NodeId, Envelope)>, responsive: &NodeSet) {
        let sent = self.relays.spread(envelopes, responsive);
        self.send_all(sent);
    }

    /// Answers `origin` by the way that its envelope came.
    pub fn reply(&mut self, origin: NodeId, envelope: Envelope) {
        if let Some(direct) = self.relays.reply(origin, envelope) {
            self.send(origin, direct);
        }
    }

    pub fn send_all(&mut self, messages: Vec<(NodeId, Body)>) {
        messages.into_iter().for_each(|(to, body)| self.send(to, body));
    }

    pub fn disk(&mut self, request: DiskRequest) -> DiskId {
        self.disk_requests += 1;
        let id = DiskId(self.disk_requests);
        self.effects.push(Effect::Disk { id, request });
        id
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

impl blobs::Outputs for Outbox {
    fn send(&mut self, to: NodeId, message: FragmentMessage) {
        self.send_as(message.queue().unwrap_or(Urgency::Urgent), to, message);
    }

    fn spread(&mut self, messages: Vec<(NodeId, FragmentMessage)>, lively: &NodeSet) {
        let envelopes = messages.into_iter().map(|(to, message)| (to, Envelope::Fragment(message)));
        self.spread(envelopes.collect(), lively);
    }

    fn reply(&mut self, writer: NodeId, message: FragmentMessage) {
        self.reply(writer, Envelope::Fragment(message));
    }

    fn give_notice(&mut self, storing: Storing) {
        if let Some(leader) = self.relays.leader {
            self.send(leader, Body::Storing(storing));
        }
    }

    fn disk(&mut self, request: DiskRequest) -> DiskId {
        self.disk(request)
    }

    fn run(&mut self, task: Task) {
        self.effects.push(Effect::Run(task));
    }

    fn answer(&mut self, ticket: Ticket, result: Result<Reply, Failure>) {
        self.answer(ticket, result);
    }
}
