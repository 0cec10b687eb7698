//! Decides which peers are heard, and which connections open.
//!
//! Every hello and every message from another node passes through the [`PeerGate`], and so does every
//! message that goes out. The rest of the ledger therefore sees only peers of its own cluster and history.

use std::time::Duration;

use crate::config::planted;
use crate::contested_change::ContestedChange;
use crate::membership::{Applied, Standing};
use crate::message::{Body, RejoinMessage, Stamp};
use crate::raft::GONE_BACK;
use crate::rejoin::{Context, Handshakes, Rejoin};
use crate::{ClusterId, Config, Effect, Hello, MAX_NODES, Message, NewConnection, NodeId, State};

pub(crate) struct PeerGate {
    config: Config,
    handshakes: Handshakes,
    contested_change: ContestedChange,
}

impl PeerGate {
    /// `run` is the random number that this process drew at its start.
    pub fn new(config: &Config, run: u64) -> Self {
        let (handshakes, contested_change) = (Handshakes::new(run), ContestedChange::new(config));
        Self { config: config.clone(), handshakes, contested_change }
    }

    pub fn is_peer(&self, node: NodeId) -> bool {
        node.0 < MAX_NODES && node != self.config.node
    }

    /// What `sender` is to a node of the cluster `ours`, if it says that it has `applied` so much of
    /// the log of `theirs`.
    pub fn standing_of(
        &self,
        (sender, theirs, applied): (NodeId, Option<ClusterId>, Applied),
        ours: Option<ClusterId>,
        state: &State,
    ) -> Standing {
        let missed = state.members().change_missed_by(applied);
        match Standing::of((sender, theirs, missed), (ours, state.membership())) {
            _ if self.config.removed.contains(&sender) => Standing::Removed,
            Standing::Foreign if planted!(self.config, BelieveOtherClusters) => Standing::Member,
            Standing::Removed if planted!(self.config, BelieveRemovedNodes) => Standing::Member,
            standing => standing,
        }
    }

    pub fn last_stamp_from(&self, peer: NodeId) -> Option<Stamp> {
        self.handshakes.last_stamp_from(peer)
    }

    /// Notes that nothing is listening at a peer's address.
    pub fn refused(&mut self, peer: NodeId) {
        self.handshakes.refused(peer);
    }

    /// See [`Ledger::connected`](crate::Ledger::connected).
    pub fn connected(
        &mut self,
        connection: NewConnection,
        hello: &Hello,
        rejoin: &mut Rejoin,
        context: &mut Context,
    ) {
        let (peer, leads) = (connection.peer, self.leads_others(context));
        let standing =
            self.standing_of((peer, hello.cluster, hello.applied), rejoin.cluster(), context.state);
        if standing != Standing::Removed && self.is_exposed_by(peer, hello, context) {
            return;
        }
        let is_put_off = self.puts_off(standing, hello.applied, context);
        self.contested_change.note_hello(connection, hello, is_put_off);
        if is_put_off {
            return;
        }
        if standing == Standing::Foreign && hello.cluster.is_some() {
            rejoin.meet_foreigner(peer, context);
        }
        if !standing.is_believed() || rejoin.hear_hello(peer, hello, context) {
            self.handshakes.connected(connection, leads, context.now, context.out);
        }
    }

    /// See [`Ledger::hear_relayed_hello`](crate::Ledger::hear_relayed_hello).
    pub fn hear_relayed_hello(
        &mut self,
        peer: NodeId,
        hello: &Hello,
        rejoin: &mut Rejoin,
        context: &mut Context,
    ) -> bool {
        let standing =
            self.standing_of((peer, hello.cluster, hello.applied), rejoin.cluster(), context.state);
        if !self.is_peer(peer)
            || !standing.is_believed()
            || self.is_exposed_by(peer, hello, context)
            || self.puts_off(standing, hello.applied, context)
        {
            return false;
        }
        self.handshakes.begin_stamping(peer);
        rejoin.hear_hello(peer, hello, context)
    }

