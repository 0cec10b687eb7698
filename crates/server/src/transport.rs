//! Messages between nodes, over one TCP connection for each pair.
//!
//! The transport promises little, because everything above it resends: a message arrives whole,
//! from the peer that it claims to be from, or not at all. It is dropped if its connection cannot be
//! made, breaks, or has too much queued. Sending never blocks.

mod connect;
mod continuity;
mod frame;
#[cfg(test)]
mod fuzz;
mod handshake;
mod keeper;
mod link;
mod recall;
#[cfg(test)]
mod resumed;
#[cfg(test)]
mod tests;
mod throttle;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger::{NodeId, Testimony};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::{debug, warn};

pub(crate) use self::connect::Identity;
use self::continuity::Continuity;
use self::keeper::Keeper;
use self::link::Link;
use crate::capacity::{Capacity, Holder};
use crate::config::MAX_NODES;
use crate::lane::Lane;
use crate::metrics::Traffic;
use crate::os::ConnectionLimits;
use crate::{Address, os};

/// Up to here, every pair stays connected, so that no message ever waits for a handshake. Beyond
/// it a node talks to few of the others, and keeping the rest alive would be most of its work.
const FULL_MESH_NODES: usize = tidewater_ledger::Config::MESH_UP_TO as usize;
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

/// Where messages from peers go. It is called on the transport's threads, and must not block.
pub(crate) trait Inbox: Send + Sync + 'static {
    /// An error means that the message made no sense, and drops the connection.
    fn receive(&self, from: NodeId, lane: Lane, message: Bytes) -> io::Result<()>;

    /// The peer's machine has said that nothing is listening on its port.
    fn refused(&self, _peer: NodeId) {}

    /// Comes before any message on a new connection.
    fn testified(&self, _testimony: Testimony) {}

    /// The peer has shown that this process has [gone back in time](recall). No connection will
    /// be opened again.
    fn gone_back(&self, peer: NodeId);
}

/// One node's connections to all the others.
pub(crate) struct Transport {
    identity: Identity,
    addresses: Vec<Address>,
    /// How many nodes every configuration lists. The others' addresses may be unknown to some.
    initial_nodes: u32,
    /// One for every possible id, since a node that is not listed may call.
    links: Vec<Link>,
    traffic: Traffic,
    pace: Pace,
    /// Raised when a peer is reached after failures.
    peer_returned: Notify,
    has_gone_back: AtomicBool,
    continuity: Continuity,
    times_deposed: AtomicU64,
    testimony: Mutex<Testimony>,
}

impl Transport {
    /// `addresses` has an entry for every node, this one included.
    pub(crate) fn new(identity: Identity, addresses: Vec<Address>, traffic: Traffic) -> Transport {
        let links = (0..MAX_NODES).map(|_| Link::default()).collect();
        let (pace, peer_returned) = (Pace::for_nodes(addresses.len()), Notify::new());
        let (initial_nodes, has_gone_back) = (addresses.len() as u32, AtomicBool::new(false));
        let peers = (0..initial_nodes).map(NodeId).filter(|&peer| peer != identity.node);
        Transport {
            continuity: Continuity::new(peers.collect()),
            times_deposed: AtomicU64::new(0),
            testimony: Mutex::default(),
            identity,
            addresses,
            initial_nodes,
            links,
            traffic,
            pace,
            peer_returned,
            has_gone_back,
        }
    }

    /// Says that the nodes from this id on were added later.
    pub(crate) fn with_initial_nodes(self, initial_nodes: u32) -> Transport {
        Transport { initial_nodes, ..self }
    }

    /// A node that was added later stays connected to all, since they may be unable to call it.
    fn pace_with(&self, peer: NodeId) -> Pace {
        let can_both_call = peer.max(self.identity.node).0 < self.initial_nodes;
        Pace { close_idle_after: self.pace.close_idle_after.filter(|_| can_both_call), ..self.pace }
    }

    /// Queues a message, so that it can share a packet with others. Call [`Transport::flush`] next.
    pub(crate) fn queue(&self, to: NodeId, lane: Lane, message: Bytes) {
        let len = message.len();
        match self.links.get(to.0 as usize).is_some_and(|link| link.queue(lane, message)) {
            true => self.traffic.sent(lane, len),
            false => self.traffic.dropped(lane),
        }
    }

