//! Every node's part in health: it measures itself, pings the others, and tells the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

use super::FlapDamping;
use super::checkup::{Checkups, Finding};
use super::farewell::Farewell;
use super::intake::Intake;
use super::links::LinkProber;
use super::losses::Losses;
use super::meter::Meter;
use crate::announce::Announcer;
use crate::context::Context;
use crate::execution::Runtime;
use crate::overlay::Aggregator;
use crate::placement::{Cause, Plan};
use crate::protocol::{Body, Heartbeat, HeartbeatReply, HeartbeatSections, Resource, Signals};
use crate::timing::{SIGNALS_REMEMBERED, SLOW_CHECKUP};

#[derive(Default)]
pub(crate) struct Monitor {
    meter: Meter,
    prober: LinkProber,
    pub losses: Losses,
    pub checkups: Checkups,
    /// Whether this node has had one since the last tick.
    has_had_checkup: bool,
    pub intake: Intake,
    aggregator: Aggregator,
    next_heartbeat: Duration,
    last_leader: Option<NodeId>,
    /// The leader's latest news, and when it expires.
    news: HeartbeatReply,
    news_until: Duration,
    /// Until when this node's last failure to store a batch counts as recent.
    failing_until: Duration,
    /// Whether that was for want of room.
    found_disks_full: bool,
    /// Until when producers' batches count as filling this node's link.
    link_full_until: Duration,
    /// Both are kept in case this node comes to lead. `refusals` says when each node last refused a
    /// connection.
    pub damping: FlapDamping,
    pub refusals: BTreeMap<NodeId, Duration>,
    /// What the driver has said of the disk. Its room is unlimited until then.
    pub free_disk: Option<u64>,
    pub has_quarantine: bool,
    pub prepares_upgrade: bool,
    pub prepared_workers: Option<u32>,
    /// Present once this node has been told to stop.
    farewell: Option<Farewell>,
    /// When it last knew of a leader.
    pub had_leader_at: Duration,
    /// What the driver has said is nearly always busy.
    pub saturated: Vec<Resource>,
}

impl Monitor {
    pub fn news(&self) -> &HeartbeatReply {
        &self.news
    }

    pub fn set_stolen_time(&mut self, percent: u8) {
        self.meter.stolen_percent = percent;
    }

    pub fn set_idle_threads_answer(&mut self, answer: bool) {
        self.meter.are_idle_threads_silent = !answer;
    }

    pub fn link_is_backed_up(&mut self, cx: &Context, node: NodeId) {
        self.prober.link_is_backed_up(cx, node);
        self.losses.link_is_backed_up(node);
    }

    /// The nodes that answer no ping, over links that have carried nothing else either.
    pub fn cut_off_from(&self, now: Duration) -> Vec<NodeId> {
        let (mut nodes, backed_up) = (self.prober.unreachable(), self.prober.backed_up(now));
        nodes.retain(|node| !backed_up.contains(node));
        nodes
    }

    pub fn failed_to_store(&mut self, cx: &Context, disks_full: bool) {
        self.found_disks_full = disks_full;
        self.failing_until = cx.now + cx.config.failure_timeout;
    }

    /// A generation has been committed with this plan.
    pub fn note_plan(&mut self, plan: Plan, now: Duration) {
        if plan.blamed.iter().any(|&(_, cause)| cause == Cause::Slow) {
            self.checkups.note_move(plan.live_from, now);
        }
        for (node, cause) in plan.blamed {
            self.damping.blame(node, cause, now);
            self.prober.must_sweep |= cause == Cause::Partitioned;
        }
    }

