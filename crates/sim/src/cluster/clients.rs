//! The clients: producers that retry, closers, a reader and a subscriber, each at any node.
//!
//! They are impatient on purpose. A request is often sent again while an earlier attempt is still
//! under way elsewhere, and whatever that attempt is answered is recorded too.

use std::time::Duration;

use tidewater_cluster::ledger::After;
use tidewater_cluster::{Failure, NodeId, Part, Reply};
use tidewater_dataflow::Epoch;

use super::Scenario;
use super::call::{Call, Request};
use super::dice::{Dice, millis, seconds};
use super::faults::{FOR_GOOD, Moment};
use super::history::Sent;
use super::job::{self, Token};
use super::overload::{Plan, RECORD_BYTES};
use super::promises::Verdict;
use super::world::{Event, Input, Trace, World};

/// How many batches in a run may be given up while in doubt. Each doubles the checker's search.
const MAX_ABANDONED: u32 = 3;

/// For how many epochs look-ups are promised.
const LOOKUP_EPOCHS: u64 = 20;

#[derive(Clone, Copy)]
enum Role {
    /// With the batch that it is trying to settle.
    Producer(Option<usize>),
    /// One stream of a backfill, likewise.
    Backfill(Option<usize>),
    /// With its part, and the last batch that it sent along with a vote.
    Closer(u32, Option<usize>),
    Reader,
    Subscriber,
    Operator,
    Releaser,
}

pub(super) struct Clients {
    /// Each one's role, and the number of the turn that it is waiting for.
    each: Vec<(Role, u64)>,
    /// If set, the clients know that only these nodes are worth trying.
    pub healed: Option<Vec<NodeId>>,
    /// Whether producers only settle the batches that they have.
    pub is_winding_down: bool,
    /// The next epoch that the subscriber is to hear of.
    pub subscribed_from: Epoch,
    /// Whether the backfill waits for each answer, however long that takes.
    pub are_patient: bool,
    /// What the backfill has yet to put in batches.
    backlog_bytes: u64,
    abandoned: u32,
    pub dice: Dice,
}

impl Clients {
    pub fn new(scenario: &Scenario) -> Clients {
        let producers = (0..scenario.load.producers).map(|_| Role::Producer(None));
        let closers = (0..scenario.load.closers).map(|part| Role::Closer(part, None));
        let roles = producers.chain(closers).chain([Role::Reader, Role::Subscriber]);
        let roles = roles.chain((scenario.spares > 0).then_some(Role::Operator));
        let roles = roles.chain(scenario.has_releases.then_some(Role::Releaser));
        let streams = scenario.overload.as_ref().map_or(0, |plan| plan.streams);
        let roles = roles.chain((0..streams).map(|_| Role::Backfill(None)));
        Clients {
            are_patient: false,
            backlog_bytes: 0,
            each: roles.map(|role| (role, 0)).collect(),
            healed: None,
            is_winding_down: false,
            subscribed_from: Epoch(0),
            abandoned: 0,
            dice: Dice::new(scenario.seed, "clients"),
        }
    }

    pub fn are_settled(&self) -> bool {
        !self
            .each
            .iter()
            .any(|(role, _)| matches!(role, Role::Producer(Some(_)) | Role::Backfill(Some(_))))
    }

    pub fn add_backlog(&mut self, bytes: u64) {
        self.backlog_bytes += bytes;
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }
}

impl World {
    /// Gives every client a turn now, whatever it was waiting for.
    pub fn rouse_clients(&mut self) {
        (0..self.clients.each.len()).for_each(|client| self.next_turn(client, millis(1)));
    }

    fn next_turn(&mut self, client: usize, delay: Duration) {
        let (_, turn) = &mut self.clients.each[client];
        *turn += 1;
        self.agenda.after(delay, Event::Client(client, *turn));
    }

    pub(super) fn take_turn(&mut self, client: usize, turn: u64) -> Verdict {
        let (role, awaited) = self.clients.each[client];
        if turn != awaited {
            return Ok(());
        }
        let Some(node) = self.choose_node(matches!(role, Role::Releaser)) else {
            self.next_turn(client, millis(100));
            return Ok(());
        };
        let request = match role {
            Role::Backfill(unsettled) => return self.send_backfill(client, node, unsettled),
            Role::Producer(unsettled) => self.choose_batch(client, unsettled).map(Request::Submit),
            Role::Closer(part, last) if self.scenario.load.votes_early => {
                Some(self.choose_batch_or_vote(client, part, last))
            }
            Role::Closer(part, _) => Some(self.choose_close(part, None)),
            Role::Operator => self.wants_resize().then_some(Request::Resize),
            Role::Releaser => self.choose_release_step(),
            Role::Reader => Some(self.choose_lookup()),
            Role::Subscriber => self.resume_subscription(node).map(|()| None)?,
        };
        let patience = self.clients.dice.spread(millis(200), seconds(3));
        self.next_turn(client, if request.is_some() { patience } else { millis(200) });
        if let Some(request) = request {
            self.trace(Trace::Clients, format_args!("node {node} is sent {request:?}"));
            let call = Call { client, turn: turn + 1, request, open: self.history.open };
            self.agenda.after(Duration::ZERO, Event::Input(node, None, Input::Call(call)));
        }
        Ok(())
    }

