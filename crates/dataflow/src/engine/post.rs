//! Frames bound for other ranks, and the links that carry them exactly once.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_progress::Rank;
use tidewater_progress::reliable::{Endpoint, Packet};

use super::grid;
use super::mailbox::Mailbox;
use crate::Setup;

/// A peer that has sent this much is acknowledged at once, since it counts as that peer's backlog.
const ACKNOWLEDGE_BYTES: usize = 1 << 20;

/// At about this size a packet's bytes cost as much as the packet does. Relaying fuller ones would
/// double the bytes to save little.
const FULL_PACKET_BYTES: usize = 8 << 10;

/// Frames end to end. Shared, because the link keeps them until they are acknowledged.
pub(super) type Bundles = Arc<Vec<Vec<u8>>>;

#[derive(Default)]
struct Peer {
    link: Endpoint<Bundles>,
    bytes_since_acknowledging: usize,
}

pub(super) struct Post {
    rank: Rank,
    ranks: u32,
    /// By the rank that they are finally for.
    waiting: BTreeMap<Rank, Mailbox>,
    peers: BTreeMap<Rank, Peer>,
    waiting_bytes: usize,
    outgoing: Vec<(Rank, Packet<Bundles>)>,
}

fn size(bundles: &Bundles) -> usize {
    bundles.iter().map(Vec::len).sum()
}

impl Post {
    pub fn new(setup: &Setup) -> Self {
        let (waiting, peers, waiting_bytes, outgoing) = Default::default();
        Self { rank: setup.rank, ranks: setup.ranks, waiting, peers, waiting_bytes, outgoing }
    }

    pub fn put(&mut self, to: Rank, frames: &mut Vec<u8>) {
        self.waiting_bytes += frames.len();
        self.waiting.entry(to).or_default().put(frames);
    }

    pub fn has_frames(&self) -> bool {
        self.waiting_bytes > 0
    }

    /// Turns every waiting frame into packets. Returns how many peers they are for.
    pub fn send_frames(&mut self, most_direct: u32) -> u32 {
        let mut waiting = std::mem::take(&mut self.waiting);
        let thin = self.waiting_bytes < FULL_PACKET_BYTES * waiting.len();
        if most_direct == 0 || thin && waiting.len() > most_direct as usize {
            for (to, frames) in std::mem::take(&mut waiting) {
                let hop = grid::next_hop(self.ranks, self.rank, to);
                waiting.entry(hop).or_default().append(frames);
            }
        }
        for (rank, frames) in &mut waiting {
            let peer = self.peers.entry(*rank).or_default();
            while !frames.is_empty() {
                self.outgoing.push((*rank, peer.link.send(Arc::new(frames.take().0))));
            }
            peer.bytes_since_acknowledging = 0;
        }
        self.waiting_bytes = 0;
        waiting.len() as u32
    }

    /// Returns the frames that have now arrived for the first time.
    pub fn receive(&mut self, from: Rank, packet: Packet<Bundles>) -> Vec<Bundles> {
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
        for (rank, peer) in &mut self.peers {
            self.outgoing.extend(peer.link.tick().map(|packet| (*rank, packet)));
        }
    }

    pub fn has_packets(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn take_packets(&mut self) -> Vec<(Rank, Packet<Bundles>)> {
        std::mem::take(&mut self.outgoing)
    }

    pub fn is_quiet(&self) -> bool {
        self.peers.values().all(|peer| peer.link.is_quiet())
    }

    pub fn overdue(&self) -> impl Iterator<Item = Rank> {
        self.peers.iter().filter(|(_, peer)| peer.link.is_overdue()).map(|(rank, _)| *rank)
    }

    pub fn backlog_bytes(&self) -> usize {
        let unacknowledged = self.peers.values().flat_map(|peer| peer.link.unacknowledged());
        self.waiting_bytes + unacknowledged.map(size).sum::<usize>()
    }
}