    /// Takes a message that concerns it, and gives back any other.
    pub fn receive(&mut self, cx: &mut Context, from: NodeId, body: Body) -> Option<Body> {
        match body {
            Body::Ping { sent_micros } => {
                let has_stalled_log = cx.ledger.has_stalled_log();
                cx.send(from, Body::Pong { sent_micros, has_stalled_log });
            }
            Body::Pong { sent_micros: None, has_stalled_log } => {
                self.prober.answered(from, has_stalled_log);
            }
            Body::Pong { sent_micros: Some(sent), .. } => self.meter.answered(cx, from, sent),
            Body::Probe { sent_micros, .. } => cx.send(from, Body::ProbeReply { sent_micros }),
            Body::ProbeReply { sent_micros } => self.losses.answered(from, sent_micros, cx.now),
            Body::Checkup { sent_micros, ballast } => {
                self.has_had_checkup = true;
                let stalled_micros = self.meter.stalled().as_micros() as u64;
                cx.send(from, Body::CheckupReply { sent_micros, stalled_micros, ballast });
            }
            Body::CheckupReply { sent_micros, stalled_micros, .. } => {
                let [sent_at, stalled] = [sent_micros, stalled_micros].map(Duration::from_micros);
                self.checkups.answered(from, sent_at, stalled, cx.now);
            }
            // A node that has not caught up takes no part in anything else.
            other if cx.ledger.incarnation().is_none() => return Some(other),
            Body::HeartbeatToRelay(heartbeat) => self.aggregator.gather(from, *heartbeat),
            Body::HeartbeatReply { reply, is_relayed } => {
                if !is_relayed {
                    self.aggregator.pass_on(cx, &reply);
                }
                (self.news, self.news_until) = (*reply, cx.now + cx.timings.reply_expiry);
            }
            Body::BypassRelay => {
                self.aggregator.go_direct(cx.now);
                self.hasten_heartbeat();
            }
            other => return Some(other),
        }
        None
    }

    pub fn hasten_heartbeat(&mut self) {
        self.next_heartbeat = Duration::ZERO;
    }

    pub fn say_farewell(&mut self, cx: &mut Context) {
        self.farewell = Some(Farewell::begin(cx));
        self.aggregator.go_direct(cx.now);
        self.hasten_heartbeat();
    }

    pub fn has_said_farewell(&self, now: Duration) -> bool {
        self.farewell.as_ref().is_some_and(|it| it.is_over(now))
    }

    /// Sends a heartbeat if one is due.
    pub fn send_heartbeat(&mut self, cx: &mut Context, runtime: Option<&Runtime>) {
        // The leader's own heartbeats may be waiting behind the batches.
        let is_link_full = cx.now < self.link_full_until;
        let presumed = self.last_leader.filter(|&it| it != cx.node() && is_link_full);
        self.last_leader = cx.ledger.leader().or(presumed);
        self.had_leader_at = cx.ledger.leader().map_or(self.had_leader_at, |_| cx.now);
        if cx.now >= self.next_heartbeat
            && (cx.wrong_build().is_none() || cx.config.upgrades)
            && let (Some(leader), Some(incarnation)) = (self.last_leader, cx.ledger.incarnation())
        {
            self.next_heartbeat = cx.now + cx.config.heartbeat_interval;
            let heartbeat = Heartbeat {
                incarnation,
                build: cx.config.ledger.build,
                position: cx.position(),
                member: runtime.map(|runtime| runtime.status(cx)),
                unreachable: self.prober.unreachable(),
                backed_up: self.prober.backed_up(cx.now),
                losses: self.losses.report(),
                usual_loss: self.losses.usual(),
                wants_another_leader: (self.doubts_the_leader(cx)
                    && self.prober.hears_more_than_the_leader)
                    || matches!(
                        self.checkups.failed().get(&leader),
                        Some(Finding::SlowLink { .. })
                    ),
                signals: self.signals(cx.now),
                // Uploads that are late only for a slow client hold up no other bytes.
                is_flooded: self.intake.is_flooded(cx)
                    || (is_link_full && self.prober.is_any_backed_up(cx.now)),
                is_link_full,
                finds_queues: self.meter.finds_queues(cx.now),
                free_disk: self.free_disk.unwrap_or(u64::MAX),
                found_disks_full: self.found_disks_full && cx.now < self.failing_until,
                has_damage: cx.ledger.has_damage(),
                is_whole: cx.ledger.is_whole(),
                memory: cx.memory_status(),
                room: cx.room(&self.news).filter(|_| cx.memory.knows()),
                has_quarantine: self.has_quarantine,
                saturated: self.saturated.clone(),
                prepares_upgrade: self.prepares_upgrade,
                is_stopping: self.farewell.is_some(),
                prepared_workers: self.prepared_workers,
                sections: HeartbeatSections {
                    lacks_memory: runtime.is_some_and(Runtime::lacks_memory),
                },
            };
            self.farewell.iter_mut().for_each(|it| it.told(cx));
            self.aggregator.send(cx, leader, heartbeat);
            self.meter.ping(cx);
        }
    }