    /// Returns the body of a message, and how much its sender had applied, if it is for the rest of
    /// the ledger. Any other is answered or dropped here.
    pub fn admit(
        &mut self,
        from: NodeId,
        message: Message,
        rejoin: &mut Rejoin,
        context: &mut Context,
    ) -> Option<(Applied, Body)> {
        let Message { cluster, applied, stamp, body, .. } = message;
        if !self.is_peer(from) {
            return None;
        }
        let standing = self.standing_of((from, cluster, applied), rejoin.cluster(), context.state);
        if self.puts_off(standing, applied, context) {
            return None;
        }
        if standing != Standing::Removed {
            self.handshakes.hear(from, stamp, standing.is_believed());
        }
        if self.intercepts((from, cluster, applied), standing, &body, context) {
            return None;
        }
        let has_cluster = context.out.cluster.is_some();
        let ids = self.config.nodes.max(context.state.membership().ids());
        if (!has_cluster || from.0 >= ids) && !matches!(body, Body::Rejoin(_)) {
            rejoin.probe_soon(from, context.now);
        }
        if standing == Standing::Foreign && cluster.is_some() && has_cluster {
            rejoin.meet_foreigner(from, context);
        }
        // A probe under a removed id gets this far, and may be from any cluster.
        if standing.is_believed() {
            context.consensus.note_history(applied);
        }
        if let Body::Rejoin(message) = body {
            rejoin.receive(from, cluster, message, context);
            return None;
        }
        (standing != Standing::Foreign && has_cluster).then_some((applied, body))
    }

    /// Deals with pings, and with senders that are only to be told why they are not heard. Returns
    /// whether the message goes no further.
    fn intercepts(
        &mut self,
        (from, cluster, applied): (NodeId, Option<ClusterId>, Applied),
        standing: Standing,
        body: &Body,
        Context { state, out, .. }: &mut Context,
    ) -> bool {
        match (standing, body) {
            // It may have lost its disk since, and the reply tells it.
            (Standing::Removed, Body::Rejoin(RejoinMessage::Probe { .. }))
                if cluster != out.cluster =>
            {
                return false;
            }
            (Standing::Removed, Body::Rejoin(RejoinMessage::Removed)) => {}
            (Standing::Removed, _) => out.send(from, RejoinMessage::Removed),
            (_, &Body::Ping(ping)) => out.send(from, Body::Pong(ping)),
            (_, Body::Pong(_)) if !standing.is_believed() => {}
            (_, &Body::Pong(ping)) => self.handshakes.hear_pong(from, ping, out),
            (Standing::Forked(change), _) => out.send(from, RejoinMessage::MissedChange(change)),
            // A relay vouches for those whose messages it carries, so it must know whom to doubt.
            (_, Body::Relay(message))
                if message.is_second_hand() && applied.membership < state.membership().version => {}
            _ => return false,
        }
        true
    }

    /// Tries again the hellos that were put off. It comes first in each poll.
    pub fn retry_hellos(&mut self, rejoin: &mut Rejoin, context: &mut Context) {
        for (connection, hello) in self.contested_change.take_hellos() {
            self.connected(connection, &hello, rejoin, context);
        }
    }

    pub fn on_heartbeat(&mut self, rejoin: &mut Rejoin, context: &mut Context) {
        if let Some(peer) = rejoin.due_to_ping(context) {
            self.handshakes.ping(peer, context.now, context.out);
        }
        self.handshakes.on_heartbeat(context.now, context.out);
    }

    /// Opens the connections that are due, and stamps or withholds the messages that are going out.
    /// It comes last in each poll.
    pub fn send_off(&mut self, context: &mut Context) {
        let leads = self.leads_others(context);
        let Context { now, state, consensus, out, .. } = context;
        if self.handshakes.advance(leads, state.membership(), &self.config, *now, out) {
            consensus.doubt_own_entries();
        }
        if self.contested_change.is_cut_off(*now) {
            out.effects.retain(|effect| !matches!(effect, Effect::Send { .. }));
        }
        for effect in &mut out.effects {
            if let Effect::Send { to, message, .. } = effect {
                message.stamp = self.handshakes.stamp(*to, *now);
            }
        }
    }

    pub fn wake_at(&self) -> Duration {
        self.handshakes.waits_until(&self.config).unwrap_or(Duration::MAX)
    }

    /// Quarantines this node if `peer` has heard something from it that it has forgotten.
    fn is_exposed_by(&self, peer: NodeId, hello: &Hello, context: &mut Context) -> bool {
        let is_exposed = hello.heard.is_some_and(|it| self.handshakes.has_forgotten(peer, it));
        if is_exposed {
            context.out.quarantine(GONE_BACK);
        }
        is_exposed
    }

    fn puts_off(&mut self, standing: Standing, applied: Applied, context: &Context) -> bool {
        let Context { now, state, consensus, .. } = context;
        standing.is_believed()
            && !consensus.is_yielding()
            && self.contested_change.puts_off(applied, (state, consensus.held()), *now)
    }

    /// Whether this node leads, and will soon leave office unless it hears from others.
    fn leads_others(&self, context: &Context) -> bool {
        let alone = [self.config.node].into_iter().collect();
        context.consensus.leader(context.now) == Some(self.config.node)
            && !context.state.membership().is_quorum(&alone)
    }
}
