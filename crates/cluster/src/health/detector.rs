//! The leader's picture of every node, built from their reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_ledger::{Member, NodeId};
use tidewater_progress::{Epoch, Generation};

use crate::announce::announcer::Announcer;
use crate::checkpoint::schedule::{LONG_REPLAY, bulk_replay_time};
use crate::context::Context;
use crate::health::damping::Reputation;
use crate::health::straggler::{self, Suspect};
use crate::placement::planner::{Presence, Running, Survey, Vitals};
use crate::protocol::heartbeat::{PollAnswer, Position, Report};
use crate::protocol::signals::Pace;
use crate::{Blocker, Shortage};

pub(crate) struct Roster {
    /// By node.
    entries: Vec<Entry>,
    ticked_at: Duration,
    /// How long a node may be silent, as of the last tick.
    patience: Duration,
}

struct Entry {
    /// The latest report. It is forgotten when the node is gone or has restarted.
    report: Option<Report>,
    /// When that came, or the leader's term began.
    heard_at: Duration,
    /// Since when the node has reported without a break.
    present_since: Duration,
    /// Since when it has also kept pace with the others and reached enough disks, and since when it has lagged.
    sound_since: Duration,
    lagging_since: Option<Duration>,
    /// Since when its round trips have been so long that no epoch could be on time.
    distant_since: Option<Duration>,
    /// Where the leader was in the ledger, and when. The node has yet to say that it got there.
    owed: (Position, Duration),
    /// When it last answered the ledger, which it stops doing if its disk hangs.
    reached_at: Duration,
    /// Whether it has refused a connection since its last report.
    has_refused: bool,
    /// Whether the last bulletin to this node had any news.
    was_told: bool,
}

impl Roster {
    pub fn new(
        cx: &Context,
        predecessor: Option<NodeId>,
        refusals: &BTreeMap<NodeId, Duration>,
    ) -> Roster {
        let mut roster =
            Roster { entries: Vec::new(), ticked_at: cx.now, patience: cx.config.failure_timeout };
        roster.enrol_new_nodes(cx);
        // The old leader has been silent for an election already.
        if let Some(entry) = predecessor.and_then(|node| roster.entries.get_mut(node.index())) {
            entry.heard_at = cx.now.saturating_sub(cx.config.failure_timeout * 2 / 3);
        }
        // Nodes may have ended along with it. Without a predecessor, they may only be starting.
        for (node, entry) in cx.ids().zip(&mut roster.entries).filter(|_| predecessor.is_some()) {
            entry.has_refused =
                refusals.get(&node).is_some_and(|&at| cx.now < at + cx.config.failure_timeout);
        }
        roster
    }

    fn enrol_new_nodes(&mut self, cx: &Context) {
        self.entries.resize_with(cx.ids().count(), || Entry {
            report: None,
            heard_at: cx.now,
            present_since: cx.now,
            sound_since: cx.now,
            lagging_since: None,
            distant_since: None,
            owed: (position(cx), cx.now),
            reached_at: cx.now,
            has_refused: false,
            was_told: false,
        });
    }

    /// Returns whether this is the node's first report after an absence.
    pub fn heard(&mut self, cx: &Context, node: NodeId, report: Report) -> bool {
        self.enrol_new_nodes(cx);
        let Some(entry) = self.entries.get_mut(node.0 as usize) else { return false };
        // A node that lags may not know yet that its build has been replaced.
        let is_refused = report.build != cx.state().builds().current;
        if is_refused || cx.state().incarnation(node) != Some(report.incarnation) {
            return false;
        }
        let is_back = entry.report.as_ref().is_none_or(|it| it.incarnation != report.incarnation);
        if is_back {
            entry.present_since = cx.now;
        }
        if is_back || report.position >= entry.owed.0 {
            entry.owed = (position(cx), cx.now);
        }
        entry.heard_at = cx.now;
        entry.has_refused = false;
        entry.report = Some(report);
        is_back
    }

    /// A node that has yet to report may only be starting, and keeps its time to do so.
    pub fn refused(&mut self, node: NodeId) {
        if let Some(entry) = self.entries.get_mut(node.index()) {
            entry.has_refused |= entry.report.is_some();
        }
    }

