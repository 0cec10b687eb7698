//! The operator in the middle of the loop. It decides when a worker may do what, and nothing else.
//!
//! A time is `(epoch, stage, round, hop)`. Messages of one stage are handled as they come, whatever
//! their round or hop, but not before the frontier has passed every earlier stage. Rounds only
//! ration broadcasts; an ordinary epoch never leaves round 0.

use std::collections::{BTreeMap, VecDeque};

use tidewater::{
    Antichain, Capability, Epoch, Router, SecretHasher, Stream, Time, Watch, WorkerId,
};

use super::branches::Branches;
use super::limits::Limits;
use super::message::Message;
use super::stage::{Part, Stage};
use super::tables::Store;
use super::warm::TOGETHER;
use super::worker::{Work, Worker};

/// An epoch, and the iteration that numbers one of its stages.
type Turn = (Epoch, u32);

/// What this worker has to do in one stage. It is dropped whenever that is nothing.
#[derive(Default)]
struct Pending {
    /// One capability serves for every batch of a stage, so a step's messages travel together.
    capability: Option<Capability>,
    batches: VecDeque<Vec<Message>>,
    /// A capability for the next round, while the allowance for this one is used up.
    next_round: Option<Capability>,
}

struct Agenda {
    id: WorkerId,
    router: Router,
    hasher: SecretHasher,
    limits: Limits,
    store: Store,
    work: Work,
    branches: Branches,
    pending: BTreeMap<Turn, Pending>,
    begun: Option<Turn>,
    /// The last epoch whose close this worker has heard of.
    closed: Option<Epoch>,
}

/// What came of one step.
struct Outcome {
    capability: Capability,
    messages: Vec<Message>,
    digest_change: u64,
    unfinished: bool,
}

/// Handles `messages`, which must be at their workers, and returns those that they cause.
pub fn propagate(messages: &Stream<Message>, store: Store, limits: Limits) -> Stream<Message> {
    let scope = messages.scope();
    let (id, router, hasher) = (scope.worker(), scope.router(), scope.hasher());
    let (work, branches, pending) = (Work::new(hasher), Branches::new(hasher), BTreeMap::new());
    let (begun, closed) = (None, None);
    let mut agenda =
        Agenda { id, router, hasher, limits, store, work, branches, pending, begun, closed };

    let mut operator = scope.operator("propagate");
    let mut input = operator.input(messages, Watch::Depth(2));
    let (mut output, caused) = operator.output();
    operator.build(move |step| {
        let mut arrived = 0;
        for (capability, batch) in &mut input {
            arrived += batch.len();
            agenda.accept(capability, batch);
        }
        if let Some(outcome) = agenda.step(&input.frontier(), arrived) {
            output.send(&outcome.capability, outcome.messages);
            step.add_to_digest(&outcome.capability, outcome.digest_change);
            if outcome.unfinished {
                step.run_again();
            }
        }
        if agenda.drop_needless_late_pass() {
            step.run_again();
        }
    });
    caused
}

impl Agenda {
    fn accept(&mut self, capability: Capability, mut batch: Vec<Message>) {
        if capability.time().iterations() == [Part::Late.first_iteration(), 0, 0] {
            for _ in batch.extract_if(.., |message| matches!(message, Message::Close)) {
                self.closed = self.closed.max(Some(capability.epoch()));
            }
        }
        self.book(capability).batches.extend(Some(batch).filter(|batch| !batch.is_empty()));
    }

    /// A close books the late pass, so that every worker has begun one pass or the other. If this
    /// one began the early pass, and there are no late changes, nobody need wait for a second.
    fn drop_needless_late_pass(&mut self) -> bool {
        let Some((epoch @ Epoch(1..), iteration)) = self.begun else { return false };
        let late = (epoch, Part::Late.first_iteration());
        iteration < late.1
            && self.work.left_over.is_none()
            && self.pending.get(&late).is_some_and(|pending| pending.batches.is_empty())
            && self.pending.remove(&late).is_some()
    }

    fn book(&mut self, capability: Capability) -> &mut Pending {
        let turn = (capability.epoch(), capability.time().iterations()[0]);
        let pending = self.pending.entry(turn).or_default();
        pending.capability.get_or_insert(capability);
        pending
    }

