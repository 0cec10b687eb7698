//! Whom a starting node has yet to probe, and who has replied.
//!
//! When hundreds of nodes start at once, each hears from a new one all the time. So a node that gets
//! in touch is probed alone, and the rest wait for the next round.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::timing::{PROBE_HEARTBEATS, PROBE_PAUSE_PER_NODE, PROBES_BACK_PER_HEARTBEAT};
use crate::{Config, Membership, NodeId, Stage};

pub(super) struct Probes {
    node: NodeId,
    /// The latest membership that anyone has reported. This node's log may be far behind it.
    membership: Membership,
    /// Those that replied and have no reason to doubt their disks. Only these count.
    sound: BTreeSet<NodeId>,
    /// Those that replied with a lost disk.
    lost: BTreeSet<NodeId>,
    /// Those that replied from another cluster.
    foreign: BTreeSet<NodeId>,
    majority_since: Option<Duration>,
    next_round: Duration,
    /// Those that have got in touch lately, and when to probe them.
    callers: Option<(Duration, BTreeSet<NodeId>)>,
}

impl Probes {
    /// There are no rounds until [`Probes::begin`].
    pub fn new(config: &Config) -> Self {
        Self {
            node: config.node,
            membership: Membership::initial(config.initial_nodes),
            sound: BTreeSet::new(),
            lost: BTreeSet::new(),
            foreign: BTreeSet::new(),
            majority_since: None,
            next_round: Duration::MAX,
            callers: None,
        }
    }

    pub fn begin(&mut self) {
        self.next_round = Duration::ZERO;
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn learn_membership(&mut self, membership: &Membership) {
        if membership.version > self.membership.version {
            (self.membership, self.majority_since) = (membership.clone(), None);
        }
    }

    /// Returns whether this is the peer's first reply with a sound disk.
    pub fn note_reply(&mut self, peer: NodeId, abstains: bool) -> bool {
        if abstains {
            self.lost.insert(peer);
        }
        !abstains && self.sound.insert(peer)
    }

    /// Returns true once so many are foreign that this node must be the one in the wrong place. Only
    /// its own peers count, and not an old cluster's nodes with other ids.
    pub fn note_foreign(&mut self, peer: NodeId, config: &Config) -> bool {
        let ids = config.nodes.max(self.membership.ids());
        let voters = self.membership.voter_count();
        let enough = (voters / 2 + 1).min(voters - 1).max(1);
        self.foreign.insert(peer) && self.foreign.range(..NodeId(ids)).count() as u32 >= enough
    }

    fn has_replied(&self, node: NodeId) -> bool {
        node == self.node || self.sound.contains(&node)
    }

    /// Since when a majority has replied, counting this node.
    pub fn majority_since(&mut self, now: Duration) -> Option<Duration> {
        let heard = || self.sound.iter().copied().chain([self.node]).collect();
        // Counting first spares a large cluster building the set at every poll.
        if self.majority_since.is_none()
            && self.sound.len() as u32 >= self.membership.voter_count() / 2
            && self.membership.is_quorum(&heard())
        {
            self.majority_since = Some(now);
        }
        self.majority_since
    }

    pub fn have_all_replied(&self) -> bool {
        self.sound.len() as u32 + 1 >= self.membership.voter_count()
            && self.membership.nodes().all(|node| self.has_replied(node))
    }

    /// Whether the cluster is two nodes, of which the other has replied. Without that reply, a node
    /// that has lost its log could take a larger cluster for the pair that it began as.
    pub fn has_sound_partner(&self) -> bool {
        self.membership.voter_count() == 2
            && self.membership.stage() != Stage::Joint
            && self.sound.iter().any(|&node| self.membership.is_voter(node))
    }

    /// Has `peer` probed soon, unless it has replied: two lost disks would otherwise probe each other
    /// back for ever. A node that was added later may be unknown until it gets in touch.
    pub fn probe_soon(&mut self, peer: NodeId, config: &Config, now: Duration) {
        if !self.has_replied(peer) && !self.foreign.contains(&peer) && !self.lost.contains(&peer) {
            let due = now + config.heartbeat / PROBES_BACK_PER_HEARTBEAT;
            self.callers.get_or_insert((due, BTreeSet::new())).1.insert(peer);
        }
    }

    /// The peers to probe now.
    pub fn take_due(&mut self, config: &Config, now: Duration) -> Vec<NodeId> {
        let callers = self.callers.take_if(|(due, _)| now >= *due);
        let mut peers = Vec::from_iter(callers.into_iter().flat_map(|(_, peers)| peers));
        if now >= self.next_round {
            let ids = config.nodes.max(self.membership.ids());
            self.next_round =
                now + (PROBE_PAUSE_PER_NODE * ids).max(PROBE_HEARTBEATS * config.heartbeat);
            peers.retain(|peer| peer.0 >= ids);
            peers.extend((0..ids).map(NodeId).filter(|&peer| !self.membership.has_left(peer)));
        }
        // One that has replied may have learned since that the old set is no longer needed.
        let may_be_stale = self.majority_since.is_none() && self.membership.stage() == Stage::Joint;
        peers.retain(|&peer| peer != self.node && (may_be_stale || !self.has_replied(peer)));
        peers
    }

    pub fn wake_at(&self) -> Duration {
        self.callers.as_ref().map_or(self.next_round, |(due, _)| self.next_round.min(*due))
    }
}
