//! What only the leader does: gather commands into entries, spread the commit index, keep the
//! clock and the epoch timer, and notice who is there.
//!
//! News of a commit rides on the next entry if one is leaving. If not, it goes at once to the nodes
//! that wait for it, and to the rest with the next heartbeat.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::driver::RaftDriver;
use super::group_commit::GroupCommit;
use crate::disk::encode;
use crate::message::{Envelope, Kind, RaftMessage};
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::position::Position;
use crate::state::{Changes, Command};
use crate::timing::TICK;
use crate::{Config, Membership, NodeId, StateEvent};

/// The rate at which a busy leader is still assumed to reach all its followers together.
const SLOW_BYTES_PER_SECOND: f64 = 20e6;

pub(super) struct Leader {
    pub term: u64,
    since: Duration,
    heartbeats_sent: u64,
    /// Until when each node counts as reachable.
    leases: BTreeMap<NodeId, Duration>,
    pub reachable: NodeSet,
    pub waiting: GroupCommit,
    /// Those of them that answered the last heartbeats, and so can be reached through relays.
    responsive: NodeSet,
    /// The nodes that wait to hear of what has been applied.
    audience: NodeSet,
    next_tick: Duration,
    /// Where the log ended at the last two ticks, the earlier first.
    ends: [u64; 2],
    /// The same for heartbeats.
    recent_ends: [u64; 2],
    commit_at_tick: Position,
    next_close: Option<Duration>,
    snapshots_sent: BTreeMap<NodeId, Duration>,
    next_chase: BTreeMap<NodeId, Duration>,
}

impl Leader {
    /// Takes office. The `presumed` nodes get a moment to answer before they count as gone.
    pub fn new(term: u64, presumed: &NodeSet, config: &Config, now: Duration) -> Self {
        let grace = now + config.election_timeout / 2;

        Self {
            term,
            since: now,
            heartbeats_sent: 0,
            leases: presumed.iter().map(|node| (node, grace)).collect(),
            reachable: NodeSet::default(),
            waiting: GroupCommit::default(),
            responsive: NodeSet::default(),
            audience: NodeSet::default(),
            next_tick: now + TICK,
            ends: [0; 2],
            recent_ends: [u64::MAX; 2],
            commit_at_tick: Position::default(),
            next_close: config.epoch_every.map(|every| now + every),
            snapshots_sent: BTreeMap::new(),
            next_chase: BTreeMap::new(),
        }
    }

    pub fn hear(&mut self, follower: NodeId, config: &Config, now: Duration) {
        self.leases.insert(follower, now + config.election_timeout);
        self.reachable.insert(follower);
    }

    /// Whether to let Raft hear a follower answer a heartbeat. It may then send again all that the
    /// follower has not confirmed, so the last copy must have had time to arrive.
    pub fn may_chase(
        &mut self,
        follower: NodeId,
        driver: &RaftDriver,
        config: &Config,
        now: Duration,
    ) -> bool {
        if self.awaits_relay(follower, driver, config) {
            return false;
        }
        let next = self.next_chase.entry(follower).or_default();
        let is_due = now >= *next;
        if is_due {
            let bytes = driver.bytes_to_resend(follower) as f64 * f64::from(config.nodes);
            let pause = Duration::from_secs_f64(bytes / SLOW_BYTES_PER_SECOND);
            *next = now + pause.min(2 * config.election_timeout);
        }
        is_due
    }

    /// Whether all that a follower lacks may still be on its way through a relay. Raft would chase
    /// it with a direct message, which overtakes it and has everything sent a second time.
    fn awaits_relay(&self, follower: NodeId, driver: &RaftDriver, config: &Config) -> bool {
        self.responsive.len() >= config.relay_from
            && driver.matched(follower) >= self.recent_ends[0]
    }

    pub fn wake_at(&self, driver: &RaftDriver) -> Duration {
        let timers = self.waiting.due(driver.in_flight()).into_iter().chain(self.next_close);
        timers.min().unwrap_or(Duration::MAX)
    }

