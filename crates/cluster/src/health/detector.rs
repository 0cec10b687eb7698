//! The leader's picture of every node, built from their heartbeats.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_ledger::{Cut, GenerationRecord, Incarnation, NodeId};
use tidewater_progress::Generation;

use super::burdens::Burdens;
use super::poor_links::{Reports, delayed_by_losses};
use super::race::Race;
use super::speeds::Speeds;
use super::{FlapDamping, Monitor};
use crate::announce::Announcer;
use crate::builds::mixed_builds;
use crate::checkpoint::{DiskSpace, cost};
use crate::context::Context;
use crate::placement::{
    NodeHealth, Presence, Running, Survey, holders_of_checkpoint, is_lopsided, most_members,
};
use crate::protocol::{Blocker, Body, Heartbeat, MemberStatus, Place, Position, Signals, Symptom};
use crate::timing::{LASTING_LOSS, SLOW_LEADER, WAIT_AFTER_LOSS, WAIT_FOR_WORKERS};

pub(crate) struct FailureDetector {
    /// By node.
    entries: Vec<Entry>,
    ticked_at: Duration,
    /// How long a node may be silent, as of the last tick.
    timeout: Duration,
    /// What a node's signals are held against, as of the last tick.
    baseline: Signals,
    burdens: Burdens,
    speeds: Speeds,
}

struct Entry {
    /// The latest. It is forgotten when the node is gone or has restarted.
    heartbeat: Option<Heartbeat>,
    /// When that came, or the leader's term began.
    heard_at: Duration,
    /// Since when its heartbeats have come without a break.
    present_since: Duration,
    /// Since when it has also been as quick as the others, and reached enough disks.
    sound_since: Duration,
    /// Since when it has been poorly linked without a break, and until when it must wait for that.
    poor_since: Option<Duration>,
    waits_until: Duration,
    /// Where the leader was in the ledger, and when. The node has yet to say that it got there.
    awaited: (Position, Duration),
    /// When it last answered the ledger, which it stops doing if its disk hangs.
    reached_at: Duration,
    /// Whether it has refused a connection since its last heartbeat.
    has_refused: bool,
    /// Whether it has sent no heartbeat since a leader was lost a moment ago.
    missed_election: bool,
    /// How long it is taken to have been silent before `heard_at`, as of the last tick.
    earlier_silence: Duration,
    /// Its latest run that has said that it is stopping.
    stopped: Option<Incarnation>,
    /// Since when producers' batches have filled its link or the leader's, as of the last tick.
    full_since: Option<Duration>,
    /// Whether lost packets explain its round trips, as of the last tick.
    is_delayed_by_losses: bool,
    /// Whether it reaches the leader only by a detour. Its disk then counts, but it gets no workers.
    is_detoured: bool,
}

impl FailureDetector {
    pub fn new(cx: &Context, predecessor: Option<NodeId>, monitor: &Monitor) -> FailureDetector {
        let (timeout, (entries, baseline, burdens, speeds)) =
            (cx.config.failure_timeout, Default::default());
        let mut detector =
            FailureDetector { entries, ticked_at: cx.now, timeout, baseline, burdens, speeds };
        detector.enrol_new_nodes(cx);
        // Nodes may have ended along with it. Without a predecessor, they may only be starting.
        for (node, entry) in cx.ids().zip(&mut detector.entries).filter(|_| predecessor.is_some()) {
            entry.has_refused =
                monitor.refusals.get(&node).is_some_and(|&at| cx.now < at + timeout);
            // After a longer time without a leader, nodes may be on their way back.
            entry.missed_election =
                Some(node) == predecessor || cx.now < monitor.had_leader_at + timeout;
        }
        detector
    }

    fn enrol_new_nodes(&mut self, cx: &Context) {
        self.entries.resize_with(cx.ids().count(), || Entry {
            heartbeat: None,
            heard_at: cx.now,
            present_since: cx.now,
            sound_since: cx.now,
            poor_since: None,
            waits_until: Duration::ZERO,
            awaited: (cx.position(), cx.now),
            reached_at: cx.now,
            has_refused: false,
            missed_election: false,
            earlier_silence: Duration::ZERO,
            stopped: None,
            full_since: None,
            is_delayed_by_losses: false,
            is_detoured: false,
        });
    }

