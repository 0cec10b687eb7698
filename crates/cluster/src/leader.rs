//! What the Raft leader does for the cluster: it hears heartbeats, starts generations, schedules
//! checkpoints and holds back input.
//!
//! Nothing here is needed for safety. Every decision is a compare-and-swap in the ledger, so two
//! leaders at once, or a leader with a wrong idea of who is alive, can only cost time.
//!
//! A tick first gathers a [`Situation`]. The news for the other nodes and the next proposal are pure
//! functions of that.

mod news;
mod pending_change;
mod precaution;
mod proposal;
mod seating;
mod situation;
mod successor;
mod tenure;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_ledger::{GenerationRecord, NodeId};

use self::pending_change::PendingChange;
use self::precaution::Precaution;
pub use self::proposal::CutDecision;
use self::proposal::Proposal;
use self::situation::Situation;
use self::tenure::Tenure;
use crate::announce::Announcer;
use crate::arrangement::untold_zones;
use crate::checkpoint::{Move, Pace, Scheduler, Trimming, UnsavedWork};
use crate::context::{Context, Waiter};
use crate::health::{FailureDetector, Monitor, Race, Stragglers};
use crate::overlay::Neighbourhood;
use crate::placement::{Threshold, next_change};
use crate::protocol::{Body, Heartbeat, HeartbeatReply};

/// One node's term as leader.
pub(crate) struct Leader {
    pub detector: FailureDetector,
    stragglers: Stragglers,
    race: Race,
    scheduler: Scheduler,
    trimming: Trimming,
    /// Whether a proposal is on its way. The next is decided only once its outcome is known.
    pub is_proposing: bool,
    pub last_decision: Option<CutDecision>,
    pending: Option<PendingChange>,
    precaution: Option<Precaution>,
    news: HeartbeatReply,
    /// The nodes whose last reply had any news, and which must be told when it is over.
    told: BTreeSet<NodeId>,
    next_chase_at: Duration,
    tenure: Tenure,
}

impl Leader {
    pub fn new(cx: &Context, predecessor: Option<NodeId>, monitor: &Monitor) -> Leader {
        Leader {
            detector: FailureDetector::new(cx, predecessor, monitor),
            stragglers: Stragglers::new(cx.now),
            race: Race::default(),
            scheduler: Scheduler::default(),
            trimming: Trimming::default(),
            is_proposing: false,
            last_decision: None,
            pending: None,
            precaution: None,
            news: HeartbeatReply::default(),
            told: BTreeSet::new(),
            next_chase_at: cx.now,
            tenure: Tenure::new(cx.now, predecessor.is_some()),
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
            cx.send(
                from,
                Body::HeartbeatReply { reply: self.news.clone().into(), is_relayed: false },
            );
        }
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        announcer: &Announcer,
        unsaved: &UnsavedWork,
        monitor: &Monitor,
    ) {
        let (damping, failed) = (&monitor.damping, monitor.checkups.failed());
        self.detector.tick(cx);
        cx.ledger.set_damaged_nodes(self.detector.damaged());
        self.stragglers.tick(cx, announcer, &self.detector);
        self.race.tick(cx, announcer, |it| self.detector.is_recovering(it));
        self.chase_heartbeats(cx);
        let (detector, space) = (&self.detector, &self.detector.disk_space(cx));
        let situation = Situation { cx, announcer, unsaved, detector, space };
        self.scheduler.follow(
            cx,
            announcer,
            space,
            situation.unable_to_read(),
            situation.pressure(),
        );
        self.news = news::gather(situation, &self.scheduler, &self.news);
        let input_waits = situation.input_waits_for_room(&self.news);
        self.trimming.follow(cx, announcer, situation.laggards(), input_waits);

        let straggler = self.stragglers.find(cx, announcer, detector, damping, &self.race);
        let mut survey = detector.survey(
            cx,
            (announcer, &self.race),
            damping,
            straggler.as_ref().map(|it| it.node),
            failed.keys().copied().collect(),
        );
        survey.has_long_replay = unsaved.is_pressed();
        if let Some((replica, how)) = self.scheduler.move_of_owner(cx, announcer, space, unsaved) {
            let threshold = &mut survey.replicas[replica as usize].threshold;
            match how {
                Move::AtOnce => {}
                Move::OncePrepared => threshold.is_pressing = false,
                Move::Never => *threshold = Threshold::NEVER,
            }
        }
        let poorly_linked = survey.poorly_linked();
        self.detector.note_unsound(&poorly_linked, cx.now);
        let situation = Situation { cx, announcer, unsaved, detector: &self.detector, space };
        let is_needed = self.pending.as_ref().is_some_and(PendingChange::is_urgent)
            || situation.can_make_room(&self.scheduler);
        let is_under_shared_load = self.stragglers.is_under_shared_load(cx.now);
        self.tenure.observe(situation, &survey, &poorly_linked, is_needed, is_under_shared_load);
        if self.tenure.should_end(situation, &poorly_linked) {
            return cx.ledger.resign();
        }
        if !is_needed
            && cx.now >= self.tenure.may_hand_over_at
            && let Some(successor) = successor::quicker_successor(situation)
        {
            cx.ledger.hand_over_to(successor);
        }
        let situation = Situation { cx, announcer, unsaved, detector: &self.detector, space };
        if self.is_proposing {
            return;
        }

        // Before any generation, which would otherwise be laid out as though there were no zones.
        if let Some(zones) = untold_zones(cx) {
            self.is_proposing = true;
            cx.request(Waiter::Leader, |ledger, now| ledger.rearrange(zones, None, now));
            return;
        }
        let change = next_change(&survey);
        self.precaution = Precaution::follow(self.precaution.take(), &survey, situation);
        let (last, precaution) = (self.pending.take(), self.precaution.as_ref());
        self.pending = PendingChange::follow(last, change.as_ref(), precaution, &survey, situation);
        self.news.left_out = news::left_out(situation, change.is_some());
        let planned = || self.pending.as_ref().map(PendingChange::moves).unwrap_or_default();
        self.news.moves = precaution.map_or_else(planned, Precaution::moves);
        self.scheduler.note_wait_for_close(cx, situation.awaits_close_in_vain(&self.news));
        let change = change.zip(self.pending.as_ref());
        let finding = change.as_ref().and_then(|(it, _)| failed.get(&it.blamed.first()?.0));
        let evidence = finding.map(ToString::to_string).or(straggler.map(|it| it.evidence));
        let proposal =
            proposal::next(situation, &survey, change, evidence, &self.scheduler, &self.news)
                .or(self.trimming.due_before().map(Proposal::Trim));
        if let Some(Proposal::Withdraw(cut, _)) = proposal {
            self.scheduler.note_withdrawn(cut);
        }
        if let Some(proposal) = proposal {
            self.last_decision = proposal.decision(situation).or(self.last_decision.take());
            self.is_proposing = true;
            cx.request(Waiter::Leader, |ledger, now| proposal.submit(ledger, now));
        }
    }

    pub fn pace_of(&self, record: &GenerationRecord, workers: u32) -> Pace {
        let members = record.members.iter().filter_map(|it| self.detector.heartbeat(it.node));
        let percents =
            members.map(|it| it.signals.load_percent as f64 * f64::from(it.signals.workers));
        Pace {
            load: (percents.sum::<f64>() / 100.0 / f64::from(workers)).min(1.0),
            bytes_per_second: self.detector.bytes_per_second(),
        }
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
}
