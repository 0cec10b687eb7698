//! What the Raft leader does for the cluster: it hears reports, starts generations, schedules
//! checkpoints and shuts the door.
//!
//! Nothing here is needed for safety. Every decision is a compare-and-swap in the ledger, so two
//! leaders at once, or a leader with a wrong idea of who is alive, can only cost time. The
//! exception is `handover`, which says why it is safe.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::{Cut, NewGeneration, NodeId};

use crate::announce::announcer::Announcer;
use crate::announce::gossip::Gossip;
use crate::context::{Context, Waiter};
use crate::health::damping::Reputation;
use crate::health::detector::Roster;
use crate::overlay::neighbourhood::Neighbourhood;
use crate::placement::plan::Plan;
use crate::placement::planner::{Change, Survey};
use crate::protocol::heartbeat::{Bulletin, Report};
use crate::protocol::message::Body;
use crate::{Announcements, Backpressure};
use crate::{builds::handover, checkpoint::schedule, health::laggards, placement::planner};

/// The rest between one checkpoint's failure and the next attempt.
const RETRY_CHECKPOINT_AFTER: Duration = Duration::from_secs(5);
/// A replay this short is not worth taking a checkpoint to avoid.
const SHORT_REPLAY: Duration = Duration::from_secs(1);
/// How long an optional change waits for a checkpoint before it settles for a longer replay.
const MAX_WAIT_FOR_CHECKPOINT: Duration = Duration::from_secs(60);
/// How long it waits for a backlog to clear. One that lasts longer needs the nodes on offer.
const MAX_WAIT_FOR_BACKLOG: Duration = Duration::from_secs(30);
/// How long it spares the only replica that keeps up. A large state takes a minute to restore gently.
const MAX_WAIT_FOR_COVER: Duration = Duration::from_secs(300);

/// One node's term as leader.
pub(crate) struct Leader {
    roster: Roster,
    gossip: Gossip,
    /// Whether a proposal is on its way. The next is decided only once its outcome is known.
    pub proposing: bool,
    wish: Option<Wish>,
    /// The checkpoint last seen under way, and when another may be tried if that one failed.
    pending_cut: Option<Cut>,
    next_checkpoint_at: Duration,
    bulletin: Bulletin,
    next_chase_at: Duration,
    unopposed_at: Duration,
    had_majority_at: Duration,
}

/// A change that the planner has been asking for.
struct Wish {
    replica: u32,
    is_urgent: bool,
    since: Duration,
    /// The sealed checkpoint at that time.
    checkpoint: Option<Cut>,
}

impl Leader {
    pub fn new(
        cx: &Context,
        predecessor: Option<NodeId>,
        refusals: &BTreeMap<NodeId, Duration>,
    ) -> Leader {
        Leader {
            roster: Roster::new(cx, predecessor, refusals),
            gossip: Gossip::default(),
            proposing: false,
            wish: None,
            pending_cut: None,
            next_checkpoint_at: cx.now,
            bulletin: Bulletin::default(),
            next_chase_at: cx.now,
            unopposed_at: cx.now,
            had_majority_at: cx.now,
        }
    }

