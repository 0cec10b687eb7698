//! Parcels bound for other seats, and the links that carry them exactly once.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_progress::Seat;
use tidewater_progress::link::{Link, Packet};

use super::mailbox::Mailbox;

/// A peer that has sent this much is acknowledged at once, since it counts as that peer's backlog.
const ACKNOWLEDGE_BYTES: usize = 1 << 20;

/// Parcels end to end. Shared, because the link keeps them until they are acknowledged.
pub(super) type Bundles = Arc<Vec<Vec<u8>>>;

#[derive(Default)]
struct Peer {
    waiting: Mailbox,
    link: Link<Bundles>,
    bytes_since_acknowledging: usize,
}

#[derive(Default)]
pub(super) struct Post {
    peers: BTreeMap<Seat, Peer>,
    waiting_bytes: usize,
    outgoing: Vec<(Seat, Packet<Bundles>)>,
}

fn size(bundles: &Bundles) -> usize {
    bundles.iter().map(Vec::len).sum()
}

impl Post {
    pub fn put(&mut self, parcels: Vec<(Seat, Vec<u8>)>) {
        for (hop, mut parcels) in parcels {
            self.waiting_bytes += parcels.len();
            self.peers.entry(hop).or_default().waiting.put(&mut parcels);
        }
    }

    pub fn has_parcels(&self) -> bool {
        self.waiting_bytes > 0
    }

    /// Turns every waiting parcel into packets. Returns how many peers they are for.
    pub fn send_parcels(&mut self) -> u32 {
        let mut written_to = 0;
        for (seat, peer) in &mut self.peers {
            written_to += u32::from(!peer.waiting.is_empty());
            while !peer.waiting.is_empty() {
                self.outgoing.push((*seat, peer.link.send(Arc::new(peer.waiting.take().0))));
                peer.bytes_since_acknowledging = 0;
            }
        }
        self.waiting_bytes = 0;
        written_to
    }

    /// Returns the parcels that have now arrived for the first time.
    pub fn receive(&mut self, from: Seat, packet: Packet<Bundles>) -> Vec<Bundles> {
        let peer = self.peers.entry(from).or_default();
        let received = peer.link.receive(packet);
        self.outgoing.extend(received.replies.into_iter().map(|reply| (from, reply)));
        peer.bytes_since_acknowledging += received.delivered.iter().map(size).sum::<usize>();
        if peer.bytes_since_acknowledging >= ACKNOWLEDGE_BYTES {
            peer.bytes_since_acknowledging = 0;
            self.outgoing.push((from, peer.link.acknowledge()));
        }
        received.delivered
    }

    pub fn tick(&mut self) {
        for (seat, peer) in &mut self.peers {
            self.outgoing.extend(peer.link.tick().map(|packet| (*seat, packet)));
        }
    }

    pub fn has_packets(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn take_packets(&mut self) -> Vec<(Seat, Packet<Bundles>)> {
        std::mem::take(&mut self.outgoing)
    }

    pub fn is_quiet(&self) -> bool {
        self.peers.values().all(|peer| peer.link.is_quiet())
    }

    pub fn overdue(&self) -> impl Iterator<Item = Seat> {
        self.peers.iter().filter(|(_, peer)| peer.link.is_overdue()).map(|(seat, _)| *seat)
    }

    pub fn backlog_bytes(&self) -> usize {
        let unacknowledged = self.peers.values().flat_map(|peer| peer.link.unacknowledged());
        self.waiting_bytes + unacknowledged.map(size).sum::<usize>()
    }
}
