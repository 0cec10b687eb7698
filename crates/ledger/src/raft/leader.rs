//! What only the leader does: gather commands into entries, spread the commit index, keep the
//! clock and the epoch timer, and notice who is there.
//!
//! News of a commit rides on the next entry if one is leaving. If not, it goes at once to the nodes
//! that wait for it, and to the rest with the next heartbeat. An entry that needs a record of its commit
//! to be [final](super::finality) gets that in an entry of its own if no other is due. That leaves at once,
//! unless it must keep the [gap](super::group_commit) between entries.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::clocks::Clocks;
use super::congestion::Congestion;
use super::driver::RaftDriver;
use super::epoch_timer::EpochTimer;
use super::forecaster::Forecaster;
use super::group_commit::{GroupCommit, NextEntry, blob_of_batches, entry_gap};
use super::reads::Prober;
use super::resends::Resends;
use super::returners::Returners;
use crate::disk::encode;
use crate::message::{Envelope, Kind, RaftMessage};
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::position::{HashedPosition, Position};
use crate::state::{Action, Changes, Command};
use crate::timing::{
    HEARTBEATS_AMONG_ENTRIES, HEARTBEATS_TO_THE_GONE, RESEND_ENTRIES_TIMEOUTS, TICK,
};
use crate::{ClockDoubt, Config, Membership, NodeId, State, StateEvent};

/// Entries that come to no more than this, for all followers together, cost little to send twice.
const CHEAP_RESEND_BYTES: usize = 256 << 10;

/// A request for a vote shows no more entries than this, so no more may be in doubt.
const MOST_IN_FLIGHT: u64 = 2;

/// To tell more nodes than this directly would take longer than the hop through a relay does.
const MOST_LISTENERS: u32 = 24;

pub(super) struct Leader {
    pub term: u64,
    since: Duration,
    heartbeats_sent: u64,
    /// Until when each node counts as heard, apart from the slack.
    leases: BTreeMap<NodeId, Duration>,
    pub heard: NodeSet,
    returners: Returners,
    /// Those that are heard, less the returners.
    pub reachable: NodeSet,
    waiting: GroupCommit,
    pub forecaster: Forecaster,
    /// Those of them that answered the last heartbeats, and so can be reached through relays.
    responsive: NodeSet,
    /// The nodes that wait to hear of what has been applied.
    audience: NodeSet,
    has_news_for_all: bool,
    /// The nodes that have taken batches, or requests to close, since the last announcement.
    takers: NodeSet,
    /// Those that are to be told of an announcement directly, since their clients probably wait for it.
    listeners: NodeSet,
    /// The commit that its latest entry records.
    recorded: u64,
    /// The last entry whose record is to follow without a gap, and when any other's is due.
    hurried: u64,
    record_due: Option<Duration>,
    /// What the last heartbeat to all said of the reachable nodes and the slack.
    told: (NodeSet, Duration),
    next_tick: Duration,
    /// Where the log ended at the last two ticks, the earlier first.
    ends: [u64; 2],
    /// The same for heartbeats.
    recent_ends: [u64; 2],
    commit_at_tick: Position,
    epoch_timer: Option<EpochTimer>,
    entries_resent: Resends<u64>,
    pub congestion: Congestion,
    pub prober: Prober,
    pub clocks: Clocks,
    /// Whether it has no time for its entries yet. It then logs no command, since any batch or vote might
    /// close an epoch, which would get the time of an earlier entry.
    pub lacks_time: bool,
    pub doubt: Option<ClockDoubt>,
    /// The time by which epochs close all the same.
    pub own_time: Option<crate::Timestamp>,
    /// Whether it knows of no time that a majority's clocks have shared since every node was last down.
    pub is_time_unshared: bool,
}