    /// Takes the reports that `from` has brought, and answers if there is news.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        reports: Vec<(NodeId, Report)>,
        announced: &Announcements,
    ) {
        let reachable = cx.ledger.reachable();
        for (node, report) in reports {
            // A node that only a relay can hear could never save a checkpoint.
            if node == from || reachable.binary_search(&node).is_ok() {
                let theirs = report.unannounced;
                let is_back = self.roster.heard(cx, node, report);
                self.gossip.compare(cx, node, theirs, is_back, announced);
            }
        }
        if self.roster.needs_telling(from, self.bulletin != Bulletin::default()) {
            cx.send(from, Body::Bulletin(self.bulletin.clone()));
        }
    }

    pub fn refused(&mut self, node: NodeId) {
        self.roster.refused(node);
    }

    pub fn tick(&mut self, cx: &mut Context, announcer: &Announcer, reputation: &Reputation) {
        self.roster.tick(cx);
        self.gossip.tick(cx, announcer.retained());
        self.chase_reports(cx);
        self.bulletin = self.write_bulletin(cx, announcer);
        let survey = self.roster.survey(cx, announcer, reputation);
        if self.is_in_the_way(cx, &survey) {
            return cx.ledger.resign();
        }
        if self.proposing {
            return;
        }
        if let Some(step) = handover::next_step(cx, &self.roster, announcer.retained()) {
            self.proposing = true;
            cx.request(Waiter::Leader, |ledger, now| ledger.take_build_step(step, now));
            return;
        }
        let change = planner::next_change(&survey);
        self.note_wish(cx, change.as_ref());
        match change {
            Some(change) if self.is_time_for(cx, announcer, &survey) => self.propose(cx, change),
            _ => self.schedule_checkpoint(cx, announcer),
        }
    }

    /// Whether another leader, which may reach more, should have a try. A majority is enough to
    /// lead, but not to store input if some of it is full or split, nor to start a generation if
    /// some of it is split, or is heard only through the ledger's relays. And a leader with a slow
    /// network delays every acknowledgement and close, for every replica.
    fn is_in_the_way(&mut self, cx: &Context, survey: &Survey) -> bool {
        if !self.roster.wants_another_leader() {
            self.unopposed_at = cx.now;
        }
        if survey.has_connected_majority() {
            self.had_majority_at = cx.now;
        }
        // On slow disks, mending either takes longer, and so would electing another leader.
        let now = cx.now.saturating_sub(cx.ledger.backoff());
        self.roster.leader_is_distant(cx)
            || now >= self.unopposed_at + cx.config.failure_timeout / 2
            || now >= self.had_majority_at + cx.config.failure_timeout
    }

    /// A node that the ledger hears but we do not may have a bad relay.
    fn chase_reports(&mut self, cx: &mut Context) {
        if cx.now >= self.next_chase_at && Neighbourhood::of(cx).has_relays() {
            self.next_chase_at = cx.now + cx.config.heartbeat_interval;
            for node in cx.ledger.reachable() {
                if self.roster.is_late(cx, node) {
                    cx.send(node, Body::ReportDirectly);
                }
            }
        }
    }

    fn write_bulletin(&self, cx: &Context, announcer: &Announcer) -> Bulletin {
        let generations = cx.generations().map(|record| record.generation);
        let (congested, nodes): (Vec<_>, Vec<_>) =
            generations.filter_map(|it| Some((it, self.roster.congested_in(it)?))).unzip();
        let cannot_checkpoint = cx.state().pending_checkpoint().is_none()
            && schedule::slack(cx, announcer, &self.roster).is_none();
        let is_full = !schedule::has_room_for_input(cx, &self.roster)
            || (cannot_checkpoint && schedule::is_last_chance_to_shrink(cx, &self.roster));
        let door = if is_full {
            Some(Backpressure::Disk)
        } else if let Some(shortage) = self.roster.memory_shortage(cx) {
            Some(Backpressure::Memory(shortage))
        } else {
            // A congested replica does not shut the door while another keeps up.
            let is_everywhere = congested.len() == cx.generations().count();
            nodes.first().filter(|_| is_everywhere).copied().map(Backpressure::Backlog)
        };
        Bulletin {
            door,
            cannot_checkpoint,
            congested,
            mismatch: self.roster.mismatch(),
            quarantined: self.roster.quarantined(),
            holdup: self.roster.holdup(cx),
        }
    }

    fn note_wish(&mut self, cx: &Context, change: Option<&Change>) {
        let wished = change.map(|change| (change.replica, change.is_urgent));
        if wished != self.wish.as_ref().map(|wish| (wish.replica, wish.is_urgent)) {
            let checkpoint = cx.state().checkpoint().map(|sealed| sealed.cut());
            let since = cx.now;
            self.wish =
                wished.map(|(replica, is_urgent)| Wish { replica, is_urgent, since, checkpoint });
        }
    }

    /// A generation is expensive, so even an urgent one waits a moment for a node that may be
    /// failing or returning along with the first. An optional one waits until it is cheap.
    fn is_time_for(&self, cx: &Context, announcer: &Announcer, survey: &Survey) -> bool {
        let Some(wish) = &self.wish else { return false };
        let waited = cx.now - wish.since;
        // A broken replica may be waiting for a sound one's nodes. That is no hurry, unless it is
        // the one that was to save a bulk load, for then the sound one may announce nothing.
        let pending = cx.state().unsaved_bulk_load().and(cx.state().pending_checkpoint());
        let saver = pending.and_then(|pending| cx.generation(pending.cut().generation));
        if wish.is_urgent || saver.is_some_and(|saver| survey.is_broken(saver.replica)) {
            return !survey.awaits_a_node() || waited >= cx.config.failure_timeout;
        }
        let (state, replay) = (cx.state(), schedule::replay_time(cx, announcer));
        let is_saving = state.pending_checkpoint().is_some_and(|pending| {
            pending.cut().epoch < state.open_epoch() && waited < 2 * MAX_WAIT_FOR_CHECKPOINT
        });
        // Neither add to a backlog, nor restart one replica while another is still catching up.
        let has_backlog = announcer.retained().unannounced().next() < state.open_epoch();
        let is_covered = (cx.generations().filter(|other| other.replica != wish.replica))
            .all(|other| announcer.unfinished_in(other).next() >= state.open_epoch());
        let is_cheap = replay <= SHORT_REPLAY
            || state.checkpoint().map(|sealed| sealed.cut()) != wish.checkpoint
            || (waited >= MAX_WAIT_FOR_CHECKPOINT && replay <= schedule::LONG_REPLAY);
        let may_disturb = match has_backlog {
            true => waited >= MAX_WAIT_FOR_BACKLOG,
            false => is_covered || waited >= MAX_WAIT_FOR_COVER,
        };
        waited >= cx.config.failure_timeout && may_disturb && is_cheap && !is_saving
    }

    fn propose(&mut self, cx: &mut Context, change: Change) {
        let Change { replica, mut members, blamed, reason, .. } = change;
        // Seat 0 sums every seat's progress, and the leader has enough to do. Seat 1, like seat 0,
        // is among the last to be dealt an extra worker.
        if let Some(ours) = members.iter().position(|member| member.node == cx.node()) {
            let second = 1.min(members.len() - 1);
            members.swap(ours, second);
        }
        let laggards = laggards::choose(&self.roster.paces(), &members, cx.config.workers);
        // The last seats are leaves of the progress tree.
        members.sort_by_key(|member| laggards.iter().any(|it| it.node == member.node));
        let new = NewGeneration {
            replica,
            replaces: cx.state().generation(replica).map(|record| record.generation),
            members,
            plan: Plan { live_from: cx.state().open_epoch(), blamed, reason, laggards }.encode(),
        };
        self.proposing = true;
        cx.request(Waiter::Leader, |ledger, now| ledger.start_generation(new, now));
    }

    fn schedule_checkpoint(&mut self, cx: &mut Context, announcer: &Announcer) {
        let sealed = cx.state().checkpoint().map(|sealed| sealed.cut());
        let pending = cx.state().pending_checkpoint().map(|pending| pending.cut());
        if let Some(ended) = std::mem::replace(&mut self.pending_cut, pending)
            && pending.is_none()
            && sealed != Some(ended)
            && cx.generation(ended.generation).is_some()
        {
            self.next_checkpoint_at = cx.now + RETRY_CHECKPOINT_AFTER;
        }
        let is_fenced = cx.state().builds().fence.is_some();
        if pending.is_some() || is_fenced || cx.now < self.next_checkpoint_at {
            return;
        }
        let is_wished = self.wish.as_ref().is_some_and(|wish| {
            !wish.is_urgent
                && wish.checkpoint == sealed
                && schedule::replay_time(cx, announcer) > SHORT_REPLAY
        });
        if let Some(generation) = schedule::choose_saver(cx, announcer)
            && schedule::should_checkpoint(cx, announcer, &self.roster, is_wished)
        {
            self.proposing = true;
            cx.request(Waiter::Leader, |ledger, now| ledger.plan_checkpoint(generation, now));
        }
    }
}
