//! Hands each event to the part that it concerns.

use std::time::Duration;

use tidewater_ledger::{self as ledger, DiskId, DiskResult, NodeId, StateEvent, Ticket};
use tidewater_progress::Generation;

use super::Node;
use crate::context::Waiter;
use crate::driver::task::{Outcome, Work};
use crate::execution::runtime::Tenure;
use crate::placement::plan::{Offence, Plan};
use crate::protocol::message::{Body, Wire};
use crate::{Effect, Failure, Message, Reply, TaskDone};

impl Node {
    /// A message has come from another node.
    pub fn receive(&mut self, from: NodeId, message: Message, now: Duration) {
        self.cx.now = now;
        match message.0 {
            Wire::Direct(body) => self.on_message(from, body),
            Wire::Bundle(bundle) => {
                for (sender, body) in self.overlay.receive(from, bundle, now) {
                    self.on_message(sender, body);
                }
            }
        }
    }

    /// A connection to `node` was refused, so its process has probably ended. It is only a hint,
    /// which saves waiting out the silence.
    pub fn refused(&mut self, node: NodeId) {
        self.cx.ledger.refused(node);
        self.refusals.insert(node, self.cx.now);
        if let Some(leader) = &mut self.leader {
            leader.refused(node);
        }
    }

    /// A connection has been made, and `hello` came over it. It carries nothing else until an
    /// [`Effect::Open`]. The hello for the other end is [`Ledger::hello`](ledger::Ledger::hello).
    pub fn connected(
        &mut self,
        connection: ledger::NewConnection,
        hello: &ledger::Hello,
        now: Duration,
    ) {
        self.cx.now = now;
        self.cx.ledger.connected(connection, hello, now);
    }

    /// The disk has answered an [`Effect::Disk`].
    pub fn disk_done(&mut self, id: DiskId, result: DiskResult, now: Duration) {
        self.cx.now = now;
        self.cx.ledger.disk_done(id, result, now);
    }

    /// Something else has changed the fragments on this node's disk.
    pub fn suspect_disk(&mut self) {
        self.cx.ledger.suspect_disk();
    }

    /// The task of an [`Effect::Run`] has finished.
    pub fn task_done(&mut self, done: TaskDone, now: Duration) {
        self.cx.now = now;
        let cx = &mut self.cx;
        match done.0 {
            Outcome::Ledger(done) => cx.ledger.task_done(done, now),
            Outcome::Restored(generation) => {
                if let Some(tenure) = tenure_in(&mut self.tenure, generation) {
                    tenure.restored();
                }
            }
            Outcome::Saved { cut, worker, saved } => {
                if let Some(tenure) = tenure_in(&mut self.tenure, cut.generation) {
                    tenure.saved(cx, cut, worker, saved);
                }
            }
            Outcome::Answered { asker, answer } => self.answerer.answered(cx, asker, answer),
            Outcome::Ended => {}
        }
    }

    pub(super) fn on_message(&mut self, from: NodeId, body: Body) {
        let cx = &mut self.cx;
        match body {
            Body::Ledger(message) => cx.ledger.receive(from, message, cx.now),
            Body::Ping { sent_micros } => cx.send(from, Body::Pong { sent_micros }),
            Body::Pong { sent_micros: None } => self.prober.answered(from),
            Body::Pong { sent_micros: Some(sent) } => self.stopwatch.answered(sent, cx.now),
            // A node that has not caught up takes no part in anything else.
            _ if self.open_at_start.is_none() => {}
            Body::ReportToCarry(report) => self.courier.gather(from, *report),
            Body::Reports(reports) => {
                if let Some(leader) = &mut self.leader {
                    leader.receive(cx, from, reports, self.announcer.retained());
                }
            }
            Body::Bulletin(bulletin) => {
                self.courier.pass_on(cx, &bulletin);
                self.door.post(cx, bulletin);
            }
            Body::CarriedBulletin(bulletin) => self.door.post(cx, bulletin),
            Body::ReportDirectly => {
                self.courier.go_direct(cx.now);
                self.next_report = cx.now;
            }
            Body::Wanted(epoch) => {
                cx.send(from, Body::Missed(self.announcer.retained().since(epoch)));
            }
            Body::Completed(completed) => self.announcer.completed(cx, &completed),
            Body::Missed(list) => self.announcer.learn(cx, &list),
            Body::Question(question) => self.answerer.receive(from, question, cx.now),
            Body::Answer(answer) => self.asker.receive(cx, from, answer),
        }
    }

