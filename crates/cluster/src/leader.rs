//! What the Raft leader does for the cluster: it hears heartbeats, starts generations, schedules
//! checkpoints and holds back input.
//!
//! Nothing here is needed for safety. Every decision is a compare-and-swap in the ledger, so two
//! leaders at once, or a leader with a wrong idea of who is alive, can only cost time.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_ledger::{Cut, GenerationRecord, Ledger, NewGeneration, NodeId, Stage, Ticket};

use crate::admission;
use crate::announce::Announcer;
use crate::checkpoint::{DiskSpace, Scheduler, cost};
use crate::context::{Context, Waiter};
use crate::health::{FailureDetector, FlapDamping, Monitor, Stragglers, shares};
use crate::overlay::Neighbourhood;
use crate::placement::{Cause, Change, Plan, Survey, next_change};
use crate::protocol::{Backpressure, Body, Bottleneck, Heartbeat, HeartbeatReply};
use crate::timing::{
    LONG_REPLAY, SHORT_REPLAY, WAIT_FOR_BACKLOG, WAIT_FOR_CHECKPOINT, WAIT_FOR_COVER,
};

/// One node's term as leader.
pub(crate) struct Leader {
    pub detector: FailureDetector,
    stragglers: Stragglers,
    scheduler: Scheduler,
    /// Whether a proposal is on its way. The next is decided only once its outcome is known.
    pub is_proposing: bool,
    pending: Option<PendingChange>,
    news: HeartbeatReply,
    /// The nodes whose last reply had any news, and which must be told when it is over.
    told: BTreeSet<NodeId>,
    next_chase_at: Duration,
    /// The last time that this node was unopposed, or had a reason to stay though it was not.
    excused_at: Duration,
    /// The last time that no node wanted another leader, that a majority was connected, and that
    /// this node's network was not far slower than the rest.
    unopposed_at: Duration,
    had_majority_at: Duration,
    was_near_at: Duration,
}

/// A change that the planner has been asking for.
struct PendingChange {
    replica: u32,
    is_urgent: bool,
    since: Duration,
    /// The sealed checkpoint at that time.
    checkpoint: Option<Cut>,
}

impl Leader {
    pub fn new(cx: &Context, predecessor: Option<NodeId>, monitor: &Monitor) -> Leader {
        Leader {
            detector: FailureDetector::new(cx, predecessor, &monitor.refusals),
            stragglers: Stragglers::new(cx.now),
            scheduler: Scheduler::default(),
            is_proposing: false,
            pending: None,
            news: HeartbeatReply::default(),
            told: BTreeSet::new(),
            next_chase_at: cx.now,
            unopposed_at: cx.now,
            excused_at: cx.now,
            had_majority_at: cx.now,
            was_near_at: cx.now,
        }
    }

