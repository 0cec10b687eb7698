//! One poll of a node, as a list of named steps.

use std::time::Duration;

use tidewater_ledger::Member;
use tidewater_progress::Rank;

use super::Node;
use crate::driver::task::Work;
use crate::execution::runtime::Tenure;
use crate::leader::Leader;
use crate::protocol::heartbeat::{Position, Report};
use crate::{Effect, WrongBuild};

/// How many times in each report interval the timers are looked at.
const TICKS_PER_REPORT: u32 = 4;

impl Node {
    /// Does everything that is due, and returns the effects in order. Cheap when idle.
    pub fn poll(&mut self, now: Duration) -> Vec<Effect> {
        self.cx.now = now;
        loop {
            self.poll_ledger();
            self.deliver_to_self();
            if self.cx.ledger.incarnation().is_some() {
                self.open_at_start.get_or_insert(self.cx.state().open_epoch());
                self.announcer.follow_checkpoint(&mut self.cx);
                self.announcer.follow_input(&self.cx);
                self.follow_generations();
                self.follow_leader();
                self.advance_seat();
                if self.tenure.is_none() {
                    // With no workers to measure, the forecast rests on the ledger alone.
                    self.forecast_memory();
                }
                self.report();
            }
            self.tick();
            if !self.cx.ledger_is_due && self.cx.loopback.is_empty() {
                self.readiness.observe(self.serving(), &self.cx.ledger, now);
                let effects = std::mem::take(&mut self.cx.effects);
                return self.overlay.dispatch(effects, &self.cx.ledger, now);
            }
        }
    }

    /// When to poll at the latest. Ask again after each poll.
    pub fn wake_at(&self) -> Duration {
        let seat = self.tenure.as_ref().and_then(Tenure::wake_at).unwrap_or(Duration::MAX);
        self.cx.ledger.wake_at().min(self.next_tick).min(self.overlay.wake_at()).min(seat)
    }

    fn poll_ledger(&mut self) {
        self.cx.ledger_is_due = false;
        for effect in self.cx.ledger.poll(self.cx.now) {
            self.on_ledger_effect(effect);
        }
    }

    fn deliver_to_self(&mut self) {
        while let Some(body) = self.cx.loopback.pop_front() {
            self.on_message(self.cx.node(), body);
        }
    }

    /// Leaves a generation that has been replaced, and joins one that names this run of the node.
    fn follow_generations(&mut self) {
        let cx = &mut self.cx;
        if let Some(old) = self.tenure.take_if(|old| cx.generation(old.seated.generation).is_none())
        {
            cx.effects.push(Effect::Engine(None));
            cx.run(Work::Free(old.seated));
        }
        let is_free = self.tenure.is_none() && WrongBuild::of(cx).is_none();
        let Some(incarnation) = cx.ledger.incarnation().filter(|_| is_free) else { return };
        let us = Member { node: cx.node(), incarnation };
        let Some((record, seat)) = (cx.generations())
            .filter(|record| Some(record.generation) > self.joined)
            .find_map(|record| Some((record, record.members.iter().position(|&it| it == us)?)))
        else {
            return;
        };
        self.joined = Some(record.generation);
        let record = record.clone();
        let effect = match Tenure::begin(cx, &record, Rank(seat as u32), &mut self.build) {
            Ok(tenure) => Effect::Engine(Some(self.tenure.insert(tenure).seated.clone())),
            Err(error) => Effect::Stop(format!("the job's dataflow cannot be built: {error}")),
        };
        cx.effects.push(effect);
    }

    /// Takes up or lays down the leader's duties, and greets a new leader with a report at once.
    fn follow_leader(&mut self) {
        let (current, us) = (self.cx.ledger.leader(), self.cx.node());
        if current != Some(us) || WrongBuild::of(&self.cx).is_some() {
            self.leader = None;
        } else if self.leader.is_none() {
            let predecessor = self.last_leader.filter(|&last| last != us);
            self.leader = Some(Leader::new(&self.cx, predecessor, &self.refusals));
        }
        if current.is_some() && current != self.last_leader {
            self.last_leader = current;
            self.next_report = self.cx.now;
        }
    }

