//! Parcels bound for other seats, and the links that carry them exactly once.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_progress::Seat;
use tidewater_progress::link::{Link, Packet};

use super::grid;
use super::mailbox::Mailbox;
use crate::Setup;

/// A peer that has sent this much is acknowledged at once, since it counts as that peer's backlog.
const ACKNOWLEDGE_BYTES: usize = 1 << 20;

/// At about this size a packet's bytes cost as much as the packet does. Relaying fuller ones would
/// double the bytes to save little.
const FULL_PACKET_BYTES: usize = 8 << 10;

/// Parcels end to end. Shared, because the link keeps them until they are acknowledged.
pub(super) type Bundles = Arc<Vec<Vec<u8>>>;

#[derive(Default)]
struct Peer {
    link: Link<Bundles>,
    bytes_since_acknowledging: usize,
}

pub(super) struct Post {
    seat: Seat,
    seats: u32,
    /// By the seat that they are finally for.
    waiting: BTreeMap<Seat, Mailbox>,
    peers: BTreeMap<Seat, Peer>,
    waiting_bytes: usize,
    outgoing: Vec<(Seat, Packet<Bundles>)>,
}

fn size(bundles: &Bundles) -> usize {
    bundles.iter().map(Vec::len).sum()
}

impl Post {
    pub fn new(setup: &Setup) -> Self {
        let (waiting, peers, waiting_bytes, outgoing) = Default::default();
        Self { seat: setup.seat, seats: setup.seats, waiting, peers, waiting_bytes, outgoing }
    }

    pub fn put(&mut self, to: Seat, parcels: &mut Vec<u8>) {
        self.waiting_bytes += parcels.len();
        self.waiting.entry(to).or_default().put(parcels);
    }

    pub fn has_parcels(&self) -> bool {
        self.waiting_bytes > 0
    }

    /// Turns every waiting parcel into packets. Returns how many peers they are for.
    pub fn send_parcels(&mut self, most_direct: u32) -> u32 {
        let mut waiting = std::mem::take(&mut self.waiting);
        let thin = self.waiting_bytes < FULL_PACKET_BYTES * waiting.len();
        if most_direct == 0 || thin && waiting.len() > most_direct as usize {
            for (to, parcels) in std::mem::take(&mut waiting) {
                let hop = grid::next_hop(self.seats, self.seat, to);
                waiting.entry(hop).or_default().append(parcels);
            }
        }
        for (seat, parcels) in &mut waiting {
            let peer = self.peers.entry(*seat).or_default();
            while !parcels.is_empty() {
                self.outgoing.push((*seat, peer.link.send(Arc::new(parcels.take().0))));
            }
            peer.bytes_since_acknowledging = 0;
        }
        self.waiting_bytes = 0;
        waiting.len() as u32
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