impl Leader {
    /// Takes office. The `presumed` nodes get a moment to answer before they count as gone.
    pub fn new(
        term: u64,
        presumed: &NodeSet,
        slack: Duration,
        config: &Config,
        now: Duration,
    ) -> Self {
        let grace = now + config.election_timeout / 2 + slack;

        Self {
            term,
            since: now,
            heartbeats_sent: 0,
            leases: presumed.iter().map(|node| (node, grace)).collect(),
            heard: NodeSet::default(),
            returners: Returners::default(),
            reachable: NodeSet::default(),
            waiting: GroupCommit::default(),
            forecaster: Forecaster::default(),
            responsive: NodeSet::default(),
            audience: NodeSet::default(),
            has_news_for_all: false,
            takers: NodeSet::default(),
            listeners: NodeSet::default(),
            recorded: 0,
            hurried: 0,
            record_due: None,
            told: Default::default(),
            next_tick: now + TICK,
            ends: [0; 2],
            recent_ends: [u64::MAX; 2],
            commit_at_tick: Position::default(),
            epoch_timer: EpochTimer::new(config, now),
            entries_resent: Resends::default(),
            congestion: Congestion::new(slack),
            prober: Prober::default(),
            clocks: Clocks::default(),
            lacks_time: false,
            doubt: None,
            own_time: None,
            is_time_unshared: true,
        }
    }

    /// Takes a command for the log.
    pub fn enqueue(&mut self, command: Command, config: &Config, now: Duration) {
        if let Command::Request { origin, action, .. } = &command
            && (matches!(action, Action::Batches { .. }) || action.is_close())
        {
            self.takers.insert(origin.node);
        }
        self.forecaster.note_command(blob_of_batches(&command), now);
        self.waiting.add(command, config, now);
    }

    /// Tells every node how the open epoch will close, if that is now known. `log` has the state that the
    /// log leads to, and its end.
    pub fn forecast(&mut self, log: (&State, HashedPosition), now: Duration, out: &mut Outbox) {
        if self.lacks_time || self.doubt.is_some() || log.0.clock_doubt().is_some() {
            return self.waiting.drop_hold();
        }
        let time = self.clocks.time(now);
        if let Some(forecast) = self.forecaster.advance(log, time, &mut self.waiting, now) {
            let envelope = Envelope::Forecast(forecast.into());
            let envelopes = self.reachable.iter().map(|node| (node, envelope.clone()));
            out.spread(envelopes.collect(), &self.responsive);
        }
    }

    pub fn hear(&mut self, follower: NodeId, driver: &RaftDriver, config: &Config, now: Duration) {
        let was_heard = self.heard.contains(follower);
        self.congestion.hear(follower, was_heard, now);
        self.leases.insert(follower, now + config.election_timeout);
        self.heard.insert(follower);
        if !was_heard && !self.returners.welcome(follower, driver) {
            self.reachable.insert(follower);
        }
    }