    /// Pinging everyone would add to an overload, so while `is_overloaded` that waits.
    pub fn tick(&mut self, cx: &mut Context, runtime: Option<&Runtime>, is_overloaded: bool) {
        let doubts_the_leader = self.doubts_the_leader(cx);
        // Only a leader can act on what the pings find.
        if cx.ledger.leader().is_some() {
            let silence = self.meter.signals().innocent_silence();
            self.prober.probe(cx, silence, is_overloaded, doubts_the_leader, |cx| match runtime {
                Some(runtime) => runtime.is_stalled(cx).then(|| runtime.awaited_nodes(cx)),
                None => Some(Vec::new()),
            });
        }
        self.losses.tick(cx);
        let (busy_workers, workers) = runtime.map_or((0, 0), Runtime::load);
        self.meter.sample_load(busy_workers, workers);
        let handle = runtime.map(|it| &it.handle);
        // Frozen workers that happen to be idle would otherwise cost a generation of their own.
        if std::mem::take(&mut self.has_had_checkup) {
            handle.into_iter().for_each(|it| it.engine.nudge());
        }
        let steps = handle.and_then(|it| Some((it.generation, it.engine.steps_while_busy()?)));
        self.meter.sample_steps(cx, steps);
        let has_long_queues =
            self.meter.typical() > SLOW_CHECKUP || self.prober.is_any_backed_up(cx.now);
        self.intake.tick(cx, has_long_queues);
        self.excuse_replies_behind_uploads(cx);
        if self.is_link_full(cx) {
            self.link_full_until = cx.now + SIGNALS_REMEMBERED;
        }
        if cx.now >= self.news_until {
            self.news = HeartbeatReply::default();
        }
    }

    /// Uploads that fill a leader's link hold up every follower's replies. The transport sees that only
    /// once one has got through, which may be after the leader has stepped down. But uploads do not show
    /// that any follower can reach it, so they earn only about one more election timeout.
    fn excuse_replies_behind_uploads(&self, cx: &mut Context) {
        if cx.ledger.leader() == Some(cx.node())
            && self.intake.is_receiving_within(cx.config.heartbeat_interval, cx.now)
            && cx.ledger.slack() < cx.config.ledger.election_timeout
        {
            for follower in cx.ledger.reachable() {
                cx.ledger.link_is_backed_up(follower, cx.now);
            }
        }
    }

    /// `bytes_per_second` is how fast members restore, if this node leads and so knows.
    pub fn give_checkups(
        &mut self,
        cx: &mut Context,
        announcer: &Announcer,
        bytes_per_second: Option<u64>,
    ) {
        self.checkups.tick(cx, announcer, self.meter.typical(), bytes_per_second);
    }

    /// Slow disks make a flood too, but do not lengthen round trips.
    fn is_link_full(&self, cx: &Context) -> bool {
        let silence = self.meter.signals().innocent_silence();
        self.intake.is_receiving(cx.now)
            || (silence > cx.config.failure_timeout && self.intake.is_flooded(cx))
    }

    /// While clients' uploads fill this node's link, its round trips say nothing of the link itself.
    fn signals(&self, now: Duration) -> Signals {
        let signals = self.meter.signals();
        if self.intake.is_receiving(now) {
            Signals { round_trip_micros: 0, ..signals }
        } else {
            signals
        }
    }

    /// Whether input is being refused because the disks have no room.
    pub fn finds_disks_full(&self, now: Duration) -> bool {
        self.news.has_full_disks() || (self.found_disks_full && now < self.failing_until)
    }

    /// Whether it is worth finding out if another leader would reach more nodes.
    fn doubts_the_leader(&self, cx: &Context) -> bool {
        self.cannot_store(cx.now) || cx.ledger.leader().is_some_and(|it| self.losses.is_poor(it))
    }

    /// Whether input is being refused for want of disks to put it on.
    fn cannot_store(&self, now: Duration) -> bool {
        self.news.has_full_disks() || now < self.failing_until
    }
}