    pub fn heard(&mut self, cx: &mut Context, node: NodeId, heartbeat: Heartbeat) {
        self.enrol_new_nodes(cx);
        let Some(entry) = self.entries.get_mut(node.index()) else { return };
        // A node that lags may not know yet that its build has been replaced.
        let (is_refused, run) =
            (!cx.state().builds().allows(heartbeat.build), heartbeat.incarnation);
        if is_refused || cx.state().incarnation(node) != Some(run) {
            return;
        }
        let is_back = entry.heartbeat.as_ref().is_none_or(|last| last.incarnation != run);
        // It may still be far behind in the log.
        if is_back && !cx.ledger.reaches(node) {
            return;
        }
        if is_back {
            entry.present_since = cx.now;
            // It must know of the holds before it is given workers, which would forget those epochs.
            for epoch in cx.holds.span(cx.now).into_iter().flat_map(<[_; 2]>::from) {
                cx.send(node, Body::Hold(epoch));
            }
        }
        if is_back || heartbeat.position >= entry.awaited.0 {
            entry.awaited = (cx.position(), cx.now);
        }
        entry.missed_election = false;
        entry.stopped = heartbeat.is_stopping.then_some(run).or(entry.stopped);
        (entry.heard_at, entry.has_refused, entry.heartbeat) = (cx.now, false, Some(heartbeat));
    }

    /// A node that has yet to send a heartbeat may only be starting, and keeps its time to do so.
    pub fn refused(&mut self, node: NodeId) {
        if let Some(entry) = self.entries.get_mut(node.index()) {
            entry.has_refused |= entry.heartbeat.is_some();
        }
    }

    pub fn set_detoured(&mut self, nodes: &[NodeId]) {
        for (node, entry) in (0..).map(NodeId).zip(&mut self.entries) {
            entry.is_detoured = nodes.contains(&node);
        }
    }

    pub fn tick(&mut self, cx: &Context) {
        self.enrol_new_nodes(cx);
        // If the leader itself was held up, heartbeats may be queued behind this tick.
        let gap = cx.now - std::mem::replace(&mut self.ticked_at, cx.now);
        let excused = if gap > cx.config.heartbeat_interval { gap } else { Duration::ZERO };
        let signals = Vec::from_iter(self.heartbeats().map(|(_, heartbeat)| heartbeat.signals));
        self.baseline = Signals::baseline(&signals);
        let by_node = Vec::from_iter(self.heartbeats().map(|(node, it)| (node, it.signals)));
        self.burdens.tick(cx, &by_node);
        self.speeds.tick(gap, &by_node);
        // A bulk load is when a sound node is likeliest to seem dead, and also when a new generation
        // would have the most to replay. And where round trips are long, it would only add to the queues.
        self.timeout = (cost::bulk_replay_time(cx) / 2)
            .max(Signals::median(&signals).innocent_silence())
            .max(cx.config.failure_timeout + cx.ledger.slack())
            .min(cx.timings.longest_failure_timeout);
        let delayed = delayed_by_losses(self.heartbeats());
        let is_link_full =
            |heartbeat: Option<&Heartbeat>| heartbeat.is_some_and(|it| it.is_link_full);
        let is_ours_full = is_link_full(self.heartbeat(cx.node()));
        for (node, entry) in cx.ids().zip(&mut self.entries) {
            let is_full = is_ours_full || is_link_full(entry.heartbeat.as_ref());
            entry.full_since = is_full.then(|| entry.full_since.unwrap_or(cx.now));
            entry.is_delayed_by_losses = delayed.contains(&node);
            let is_reached = cx.ledger.reaches(node) || entry.heartbeat.is_none();
            entry.reached_at = if is_reached { cx.now } else { entry.reached_at + excused };
            entry.heard_at = (entry.heard_at + excused).min(cx.now);
            entry.awaited.1 = (entry.awaited.1 + excused).min(cx.now);
            entry.earlier_silence = match entry.missed_election && !cx.ledger.reaches(node) {
                true => cx.timings.predecessor_silence,
                false => Duration::ZERO,
            };
            let (is_silent, run) =
                (entry.is_silent(cx, self.timeout), cx.state().incarnation(node));
            entry.heartbeat.take_if(|last| is_silent || Some(last.incarnation) != run);
            if entry.is_stuck(cx, self.timeout) || entry.is_detoured {
                entry.present_since = cx.now;
            }
            // Stolen time alone keeps no node out, since it can come back with fewer workers.
            let is_slow =
                !matches!(entry.symptom(self.baseline), None | Some(Symptom::StolenTime(_)));
            if is_slow || entry.lacks_disks(cx) || entry.lacks_memory(cx) {
                entry.sound_since = cx.now;
            }
        }
    }

