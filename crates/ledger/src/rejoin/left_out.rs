//! Has a node that hears no leader speak up, in case that is because it has been removed.
//!
//! A leader sends nothing more to a node once its removal is final, so the node may never learn of that
//! from the log. Any message of its own gets the news in reply, and most nodes send one when they stand
//! for election. One that cannot stand pings the others instead, one at a time.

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
        if now < self.next_ping.max(self.since? + patience * config.election_timeout) {
            return None;
        }
        self.next_ping = now + config.election_timeout;
        self.pings += 1;
        let peers = Vec::from_iter(likely_to_stay.iter().filter(|&it| it != config.node));
        Some(peers[(config.node.index() + self.pings).checked_rem(peers.len())?])
    }
}
