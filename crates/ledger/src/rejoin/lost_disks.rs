//! Finds out that there is no leader because too many disks are lost, so that nodes can say so.
//!
//! A node with a lost disk may vote only once a majority without it has let it back in. If the rest
//! are no majority, that never happens, and waiting is no use. While there is no leader, each such
//! node therefore tells all the others about itself, again and again. This steers only what an
//! operator is told, and never who may vote.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::timing::{LOST_DISK_BELIEVED_TIMEOUTS, LOST_DISK_NOTICE_TIMEOUTS};
use crate::{Availability, Config, Membership, NodeId};

pub(super) struct LostDisks {
    election_timeout: Duration,
    /// Until when each node counts as having lost its disk.
    lost_until: BTreeMap<NodeId, Duration>,
    next_notice: Duration,
}

impl LostDisks {
    pub fn new(config: &Config) -> Self {
        Self {
            election_timeout: config.election_timeout,
            lost_until: BTreeMap::new(),
            next_notice: Duration::ZERO,
        }
    }

    pub fn hear_notice(&mut self, from: NodeId, now: Duration) {
        self.lost_until.insert(from, now + LOST_DISK_BELIEVED_TIMEOUTS * self.election_timeout);
    }

    /// The work of each heartbeat. Returns whether this node is to send its notice now.
    pub fn on_heartbeat(&mut self, has_leader: bool, has_lost_disk: bool, now: Duration) -> bool {
        self.lost_until.retain(|_, until| now < *until && !has_leader);
        let is_stuck = has_lost_disk && !has_leader;
        let is_due = now >= self.next_notice;
        if is_due || !is_stuck {
            self.next_notice = now + LOST_DISK_NOTICE_TIMEOUTS * self.election_timeout;
        }
        is_due && is_stuck
    }

    /// Why a node that hears no leader cannot take requests.
    pub fn availability(&self, membership: &Membership) -> Availability {
        let is_lost = |node: &NodeId| self.lost_until.contains_key(node);
        // Looking first spares a large cluster building the set at every poll.
        if self.lost_until.is_empty()
            || membership.is_quorum(&membership.nodes().filter(|it| !is_lost(it)).collect())
        {
            return Availability::NoMajority;
        }
        let (lost, of) = (membership.nodes().filter(is_lost).count(), membership.nodes().count());
        Availability::DisksLost { lost: lost as u32, of: of as u32 }
    }
}