    pub(super) fn on_ledger_effect(&mut self, effect: ledger::Effect) {
        let effects = &mut self.cx.effects;
        match effect {
            ledger::Effect::Send { to, message, urgency } => {
                effects.push(Effect::Send { to, message: Body::Ledger(message).into(), urgency });
            }
            ledger::Effect::Disk { id, request } => effects.push(Effect::Disk { id, request }),
            ledger::Effect::Open(connection) => effects.push(Effect::Open(connection)),
            ledger::Effect::DropQueued => effects.push(Effect::DropQueued),
            ledger::Effect::Stop(why) => effects.push(Effect::Stop(why)),
            ledger::Effect::Quarantine(why) => effects.push(Effect::Quarantine(why)),
            ledger::Effect::Run(task) => self.cx.run(Work::Ledger(task)),
            ledger::Effect::Answer { ticket, result } => self.on_ledger_answer(ticket, result),
            ledger::Effect::Event(event) => self.on_state_event(event),
        }
    }

    /// Events serve only to note when things happened. All else reads the ledger's state, which is
    /// right even when a snapshot has skipped some events.
    fn on_state_event(&mut self, event: StateEvent) {
        match event {
            _ if self.open_at_start.is_none() => {}
            StateEvent::Closed(epoch) => self.announcer.closed(epoch, self.cx.now),
            StateEvent::Generation(record) => {
                for (node, offence) in Plan::of(&record).blamed {
                    self.reputation.blame(node, offence, self.cx.now);
                    self.prober.must_sweep |= offence == Offence::Severed;
                }
            }
            _ => {}
        }
    }

    fn on_ledger_answer(&mut self, ticket: Ticket, result: Result<ledger::Reply, ledger::Failure>) {
        let cx = &mut self.cx;
        match cx.waiters.remove(&ticket).expect("the ledger answers each request once") {
            Waiter::Submit(client) => {
                if let Err(ledger::Failure::NotStored { .. }) = result {
                    self.door.failing_until = cx.now + cx.config.failure_timeout;
                }
                let result = result.map(|reply| match reply {
                    ledger::Reply::Acknowledged(epoch) => Reply::Acknowledged(epoch),
                    other => unreachable!("a batch was answered with {other:?}"),
                });
                cx.answer(client, result.map_err(Failure::Ledger));
            }
            Waiter::Close(client, epoch) => {
                let result = result.map(|_| Reply::Closed(epoch < cx.state().open_epoch()));
                cx.answer(client, result.map_err(Failure::Ledger));
            }
            Waiter::Resize(client) => {
                let known = || cx.ledger.known_commit().expect("only a cluster can be resized");
                cx.answer(client, result.map(|_| Reply::Resizing(known())).map_err(Failure::Ledger))
            }
            Waiter::Build(client) => {
                cx.answer(client, result.map(|_| Reply::Recorded).map_err(Failure::Ledger))
            }
            Waiter::Lookup(client) if result.is_ok() => self.asker.caught_up(cx, client),
            Waiter::Seat(generation) => {
                if let Some(tenure) = tenure_in(&mut self.tenure, generation) {
                    tenure.answered(cx, ticket, result);
                }
            }
            Waiter::Leader => {
                if let Some(leader) = &mut self.leader {
                    leader.proposing = false;
                }
            }
            Waiter::Lookup(_) | Waiter::Nobody => {}
        }
    }
}

/// The seat, unless what has just finished was begun for an earlier generation.
fn tenure_in(tenure: &mut Option<Tenure>, generation: Generation) -> Option<&mut Tenure> {
    tenure.as_mut().filter(|tenure| tenure.seated.generation == generation)
}
