//! Keeping one peer connected.
//!
//! Of each pair, only the node with the higher id makes the connection, so the two never race, and a
//! new node can join those that do not know its address. The other node *knocks*: it dials, greets
//! and hangs up, which makes the higher one dial back at once.

use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use tidewater_cluster::Lane;
use tidewater_ledger::NodeId;
use tidewater_trace::{Event, Kind};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};

use super::connect::Connection;
use super::frame::ping_frame;
use super::handshake::{is_refusal, swap_hellos};
use super::peer::Peer;
use super::peers::{Inbox, Transport};
use crate::security::random_bytes;
use crate::timings::{COMPLAIN_EVERY, CONNECT_TIMEOUT, SHORTEST_REDIAL_PAUSE};

pub(super) struct Connector {
    transport: Arc<Transport>,
    inbox: Arc<dyn Inbox>,
    /// The peer's.
    id: NodeId,
    /// How long to wait before the next attempt. It doubles with each.
    pause: Duration,
    complain_at: Instant,
    /// Whether the last connection, or attempt at one, ended other than by lying idle.
    has_failed: bool,
}

impl Connector {
    /// Returns where to send the connections that `peer` makes to this node.
    pub(super) fn spawn(
        transport: Arc<Transport>,
        inbox: Arc<dyn Inbox>,
        peer: NodeId,
    ) -> mpsc::Sender<Connection> {
        let (accepted, arrivals) = mpsc::channel(4);
        let (pause, complain_at) = (Duration::ZERO, Instant::now());
        let connector =
            Connector { transport, inbox, id: peer, pause, complain_at, has_failed: false };
        match peer < connector.transport.identity.node {
            true => tokio::spawn(connector.keep_dialling(arrivals)),
            false => tokio::spawn(connector.keep_accepting(arrivals)),
        };
        accepted
    }

    async fn keep_dialling(mut self, mut knocks: mpsc::Receiver<Connection>) {
        loop {
            tokio::select! {
                () = self.next_attempt() => {}
                Some(_) = knocks.recv() => {}
            }
            if let Some(connection) = self.dial().await {
                // Knocks that crossed our own call.
                let ignore_knocks = async { while knocks.recv().await.is_some() {} };
                tokio::select! {
                    () = self.serve(connection) => {}
                    () = ignore_knocks => return,
                }
            }
        }
    }

    /// The peer dials again only when it has given up its last connection, so the newest one wins.
    async fn keep_accepting(mut self, mut connections: mpsc::Receiver<Connection>) {
        let mut current = None;
        loop {
            current = tokio::select! {
                () = self.serve_or_knock(current) => None,
                Some(newer) = connections.recv() => Some(newer),
            };
        }
    }

    async fn serve_or_knock(&mut self, connection: Option<Connection>) {
        if let Some(connection) = connection {
            return self.serve(connection).await;
        }
        self.next_attempt().await;
        if self.dial().await.map(drop).is_some() {
            // The peer's call interrupts this wait.
            sleep(CONNECT_TIMEOUT).await;
            self.peer().give_up();
        }
    }

    /// Backs off, so that dead peers cost few packets. Any other peer coming back cuts the wait
    /// short, since that is how the healing of a partition shows.
    async fn next_attempt(&self) {
        let upkeep = self.transport.upkeep_for(self.id);
        let pause = self.pause.mul_f32(0.5 + f32::from(random_bytes::<1>()[0]) / 512.0);
        let news = self.transport.peer_returned.notified();
        sleep(pause.min(upkeep.ping_every)).await;
        if let Some(rest) = pause.checked_sub(upkeep.ping_every) {
            timeout(rest, news).await.ok();
        }
        if upkeep.close_idle_after.is_some() {
            self.peer().wanted.notified().await;
        }
    }

    async fn dial(&mut self) -> Option<Connection> {
        let Transport { identity, addresses, upkeep, .. } = &*self.transport;
        self.pause = (2 * self.pause).clamp(SHORTEST_REDIAL_PAUSE, upkeep.longest_pause);
        let (peer, address) = (self.id.0, addresses.get(self.id.0 as usize));
        match OptionFuture::from(address.map(|it| identity.dial(self.id, it, upkeep.ping_every)))
            .await
        {
            Some(Ok(connection)) => return Some(connection),
            Some(Err(error))
                if let Some(&why) = error.get_ref().and_then(|it| it.downcast_ref()) =>
            {
                self.inbox.outdated(why)
            }
            Some(Err(error)) if is_refusal(&error) && self.complain_at <= Instant::now() => {
                self.complain_at = Instant::now() + COMPLAIN_EVERY;
                warn!(peer, %error, "cannot talk to a peer");
            }
            Some(Err(error)) => {
                debug!(peer, %error, "cannot reach a peer");
                if error.kind() == io::ErrorKind::ConnectionRefused {
                    self.inbox.refused(self.id);
                }
            }
            None => {}
        }
        self.has_failed = true;
        self.peer().give_up();
        None
    }