    /// Sends a stream's batch to its gateway, or to `other` if that cannot be relied on. As in the
    /// server, a node that is refusing input says so before the body is read.
    fn send_backfill(&mut self, client: usize, other: NodeId, unsettled: Option<usize>) -> Verdict {
        let plan = self.scenario.overload.clone().expect("only an overload has a backfill");
        let unsettled = unsettled.filter(|&it| self.history.batches[it].fate.is_none());
        let batch = unsettled.or_else(|| self.new_backfill_batch(client, &plan));
        self.clients.each[client].0 = Role::Backfill(batch);
        let Some(sequence) = batch else {
            self.next_turn(client, millis(200));
            return Ok(());
        };
        let (node, patience) = match self.clients.are_patient {
            true => (NodeId(client as u32 % plan.gateways), FOR_GOOD),
            false => (other, self.clients.dice.spread(seconds(2), seconds(10))),
        };
        self.next_turn(client, patience);
        let (request, turn) = (Request::Submit(sequence), self.clients.each[client].1);
        self.trace(Trace::Clients, format_args!("node {node} is sent {request:?}"));
        let call = Call { client, turn, request, open: self.history.open };
        let sent = &mut self.history.batches[sequence];
        sent.attempts_in_doubt += 1;
        let bytes = sent.bytes();
        match self.awake(node).map(|node| node.admission()) {
            Some(Err(why)) => return self.answered(node, call, Err(Failure::Backpressure(why))),
            Some(Ok(())) => self.resources().upload(client, node, bytes, Input::Call(call)),
            None => {}
        }
        Ok(())
    }

    fn new_backfill_batch(&mut self, producer: usize, plan: &Plan) -> Option<usize> {
        let (clients, sequence) = (&mut self.clients, self.history.batches.len());
        if clients.backlog_bytes == 0 || clients.is_winding_down {
            return None;
        }
        clients.backlog_bytes = clients.backlog_bytes.saturating_sub(plan.batch_bytes);
        let tokens = (0..plan.records_per_batch()).map(|row| Token {
            id: (sequence as u64) << 32 | u64::from(row),
            value: clients.dice.u64(..),
            hops_left: plan.hops as u16,
            padding: RECORD_BYTES as u16,
        });
        self.history.batches.push(Sent {
            producer,
            tokens: tokens.collect(),
            pinned: None,
            not_before: self.history.open,
            is_awaited: false,
            attempts_in_doubt: 0,
            fate: None,
        });
        Some(sequence)
    }

    /// Any node that takes a connection. Once the faults have stopped, a healed one, which must
    /// be ready unless `any_will_do`.
    fn choose_node(&mut self, any_will_do: bool) -> Option<NodeId> {
        let nodes: Vec<NodeId> = match &self.clients.healed {
            Some(healed) => {
                healed.iter().copied().filter(|&it| any_will_do || self.vouches(it)).collect()
            }
            None => {
                let is_running = |node: &NodeId| self.machines[node.index()].process.is_some();
                self.scenario.nodes().filter(is_running).collect()
            }
        };
        self.clients.dice.choice(nodes)
    }

    fn choose_batch(&mut self, client: usize, unsettled: Option<usize>) -> Option<usize> {
        let unsettled = unsettled.filter(|&sequence| self.persists_with(sequence));
        self.clients.each[client].0 = Role::Producer(unsettled);
        let sequence = match unsettled {
            Some(sequence) => sequence,
            None if self.clients.is_winding_down => return None,
            None => self.settled_batch_to_repeat().unwrap_or_else(|| {
                self.clients.each[client].0 = Role::Producer(Some(self.history.batches.len()));
                self.new_batch(client)
            }),
        };
        self.history.batches[sequence].attempts_in_doubt += 1;
        Some(sequence)
    }

    /// A batch that is given up after a refusal is the only way to see that refusals are true.
    fn persists_with(&mut self, sequence: usize) -> bool {
        let (sent, clients) = (&self.history.batches[sequence], &mut self.clients);
        if sent.fate.is_some() {
            false
        } else if sent.attempts_in_doubt == 0 {
            !clients.dice.one_in(3)
        } else {
            let abandons = clients.abandoned < MAX_ABANDONED && clients.dice.one_in(20);
            clients.abandoned += u32::from(abandons);
            !abandons
        }
    }

    fn settled_batch_to_repeat(&mut self) -> Option<usize> {
        let dice = &mut self.clients.dice;
        let sequence = dice.choice(0..self.history.batches.len()).filter(|_| dice.one_in(10))?;
        self.history.batches[sequence].fate.map(|_| sequence)
    }

