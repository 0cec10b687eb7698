//! Sees to it that a node which has been removed gets to hear of that.
//!
//! A leader sends a node no entries once its removal is final, so the node may never learn of that
//! from the log. Any message of its own gets the news in reply, and most nodes send one when they stand
//! for election. One that cannot stand pings the others instead, one at a time. But all that it
//! knows may have been removed too, so the leader also pings the removed nodes, which makes them speak.

use std::time::Duration;

use crate::timing::{LAGGING_VOTER_ASKS_TIMEOUTS, NON_VOTER_ASKS_TIMEOUTS};
use crate::{Config, Membership, NodeId, Role};

#[derive(Default)]
pub(super) struct LeftOut {
    /// Since when this node has neither heard a leader nor been able to stand.
    since: Option<Duration>,
    next_ping: Duration,
    pings: usize,
}

impl LeftOut {
    /// The work of each heartbeat, for a node that `is_mute` in that way. Returns whom to ping now.
    pub fn on_heartbeat(
        &mut self,
        is_mute: bool,
        membership: &Membership,
        config: &Config,
        now: Duration,
    ) -> Option<NodeId> {
        self.since = is_mute.then(|| self.since.unwrap_or(now));
        let (patience, likely_to_stay) = match membership.role(config.node) {
            Some(Role::Member) => (LAGGING_VOTER_ASKS_TIMEOUTS, membership.target()),
            Some(Role::Leaving) => (NON_VOTER_ASKS_TIMEOUTS, membership.target()),
            Some(Role::Joining) | None => (NON_VOTER_ASKS_TIMEOUTS, membership.voters()),
        };
        if now < self.since? + patience * config.election_timeout {
            return None;
        }
        self.next_of(likely_to_stay.iter(), config, now)
    }

    /// The same for the leader.
    pub fn on_leaders_heartbeat(
        &mut self,
        membership: &Membership,
        config: &Config,
        now: Duration,
    ) -> Option<NodeId> {
        self.since = None;
        let removed = (0..membership.ids()).map(NodeId).filter(|&it| membership.has_left(it));
        self.next_of(removed, config, now)
    }

    /// Each of the `peers` in turn, and one in every election timeout.
    fn next_of(
        &mut self,
        peers: impl Iterator<Item = NodeId>,
        config: &Config,
        now: Duration,
    ) -> Option<NodeId> {
        if now < self.next_ping {
            return None;
        }
        let peers = Vec::from_iter(peers.filter(|&it| it != config.node));
        if peers.is_empty() {
            return None;
        }
        self.next_ping = now + config.election_timeout;
        self.pings += 1;
        Some(peers[(config.node.index() + self.pings) % peers.len()])
    }
}