    /// How long a node may be silent just now.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// The latest heartbeat of each node that is there.
    pub fn heartbeats(&self) -> impl Iterator<Item = (NodeId, &Heartbeat)> {
        let entries = (0..).map(NodeId).zip(&self.entries);
        entries.filter_map(|(node, entry)| Some((node, entry.heartbeat.as_ref()?)))
    }

    pub fn heartbeat(&self, node: NodeId) -> Option<&Heartbeat> {
        self.entries.get(node.index())?.heartbeat.as_ref()
    }

    /// What `node` says of its share of `generation`, once it has joined that.
    fn member(&self, node: NodeId, generation: Generation) -> Option<&MemberStatus> {
        self.heartbeat(node)?.member.as_ref().filter(|status| status.generation == generation)
    }

    /// The first member of a generation whose status passes `test`.
    pub fn find_member(
        &self,
        record: &GenerationRecord,
        test: impl Fn(&MemberStatus) -> bool,
    ) -> Option<NodeId> {
        let mut nodes = record.members.iter().map(|member| member.node);
        nodes.find(|&node| self.member(node, record.generation).is_some_and(&test))
    }

    /// The cut that every member of a generation offers to make, if there is one.
    pub fn offered_cut(&self, record: &GenerationRecord) -> Option<Cut> {
        let generation = record.generation;
        let mut offers =
            record.members.iter().map(|it| self.member(it.node, generation)?.offers_cut);
        let epoch = offers.next()??;
        offers.all(|other| other == Some(epoch)).then_some(Cut { generation, epoch })
    }

    /// How far all the members of a generation have read, if one of them wants to know.
    pub fn read_to(&self, record: &GenerationRecord) -> Option<(Generation, Place)> {
        self.find_member(record, |it| it.holds_much)?;
        let statuses = record.members.iter().map(|it| self.member(it.node, record.generation));
        Some((record.generation, statuses.map(|it| Some(it?.read_to)).min()??))
    }

    pub fn has_heard_since(&self, node: NodeId, time: Duration) -> bool {
        self.heartbeat(node).is_some() && self.entries[node.index()].heard_at > time
    }

    pub fn is_heartbeat_overdue(&self, cx: &Context, node: NodeId) -> bool {
        self.entries.get(node.index()).is_some_and(|entry| entry.is_heartbeat_overdue(cx))
    }

    /// Whether `node` has been back for longer than a first failure keeps a node out, but may still be
    /// waiting for workers before it says that it is ready.
    pub fn may_wait_in_vain(&self, cx: &Context, node: NodeId) -> bool {
        let waited = cx.now - self.entries[node.index()].present_since;
        waited > cx.config.failure_timeout + cx.timings.heartbeat_overdue
            && waited < WAIT_FOR_WORKERS
    }

    /// How much less time `node` has for the job than the median node, in percent.
    pub fn burden(&self, cx: &Context, node: NodeId) -> u32 {
        self.burdens.of(cx, node)
    }

    /// How much slower than the quickest its machine is, in percent. Only a large cluster has the choice.
    pub fn slowness(&self, cx: &Context, node: NodeId) -> u32 {
        if cx.ledger.grid().is_sparse() { self.speeds.slowness(node) } else { 0 }
    }

    /// How `node` stands out from the rest, if it does.
    pub fn symptom(&self, node: NodeId) -> Option<Symptom> {
        self.entries.get(node.index())?.symptom(self.baseline)
    }

    /// Whether some generation has yet to be joined by all its members, or is restoring or replaying.
    pub fn is_any_recovering(&self, cx: &Context) -> bool {
        cx.generations_and_shadows().any(|record| self.is_recovering(record))
    }

