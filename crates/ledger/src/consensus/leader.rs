//! What only the leader does: gather commands into entries, spread the commit index, keep the
//! clock and the epoch timer, and notice who is there.
//!
//! News of a commit rides on the next entry if one is leaving. If not, it goes at once to the nodes
//! that wait for it, and to the rest with the next heartbeat.

use std::collections::BTreeMap;

use std::time::Duration;

use super::group_commit::GroupCommit;
use super::replica::Replica;
use super::wire::{Kind, RaftMessage};
use crate::effect::Outbox;
use crate::log_store::encode;
use crate::node_set::NodeSet;
use crate::state::Command;
use crate::{Config, NodeId};

/// How often the ledger's clock advances.
const TICK: Duration = Duration::from_secs(1);

pub(super) struct Leader {
    pub term: u64,
    since: Duration,
    /// Until when each node counts as reachable.
    leases: Vec<Duration>,
    pub reachable: NodeSet,
    pub waiting: GroupCommit,
    /// The commit index that has been sent to all who wait for it.
    spread: u64,
    /// The entries in flight that only some nodes wait for, and those nodes.
    audiences: BTreeMap<u64, NodeSet>,
    next_tick: Duration,
    next_close: Option<Duration>,
    snapshots_sent: BTreeMap<NodeId, Duration>,
}

impl Leader {
    /// Takes office. The `presumed` nodes get a moment to answer before they count as gone.
    pub fn new(term: u64, presumed: &NodeSet, config: &Config, now: Duration) -> Self {
        let grace = now + config.election_timeout / 2;
        let lease = |node| if presumed.contains(node) { grace } else { Duration::ZERO };
        Self {
            term,
            since: now,
            leases: config.everyone().map(lease).collect(),
            reachable: NodeSet::default(),
            waiting: GroupCommit::default(),
            spread: 0,
            audiences: BTreeMap::new(),
            next_tick: now + TICK,
            next_close: config.epoch_every.map(|every| now + every),
            snapshots_sent: BTreeMap::new(),
        }
    }

    pub fn hear(&mut self, follower: NodeId, config: &Config, now: Duration) {
        self.leases[follower.index()] = now + config.election_timeout;
        self.reachable.insert(follower);
    }

    pub fn wake_at(&self, replica: &Replica) -> Duration {
        let timers = self.waiting.due(replica.in_flight()).into_iter().chain(self.next_close);
        timers.min().unwrap_or(Duration::MAX)
    }

    pub fn has_lost_majority(&self, config: &Config, now: Duration) -> bool {
        self.reachable.len() < config.majority() && now > self.since + config.election_timeout
    }

    pub fn heartbeat(
        &mut self,
        replica: &mut Replica,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        let is_there = |&node: &NodeId| node == config.node || now < self.leases[node.index()];
        self.reachable = config.everyone().filter(is_there).collect();
        for peer in config.peers() {
            let reachable = self.reachable.clone();
            let kind = Kind::Heartbeat { commit: replica.commit(), reachable };
            out.send(peer, RaftMessage { term: self.term, kind });
            if !self.reachable.contains(peer) {
                replica.report_unreachable(peer);
            }
        }
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.waiting.add(Command::Tick, config, now);
        }
        self.resend_lost_snapshots(replica, config, now);
    }

    fn resend_lost_snapshots(&mut self, replica: &mut Replica, config: &Config, now: Duration) {
        let sent_at = |node| (node, self.snapshots_sent.get(&node).copied().unwrap_or(now));
        self.snapshots_sent = replica.awaiting_snapshot().map(sent_at).collect();
        let is_overdue =
            |_: &NodeId, sent: &mut Duration| now > *sent + 2 * config.election_timeout;
        for (follower, _) in self.snapshots_sent.extract_if(.., is_overdue) {
            replica.give_up_on_snapshot(follower);
        }
    }

    /// Proposes what is waiting, if it is time, and tells the followers of any new commit.
    pub fn advance(
        &mut self,
        replica: &mut Replica,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        if let (Some(due), Some(every)) = (self.next_close, config.epoch_every)
            && now >= due
        {
            self.waiting.add(Command::CloseOpenEpoch, config, now);
            // Keep to the beat, but do not make up for a pause with a burst of empty epochs.
            self.next_close = Some(if now < due + every { due + every } else { now + every });
        }
        let commit = replica.commit();
        if let Some(group) = self.waiting.take_if_due(replica.in_flight(), now) {
            replica.propose(encode(&group.commands));
            self.audiences.extend(group.audience.map(|nodes| (replica.last().index, nodes)));
        } else if commit.index > self.spread {
            let is_waiting =
                |&node: &NodeId| node != config.node && self.waits_for(node, commit.index);
            for follower in self.reachable.iter().filter(is_waiting) {
                out.send(follower, RaftMessage { term: self.term, kind: Kind::Commit(commit) });
            }
        }
        self.spread = commit.index;
        self.audiences.retain(|&index, _| index > commit.index);
    }

    fn waits_for(&self, node: NodeId, commit: u64) -> bool {
        let concerns = |index| self.audiences.get(&index).is_none_or(|it| it.contains(node));
        (self.spread + 1..=commit).any(concerns)
    }
}
