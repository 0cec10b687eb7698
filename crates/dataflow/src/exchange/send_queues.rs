//! Frames bound for other ranks, and the window that paces them.
//!
//! The invariant: a packet of frames leaves for a peer only while that peer has less than a window
//! of this rank's bytes for which it has given no credit.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_progress::Rank;
use tidewater_progress::reliable::{Endpoint, Packet};

use super::grid;
use super::mailbox::{Mailbox, Sources};
use super::wire::Payload;
use crate::Setup;

/// At about this size a packet's bytes cost as much as the packet does. Relaying fuller ones would
/// double the bytes to save little.
const FULL_PACKET_BYTES: usize = 8 << 10;

/// Credit rides with frames that go the other way. It gets a packet of its own only when it comes
/// to one part in this many of the window.
const CREDITS_PER_WINDOW: usize = 4;

#[derive(Default)]
struct Peer {
    endpoint: Endpoint<Payload>,
    /// Frames that wait for the window to open.
    queue: Mailbox,
    /// The bytes that it was sent, and has given no credit for.
    in_window: usize,
    /// The credit that it has earned here, and has not been sent.
    credit: usize,
}

pub(super) struct SendQueues {
    rank: Rank,
    ranks: u32,
    window: usize,
    /// Frames whose next hop has not been chosen, by the rank that they are finally for.
    unrouted: BTreeMap<Rank, Mailbox>,
    unrouted_bytes: usize,
    /// The bytes in `unrouted`, and in the peers' queues.
    unsent_bytes: usize,
    peers: BTreeMap<Rank, Peer>,
    outgoing: Vec<(Rank, Packet<Payload>)>,
}

impl Peer {
    fn send(&mut self, bundles: Vec<Vec<u8>>) -> Packet<Payload> {
        let credit = std::mem::take(&mut self.credit) as u64;
        self.endpoint.send(Payload { credit, bundles: Arc::new(bundles) })
    }
}

impl SendQueues {
    pub fn new(setup: &Setup, window: usize) -> Self {
        Self {
            rank: setup.rank,
            ranks: setup.ranks,
            window,
            unrouted: BTreeMap::new(),
            unrouted_bytes: 0,
            unsent_bytes: 0,
            peers: BTreeMap::new(),
            outgoing: Vec::new(),
        }
    }

    pub fn put(&mut self, to: Rank, frames: &mut Vec<u8>, source: Option<(Rank, usize)>) {
        self.unrouted_bytes += frames.len();
        self.unsent_bytes += frames.len();
        self.unrouted.entry(to).or_default().put(frames, source);
    }

    /// Whether the frames that wait would fill a packet for every other rank.
    pub fn fill_packets(&self) -> bool {
        self.unrouted_bytes >= FULL_PACKET_BYTES * (self.ranks as usize - 1).max(1)
    }

    pub fn has_unrouted(&self) -> bool {
        self.unrouted_bytes > 0
    }

    /// Chooses every frame's next hop, and sends what the windows allow. Returns how many peers
    /// those hops lead to.
    pub fn send(&mut self, most_direct: u32, are_packets_costly: bool) -> u32 {
        let mut by_hop = std::mem::take(&mut self.unrouted);
        let thin = std::mem::take(&mut self.unrouted_bytes) < FULL_PACKET_BYTES * by_hop.len();
        // A direct packet saves a hop, but needs a connection and an acknowledgement of its own.
        let peers = if are_packets_costly { self.ranks - 1 } else { by_hop.len() as u32 };
        if most_direct == 0 || thin && peers > most_direct {
            for (to, frames) in std::mem::take(&mut by_hop) {
                let hop = grid::next_hop(self.ranks, self.rank, to);
                by_hop.entry(hop).or_default().append(frames);
            }
        }
        let peers = by_hop.len() as u32;
        for (hop, frames) in by_hop {
            self.peers.entry(hop).or_default().queue.append(frames);
            self.fill_window(hop);
        }
        peers
    }

    /// Returns the payloads that have now arrived for the first time.
    pub fn receive(&mut self, from: Rank, packet: Packet<Payload>) -> Vec<Payload> {
        let peer = self.peers.entry(from).or_default();
        let received = peer.endpoint.receive(packet);
        self.outgoing.extend(received.replies.into_iter().map(|reply| (from, reply)));
        for payload in &received.delivered {
            peer.in_window = peer.in_window.saturating_sub(payload.credit as usize);
        }
        self.fill_window(from);
        received.delivered
    }

    /// Gives peers credit for frames of theirs that this rank has finished with.
    pub fn give_credit(&mut self, sources: Sources) {
        for (source, bytes) in sources {
            let peer = self.peers.entry(source).or_default();
            peer.credit += bytes;
            if peer.credit >= self.window / CREDITS_PER_WINDOW {
                self.outgoing.push((source, peer.send(Vec::new())));
            }
        }
    }

    fn fill_window(&mut self, to: Rank) {
        let (peer, mut relayed) = (self.peers.entry(to).or_default(), Sources::new());
        while peer.in_window < self.window && !peer.queue.is_empty() {
            let mut mail = peer.queue.take();
            peer.in_window += mail.bytes;
            self.unsent_bytes -= mail.bytes;
            relayed.append(&mut mail.sources);
            self.outgoing.push((to, peer.send(mail.bundles)));
        }
        self.give_credit(relayed);
    }

    pub fn tick(&mut self, are_packets_costly: bool) {
        for (rank, peer) in &mut self.peers {
            self.outgoing.extend(
                peer.endpoint.tick_thriftily(are_packets_costly).map(|packet| (*rank, packet)),
            );
        }
    }

    pub fn has_packets(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn take_packets(&mut self) -> Vec<(Rank, Packet<Payload>)> {
        std::mem::take(&mut self.outgoing)
    }

    pub fn is_quiet(&self) -> bool {
        self.peers.values().all(|peer| peer.endpoint.is_quiet())
    }

    pub fn overdue(&self) -> Vec<Rank> {
        let overdue = self.peers.iter().filter(|(_, peer)| peer.endpoint.is_overdue());
        overdue.map(|(rank, _)| *rank).collect()
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn unacknowledged_bytes(&self) -> usize {
        let payloads = self.peers.values().flat_map(|peer| peer.endpoint.unacknowledged());
        payloads.map(Payload::bytes).sum()
    }
}
