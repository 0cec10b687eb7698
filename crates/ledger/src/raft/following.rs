//! What a follower knows of its leader, and until when it believes that one to be alive.

use std::time::Duration;

use crate::node_set::NodeSet;
use crate::timing::{MOST_SLACK_TIMEOUTS, REFUSED_LEADER_HEARTBEATS};
use crate::{Config, NodeId};

#[derive(Default)]
pub(super) struct Following {
    leader: Option<NodeId>,
    term: u64,
    heard_at: Duration,
    until: Duration,
    /// That leader's highest heartbeat serial, and the furthest index that it has sent, in that term.
    serial: u64,
    index: u64,
    /// What the last heartbeat said.
    pub reachable: NodeSet,
    pub slack: Duration,
}

impl Following {
    /// The leader of `term` or a later one, if it has been heard from lately.
    pub fn leader(&self, term: u64, now: Duration) -> Option<NodeId> {
        self.leader.filter(|_| now < self.until && self.term >= term)
    }

    /// Takes a leader's message as a sign of life only if it is news: a later heartbeat or a later
    /// entry than any before. A copy or a straggler may arrive long after its sender has died, and
    /// each would put off the election by a whole timeout. Returns whether it was news.
    pub fn hear(
        &mut self,
        (leader, term): (NodeId, u64),
        (serial, index): (u64, u64),
        config: &Config,
        now: Duration,
    ) -> bool {
        if (self.leader, self.term) == (Some(leader), term) {
            if serial <= self.serial && index <= self.index {
                return false;
            }
            (self.serial, self.index) = (serial.max(self.serial), index.max(self.index));
        } else if term >= self.term || now >= self.until {
            (self.leader, self.term) = (Some(leader), term);
            (self.serial, self.index) = (serial, index);
        } else {
            return false;
        }
        (self.heard_at, self.until) = (now, now + config.election_timeout + self.slack);
        true
    }

    /// Takes the leader's word that it has left office, and returns whether `term` is the one that it held.
    pub fn ends_with(&mut self, term: u64, now: Duration) -> bool {
        self.until = if term == self.term { now } else { self.until };
        term == self.term
    }

    /// Excuses its silence so far, up to the most slack. Returns until when, if that gives it more time.
    pub fn excuse(&mut self, config: &Config, now: Duration) -> Option<Duration> {
        let timeout = config.election_timeout;
        let excused_until = now.min(self.heard_at + MOST_SLACK_TIMEOUTS * timeout);
        (excused_until + timeout > self.until).then(|| {
            self.until = excused_until + timeout;
            excused_until
        })
    }

    /// Gives it up after only a few missed heartbeats. Returns when, if that gives it less time.
    pub fn doubt(&mut self, config: &Config) -> Option<Duration> {
        let until = self.heard_at + REFUSED_LEADER_HEARTBEATS * config.heartbeat;
        (until < self.until).then(|| {
            self.until = until;
            until
        })
    }

    /// For its successor: forgets it, and returns the other nodes that it reached.
    pub fn take_over(&mut self) -> NodeSet {
        let predecessor = self.leader.take();
        self.reachable.iter().filter(|&node| Some(node) != predecessor).collect()
    }
}