    fn new_batch(&mut self, producer: usize) -> usize {
        let (load, dice) = (&self.scenario.load, &mut self.clients.dice);
        let (sequence, open) = (self.history.batches.len(), self.history.open);
        let tokens = (0..dice.u32(load.rows.clone())).map(|row| Token {
            id: (sequence as u64) << 32 | u64::from(row),
            value: dice.u64(..),
            hops_left: dice.u32(load.hops.clone()) as u16,
            padding: 0,
        });
        self.history.batches.push(Sent {
            producer,
            tokens: tokens.collect(),
            pinned: dice.one_in(4).then(|| Epoch(open.0 + dice.u64(..3))),
            not_before: open,
            is_awaited: false,
            attempts_in_doubt: 0,
            fate: None,
        });
        sequence
    }

    /// Each epoch gets one batch from this closer, and a vote that may well get there first.
    fn choose_batch_or_vote(&mut self, client: usize, part: u32, last: Option<usize>) -> Request {
        let open = Some(self.history.open);
        let current = last.filter(|&sequence| self.history.batches[sequence].pinned == open);
        let sequence = current.unwrap_or_else(|| self.new_batch(client));
        self.clients.each[client].0 = Role::Closer(part, Some(sequence));
        let sent = &mut self.history.batches[sequence];
        (sent.pinned, sent.is_awaited) = (open, true);
        if sent.fate.is_none() && self.clients.dice.bool() {
            sent.attempts_in_doubt += 1;
            return Request::Submit(sequence);
        }
        self.choose_close(part, Some(After::new(job::INPUT, &client.to_string(), 1)))
    }

    /// Usually the open epoch, and now and then the one before it again.
    fn choose_close(&mut self, index: u32, after: Option<After>) -> Request {
        let (history, of) = (&mut self.history, self.scenario.load.closers);
        let epoch = Epoch(history.open.0.saturating_sub(self.clients.dice.one_in(10).into()));
        history.votes.entry(epoch).or_default().insert(index);
        Request::Close(epoch, (of > 1 || after.is_some()).then_some(Part { index, of, after }))
    }

    /// As of a recent epoch, and often one that is not announced yet.
    fn choose_lookup(&mut self) -> Request {
        let (load, dice) = (&self.scenario.load, &mut self.clients.dice);
        let is_recent = dice.bool() || self.clients.is_winding_down;
        let age = dice.u64(..if is_recent { 3 } else { LOOKUP_EPOCHS });
        let epoch = Epoch(self.history.unannounced().0.saturating_sub(age));
        match dice.bool() {
            true => Request::Feed(epoch),
            false => Request::Total(epoch, (dice.u32(..load.cells), dice.u32(..*load.hops.end()))),
        }
    }

    fn resume_subscription(&mut self, id: NodeId) -> Verdict {
        let Some(node) = self.awake(id).filter(|node| node.serving().is_ok()) else {
            return Ok(());
        };
        let retained = node.announcements();
        self.history.check_window(id, retained)?;
        self.clients.subscribed_from = self.clients.subscribed_from.max(retained.unannounced());
        Ok(())
    }

    pub(super) fn answered(
        &mut self,
        node: NodeId,
        call: Call,
        result: Result<Reply, Failure>,
    ) -> Verdict {
        let request = call.request;
        self.trace(Trace::Clients, format_args!("node {node} answers {request:?}: {result:?}"));
        self.history.record_answer(&call, &result)?;
        let load = &self.scenario.load;
        let is_closer = matches!(self.clients.each[call.client].0, Role::Closer(..));
        let is_backfill = matches!(self.clients.each[call.client].0, Role::Backfill(_));
        let (what, rest) = match &result {
            Ok(_) if is_backfill => ("batches of a backfill", Duration::ZERO),
            Ok(Reply::Acknowledged(_)) if is_closer => ("batches sent with a vote", millis(1)),
            Ok(Reply::Acknowledged(_)) => ("acknowledgements", self.clients.dice.up_to(load.rest)),
            Ok(Reply::Closed(true)) => ("closes", load.epoch_every),
            Ok(Reply::Closed(false)) => ("votes to close", millis(100)),
            Ok(Reply::Resizing(_)) => ("resizes begun or repeated", seconds(1)),
            Ok(Reply::Recorded) => ("handovers asked for or called off", seconds(1)),
            Ok(Reply::Answers { .. }) => ("look-ups", self.clients.dice.up_to(seconds(1))),
            Err(failure) if failure.is_refusal() => ("refusals", millis(100)),
            Err(_) => ("unknown outcomes", millis(100)),
        };
        self.coverage.count(what);
        if let Ok(Reply::Acknowledged(_)) = result {
            self.notice(Moment::Acknowledged, node);
        }
        if self.clients.each[call.client].1 == call.turn {
            self.next_turn(call.client, rest);
        }
        Ok(())
    }
}