    pub fn is_recovering(&self, record: &GenerationRecord) -> bool {
        let mut statuses = record.members.iter().map(|it| self.member(it.node, record.generation));
        statuses.any(|status| status.is_none_or(|it| it.is_recovering))
    }

    /// Whether the leader's own network is so slow that it delays every acknowledgement and close.
    pub fn is_leader_far(&self, cx: &Context) -> bool {
        let own = self.entries.get(cx.node().index()).and_then(Entry::signals);
        own.is_some_and(|own| own.is_far(self.baseline, SLOW_LEADER))
    }

    /// Whether other nodes reach a majority over far better links than the leader does.
    pub fn is_leader_lossy(&self, cx: &Context) -> bool {
        self.reports(cx).is_some_and(|reports| reports.is_outdone(cx.node()))
    }

    /// How fast the median member has moved chunks, if any has.
    pub fn bytes_per_second(&self) -> Option<u64> {
        let members = self.heartbeats().filter_map(|(_, heartbeat)| heartbeat.member.as_ref());
        let mut rates = Vec::from_iter(members.filter_map(|it| it.bytes_per_second));
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied()
    }

    /// What the root that is furthest ahead says, if every replica is stalled.
    pub fn blocker(&self, cx: &Context) -> Option<Blocker> {
        let of_root = |record: &GenerationRecord| {
            self.member(record.members[0].node, record.generation)?.blocker.as_ref()
        };
        let blockers: Vec<_> = cx.generations().map(of_root).collect::<Option<_>>()?;
        blockers.into_iter().max_by_key(|it| it.epoch).cloned()
    }

    /// Room on a disk that hangs is no room.
    pub fn disk_space(&self, cx: &Context) -> DiskSpace {
        let voters =
            || self.heartbeats().filter(|&(node, _)| cx.state().membership().is_voter(node));
        let working =
            voters().filter(|(it, _)| !self.entries[it.index()].is_stuck(cx, self.timeout));
        DiskSpace::new(working.map(|(_, it)| it.free_disk).collect(), voters().count() as u32)
    }

    /// The most free space that is of use to a checkpoint on a disk that is being rebuilt: what the rest
    /// of a majority has. Only whole disks count, since the others would follow each other down.
    /// Unless they are a majority, all of the room may be needed.
    pub fn useful_free_disk(&self, cx: &Context) -> Option<u64> {
        let voters = self.heartbeats().filter(|&(node, _)| cx.state().membership().is_voter(node));
        let whole = Vec::from_iter(voters.filter(|it| it.1.is_whole).map(|it| it.1.free_disk));
        let count = whole.len();
        (count >= cx.majority())
            .then(|| DiskSpace::new(whole, count as u32).free_on(cx.majority() - 1))
    }

    /// The nodes with fragments that are damaged or in doubt.
    pub fn damaged(&self) -> impl Iterator<Item = NodeId> {
        self.heartbeats().filter(|(_, it)| it.has_damage).map(|(node, _)| node)
    }