    fn advance_seat(&mut self) {
        let bulletin = self.door.bulletin();
        self.announcer.mismatch_elsewhere = bulletin.mismatch;
        if let Some(tenure) = &mut self.tenure {
            let congested = bulletin.congested.contains(&tenure.seated.generation);
            tenure.advance(&mut self.cx, &mut self.announcer, congested);
            self.answerer.advance(&mut self.cx, tenure);
        }
    }

    pub(super) fn forecast_memory(&mut self) {
        let (cx, unannounced) = (&mut self.cx, self.announcer.retained().unannounced());
        let is_current = |it: &Member| cx.state().incarnation(it.node) == Some(it.incarnation);
        if let Some(holding) = self.tenure.as_ref().and_then(|it| it.holding(cx, unannounced)) {
            cx.memory.follow_workers(&holding, cx.ledger.state());
        } else if cx.generations().any(|record| record.members.iter().all(is_current)) {
            cx.memory.leave_to_others();
        } else {
            cx.memory.follow_checkpoint(cx.ledger.state(), unannounced);
        }
    }

    fn report(&mut self) {
        let cx = &mut self.cx;
        if cx.now >= self.next_report
            && WrongBuild::of(cx).is_none()
            && let (Some(leader), Some(incarnation)) = (cx.ledger.leader(), cx.ledger.incarnation())
        {
            self.next_report = cx.now + cx.config.heartbeat_interval;
            let report = Report {
                incarnation,
                build: cx.config.ledger.build,
                position: Position::of(cx.state(), cx.config.replicas),
                unannounced: self.announcer.retained().unannounced(),
                seat: self.tenure.as_ref().map(|tenure| tenure.report(cx)),
                unreachable: self.prober.unreachable(),
                wants_another_leader: self.door.cannot_store(cx.now)
                    && self.prober.hears_more_than_the_leader,
                pace: self.stopwatch.pace(),
                free_disk: self.free_disk,
                memory: cx.memory_status(),
                has_quarantine: self.has_quarantine,
                mismatch: self.announcer.mismatch,
                poll_answer: self.announcer.answer_poll(cx),
            };
            self.courier.send(cx, leader, report);
            self.stopwatch.ping(cx);
        }
    }

    fn probe(&mut self) {
        let (cx, tenure) = (&mut self.cx, self.tenure.as_ref());
        // Only a leader can act on what the pings find.
        if cx.ledger.leader().is_some() {
            self.prober.is_overloaded = self.overlay.is_overloaded(cx.now);
            self.prober.probe(cx, self.stopwatch.pace().innocent_silence(), |cx| match tenure {
                _ if self.door.cannot_store(cx.now) => {
                    Some(cx.state().membership().nodes().collect())
                }
                Some(tenure) => tenure.is_stalled(cx).then(|| tenure.awaited_nodes(cx)),
                None => Some(Vec::new()),
            });
        }
    }

    fn put_catching_up_first(&mut self) {
        let (cx, unannounced) = (&mut self.cx, self.announcer.retained().unannounced());
        let is_behind = unannounced.next().next() < cx.state().open_epoch();
        self.kept_up_at = if is_behind { self.kept_up_at } else { cx.now };
        // Repair keeps one second in five. A seat that is cut off from some holders may need it.
        let behind_for = cx.now - self.kept_up_at;
        cx.ledger.give_way(is_behind && behind_for.as_secs() % 5 < 4);
    }

    fn tick(&mut self) {
        if self.cx.now < self.next_tick {
            return;
        }
        self.probe();
        self.put_catching_up_first();
        let cx = &mut self.cx;
        self.next_tick = cx.now + cx.config.heartbeat_interval / TICKS_PER_REPORT;
        let (busy_workers, workers) = self.tenure.as_ref().map_or((0, 0), Tenure::load);
        self.stopwatch.sample_load(busy_workers, workers);
        self.door.tick(cx.now);
        self.refusal.tick(cx);
        self.announcer.ask_around(cx);
        self.asker.tick(cx, &self.announcer);
        self.answerer.tick(cx);
        if let Some(leader) = &mut self.leader {
            leader.tick(cx, &self.announcer, &self.reputation);
        }
    }
}
