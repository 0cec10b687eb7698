//! Tells a holder that is busy from one that has stalled.
//!
//! How long a fragment takes says nothing of that, since it may be queued behind any number of
//! others. So a holder that keeps this node waiting is pinged. Pings overtake fragments, and the
//! answer says whether the holder's disk is finishing anything. While it answers, its connection
//! is moving bytes, and what is queued on that will arrive or be found lost.

use std::collections::BTreeMap;
use std::time::Duration;

use super::average::Average;
use super::context::Context;
use super::message::{DiskWaits, FragmentMessage};
use crate::node_set::NodeSet;
use crate::{BlobId, NodeId};

#[derive(Default)]
struct Peer {
    answered_at: Option<Duration>,
    /// When the first ping since then was sent.
    unanswered_since: Option<Duration>,
    /// Whether the writer or the reader wants it pinged.
    is_awaited: bool,
    next_ping_at: Duration,
    /// The same if nobody wants it pinged, and it is only in doubt.
    next_check_at: Duration,
    disk: DiskWaits,
    /// When the leader last ceased to hear it.
    dropped_out_at: Option<Duration>,
}

/// What this node has seen of the others as holders.
#[derive(Default)]
pub(super) struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// Of pings. It grows when all the nodes are short of processor time.
    round_trip: Average,
    /// Those whose links carry pings, and little else.
    pub poorly_linked: NodeSet,
    /// Those that the leader heard, as of the last heartbeat.
    reachable: NodeSet,
}

impl Peers {
    /// Has a holder pinged at the next heartbeat.
    pub fn ping(&mut self, node: NodeId) {
        self.peers.entry(node).or_default().is_awaited = true;
    }

    /// Takes note of any answer from a peer.
    pub fn answered(&mut self, from: NodeId, message: &FragmentMessage, context: &Context) {
        let peer = self.peers.entry(from).or_default();
        peer.answered_at = Some(context.now);
        let pinged_at = peer.unanswered_since.take();
        match *message {
            FragmentMessage::Pong(disk) => peer.disk = disk,
            FragmentMessage::Stored { .. } => peer.disk.writes = 0,
            // One read that finishes says nothing of another that has hung.
            FragmentMessage::Fetched { .. }
                if Duration::from_millis(peer.disk.reads) <= context.hang_timeout() =>
            {
                peer.disk.reads = 0;
            }
            _ => {}
        }
        if let Some(pinged_at) = pinged_at {
            self.round_trip.add_warily(context.now - pinged_at, context.config.heartbeat);
        }
    }

    pub fn answered_at(&self, node: NodeId) -> Option<Duration> {
        self.peers.get(&node)?.answered_at
    }

    /// Whether the leader hears it, or it has answered this node `within` so long.
    pub fn is_present(&self, node: NodeId, within: Duration, context: &Context) -> bool {
        context.reachable.contains(node)
            || self.answered_at(node).is_some_and(|at| context.now < at + within)
    }

    /// Whether the leader has ceased to hear it `within` so long.
    pub fn has_just_dropped_out(&self, node: NodeId, within: Duration, context: &Context) -> bool {
        let dropped_out_at = self.peers.get(&node).and_then(|peer| peer.dropped_out_at);
        self.reachable.contains(node) || dropped_out_at.is_some_and(|at| context.now < at + within)
    }

    /// Whether it has left a ping unanswered for `timeout` longer than a ping may usually take.
    pub fn is_silent(&self, node: NodeId, timeout: Duration, context: &Context) -> bool {
        let since = self.peers.get(&node).and_then(|peer| peer.unanswered_since);
        let usual = self.round_trip.outlier().max(context.slack);
        since.is_some_and(|since| context.now >= since + timeout + usual)
    }

    /// How long its disk had gone without finishing a write, when it last said.
    pub fn write_wait(&self, node: NodeId) -> Duration {
        Duration::from_millis(self.peers.get(&node).map_or(0, |peer| peer.disk.writes))
    }

    /// Whether it last said that a write has hung. Confirming others does not take that back.
    pub fn has_hung_write(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.disk.has_hung_write)
    }

    /// How long its disk had been on its oldest read, when it last said.
    pub fn read_wait(&self, node: NodeId) -> Duration {
        Duration::from_millis(self.peers.get(&node).map_or(0, |peer| peer.disk.reads))
    }

    /// Pings the holders that are awaited, and those in doubt, so that they can clear themselves.
    pub fn on_heartbeat(
        &mut self,
        oldest_undelivered: impl Fn(NodeId) -> Option<BlobId>,
        context: &mut Context,
    ) {
        // After an outage many pings are answered late at once. With only dead holders left to ping,
        // no quick answer would ever bring the average down again.
        self.round_trip.add(Duration::ZERO);
        let heard = std::mem::replace(&mut self.reachable, context.reachable.clone());
        for node in heard.iter().filter(|&node| !context.reachable.contains(node)) {
            self.peers.entry(node).or_default().dropped_out_at = Some(context.now);
        }
        for (&node, peer) in &mut self.peers {
            let is_in_doubt = peer.unanswered_since.is_some() || peer.disk != DiskWaits::default();
            let is_wanted = peer.is_awaited
                || (is_in_doubt
                    && context.now >= peer.next_check_at
                    && context.reachable.contains(node));
            if is_wanted && context.now >= peer.next_ping_at {
                let since = *peer.unanswered_since.get_or_insert(context.now);
                let waited = (context.now - since).max(self.round_trip.outlier());
                (peer.is_awaited, peer.next_ping_at) = (false, context.next_probe_at(waited));
                peer.next_check_at = context.now + context.time_to_probe_all();
                context.out.send(
                    node,
                    FragmentMessage::Ping { oldest_undelivered: oldest_undelivered(node) },
                );
            }
        }
    }
}
