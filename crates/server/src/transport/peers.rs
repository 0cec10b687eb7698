//! One node's ways to all the others, as senders see them, and where what arrives goes.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::{Hello, Label, NodeId, Outdated};
use tidewater_trace::{Event, Kind, Recorder};
use tokio::sync::{Notify, oneshot};

use super::connect::Identity;
use super::encoder::Encoder;
use super::peer::Peer;
use super::silence::Silence;
use super::window::Senders;
use crate::Address;
use crate::config::MAX_NODES;
use crate::metrics::Traffic;
use crate::timings::IDLE_CONNECTION;
use tidewater_cluster::Lane;

/// Where messages from peers go. It is called on the transport's threads, and must not block.
pub(crate) trait Inbox: Send + Sync + 'static {
    /// An error means that the message made no sense, and drops the connection.
    fn receive(&self, from: NodeId, lane: Lane, message: Bytes) -> io::Result<()>;

    /// A long bulk message is still on its way, and begins so.
    fn arriving(&self, _from: NodeId, _start: &[u8]) {}

    /// Bytes are crossing the link to the peer, but only after long in its queues.
    fn backed_up(&self, _peer: NodeId) {}

    /// The peer's machine has said that nothing is listening on its port.
    fn refused(&self, _peer: NodeId) {}

    /// A peer has shown that this build cannot read what the cluster now sends.
    fn outdated(&self, _why: Outdated) {}

    /// Asks for the first thing to send on a new connection.
    fn hello(&self, peer: NodeId) -> oneshot::Receiver<Hello>;

    /// Hands over the peer's hello. The answer comes if and when that connection may open.
    fn connected(
        &self,
        peer: NodeId,
        hello: Hello,
        follows_a_failure: bool,
    ) -> oneshot::Receiver<()>;
}

/// One node's connections to all the others.
pub(crate) struct Transport {
    pub(super) identity: Identity,
    pub(super) addresses: Vec<Address>,
    /// How many nodes every configuration lists. The others' addresses may be unknown to some.
    pub(super) initial_nodes: u32,
    /// One for every possible id, since a node that is not listed may call.
    pub(super) peers: Vec<Peer>,
    pub(super) senders: [Senders; Lane::ALL.len()],
    pub(super) silence: Silence,
    pub(crate) encoder: Encoder,
    pub(crate) traffic: Traffic,
    pub(crate) recorder: Recorder,
    pub(super) upkeep: Upkeep,
    /// Raised when a peer is reached after failures.
    pub(super) peer_returned: Notify,
    pub(super) times_deposed: AtomicU64,
}

impl Transport {
    /// `addresses` has an entry for every node, this one included.
    pub(crate) fn new(identity: Identity, addresses: Vec<Address>, traffic: Traffic) -> Transport {
        let peers = Vec::from_iter((0..MAX_NODES).map(|_| Peer::default()));
        // No attempt to reach these would ever fail, and so drop what waits for them.
        peers.iter().skip(addresses.len()).for_each(Peer::give_up);
        let (upkeep, peer_returned) = (Upkeep::for_nodes(addresses.len()), Notify::new());
        let senders = Senders::of_each_lane(addresses.len() as u32);
        Transport {
            initial_nodes: addresses.len() as u32,
            times_deposed: AtomicU64::new(0),
            identity,
            addresses,
            peers,
            senders,
            silence: Silence::new(upkeep.ping_every),
            encoder: Encoder::default(),
            traffic,
            recorder: Recorder::default(),
            upkeep,
            peer_returned,
        }
    }

    /// Says that the nodes from this id on were added later.
    pub(crate) fn with_initial_nodes(self, initial_nodes: u32) -> Transport {
        Transport { initial_nodes, ..self }
    }

    /// Has every message added to this trace.
    pub(crate) fn with_recorder(mut self, recorder: Recorder) -> Transport {
        for (id, peer) in (0..).zip(&mut self.peers) {
            peer.traced_as = Some((id, recorder.clone()));
        }
        Transport { recorder, ..self }
    }

    /// A node that was added later stays connected to all, since they may be unable to call it.
    pub(super) fn upkeep_for(&self, peer: NodeId) -> Upkeep {
        let can_both_call = peer.max(self.identity.node).0 < self.initial_nodes;
        Upkeep {
            close_idle_after: self.upkeep.close_idle_after.filter(|_| can_both_call),
            ..self.upkeep
        }
    }