    /// Does some of the earliest stage's work, if its turn has come.
    ///
    /// It does more than has just `arrived`. Otherwise a backlog would move from the mailbox, where
    /// the engine sees it and slows the input, into a queue of ours that has no limit.
    fn step(&mut self, frontier: &Antichain, arrived: usize) -> Option<Outcome> {
        let (&turn, pending) = self.pending.iter_mut().next()?;
        if !before(turn).all(|time| frontier.has_passed(&time)) {
            return None;
        }
        let renewed = pending.next_round.take_if(|next| frontier.has_passed(&round_before(next)));
        let renew = renewed.is_some();
        let capability = renewed.or(pending.capability.take())?;
        let mut pending = self.pending.remove(&turn).expect("it was just seen");

        let (id, router, hasher, limits) = (self.id, self.router, self.hasher, self.limits);
        let (begun, stage) = (self.begun.replace(turn), Stage::at(turn.1));
        let (outcome, next) = self.store.with(|tables| {
            let (epoch, work, to_self, to_others) = (turn.0, &mut self.work, vec![], vec![]);
            let mut worker = Worker {
                id,
                router,
                hasher,
                limits,
                epoch,
                is_closed: self.closed >= Some(epoch),
                tables,
                work,
                branches: &mut self.branches,
                to_self,
                to_others,
                digest: 0,
            };
            if begun.is_none_or(|begun| begun.0 != epoch) {
                worker.begin_epoch();
            }
            if begun != Some(turn) {
                worker.begin_stage(turn.1);
            } else if renew {
                worker.renew_allowance();
            }
            let unfinished = run(&mut worker, stage, &mut pending.batches, 2 * arrived);
            let mut next = None;
            if unfinished {
                pending.capability = Some(capability.clone());
            } else if worker.has_broadcasts(stage) {
                pending.next_round.get_or_insert_with(|| later(&capability, 0, 1));
            } else {
                let mut ahead = 1..=Stage::ALL.len() as u32;
                next = ahead.find(|ahead| worker.is_due_at(Stage::at(turn.1 + ahead)));
            }
            let (messages, digest_change) = (worker.to_others, worker.digest);
            (Outcome { capability, messages, digest_change, unfinished }, next)
        });
        if pending.capability.is_some() || pending.next_round.is_some() {
            self.pending.insert(turn, pending);
        }
        if let Some(ahead) = next {
            self.book(later(&outcome.capability, ahead, 0));
        }
        Some(outcome)
    }
}

/// Handles messages, then does chores, up to one step's worth, or `extra` more of messages. Returns
/// whether any may be left.
fn run(
    worker: &mut Worker<'_>,
    stage: Stage,
    batches: &mut VecDeque<Vec<Message>>,
    extra: usize,
) -> bool {
    let mut effort = 0;
    while effort < worker.limits.step + if batches.is_empty() { 0 } else { extra } {
        if let Some(batch) = batches.pop_front() {
            effort += batch.len();
            let mut messages = batch.into_iter();
            while messages.len() > 0 {
                worker.warm_messages(&messages.as_slice()[..messages.len().min(TOGETHER)]);
                messages.by_ref().take(TOGETHER).for_each(|message| worker.handle(message));
            }
        } else if !worker.to_self.is_empty() {
            batches.push_back(std::mem::take(&mut worker.to_self));
        } else if let Some(more) = worker.do_chores(stage) {
            effort += more;
        } else {
            return false;
        }
    }
    batches.push_back(std::mem::take(&mut worker.to_self));
    true
}

/// All that must be over before a stage may start. Times are only partially ordered, so the stage
/// before does not speak for the epoch before, which may have reached a higher iteration.
fn before((epoch, stage): Turn) -> impl Iterator<Item = Time> {
    let last_epoch = epoch.0.checked_sub(1).map(|previous| Time::new(Epoch(previous)));
    last_epoch.into_iter().chain(stage.checked_sub(1).map(|previous| Time::at(epoch, [previous])))
}

fn round_before(next: &Capability) -> Time {
    let iterations = next.time().iterations();
    Time::at(next.epoch(), [iterations[0], iterations[1] - 1])
}

fn later(capability: &Capability, stages: u32, rounds: u32) -> Capability {
    let iterations = capability.time().iterations().iter().zip([stages, rounds, 0]);
    capability.delayed(Time::at(capability.epoch(), iterations.map(|(now, more)| now + more)))
}