    pub fn tick(&mut self, cx: &Context) {
        self.enrol_new_nodes(cx);
        // If the leader itself was held up, reports may be queued behind this tick.
        let gap = cx.now - std::mem::replace(&mut self.ticked_at, cx.now);
        let excused = if gap > cx.config.heartbeat_interval { gap } else { Duration::ZERO };
        let typical = Pace::typical(self.reports().map(|(_, report)| report.pace));
        self.patience = patience(cx, typical);
        let (reachable, patience) = (cx.ledger.reachable(), self.patience);
        for (node, entry) in cx.ids().zip(&mut self.entries) {
            let is_reached = reachable.binary_search(&node).is_ok() || entry.report.is_none();
            entry.reached_at = if is_reached { cx.now } else { entry.reached_at + excused };
            entry.heard_at = (entry.heard_at + excused).min(cx.now);
            entry.owed.1 = (entry.owed.1 + excused).min(cx.now);
            let is_silent = entry.is_silent(cx, patience);
            let current = cx.state().incarnation(node);
            entry.report.take_if(|report| is_silent || Some(report.incarnation) != current);
            if entry.is_stuck(cx, patience) {
                entry.present_since = cx.now;
            }
            let lags = entry.report.as_ref().is_some_and(|report| report.pace.lags(typical));
            // Stolen time alone keeps no node out, since it can come back with fewer workers.
            let is_crippled = entry.report.as_ref().is_some_and(|it| it.pace.is_crippled(typical));
            entry.lagging_since =
                (lags || is_crippled).then(|| entry.lagging_since.unwrap_or(cx.now));
            entry.sound_since =
                if lags || entry.lacks_disks(cx) { cx.now } else { entry.sound_since };
            let is_distant = entry.report.as_ref().is_some_and(|it| it.pace.is_distant(typical));
            entry.distant_since = is_distant.then(|| entry.distant_since.unwrap_or(cx.now));
        }
    }

    /// A bulk load makes long queues anywhere, and nobody is timing it.
    pub fn leader_is_distant(&self, cx: &Context) -> bool {
        let own = self.entries.get(cx.node().index());
        own.is_some_and(|entry| entry.has_been_distant(cx, cx.config.heartbeat_interval))
            && bulk_replay_time(cx) <= LONG_REPLAY
    }

    /// Whether to send a bulletin: when it has news, and once more to say that the news is over.
    pub fn needs_telling(&mut self, node: NodeId, has_news: bool) -> bool {
        let entry = self.entries.get_mut(node.0 as usize);
        entry.is_some_and(|entry| std::mem::replace(&mut entry.was_told, has_news) || has_news)
    }

    pub fn is_late(&self, cx: &Context, node: NodeId) -> bool {
        self.entries.get(node.index()).is_some_and(|entry| entry.is_late(cx))
    }

    pub fn is_gone(&self, cx: &Context, node: NodeId) -> bool {
        let entry = self.entries.get(node.index());
        entry.is_some_and(|entry| entry.presence(cx, self.patience) == Presence::Gone)
    }

    pub fn poll_answer(&self, node: NodeId) -> Option<PollAnswer> {
        self.entries.get(node.index())?.report.as_ref()?.poll_answer
    }

    fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let entries = (0..).map(NodeId).zip(&self.entries);
        entries.filter_map(|(node, entry)| Some((node, entry.report.as_ref()?)))
    }

    pub fn paces(&self) -> Vec<(NodeId, Pace)> {
        self.reports().map(|(node, report)| (node, report.pace)).collect()
    }

    pub fn present(&self, cx: &Context) -> usize {
        self.reports().filter(|&(node, _)| cx.state().membership().is_voter(node)).count()
    }

    pub fn wants_another_leader(&self) -> bool {
        self.reports().any(|(_, report)| report.wants_another_leader)
    }

    pub fn quarantined(&self) -> Vec<NodeId> {
        self.reports().filter(|(_, report)| report.has_quarantine).map(|(node, _)| node).collect()
    }

    pub fn mismatch(&self) -> Option<Epoch> {
        self.reports().find_map(|(_, report)| report.mismatch)
    }

    /// What the root that is furthest ahead says, if every replica is stalled.
    pub fn holdup(&self, cx: &Context) -> Option<Blocker> {
        let roots = cx.generations().map(|record| &self.entries[record.members[0].node.0 as usize]);
        let holdups = roots.map(|root| root.report.as_ref()?.seat.as_ref()?.holdup.as_ref());
        holdups.collect::<Option<Vec<_>>>()?.into_iter().max_by_key(|it| it.epoch).cloned()
    }

    pub fn congested_in(&self, generation: Generation) -> Option<NodeId> {
        self.reports().find_map(|(node, report)| {
            let seat = report.seat.as_ref()?;
            (seat.generation == generation && seat.congested).then_some(node)
        })
    }

    pub fn memory_shortage(&self, cx: &Context) -> Option<Shortage> {
        let voters = self.reports().filter(|&(node, _)| cx.state().membership().is_voter(node));
        Shortage::among(&Vec::from_iter(voters.map(|(node, report)| (node, report.memory))))
    }

    /// The free space that at least `count` nodes have, or all that have reported if fewer.
    /// Room on a disk that hangs is no room.
    pub fn free_disk_of(&self, cx: &Context, count: usize) -> u64 {
        let working = self.reports().filter(|(node, _)| {
            cx.state().membership().is_voter(*node)
                && !self.entries[node.index()].is_stuck(cx, self.patience)
        });
        let mut free: Vec<u64> = working.map(|(_, report)| report.free_disk).collect();
        free.sort_unstable();
        free.get(free.len().saturating_sub(count)).copied().unwrap_or(u64::MAX)
    }

    pub fn survey(&self, cx: &Context, announcer: &Announcer, reputation: &Reputation) -> Survey {
        let vitals = |(node, entry): (NodeId, &Entry)| Vitals {
            incarnation: cx.state().incarnation(node),
            is_voter: cx.state().membership().is_voter(node),
            presence: entry.presence(cx, self.patience),
            lacks_disks: entry.lacks_disks(cx),
            strikes: reputation.strikes(node, cx.now),
            on_probation: cx.now - entry.present_since.max(entry.sound_since)
                < reputation.probation(node, cx.now, cx.config.failure_timeout),
        };
        Survey {
            leader: cx.node(),
            nodes: cx.ids().zip(&self.entries).map(vitals).collect(),
            broken_links: self.broken_links(cx),
            straggler: self.straggler(cx, announcer),
            replicas: (0..cx.config.replicas).map(|replica| self.running(cx, replica)).collect(),
        }
    }

    /// A node that holds a generation back by more than starting again without it would.
    fn straggler(&self, cx: &Context, announcer: &Announcer) -> Option<NodeId> {
        let typical = Pace::typical(self.reports().map(|(_, report)| report.pace));
        cx.generations().find_map(|record| {
            let suspect = |member: &Member| {
                let entry = &self.entries[member.node.index()];
                let report = entry.report.as_ref()?;
                Some(Suspect {
                    node: member.node,
                    seat: report.seat.as_ref().filter(|it| it.generation == record.generation),
                    lagging_for: entry.lagging_since.map(|since| cx.now - since),
                    is_choked: entry.has_been_distant(cx, cx.config.failure_timeout / 4),
                    has_slow_network: report.pace.is_far(typical)
                        && !report.pace.is_starved(typical),
                    is_very_far: report.pace.is_very_far(typical),
                })
            };
            let suspects: Vec<Suspect> = record.members.iter().filter_map(suspect).collect();
            straggler::find(cx, announcer, record, &suspects)
        })
    }

    fn running(&self, cx: &Context, replica: u32) -> Running {
        let Some(record) = cx.state().generation(replica) else { return Running::default() };
        let is_overtaken = |member: &Member| {
            let seat = self.entries[member.node.0 as usize].report.as_ref()?.seat.as_ref()?;
            Some(seat.generation == record.generation && seat.overtaken)
        };
        let overtaken = record.members.iter().filter_map(is_overtaken).any(|it| it);
        Running { members: record.members.clone(), overtaken }
    }

    /// A complaint counts only if both nodes have been present for longer than it takes a ping to
    /// clear it. Otherwise it may be left over from a time when one of them was simply down.
    fn broken_links(&self, cx: &Context) -> BTreeSet<(NodeId, NodeId)> {
        let is_settled = |node: NodeId| {
            self.entries.get(node.0 as usize).is_some_and(|entry| {
                entry.presence(cx, self.patience) == Presence::Present
                    && cx.now - entry.present_since >= cx.config.failure_timeout * 3 / 4
            })
        };
        self.reports()
            .flat_map(|(node, report)| report.unreachable.iter().map(move |&other| (node, other)))
            .filter(|&(node, other)| is_settled(node) && is_settled(other))
            .map(|(node, other)| (node.min(other), node.max(other)))
            .collect()
    }
}

impl Entry {
    /// A node whose disk hangs still reports, but reads no further in the ledger.
    fn is_stuck(&self, cx: &Context, patience: Duration) -> bool {
        self.report.is_some()
            && (cx.now - self.owed.1 >= 2 * patience
                || cx.now >= self.reached_at + patience * 3 / 5)
    }

    /// A read is the node's own problem only if it has a broken link. Otherwise the data is
    /// unreadable for every node, or the network is merely busy.
    fn lacks_disks(&self, cx: &Context) -> bool {
        let Some(Report { seat: Some(seat), unreachable, .. }) = &self.report else { return false };
        let is_stuck = seat.cannot_save || (seat.cannot_read && !unreachable.is_empty());
        is_stuck && cx.generation(seat.generation).is_some()
    }

    fn has_been_distant(&self, cx: &Context, time: Duration) -> bool {
        self.distant_since.is_some_and(|since| cx.now - since >= time)
    }

    fn is_silent(&self, cx: &Context, patience: Duration) -> bool {
        cx.now - self.heard_at >= patience || (self.has_refused && self.is_late(cx))
    }

    fn is_late(&self, cx: &Context) -> bool {
        cx.now - self.heard_at > 3 * cx.config.heartbeat_interval
    }

    fn presence(&self, cx: &Context, patience: Duration) -> Presence {
        if self.is_silent(cx, patience) || self.is_stuck(cx, patience) {
            Presence::Gone
        } else if self.report.is_none() {
            Presence::Expected
        } else if self.is_late(cx) {
            Presence::Quiet
        } else {
            Presence::Present
        }
    }
}

/// How long a node may be silent. A bulk load is when a sound node is likeliest to seem dead, and
/// also when a new generation would have the most to replay, so then it is worth waiting longer.
/// So it is when most nodes' round trips are long: a new generation would only add to the queues.
fn patience(cx: &Context, typical: Pace) -> Duration {
    (bulk_replay_time(cx) / 2)
        .max(typical.innocent_silence())
        .clamp(cx.config.failure_timeout, 4 * cx.config.failure_timeout)
}

fn position(cx: &Context) -> Position {
    Position::of(cx.state(), cx.config.replicas)
}
