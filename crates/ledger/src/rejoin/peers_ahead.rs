//! The peers whose logs were better than this node's when it started, or when they connected.
//!
//! This node may have acknowledged those entries and forgotten them, and they may have committed
//! with no news of that on any disk. So it elects no log that is worse than such a peer's. That
//! cannot block a majority that reach each other, since the best of their logs satisfies them all.
//!
//! A peer leaves this list in one of three ways. This node's log catches up from a leader. Or the peer
//! answers probes and yet does not win, so this node fetches its log. Or it falls silent.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::position::Position;
use crate::timing::{FETCH_LOG_ROUNDS, GIVE_UP_ROUNDS, ROUNDS_PER_TIMEOUT};
use crate::{Config, NodeId};

struct Peer {
    last: Position,
    unanswered: u32,
}

#[derive(Default)]
pub(super) struct PeersAhead {
    peers: BTreeMap<NodeId, Peer>,
    best: Position,
    next_round: Duration,
    /// Since there was last a leader.
    rounds: u32,
}

/// What to ask of them now.
#[derive(Default)]
pub(super) struct Round {
    pub fetch_from: Option<NodeId>,
    pub probe: Vec<NodeId>,
}

impl PeersAhead {
    /// The end of the best of their logs.
    pub fn best(&self) -> Position {
        self.best
    }

    /// Notes where a peer's log ends. One that is no better than this node's is soon dropped.
    pub fn note(&mut self, node: NodeId, last: Position) {
        self.peers.insert(node, Peer { last, unanswered: 0 });
        self.best = self.best.max(last);
    }

    /// The work of each heartbeat, for a node whose log ends at `own`.
    pub fn on_heartbeat(
        &mut self,
        own: Position,
        has_leader: bool,
        config: &Config,
        now: Duration,
    ) -> Round {
        self.peers.retain(|_, peer| peer.last > own && peer.unanswered <= GIVE_UP_ROUNDS);
        self.best = self.peers.values().map(|peer| peer.last).max().unwrap_or_default();
        if self.peers.is_empty() || has_leader {
            self.rounds = 0;
            return Round::default();
        } else if now < self.next_round {
            return Round::default();
        }
        self.next_round = now + config.election_timeout / ROUNDS_PER_TIMEOUT;
        self.rounds += 1;
        // One that is still here by now answers only now and then, so no chance may be missed.
        let is_overdue = self.rounds > GIVE_UP_ROUNDS + 1;
        let is_due = is_overdue || self.rounds.is_multiple_of(FETCH_LOG_ROUNDS);
        let is_answering = |peer: &Peer| is_overdue || peer.unanswered <= ROUNDS_PER_TIMEOUT;
        let sources = self.peers.iter().filter(|(_, peer)| is_due && is_answering(peer));
        let fetch_from = sources.max_by_key(|(_, peer)| peer.last).map(|(&node, _)| node);
        self.peers.values_mut().for_each(|peer| peer.unanswered += 1);
        Round { fetch_from, probe: self.peers.keys().copied().collect() }
    }
}