    /// Swaps hellos, and waits for the ledger to open the connection. `None` if either fails.
    async fn clear(&self, connection: &mut Connection, follows_a_failure: bool) -> Option<()> {
        let ours = self.inbox.hello(self.id).await.ok()?;
        let swap = swap_hellos(&mut connection.reader, &mut connection.writer, &ours);
        let theirs = timeout(CONNECT_TIMEOUT, swap).await.ok()?.ok()?;
        let mut opened = self.inbox.connected(self.id, theirs, follows_a_failure);
        // The other end may be open already, and the ledger may take longer than it allows a silence.
        loop {
            if let Ok(word) = timeout(self.transport.upkeep.ping_every, &mut opened).await {
                return word.ok();
            }
            let ping = async {
                connection.writer.write_all(&ping_frame()).await?;
                connection.writer.flush().await
            };
            timeout(CONNECT_TIMEOUT, ping).await.ok()?.ok()?;
        }
    }

    /// Returns when the connection has broken, or is no longer needed.
    async fn serve(&mut self, mut connection: Connection) {
        // The connection that this one replaces may still be open.
        self.peer().reopen();
        let follows_a_failure = std::mem::replace(&mut self.has_failed, true);
        if self.clear(&mut connection, follows_a_failure).await.is_none() {
            return self.peer().give_up();
        }
        if std::mem::replace(&mut self.pause, SHORTEST_REDIAL_PAUSE) > SHORTEST_REDIAL_PAUSE {
            self.transport.peer_returned.notify_waiters();
        }
        let (traffic, upkeep) = (&self.transport.traffic, self.transport.upkeep_for(self.id));
        let peer = self.peer();
        peer.open(connection.writer, connection.packets).await;
        let (recorder, mut serials) = (&self.transport.recorder, [0; Lane::ALL.len()]);
        let mut delivered_at = recorder.now();
        let deliver = |lane: Lane, message: Bytes| -> io::Result<()> {
            traffic.received(lane, message.len());
            serials[lane as usize] += 1;
            let (event, serial) = (recorder.begin(Kind::Received, ""), serials[lane as usize]);
            delivered_at = event.at;
            self.inbox.receive(self.id, lane, message)?;
            // Any other message is only queued for the control thread.
            let took = if lane == Lane::Dataflow { recorder.now() - event.at } else { 0 };
            recorder.add(Event {
                took,
                peer: self.id.0.into(),
                lane: lane as u64,
                serial,
                ..event
            });
            Ok(())
        };
        let arriving = |start: &[u8]| self.inbox.arriving(self.id, start);
        let backed_up = || self.inbox.backed_up(self.id);
        let idle = OptionFuture::from(upkeep.close_idle_after.map(|period| peer.idle_for(period)));
        let error = tokio::select! {
            error = peer.serve(connection.reader, upkeep.ping_every, &self.transport.silence, deliver, arriving, backed_up) => {
                Some(error)
            }
            Some(()) = idle => None,
        };
        // The peer may have been the one to find it idle. A ping that crosses its close brings a reset.
        let quiet_for = Duration::from_micros(recorder.now() - delivered_at);
        let was_idle = upkeep.close_idle_after.is_some_and(|it| quiet_for > it / 2)
            && error
                .as_ref()
                .is_none_or(|it| matches!(it.kind(), UnexpectedEof | ConnectionReset | BrokenPipe));
        let has_failed = error.as_ref().is_some_and(|error| {
            !was_idle && (upkeep.close_idle_after.is_none() || error.kind() != UnexpectedEof)
        });
        if let Some(error) = error.filter(|_| !was_idle) {
            traffic.disconnected();
            info!(peer = self.id.0, %error, "lost a connection");
        }
        peer.close();
        self.has_failed = has_failed;
    }

    fn peer(&self) -> &Peer {
        &self.transport.peers[self.id.0 as usize]
    }
}