    /// Sends what is queued for a peer.
    pub(crate) fn flush(&self, to: NodeId) {
        if let Some(link) = self.links.get(to.0 as usize) {
            link.flush();
        }
    }

    pub(crate) fn send(&self, to: NodeId, lane: Lane, message: Bytes) {
        self.queue(to, lane, message);
        self.flush(to);
    }

    /// Sets what each new connection begins by saying.
    pub(crate) fn testify(&self, testimony: Testimony) {
        *self.testimony.lock() = testimony;
    }

    /// Must be called before a leader's messages are queued. See [`continuity`].
    pub(crate) fn take_office(&self) {
        self.continuity.set_leads(true);
    }

    /// If this node was leading, drops all that waits for a connection. Must be called after the
    /// leader's last message is queued.
    pub(crate) fn leave_office(&self) {
        if self.continuity.leads() {
            self.times_deposed.fetch_add(1, SeqCst);
            self.links.iter().for_each(Link::drop_waiting);
            self.continuity.set_leads(false);
        }
    }

    /// Lets another thread tell that a message in its hands has been overtaken by that.
    pub(crate) fn times_deposed(&self) -> u64 {
        self.times_deposed.load(SeqCst)
    }

    pub(crate) fn connected_peers(&self) -> u64 {
        self.links.iter().filter(|link| link.is_up()).count() as u64
    }

    /// Makes and takes connections, for as long as the runtime lives.
    pub(crate) async fn run(self: Arc<Self>, listener: TcpListener, inbox: Arc<dyn Inbox>) {
        let spawn = |peer| Keeper::spawn(self.clone(), inbox.clone(), peer);
        let is_peer = |peer: &NodeId| *peer != self.identity.node && (peer.0 as usize) < MAX_NODES;
        let listed = (0..self.addresses.len() as u32).map(NodeId).filter(is_peer);
        let mut keepers: HashMap<_, _> = listed.map(|peer| (peer, spawn(peer))).collect();
        let (mut handshakes, mut complain_at) = (JoinSet::new(), Instant::now());
        let most_handshakes = ConnectionLimits::of_this_process().peer_handshakes;
        let places = Capacity::new(most_handshakes, Duration::ZERO);
        loop {
            let may_accept = handshakes.len() < most_handshakes + ConnectionLimits::CLOSING;
            tokio::select! {
                (socket, address) = os::accept(&listener), if may_accept => {
                    // Anyone can call, so a new caller evicts one that has yet to prove itself.
                    let (transport, caller) = (self.clone(), Holder::at(address.ip()));
                    let Some(place) = places.take(&caller, 1) else { continue };
                    handshakes.spawn(async move {
                        let outcome = caller.unless_evicted(transport.identity.accept(socket)).await;
                        drop(place);
                        (address, outcome.unwrap_or_else(|| Err(io::Error::other("evicted"))))
                    });
                }
                Some(Ok((address, outcome))) = handshakes.join_next() => match outcome {
                    Ok((peer, connection)) if is_peer(&peer) => {
                        // If the keeper is busy, the peer will call again.
                        keepers.entry(peer).or_insert_with(|| spawn(peer)).try_send(connection).ok();
                    }
                    Err(error) if is_refusal(&error) && complain_at <= Instant::now() => {
                        complain_at = Instant::now() + COMPLAIN_EVERY;
                        warn!(%address, %error, "turned a peer away");
                    }
                    other => debug!(%address, error = ?other.err(), "a handshake failed"),
                }
            }
        }
    }
}

/// How eagerly connections are kept. Packets are dear, so a node with many peers spends fewer on each.
#[derive(Clone, Copy)]
struct Pace {
    ping_every: Duration,
    /// The longest wait between two attempts to reach a peer.
    longest_pause: Duration,
    /// If set, a connection is made only when there is a message for it, and closed when unused.
    close_idle_after: Option<Duration>,
}

impl Pace {
    fn for_nodes(nodes: usize) -> Pace {
        let per_node = |ms: u64, most| Duration::from_millis((ms * nodes as u64).clamp(250, most));
        Pace {
            ping_every: per_node(10, 2000),
            longest_pause: per_node(50, 6000),
            close_idle_after: (nodes > FULL_MESH_NODES).then_some(Duration::from_secs(60)),
        }
    }
}

fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}