    pub fn survey(
        &self,
        cx: &Context,
        (announcer, race): (&Announcer, &Race),
        damping: &FlapDamping,
        straggler: Option<NodeId>,
        failed_checkups: BTreeSet<NodeId>,
    ) -> Survey {
        let members = cx.generations_and_shadows().flat_map(|it| &it.members).map(|it| it.node);
        // Those of a replica that has just been stopped may still have theirs.
        let holders = holders_of_checkpoint(cx.state(), &cx.config).into_iter().flatten();
        let holders = BTreeSet::from_iter(holders);
        let members = BTreeSet::from_iter(members);
        // Without a checkpoint to go back to, every generation starts from nothing.
        let is_state_kept = cx.state().checkpoint().is_some();
        let health = |(node, entry): (NodeId, &Entry)| NodeHealth {
            incarnation: cx.state().incarnation(node),
            stopped: entry.stopped,
            burden: self.burden(cx, node),
            stolen: entry.heartbeat.as_ref().map_or(0, |it| self.burdens.stolen(it.signals)),
            slowness: self.slowness(cx, node),
            noise: entry.heartbeat.as_ref().map_or(0, |it| it.signals.stolen_percent as u32),
            holds_workers: is_state_kept && (holders.contains(&node) || members.contains(&node)),
            can_roll_back: is_state_kept && holders.contains(&node),
            is_voter: cx.state().membership().is_voter(node),
            zone: cx.state().arrangement().zone_of(node).map(|it| it.0),
            presence: entry.presence(cx, self.timeout),
            lacks_disks: entry.lacks_disks(cx),
            lacks_memory: entry.lacks_memory(cx),
            penalty: damping.penalty(node, cx.now),
            is_suppressed: cx.now < entry.waits_until
                || cx.now - entry.present_since.max(entry.sound_since)
                    < damping.suppression(node, cx.config.failure_timeout, cx.now),
            may_stand_by: cx.now - entry.present_since.max(entry.sound_since)
                >= damping.suppression_as_standby(node, cx.config.failure_timeout, cx.now),
        };
        let bytes_per_second = self.bytes_per_second();
        let running = |replica| {
            cx.state().generation(replica).map_or_else(Running::default, |record| Running {
                members: record.members.clone(),
                overtaken: self.find_member(record, |it| it.overtaken).is_some(),
                has_guessed_wrong: announcer.unfinished_in(record)
                    >= cx.state().checkpoints().first_untrimmed()
                    && self.find_member(record, |it| it.overtaken && !it.is_recovering).is_some(),
                threshold: self.burdens.threshold(cx, (announcer, race), record, bytes_per_second),
                as_owner: (cx.generation(record.generation).map(|it| it.generation))
                    .filter(|&it| cx.state().checkpoints().is_owner(it)),
                is_lopsided: is_lopsided(record, cx.config.workers),
            })
        };
        let damaged = self.damaged().filter(|&it| cx.state().membership().is_voter(it)).count();
        let may_have_lost = 2 * damaged >= cx.state().membership().voter_count() as usize;
        let mixed = mixed_builds(cx, self.heartbeats().map(|(node, it)| (node, it.build)));
        let wanted = if mixed.is_some() { cx.wanted_places() } else { cx.config.replicas };
        Survey {
            leader: cx.node(),
            nodes: cx.ids().zip(&self.entries).map(health).collect(),
            broken_links: self.broken_links(cx),
            poor_links: self.reports(cx).map(|it| it.poor_links()).unwrap_or_default(),
            straggler,
            failed_checkups,
            has_long_replay: false,
            has_unreadable: may_have_lost || cx.state().unreadable_blobs() > 0,
            wanted: wanted as usize,
            replicas: (0..wanted.max(cx.places_in_use())).map(running).collect(),
            mixed,
            most_members: most_members(cx.voters(), &cx.config) as usize,
            fewest_that_hold: cx.memory.fewest_that_hold() as usize,
        }
    }

    /// Has these nodes wait for workers as though they had only now come back. One that was dropped
    /// for its silence has a short wait, and a lossy link can pass for sound for as long as that.
    pub fn note_unsound(&mut self, nodes: &BTreeSet<NodeId>, now: Duration) {
        for (node, entry) in (0..).map(NodeId).zip(&mut self.entries) {
            // One that has gone round its poor link is left out of the survey, but is no sounder for that.
            let mut links = entry.heartbeat.iter().flat_map(|it| &it.losses);
            let is_poor = nodes.contains(&node) || (entry.is_detoured && links.any(|it| it.stalls));
            entry.poor_since = is_poor.then(|| entry.poor_since.unwrap_or(now));
            let Some(since) = entry.poor_since else { continue };
            entry.sound_since = now;
            if now >= since + LASTING_LOSS {
                entry.waits_until = now + WAIT_AFTER_LOSS;
            }
        }
    }

