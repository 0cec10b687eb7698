//! Takes the peers' calls, and hands each connection to that peer's [`Connector`].

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_ledger::NodeId;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::{debug, warn};

use super::connector::Connector;
use super::handshake::is_refusal;
use super::peers::{Inbox, Transport};
use crate::capacity::{Capacity, Holder};
use crate::config::MAX_NODES;
use crate::os::{self, ConnectionLimits};
use crate::strangers::StrangersRoom;
use crate::timings::COMPLAIN_EVERY;

/// Makes and takes connections, for as long as the runtime lives.
pub(crate) async fn run(
    transport: Arc<Transport>,
    listener: TcpListener,
    inbox: Arc<dyn Inbox>,
    room: StrangersRoom,
) {
    let spawn = |peer| Connector::spawn(transport.clone(), inbox.clone(), peer);
    let is_peer = |peer: &NodeId| *peer != transport.identity.node && (peer.0 as usize) < MAX_NODES;
    let listed = (0..transport.addresses.len() as u32).map(NodeId).filter(is_peer);
    let mut connectors: HashMap<_, _> = listed.map(|peer| (peer, spawn(peer))).collect();
    let (mut handshakes, mut complain_at) = (JoinSet::new(), Instant::now());
    let most_handshakes =
        ConnectionLimits::of_this_process().peer_handshakes.min(room.handshakes());
    let places = Capacity::new(most_handshakes, Duration::ZERO);
    loop {
        let may_accept = handshakes.len() < most_handshakes + ConnectionLimits::CLOSING;
        tokio::select! {
            (socket, address) = os::accept(&listener), if may_accept => {
                // Anyone can call, so a new caller evicts one that has yet to prove ittransport.
                let (transport, caller) = (transport.clone(), Holder::at(address.ip()));
                let Some(place) = places.take(&caller, 1) else { continue };
                handshakes.spawn(async move {
                    let outcome = caller.unless_evicted(transport.identity.accept(socket)).await;
                    drop(place);
                    (address, outcome.unwrap_or_else(|| Err(io::Error::other("evicted"))))
                });
            }
            Some(Ok((address, outcome))) = handshakes.join_next() => match outcome {
                Ok((peer, connection)) if is_peer(&peer) => {
                    // If the connector is busy, the peer will call again.
                    connectors.entry(peer).or_insert_with(|| spawn(peer)).try_send(connection).ok();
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