    /// Takes the heartbeats that `from` has brought, and replies if there is news.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        heartbeats: Vec<(NodeId, Heartbeat)>,
    ) {
        for (node, heartbeat) in heartbeats {
            // A node that only a relay can hear could never save a checkpoint.
            if node == from || cx.ledger.reaches(node) {
                self.detector.heard(cx, node, heartbeat);
            }
        }
        let has_news = self.news != HeartbeatReply::default();
        let was_told = if has_news { !self.told.insert(from) } else { self.told.remove(&from) };
        if has_news || was_told {
            cx.send(from, Body::HeartbeatReply { reply: self.news.clone(), is_relayed: false });
        }
    }

    pub fn tick(&mut self, cx: &mut Context, announcer: &Announcer, damping: &FlapDamping) {
        self.detector.tick(cx);
        cx.ledger.set_damaged_nodes(self.detector.damaged());
        self.stragglers.tick(cx, announcer, &self.detector);
        self.chase_heartbeats(cx);
        let space = self.detector.disk_space(cx);
        let unable_to_read = (cx.generations())
            .filter(|record| self.detector.find_member(record, |it| it.cannot_read).is_some());
        self.scheduler.follow(cx, &space, unable_to_read.map(|it| it.generation).collect());
        self.news = self.gather_news(cx, announcer, &space);
        let straggler = self.stragglers.find(cx, announcer, &self.detector, damping);
        let survey = self.detector.survey(cx, damping, straggler.as_ref().map(|it| it.node));
        let poorly_linked = survey.poorly_linked();
        self.detector.note_unsound(&poorly_linked, cx.now);
        if self.should_resign(cx, &survey, &poorly_linked, &space) {
            return cx.ledger.resign();
        }
        if self.is_proposing {
            return;
        }
        let change = next_change(&survey);
        self.note_pending(cx, change.as_ref());
        // A disk that has its reserve may still have no room for the batch at hand.
        let is_refused_by_disks = self.detector.heartbeats().any(|(_, it)| it.found_disks_full);
        let input_waits = is_refused_by_disks || self.news.has_full_disks();
        // A timer that waits for the backlog will bring the close, and sooner than a replay would.
        let is_close_coming =
            cx.config.ledger.epoch_every.is_some() && admission::holds_epoch_timer(cx, announcer);
        let handover = self.scheduler.stuck_handover(cx);
        let stuck = self.scheduler.stuck_saver(cx, input_waits && !is_close_coming).or(handover);
        // Nodes that are leaving may join no generation, so their workers must move before any can save.
        let is_leaving = |saver: &GenerationRecord| {
            !saver.members.iter().all(|it| cx.state().membership().is_voter(it.node))
        };
        let is_due =
            stuck.is_some_and(is_leaving) || self.is_time_to_change(cx, announcer, &survey);
        if let Some(change) = change.filter(|_| is_due) {
            // To cut at the open epoch would let in one more with each failure. But a sound replica
            // has less to do before it can save.
            let is_ending = |replica| replica == change.replica || survey.is_broken(replica);
            let is_overdue = announcer.unsaved.is_too_much()
                && cx.generations().all(|it| is_ending(it.replica))
                && space.slack(cx, announcer).is_some();
            // A checkpoint that needs no close must not give way to one that does, while input waits.
            let interrupts = cx.state().pending_checkpoint().is_some_and(|pending| {
                let Cut { generation, epoch } = pending.cut();
                epoch < cx.state().open_epoch()
                    && cx.generation(generation).is_some_and(|it| it.replica == change.replica)
            });
            let saves = is_overdue || (interrupts && input_waits);
            let new = self.new_generation(cx, announcer, change, straggler.map(|it| it.evidence));
            let start = if saves { Ledger::start_saver } else { Ledger::start_generation };
            return self.propose(cx, |ledger, now| start(ledger, new, now));
        }
        if let Some(saver) = stuck.filter(|it| !survey.is_broken(it.replica) && !is_leaving(it)) {
            let (purpose, start): (_, fn(&mut Ledger, _, _) -> _) = match handover {
                Some(_) => ("for the next build", Ledger::start_generation),
                None => ("to make room on the disks", Ledger::cut_earlier),
            };
            let change = Change {
                replica: saver.replica,
                members: saver.members.clone(),
                is_urgent: true,
                blamed: Vec::new(),
                reason: format!("saving the closed epochs, {purpose}"),
            };
            let new = self.new_generation(cx, announcer, change, None);
            return self.propose(cx, |ledger, now| start(ledger, new, now));
        }
        if let Some(cut) = self.scheduler.withdraw_unreachable(cx, announcer) {
            return self.propose(cx, |ledger, now| ledger.abandon_checkpoint(cut, now));
        }
        let offer = (cx.generations().filter_map(|record| self.detector.offered_cut(record)))
            .find(|&cut| cx.state().checkpoints().can_cut_late(cut));
        if let Some(cut) = offer.filter(|_| space.slack(cx, announcer).is_some()) {
            return self.propose(cx, |ledger, now| ledger.cut_late(cut, now));
        }
        let is_awaited = self
            .pending
            .as_ref()
            .is_some_and(|pending| !pending.is_urgent && !pending.is_cheap(cx, announcer));
        let rate = self.detector.bytes_per_second();
        if let Some(saver) =
            self.scheduler.next(cx, announcer, &space, rate, is_awaited, is_refused_by_disks)
        {
            self.propose(cx, |ledger, now| ledger.plan_checkpoint(saver, now));
        }
    }

    fn propose(&mut self, cx: &mut Context, request: impl FnOnce(&mut Ledger, Duration) -> Ticket) {
        self.is_proposing = true;
        cx.request(Waiter::Leader, request);
    }

    /// Whether another leader, which may reach more, should have a try. A majority is enough to
    /// lead, but not to store input if some of it is full or split, nor to start a generation if
    /// some of it is split, or is heard only through the ledger's relays. And a leader with a slow
    /// or lossy network delays every acknowledgement and close, for every replica.
    fn should_resign(
        &mut self,
        cx: &Context,
        survey: &Survey,
        poorly_linked: &BTreeSet<NodeId>,
        space: &DiskSpace,
    ) -> bool {
        let opposes = |(node, heartbeat): (NodeId, &Heartbeat)| {
            heartbeat.wants_another_leader && !poorly_linked.contains(&node)
        };
        // Full disks may need a generation and a checkpoint, for which each new leader would wait afresh.
        let is_starting = self.pending.as_ref().is_some_and(|pending| pending.is_urgent);
        let can_trim = space.has_only_the_reserve(cx)
            && space.may_fit_a_checkpoint(cx)
            && !self.scheduler.none_fits()
            && cx.state().checkpoints().has_input_to_trim();
        if !self.detector.heartbeats().any(opposes) {
            (self.unopposed_at, self.excused_at) = (cx.now, cx.now);
        } else if is_starting || can_trim {
            // But not for ever: the nodes that this leader reaches may have no room for that checkpoint.
            let limit = self.unopposed_at + cx.timings.longest_failure_timeout;
            self.excused_at = cx.now.min(limit + cx.ledger.backoff());
        }
        if survey.has_connected_majority() {
            self.had_majority_at = cx.now;
        }
        if !self.detector.is_leader_far(cx) || self.stragglers.is_under_shared_load(cx.now) {
            self.was_near_at = cx.now;
        }
        // On slow disks, mending the first two takes longer, and so would electing another leader.
        let now = cx.now.saturating_sub(cx.ledger.backoff());
        now >= self.excused_at + cx.timings.opposition
            || now >= self.had_majority_at + self.detector.timeout()
            || cx.now > self.was_near_at + cx.config.heartbeat_interval
            || poorly_linked.contains(&cx.node())
            || self.detector.is_leader_lossy(cx)
    }

    /// A node that the ledger hears but we do not may have a bad relay.
    fn chase_heartbeats(&mut self, cx: &mut Context) {
        if cx.now >= self.next_chase_at && Neighbourhood::of(cx).has_relays() {
            self.next_chase_at = cx.now + cx.config.heartbeat_interval;
            for node in cx.ledger.reachable() {
                if self.detector.is_heartbeat_overdue(cx, node) {
                    cx.send(node, Body::BypassRelay);
                }
            }
        }
    }

    fn gather_news(
        &self,
        cx: &Context,
        announcer: &Announcer,
        space: &DiskSpace,
    ) -> HeartbeatReply {
        let detector = &self.detector;
        let congestion = |record: &GenerationRecord| {
            Some((record.generation, detector.find_member(record, |it| it.congested)?))
        };
        let (congested, nodes): (Vec<_>, Vec<_>) = cx.generations().filter_map(congestion).unzip();
        let is_saving = cx.state().pending_checkpoint().is_some();
        let cannot_checkpoint = !is_saving && space.slack(cx, announcer).is_none();
        // Each node judges by its own timings, and one that has just restarted has none.
        let backpressure = admission::verdict(cx, detector, space, cannot_checkpoint, &nodes)
            .or(announcer.unsaved.holds_input(cx).then_some(Backpressure::Unsaved));
        let is_full = backpressure == Some(Backpressure::Disk);
        // While another attempt's chunks come in, the disks can seem to have their reserve for a moment.
        let was_outgrown = matches!(self.news.backpressure, Some(Backpressure::Outgrown { .. }));
        let has_chunks = cx.state().pending_checkpoint().is_some_and(|it| it.bytes() > 0);
        let outgrown = (self.scheduler.none_fits() && (is_full || (was_outgrown && has_chunks)))
            .then(|| Backpressure::Outgrown { free: detector.useful_free_disk(cx) });
        let quarantined = detector.heartbeats().filter(|(_, heartbeat)| heartbeat.has_quarantine);
        let saturated = detector.heartbeats().map(|(node, it)| (node, it.saturated.as_slice()));
        HeartbeatReply {
            backpressure: outgrown.or(backpressure),
            smallest_budget: admission::smallest_budget(cx, detector),
            room: admission::least_room(cx, detector),
            cannot_checkpoint: cannot_checkpoint || outgrown.is_some(),
            // On full disks, it is input that waits for the seal. But the last copy comes first.
            delays_sealing: (!is_full || cx.state().unreadable_blobs() > 0)
                && self.delays_sealing(cx, announcer),
            congested,
            read_to: cx.generations().filter_map(|record| detector.read_to(record)).collect(),
            quarantined: quarantined.map(|(node, _)| node).collect(),
            bottlenecks: Bottleneck::among(&Vec::from_iter(saturated)),
            blocker: detector.blocker(cx),
        }
    }

    /// Whether sealing should wait for a replica, which would otherwise have to start again. A client
    /// is waiting for a bulk load, so that waits only for one that has nearly done it too. But while data
    /// is unreadable, any that can go on may hold the last copy.
    fn delays_sealing(&self, cx: &Context, announcer: &Announcer) -> bool {
        let Some(cut) = cx.state().pending_checkpoint().map(|pending| pending.cut()) else {
            return false;
        };
        let is_worth_it = |record: &GenerationRecord| {
            let is_recovering = self.detector.find_member(record, |it| it.is_recovering).is_some();
            let is_working = self.detector.find_member(record, |it| it.is_working).is_some();
            if cx.state().unreadable_blobs() > 0 {
                let can_read = self.detector.find_member(record, |it| it.cannot_read).is_none();
                is_working && can_read && record.generation != cut.generation
            } else if cx.state().unsaved_bulk_load().is_some() {
                is_working && !is_recovering
            } else {
                is_recovering
            }
        };
        cx.generations().filter(|it| announcer.unfinished_in(it) <= cut.epoch).any(is_worth_it)
    }

    fn note_pending(&mut self, cx: &Context, change: Option<&Change>) {
        let wanted = change.map(|change| (change.replica, change.is_urgent));
        if wanted != self.pending.as_ref().map(|pending| (pending.replica, pending.is_urgent)) {
            let (since, checkpoint) = (cx.now, cx.state().checkpoint().map(|sealed| sealed.cut()));
            self.pending = wanted.map(|(replica, is_urgent)| PendingChange {
                replica,
                is_urgent,
                since,
                checkpoint,
            });
        }
    }

    /// A generation is expensive, so even an urgent one waits a moment for a node that may be
    /// failing or returning along with the first. An optional one waits until it is cheap.
    fn is_time_to_change(&self, cx: &Context, announcer: &Announcer, survey: &Survey) -> bool {
        let Some(pending) = &self.pending else { return false };
        let (state, waited) = (cx.state(), cx.now - pending.since);
        // A broken replica may be waiting for a sound one's nodes. That is no hurry, unless it is
        // the one that was to save a bulk load, or may be the one to save for a job change, for then the
        // sound one may announce nothing.
        let load = state.unsaved_bulk_load().and(state.pending_checkpoint());
        let saver = load.and_then(|checkpoint| cx.generation(checkpoint.cut().generation));
        let for_handover = cx.generations().filter(|_| state.builds().sealing_before().is_some());
        if pending.is_urgent || for_handover.chain(saver).any(|it| survey.is_broken(it.replica)) {
            return !survey.awaits_a_node() || waited >= cx.config.failure_timeout;
        }
        let is_saving = state.pending_checkpoint().is_some_and(|checkpoint| {
            checkpoint.cut().epoch < state.open_epoch() && waited < 2 * WAIT_FOR_CHECKPOINT
        });
        // An operator waits for a removal, and the close that its checkpoint needs may never come.
        let is_forced = state.membership().stage() == Stage::Leaving
            && state.pending_checkpoint().is_some_and(|it| it.cut().epoch == state.open_epoch());
        let is_bearable = is_forced || cost::replay_time(cx, announcer) <= LONG_REPLAY;
        let is_cheap =
            pending.is_cheap(cx, announcer) || (waited >= WAIT_FOR_CHECKPOINT && is_bearable);
        // Neither add to a backlog, nor restart one replica while another is still catching up.
        let has_backlog = announcer.backlog_from(cx).next() < state.open_epoch();
        let is_covered = (cx.generations().filter(|other| other.replica != pending.replica))
            .all(|other| announcer.unfinished_in(other).next() >= state.open_epoch());
        let may_disturb = match has_backlog {
            true => waited >= WAIT_FOR_BACKLOG && !self.detector.is_any_recovering(cx),
            false => is_covered || waited >= WAIT_FOR_COVER,
        };
        waited >= cx.config.failure_timeout && may_disturb && is_cheap && !is_saving
    }

    /// `evidence` is against the straggler, if there is one.
    fn new_generation(
        &self,
        cx: &Context,
        announcer: &Announcer,
        change: Change,
        evidence: Option<String>,
    ) -> NewGeneration {
        let Change { replica, mut members, blamed, mut reason, .. } = change;
        if let (Some((_, Cause::Slow)), Some(evidence)) = (blamed.first(), evidence) {
            reason = format!("{reason}: {evidence}");
        }
        // Rank 0 sums every member's progress, and the leader has enough to do. Rank 1, like rank 0,
        // is among the last to be dealt an extra worker.
        if let Some(ours) = members.iter().position(|member| member.node == cx.node()) {
            let second = 1.min(members.len() - 1);
            members.swap(ours, second);
        }
        let signals =
            Vec::from_iter(self.detector.heartbeats().map(|(node, it)| (node, it.signals)));
        let slow_nodes = shares::slow_nodes(&signals, &members, cx.config.workers);
        // The last ranks are leaves of the progress tree.
        members.sort_by_key(|member| slow_nodes.iter().any(|it| it.node == member.node));
        let (live_from, has_too_much_to_replay) =
            (cx.state().open_epoch(), announcer.unsaved.is_too_much());
        NewGeneration {
            replica,
            replaces: cx.state().generation(replica).map(|record| record.generation),
            members,
            plan: Plan { live_from, blamed, reason, slow_nodes, has_too_much_to_replay }.encode(),
        }
    }
}

impl PendingChange {
    /// Whether there is little to replay, or as little as one more checkpoint could make it.
    fn is_cheap(&self, cx: &Context, announcer: &Announcer) -> bool {
        cost::replay_time(cx, announcer) <= SHORT_REPLAY
            || cx.state().checkpoint().map(|sealed| sealed.cut()) != self.checkpoint
    }
}