    /// A new leader has `grace` in which to hear from a majority for the first time.
    pub fn has_lost_majority(
        &self,
        membership: &Membership,
        grace: Duration,
        now: Duration,
    ) -> bool {
        !membership.is_quorum(&self.reachable) && now > self.since + grace
    }

    pub fn heartbeat(
        &mut self,
        driver: &mut RaftDriver,
        membership: &Membership,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        let lease = |node| self.leases.get(&node).copied().unwrap_or_default();
        let peers = || membership.nodes().filter(|&node| node != config.node);
        let is_there = |&node: &NodeId| node == config.node || now < lease(node);
        self.reachable = membership.nodes().filter(is_there).collect();
        let recent = now + config.election_timeout.saturating_sub(5 * config.heartbeat / 2);
        // Missed entries are resent directly. One that stays behind must show that it can be reached
        // that way, or relayed heartbeats would keep in office a leader that can commit nothing.
        let keeps_up = |&node: &NodeId| driver.matched(node) >= self.ends[0];
        let answers = peers().filter(|&node| lease(node) >= recent);
        self.responsive = answers.filter(keeps_up).collect();
        self.recent_ends = [self.recent_ends[1], driver.last().index];
        self.heartbeats_sent += 1;
        let kind = Kind::Heartbeat {
            serial: self.heartbeats_sent,
            commit: driver.hashed_commit(),
            reachable: self.reachable.clone(),
        };
        self.tell(peers(), kind, out);
        for peer in peers().filter(|&peer| !self.reachable.contains(peer)) {
            driver.report_unreachable(peer);
        }
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.ends = [self.ends[1], driver.last().index];
            self.waiting.add(Command::Tick, config, now);
            // The record in each entry names only the quickest nodes. This one names the rest.
            let earlier = mem::replace(&mut self.commit_at_tick, driver.commit());
            self.waiting.add(synced_record(earlier, driver), config, now);
        }
        self.resend_lost_snapshots(driver, config, now);
    }

    fn resend_lost_snapshots(&mut self, driver: &mut RaftDriver, config: &Config, now: Duration) {
        let sent_at = |node| (node, self.snapshots_sent.get(&node).copied().unwrap_or(now));
        self.snapshots_sent = driver.awaiting_snapshot().map(sent_at).collect();
        let is_overdue =
            |_: &NodeId, sent: &mut Duration| now > *sent + 2 * config.election_timeout;
        for (follower, _) in self.snapshots_sent.extract_if(.., is_overdue) {
            driver.give_up_on_snapshot(follower);
        }
    }

    /// Proposes what is waiting, if it is time, and tells the followers of any new commit.
    pub fn advance(
        &mut self,
        driver: &mut RaftDriver,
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
        let audience = mem::take(&mut self.audience);
        if let Some(mut commands) = self.waiting.take_if_due(driver.in_flight(), now) {
            commands.push(synced_record(driver.commit(), driver));
            driver.propose(encode(&commands), &self.responsive);
        } else if audience.len() > 0 {
            let followers = audience.iter().filter(|&node| node != config.node);
            self.tell(followers, Kind::Commit(driver.hashed_commit()), out);
        }
    }

    /// A batch matters at once only to the node that took it. Any other event matters to all.
    pub fn note_applied(&mut self, changes: &Changes) {
        if changes.events.iter().any(|event| !matches!(event, StateEvent::Batch(_))) {
            self.audience = self.reachable.clone();
        }
        changes.outcomes.iter().for_each(|(origin, ..)| self.audience.insert(origin.node));
    }

    fn tell(&self, nodes: impl Iterator<Item = NodeId>, kind: Kind, out: &mut Outbox) {
        let envelope = Envelope::Raft(RaftMessage { term: self.term, kind });
        out.spread(nodes.map(|node| (node, envelope.clone())).collect(), &self.responsive);
    }
}

/// Lets every node expose any of these whose disk comes back without that entry.
fn synced_record(through: Position, driver: &RaftDriver) -> Command {
    Command::Synced { through, nodes: driver.nodes_that_have(through.index) }
}
