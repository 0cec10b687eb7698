//! Messages between nodes, over one TCP connection for each pair.
//!
//! The transport promises little, because everything above it resends: a message arrives whole, from
//! the peer that it claims to be from, or not at all. It is dropped if its connection is down, breaks,
//! or has too much queued. Sending never blocks.

mod connect;
mod frame;
#[cfg(test)]
mod fuzz;
mod handshake;
mod link;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::NodeId;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};
use tracing::{debug, info, warn};

pub(crate) use self::connect::Identity;
pub(crate) use self::frame::Lane;
use self::link::{Connection, Link};
use crate::Address;
use crate::metrics::Traffic;

const REDIAL_AFTER: Duration = Duration::from_millis(100);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
const MAX_HANDSHAKES: usize = 256;

/// Where messages from peers go. It is called on the transport's threads, and must not block.
pub(crate) trait Inbox: Send + Sync + 'static {
    /// An error means that the message made no sense, and drops the connection.
    fn receive(&self, from: NodeId, lane: Lane, message: Bytes) -> io::Result<()>;
}

/// One node's connections to all the others.
pub(crate) struct Transport {
    identity: Identity,
    addresses: Vec<Address>,
    links: Vec<Link>,
    traffic: Traffic,
}

impl Transport {
    /// `addresses` has an entry for every node, this one included.
    pub(crate) fn new(identity: Identity, addresses: Vec<Address>, traffic: Traffic) -> Transport {
        let links = addresses.iter().map(|_| Link::default()).collect();
        Transport { identity, addresses, links, traffic }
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

    pub(crate) fn connected_peers(&self) -> u64 {
        self.links.iter().filter(|link| link.is_up()).count() as u64
    }

    /// Keeps a connection to every peer, for as long as the runtime lives.
    pub(crate) async fn run(self: Arc<Self>, listener: TcpListener, inbox: Arc<dyn Inbox>) {
        let mut diallers = Vec::new();
        for peer in (0..self.links.len() as u32).map(NodeId) {
            let (transport, inbox) = (self.clone(), inbox.clone());
            if peer < self.identity.node {
                let (accepted, connections) = mpsc::channel(1);
                diallers.push(accepted);
                tokio::spawn(transport.keep_accepted(peer, connections, inbox));
            } else if peer > self.identity.node {
                tokio::spawn(transport.keep_dialled(peer, inbox));
            }
        }
        self.accept(listener, diallers.into()).await;
    }

    async fn keep_dialled(self: Arc<Self>, peer: NodeId, inbox: Arc<dyn Inbox>) {
        let address = &self.addresses[peer.0 as usize];
        let mut complain_at = Instant::now();
        loop {
            match self.identity.dial(peer, address).await {
                Ok(connection) => {
                    let error = self.serve(peer, connection, &*inbox).await;
                    self.hang_up(peer, &error);
                }
                Err(error) if is_refusal(&error) && complain_at <= Instant::now() => {
                    complain_at = Instant::now() + COMPLAIN_EVERY;
                    warn!(peer = peer.0, %address, %error, "cannot talk to a peer");
                }
                Err(error) => debug!(peer = peer.0, %address, %error, "cannot reach a peer"),
            }
            sleep(REDIAL_AFTER).await;
        }
    }

    /// A peer dials again only when it has given up its last connection, so the newest one wins.
    async fn keep_accepted(
        self: Arc<Self>,
        peer: NodeId,
        mut connections: mpsc::Receiver<Connection>,
        inbox: Arc<dyn Inbox>,
    ) {
        let mut next = connections.recv().await;
        while let Some(connection) = next {
            next = tokio::select! {
                error = self.serve(peer, connection, &*inbox) => {
                    self.hang_up(peer, &error);
                    connections.recv().await
                }
                newer = connections.recv() => newer,
            };
        }
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, to: Arc<[mpsc::Sender<Connection>]>) {
        let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        let complain_at = Arc::new(parking_lot::Mutex::new(Instant::now()));
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            let (socket, address) = crate::listen::accept(&listener).await;
            let (transport, to, complain_at) = (self.clone(), to.clone(), complain_at.clone());
            tokio::spawn(async move {
                match transport.identity.accept(socket).await {
                    Ok((peer, connection)) => {
                        if let Some(keeper) = to.get(peer.0 as usize) {
                            keeper.send(connection).await.ok();
                        }
                    }
                    Err(error) if is_refusal(&error) && *complain_at.lock() <= Instant::now() => {
                        *complain_at.lock() = Instant::now() + COMPLAIN_EVERY;
                        warn!(%address, %error, "turned a peer away");
                    }
                    Err(error) => debug!(%address, %error, "a handshake failed"),
                }
                drop(permit);
            });
        }
    }

    async fn serve(&self, peer: NodeId, connection: Connection, inbox: &dyn Inbox) -> io::Error {
        let link = &self.links[peer.0 as usize];
        link.open(connection.writer).await;
        debug!(peer = peer.0, "connected");
        let deliver = |lane, message: Bytes| {
            self.traffic.received(lane, message.len());
            inbox.receive(peer, lane, message)
        };
        link.serve(connection.reader, self.ping_every(), deliver).await
    }

    fn hang_up(&self, peer: NodeId, error: &io::Error) {
        self.links[peer.0 as usize].close();
        self.traffic.disconnected();
        info!(peer = peer.0, %error, "lost a connection");
    }

    /// Packets are dear, so a node with many peers pings each less often.
    fn ping_every(&self) -> Duration {
        Duration::from_millis((10 * self.links.len() as u64).clamp(250, 2000))
    }
}

fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}