    /// Whether to let Raft hear a follower answer a heartbeat. It may then send again all that the
    /// follower has not confirmed, or ask after a [transfer](super::transfers), so the last must have had time to arrive.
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
        let pauses = (2 * config.heartbeat, RESEND_ENTRIES_TIMEOUTS * config.election_timeout);
        !driver.is_transferring_to(follower)
            && driver.bytes_to_resend(follower) * config.nodes as usize <= CHEAP_RESEND_BYTES
            || self.entries_resent.take_turn(follower, driver.matched(follower), pauses, now)
    }

    /// Whether all that a follower lacks may still be on its way through a relay. Raft would chase
    /// it with a direct message, which overtakes it and has everything sent a second time.
    fn awaits_relay(&self, follower: NodeId, driver: &RaftDriver, config: &Config) -> bool {
        config.topology().relays_to(self.responsive.len())
            && driver.matched(follower) >= self.recent_ends[0]
    }

    pub fn wake_at(&self, driver: &RaftDriver) -> Duration {
        let next_close = self.epoch_timer.as_ref().map(EpochTimer::due);
        let timers = self.waiting.due(driver.in_flight()).into_iter().chain(next_close);
        let timers = timers.filter(|_| !self.lacks_time);
        timers.chain(self.record_due).chain(self.prober.wake_at()).min().unwrap_or(Duration::MAX)
    }

    /// A new leader has `grace` in which to hear from a majority for the first time.
    pub fn has_lost_majority(
        &self,
        membership: &Membership,
        grace: Duration,
        now: Duration,
    ) -> bool {
        !membership.is_quorum(&self.heard) && now > self.since + grace
    }

    pub fn heartbeat(
        &mut self,
        driver: &mut RaftDriver,
        membership: &Membership,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        let peers = || membership.nodes().filter(|&node| node != config.node);
        self.congestion.on_heartbeat(&self.heard, config);
        let slack = self.congestion.slack();
        // More slack does not revive a lease that has run out.
        self.leases.retain(|_, until| now < *until + slack);
        let lease = |node| self.leases.get(&node).copied().unwrap_or_default();
        let is_there = |node: &NodeId| *node == config.node || self.leases.contains_key(node);
        self.heard = membership.nodes().filter(is_there).collect();
        self.reachable = self.returners.without(&self.heard, driver, membership);
        let recent = now + config.election_timeout.saturating_sub(5 * config.heartbeat / 2);
        // Missed entries are resent directly. One that stays behind must show that it can be reached
        // that way, or relayed heartbeats would keep in office a leader that can commit nothing.
        let keeps_up = |&node: &NodeId| driver.matched(node) >= self.ends[0];
        let answers = peers().filter(|&node| lease(node) >= recent);
        self.responsive = answers.filter(keeps_up).collect();
        self.recent_ends = [self.recent_ends[1], driver.last().index];
        self.prober.on_heartbeat();
        self.heartbeats_sent += 1;
        let kind = Kind::Heartbeat {
            serial: self.heartbeats_sent,
            commit: driver.hashed_commit(),
            reachable: self.reachable.clone(),
            slack_millis: slack.as_millis() as u32,
        };
        // An entry shows as well as a heartbeat that both ends are alive.
        let is_needless = mem::replace(&mut self.told, (self.reachable.clone(), slack))
            == self.told
            && !entry_gap(config).is_zero()
            && config.topology().relays_to(self.responsive.len())
            && self.recent_ends[0] < self.recent_ends[1]
            && !self.heartbeats_sent.is_multiple_of(HEARTBEATS_AMONG_ENTRIES);
        // Each heartbeat to a node that is gone is a packet of its own, and hundreds may be gone.
        let is_rationed = !entry_gap(config).is_zero()
            && config.topology().has_relays()
            && membership.is_quorum(&self.reachable);
        let has_turn = |node: NodeId| {
            (self.heartbeats_sent + u64::from(node.0)).is_multiple_of(HEARTBEATS_TO_THE_GONE)
        };
        let is_spared = |node| match self.heard.contains(node) {
            true => is_needless && self.responsive.contains(node),
            false => is_rationed && !has_turn(node),
        };
        self.tell(peers().filter(|&node| !is_spared(node)), kind, out);
        for peer in peers().filter(|&peer| !self.heard.contains(peer)) {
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
    }

    /// Closes the open epoch if the timer is due, unless that `is_held`. The epoch's `age` may be known.
    pub fn run_epoch_timer(
        &mut self,
        age: Option<Duration>,
        is_held: bool,
        config: &Config,
        now: Duration,
    ) {
        let Some(timer) = self.epoch_timer.as_mut().filter(|_| !self.lacks_time) else { return };
        age.into_iter().for_each(|age| timer.count_age(age, now));
        if timer.fires(is_held || (self.doubt.is_some() && self.own_time.is_none()), now) {
            self.waiting.add(Command::CloseOpenEpoch, config, now);
        }
    }

    /// Proposes what is waiting, if it is time, and tells the followers of any new commit. The entry
    /// at `awaited` has committed, and is not final.
    pub fn advance(
        &mut self,
        driver: &mut RaftDriver,
        awaited: u64,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        let listeners = mem::take(&mut self.listeners);
        if config.topology().relays_to(self.responsive.len()) && listeners.len() <= MOST_LISTENERS {
            let followers = listeners.iter().filter(|&node| node != config.node);
            self.tell(followers, Kind::Commit(driver.hashed_commit()), out);
        }
        let audience = mem::take(&mut self.audience);
        let has_news_for_all = mem::take(&mut self.has_news_for_all);
        // The record of an entry that is hurried will do for this one too, and should find the disks idle.
        let gives_way = config.topology().has_relays() && self.hurried > driver.commit().index;
        let owes_record =
            awaited > self.recorded && !gives_way && driver.in_flight() < MOST_IN_FLIGHT;
        let due = match self.lacks_time {
            true => None,
            false => self.waiting.take_if_due(driver.in_flight(), self.clocks.time(now), now),
        };
        let gap = entry_gap(config);
        let is_hurried = gap.is_zero() || self.hurried > self.recorded;
        let is_gathering = !self.waiting.commands().is_empty() && !self.lacks_time;
        let record_due = if is_hurried { now } else { self.waiting.gap_ends };
        self.record_due = (owes_record && (is_hurried || !is_gathering)).then_some(record_due);
        let record = self.record_due.filter(|&due| due <= now).map(|_| NextEntry::default());
        // The next entry will soon tell those who wait only for their own batches and chunks.
        let may_wait = !is_hurried && (owes_record || is_gathering) && !has_news_for_all;
        if let Some(NextEntry { mut commands, time, is_hurried }) = due.or(record) {
            let through = driver.commit();
            self.recorded = through.index;
            let keep_seconds = config.keep.as_secs().try_into().unwrap_or(u32::MAX);
            let is_unshared = self.is_time_unshared;
            let clock = time.map(|now| match self.doubt {
                _ if let Some(own) = self.own_time => {
                    Command::OwnClock { now: own, keep_seconds, clocks: now }
                }
                Some(doubt) => Command::DoubtedClock { now, keep_seconds, doubt, is_unshared },
                None if out.format >= 17 && is_unshared => {
                    Command::UnsharedClock { now, keep_seconds }
                }
                None => Command::Clock { now, keep_seconds },
            });
            commands.splice(..0, clock);
            commands.push(synced_record(through, driver));
            driver.propose(encode(&commands), &self.responsive);
            (self.record_due, self.waiting.gap_ends) = (None, now + gap);
            self.hurried = if is_hurried { driver.last().index } else { self.hurried };
        } else if audience.len() > 0 && !may_wait {
            let followers = audience.iter().filter(|&node| node != config.node);
            self.tell(followers, Kind::Commit(driver.hashed_commit()), out);
        }
    }

    /// Tells readers how much they must apply, once a majority has shown that this node still leads.
    pub fn answer_reads(
        &mut self,
        log: (&RaftDriver, u64),
        membership: &Membership,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        self.prober.advance(log, membership, &self.responsive, config, now, out);
    }

    /// A batch matters at once only to the node that took it. Any other event matters to all.
    pub fn note_applied(&mut self, changes: &Changes) {
        if changes.events.iter().any(|event| !matches!(event, StateEvent::Batch(_))) {
            (self.audience, self.has_news_for_all) = (self.reachable.clone(), true);
        }
        for event in &changes.events {
            match event {
                StateEvent::Closed(epoch) => self.waiting.closing.open(epoch.next()),
                StateEvent::Announced(_) => self.note_announcement(),
                _ => {}
            }
        }
        changes.outcomes.iter().for_each(|(origin, ..)| self.audience.insert(origin.node));
    }

    pub fn note_announcement(&mut self) {
        mem::take(&mut self.takers).iter().for_each(|node| self.listeners.insert(node));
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