    /// What the nodes say of their links, if any link stalls.
    fn reports(&self, cx: &Context) -> Option<Reports<'_>> {
        self.heartbeats().find(|(_, it)| it.losses.iter().any(|link| link.stalls))?;
        let there = self.heartbeats().filter(|&(node, _)| {
            self.entries[node.index()].presence(cx, self.timeout) != Presence::Gone
        });
        let (voters, others) = there.partition(|&(node, _)| cx.state().membership().is_voter(node));
        Some(Reports::new(voters, others, cx.majority()))
    }

    /// A complaint counts only if both nodes have been present for longer than it takes a ping to
    /// clear it. Otherwise it may be left over from a time when one of them was simply down. Nor does
    /// it count while producers' batches fill either's link, if bytes get through or have yet to have
    /// time to. On the leader's own links, the tests of presence show whether they do.
    fn broken_links(&self, cx: &Context) -> BTreeSet<(NodeId, NodeId)> {
        let is_settled = |node: NodeId, presences: &[Presence]| {
            self.entries.get(node.index()).is_some_and(|entry| {
                presences.contains(&entry.presence(cx, self.timeout))
                    && cx.now - entry.present_since >= cx.timings.complaints_clear
            })
        };
        let full_since = |node: NodeId| self.entries.get(node.index())?.full_since;
        let is_excused = move |node, other, heartbeat: &Heartbeat| {
            full_since(node).max(full_since(other)).is_some_and(|since| {
                heartbeat.backed_up.contains(&other)
                    || [node, other].contains(&cx.node())
                    || cx.now < since + cx.timings.longest_failure_timeout
            })
        };
        self.heartbeats()
            .flat_map(|(node, heartbeat)| {
                let others = heartbeat.unreachable.iter().map(move |&other| (node, other));
                others.filter(move |&(node, other)| !is_excused(node, other, heartbeat))
            })
            // A late heartbeat withdraws no complaint, just as it makes no poor link sound.
            .filter(|&(node, _)| is_settled(node, &[Presence::Present, Presence::Quiet]))
            .filter(|&(_, other)| is_settled(other, &[Presence::Present]))
            .map(|(node, other)| (node.min(other), node.max(other)))
            .collect()
    }
}

impl Entry {
    /// A node whose disk hangs still sends heartbeats, but reads no further in the ledger.
    /// So does one whose link is full of batches, which therefore has as long as any node can.
    fn is_stuck(&self, cx: &Context, timeout: Duration) -> bool {
        let timeout =
            if self.full_since.is_some() { cx.timings.longest_failure_timeout } else { timeout };
        self.heartbeat.is_some()
            && (cx.now - self.awaited.1 >= 2 * timeout
                || cx.now >= self.reached_at + timeout * 3 / 5)
    }

    /// A read is the node's own problem only if it has a broken link. Otherwise the data is
    /// unreadable for every node, or the network is merely busy.
    fn lacks_disks(&self, cx: &Context) -> bool {
        let Some(Heartbeat { member: Some(member), unreachable, .. }) = &self.heartbeat else {
            return false;
        };
        let is_stuck = member.cannot_save || (member.cannot_read && !unreachable.is_empty());
        is_stuck && cx.generation(member.generation).is_some()
    }

    fn lacks_memory(&self, cx: &Context) -> bool {
        let member = self.heartbeat.iter().filter(|it| it.sections.lacks_memory);
        member.flat_map(|it| &it.member).any(|it| cx.generation(it.generation).is_some())
    }

    fn symptom(&self, baseline: Signals) -> Option<Symptom> {
        self.signals()?.symptom(baseline)
    }

    /// Those that may be held against it.
    fn signals(&self) -> Option<Signals> {
        let signals = self.heartbeat.as_ref()?.signals;
        let excused = Signals { round_trip_micros: 0, ..signals };
        Some(if self.is_delayed_by_losses { excused } else { signals })
    }

    fn is_silent(&self, cx: &Context, timeout: Duration) -> bool {
        cx.now - self.heard_at + self.earlier_silence >= timeout
            || (self.has_refused && self.is_heartbeat_overdue(cx))
    }

    fn is_heartbeat_overdue(&self, cx: &Context) -> bool {
        cx.now - self.heard_at > cx.timings.heartbeat_overdue
    }

    fn presence(&self, cx: &Context, timeout: Duration) -> Presence {
        let is_stopping = self.heartbeat.as_ref().is_some_and(|it| it.is_stopping);
        if is_stopping
            || self.is_silent(cx, timeout)
            || self.is_stuck(cx, timeout)
            || self.is_detoured
        {
            Presence::Gone
        } else if self.heartbeat.is_none() {
            Presence::Expected
        } else if self.is_heartbeat_overdue(cx) {
            Presence::Quiet
        } else {
            Presence::Present
        }
    }
}