    #[cfg(test)]
    pub(super) fn queue(&self, to: NodeId, lane: Lane, message: Bytes) {
        self.queue_parts(to, lane, [message, Bytes::new()], ("test", 0));
    }

    /// Queues a message that is in two parts, so that it can share a packet with others. Call
    /// [`Transport::flush`] next.
    pub(crate) fn queue_parts(&self, to: NodeId, lane: Lane, message: [Bytes; 2], label: Label) {
        let (len, senders) = (message[0].len() + message[1].len(), &self.senders[lane as usize]);
        let event = Event { index: label.1, ..self.recorder.begin(Kind::Sent, label.0) };
        let queued = self.peers.get(to.index()).and_then(|peer| peer.queue(lane, message, senders));
        let Some(serial) = queued else { return self.traffic.dropped(lane) };
        self.traffic.sent(lane, len);
        let (peer, lane, bytes) = (to.0.into(), lane as u64, len as u64);
        self.recorder.add(Event { peer, lane, serial, bytes, ..event });
    }

    /// Sends what is queued for a peer.
    pub(crate) fn flush(&self, to: NodeId) {
        if let Some(peer) = self.peers.get(to.0 as usize) {
            peer.flush();
        }
    }

    #[cfg(test)]
    pub(super) fn send(&self, to: NodeId, lane: Lane, message: Bytes) {
        self.queue(to, lane, message);
        self.flush(to);
    }

    /// Drops all that waits for a connection, because this node has left office.
    pub(crate) fn drop_queued(&self) {
        self.times_deposed.fetch_add(1, SeqCst);
        self.peers.iter().for_each(Peer::drop_waiting);
    }

    /// Says which nodes have been removed. Little more is taken from those.
    pub(crate) fn note_removals(&self, has_left: impl Fn(NodeId) -> bool) {
        for (id, peer) in (0..).zip(&self.peers) {
            peer.has_left.store(has_left(NodeId(id)), Relaxed);
        }
    }

    /// From now on, no peer is let in that does not know this format.
    pub(crate) fn note_format(&self, format: u32) {
        self.identity.format.store(format, Relaxed);
    }

    /// Lets another thread tell that a message in its hands has been overtaken by that.
    pub(crate) fn times_deposed(&self) -> u64 {
        self.times_deposed.load(SeqCst)
    }

    /// For how long, in all, the median connection has had bytes that its congestion window held
    /// back. The network is this node's limit while that grows about as fast as time passes.
    pub(crate) fn time_limited_by_network(&self) -> Duration {
        let connected = self.peers[..self.addresses.len()].iter().filter_map(Peer::time_held_back);
        let mut times: Vec<_> = connected.collect();
        times.sort();
        times.get(times.len() / 2).copied().unwrap_or_default()
    }

    /// Each peer that was sent packets since the last call, with their number and how many were lost.
    pub(crate) fn take_packets(&self) -> impl Iterator<Item = (NodeId, (u64, u64))> {
        let counts = self.peers.iter().map(Peer::take_packets);
        (0..).map(NodeId).zip(counts).filter(|&(_, counts)| counts != (0, 0))
    }

    /// Whether a message for that peer would leave without waiting for a connection.
    pub(crate) fn is_up(&self, peer: NodeId) -> bool {
        self.peers.get(peer.index()).is_some_and(Peer::is_up)
    }

    pub(crate) fn connected_peers(&self) -> u64 {
        self.peers.iter().filter(|peer| peer.is_up()).count() as u64
    }
}

/// How eagerly connections are kept. Packets are dear, so a node with many peers spends fewer on each.
#[derive(Clone, Copy)]
pub(super) struct Upkeep {
    pub(super) ping_every: Duration,
    /// The longest wait between two attempts to reach a peer.
    pub(super) longest_pause: Duration,
    /// If set, a connection is made only when there is a message for it, and closed when unused.
    pub(super) close_idle_after: Option<Duration>,
}

impl Upkeep {
    pub(super) fn for_nodes(nodes: usize) -> Upkeep {
        let per_node = |ms: u64, most| Duration::from_millis((ms * nodes as u64).clamp(250, most));
        Upkeep {
            ping_every: per_node(10, 2000),
            longest_pause: per_node(50, 6000),
            // In a mesh no message waits for a handshake. Beyond it, keeping every connection alive would
            // be most of a node's work.
            close_idle_after: tidewater_ledger::Topology::of(nodes)
                .is_sparse()
                .then_some(IDLE_CONNECTION),
        }
    }
}
