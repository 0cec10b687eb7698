//! The clients: producers that retry, closers, a reader and a subscriber, each at any node.
//!
//! They are impatient on purpose. A request is often sent again while an earlier attempt is still
//! under way elsewhere, and whatever that attempt is answered is recorded too.

mod backfill;

use std::time::Duration;

use tidewater_cluster::Verdict::{Refuse, Take, Wait};
use tidewater_cluster::ledger::{self, After, Vote};
use tidewater_cluster::{Failure, NodeId, Part, Reply};
use tidewater_dataflow::Epoch;

use self::backfill::Backfill;
use super::history::{Call, History, Request, Sent};
use super::job::{self, Token};
use super::operator::Operator;
use super::promise::Verdict;
use super::random::{Random, millis, seconds};
use super::scenario::{Load, Overload, Scenario, Trace};
use super::world::{Event, Input, World};

/// How many batches in a run may be given up while in doubt. Each doubles the checker's search.
const MAX_ABANDONED: u32 = 3;

/// For how many epochs look-ups are promised.
const LOOKUP_EPOCHS: u64 = 20;

/// How far a producer runs ahead. All those epochs must close within a recovery's deadline.
const MOST_EPOCHS_AHEAD: u64 = 5;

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
    Resizer,
    Releaser,
    /// It asks which epoch is the latest.
    Watcher,
}

pub struct Clients {
    /// Each one's role, and the number of the turn that it is waiting for.
    each: Vec<(Role, u64)>,
    /// If set, the clients know that only these nodes are worth trying.
    pub healed: Option<Vec<NodeId>>,
    /// Whether producers only settle the batches that they have.
    pub is_winding_down: bool,
    /// Whether closers do nothing at all.
    pub is_lull: bool,
    /// The next epoch that the subscriber is to hear of.
    pub subscribed_from: Epoch,
    pub backfill: Backfill,
    load: Load,
    disk_room: Option<u64>,
    abandoned: u32,
    random: Random,
}

impl Clients {
    pub fn new(scenario: &Scenario) -> Clients {
        let producers = (0..scenario.load.producers).map(|_| Role::Producer(None));
        let closers = (0..scenario.load.closers).map(|part| Role::Closer(part, None));
        let roles = producers.chain(closers).chain([Role::Reader, Role::Subscriber]);
        let roles = roles.chain((scenario.spares > 0).then_some(Role::Resizer));
        let has_builds = scenario.has_releases || scenario.faults.has_rollouts;
        let roles = roles.chain(has_builds.then_some(Role::Releaser));
        let streams = scenario.overload.as_ref().map_or(0, |plan| plan.streams);
        let roles = roles.chain((0..streams).map(|_| Role::Backfill(None)));
        let roles = roles.chain((scenario.edition >= 10).then_some(Role::Watcher));
        Clients {
            backfill: Backfill::default(),
            each: roles.map(|role| (role, 0)).collect(),
            healed: None,
            is_winding_down: false,
            is_lull: false,
            subscribed_from: Epoch(0),
            load: scenario.load.clone(),
            disk_room: scenario.hardware.disk_room,
            abandoned: 0,
            random: Random::new(scenario.seed, "clients"),
        }
    }

    pub fn are_settled(&self) -> bool {
        !self
            .each
            .iter()
            .any(|(role, _)| matches!(role, Role::Producer(Some(_)) | Role::Backfill(Some(_))))
    }

    /// From now on the clients make other choices, and send empty batches if `are_batches_empty`.
    pub fn diverge(&mut self, random: Random, are_batches_empty: bool) {
        self.random = random;
        if are_batches_empty {
            self.load.rows = 0..=0;
        }
    }

    /// Gives every client a turn now, whatever it was waiting for.
    pub fn wake_all(&mut self, world: &mut World) {
        (0..self.each.len()).for_each(|client| self.next_turn(world, client, millis(1)));
    }

    /// The streams of the backfill whose gateways are down see their connections break.
    pub fn reconnect(&mut self, world: &mut World, plan: &Overload) {
        for client in 0..self.each.len() {
            if matches!(self.each[client].0, Role::Backfill(_))
                && !world.is_running(plan.gateway_of(client))
            {
                self.next_turn(world, client, millis(100));
            }
        }
    }

    fn next_turn(&mut self, world: &mut World, client: usize, delay: Duration) {
        let (_, turn) = &mut self.each[client];
        *turn += 1;
        world.events.after(delay, Event::Client(client, *turn));
    }

    pub fn take_turn(
        &mut self,
        (client, turn): (usize, u64),
        world: &mut World,
        history: &mut History,
        operator: &mut Operator,
    ) -> Verdict {
        let (role, awaited) = self.each[client];
        if turn != awaited {
            return Ok(());
        }
        let Some(node) = self.choose_node(world, matches!(role, Role::Releaser | Role::Watcher))
        else {
            self.next_turn(world, client, millis(100));
            return Ok(());
        };
        let request = match role {
            Role::Closer(..) if self.is_lull => None,
            Role::Backfill(unsettled) => {
                return self.send_backfill((client, unsettled), node, world, history);
            }
            Role::Producer(unsettled) => {
                self.choose_batch(history, client, unsettled).map(Request::Submit)
            }
            Role::Closer(part, last) if self.load.votes_early => {
                Some(self.choose_batch_or_vote(history, client, part, last))
            }
            Role::Closer(part, _) => Some(self.choose_close(history, part, None)),
            Role::Resizer => operator.resizing.wants_change(world).then_some(Request::Resize),
            Role::Releaser if let Some(it) = &mut operator.rollouts => {
                it.next_request(world, history.unannounced())
            }
            Role::Releaser => operator.releases.next_request(world.is_in_fault_phase, history.open),
            Role::Watcher => Some(Request::Latest(history.unannounced())),
            Role::Reader => Some(self.choose_lookup(history)),
            Role::Subscriber => self.resume_subscription(world, history, node).map(|()| None)?,
        };
        let timeout = self.random.spread(millis(200), seconds(3));
        self.next_turn(world, client, if request.is_some() { timeout } else { millis(200) });
        if let Some(request) = request {
            world.trace(Trace::Clients, format_args!("node {node} is sent {request:?}"));
            let call = Call { client, turn: turn + 1, request, open: history.open };
            world.events.after(Duration::ZERO, Event::Input(node, None, Input::Call(call)));
        }
        Ok(())
    }

    /// Sends a stream's batch. As in the server, a node that is refusing input says so before the
    /// body is read.
    fn send_backfill(
        &mut self,
        (client, unsettled): (usize, Option<usize>),
        any_node: NodeId,
        world: &mut World,
        history: &mut History,
    ) -> Verdict {
        let plan = world.scenario.overload.as_ref().expect("only an overload has a backfill");
        let mut batch = unsettled.filter(|&it| history.batches[it].outcome.is_none());
        if batch.is_none() && !self.is_winding_down {
            batch = self.backfill.next_batch(client, plan, history, &mut self.random);
        }
        self.each[client].0 = Role::Backfill(batch);
        let Some(sequence) = batch else {
            self.next_turn(world, client, millis(200));
            return Ok(());
        };
        let gateway = Some(plan.gateway_of(client)).filter(|&node| world.is_running(node));
        let (node, timeout) = self.backfill.route(gateway, any_node, &mut self.random);
        self.next_turn(world, client, timeout);
        let (request, turn) = (Request::Submit(sequence), self.each[client].1);
        world.trace(Trace::Clients, format_args!("node {node} is sent {request:?}"));
        let call = Call { client, turn, request, open: history.open };
        let sent = &mut history.batches[sequence];
        sent.attempts_in_doubt += 1;
        match world.awake(node).map(|node| node.verdict()) {
            Some(Take) => world.resources().upload(client, node, sent.bytes(), Input::Call(call)),
            Some(Wait(why) | Refuse(why)) => {
                self.answered((node, call), Err(Failure::Backpressure(why)), world, history)?
            }
            None => {}
        }
        Ok(())
    }

    /// Any node that takes a connection. Once the faults have stopped, a healed one, which must
    /// be ready unless `any_will_do`.
    fn choose_node(&mut self, world: &World, any_will_do: bool) -> Option<NodeId> {
        let nodes: Vec<NodeId> = match &self.healed {
            Some(healed) => {
                healed.iter().copied().filter(|&it| any_will_do || world.is_serving(it)).collect()
            }
            None => world.scenario.nodes().filter(|&node| world.is_running(node)).collect(),
        };
        self.random.choice(nodes)
    }

    fn choose_batch(
        &mut self,
        history: &mut History,
        client: usize,
        unsettled: Option<usize>,
    ) -> Option<usize> {
        let unsettled =
            unsettled.filter(|&sequence| self.persists_with(&history.batches[sequence]));
        self.each[client].0 = Role::Producer(unsettled);
        let sequence = match unsettled {
            Some(sequence) => sequence,
            None if self.is_winding_down => return None,
            None => self.settled_batch_to_repeat(history).unwrap_or_else(|| {
                self.each[client].0 = Role::Producer(Some(history.batches.len()));
                self.new_batch(history, client)
            }),
        };
        history.batches[sequence].attempts_in_doubt += 1;
        Some(sequence)
    }

    /// A batch that is given up after a refusal is the only way to see that refusals are true.
    fn persists_with(&mut self, sent: &Sent) -> bool {
        if sent.outcome.is_some() {
            false
        } else if sent.attempts_in_doubt == 0 {
            !self.random.one_in(3)
        } else {
            let abandons = self.abandoned < MAX_ABANDONED && self.random.one_in(20);
            self.abandoned += u32::from(abandons);
            !abandons
        }
    }

    fn settled_batch_to_repeat(&mut self, history: &History) -> Option<usize> {
        let random = &mut self.random;
        let sequence = random.choice(0..history.batches.len()).filter(|_| random.one_in(10))?;
        let sent = &history.batches[sequence];
        sent.outcome.inspect(|_| self.backfill.repeated_bytes += sent.bytes()).map(|_| sequence)
    }

    fn new_batch(&mut self, history: &mut History, producer: usize) -> usize {
        let (load, random) = (&self.load, &mut self.random);
        let (sequence, open) = (history.batches.len(), history.open);
        let tokens = (0..random.u32(load.rows.clone())).map(|row| Token {
            id: (sequence as u64) << 32 | u64::from(row),
            value: random.u64(..),
            hops_left: random.u32(load.hops.clone()) as u16,
            padding: 0,
        });
        let tokens = tokens.collect();
        let pinned = random.one_in(4).then(|| Epoch(open.0 + random.u64(..3)));
        let mut sent = Sent::new(producer, tokens, pinned, open);
        if let Some(room) = self.disk_room {
            pad(&mut sent, room, history, random);
        }
        history.batches.push(sent);
        sequence
    }

    /// Each epoch gets one batch from this closer, and a vote that may well get there first.
    fn choose_batch_or_vote(
        &mut self,
        history: &mut History,
        client: usize,
        part: u32,
        last: Option<usize>,
    ) -> Request {
        let open = Some(history.open);
        let current = last.filter(|&sequence| history.batches[sequence].pinned == open);
        let sequence = current.unwrap_or_else(|| self.new_batch(history, client));
        self.each[client].0 = Role::Closer(part, Some(sequence));
        let sent = &mut history.batches[sequence];
        (sent.pinned, sent.is_awaited) = (open, true);
        if sent.outcome.is_none() && self.random.bool() {
            sent.attempts_in_doubt += 1;
            return Request::Submit(sequence);
        }
        self.choose_close(history, part, Some(After::new(job::INPUT, &client.to_string(), 1)))
    }

    /// Usually the open epoch, and now and then the one before it again.
    fn choose_close(&mut self, history: &mut History, index: u32, after: Option<After>) -> Request {
        let of = self.load.closers;
        let epoch = Epoch(history.open.0.saturating_sub(self.random.one_in(10).into()));
        history.votes.entry(epoch).or_default().insert(index);
        let vote = after.map_or(Vote::Now, Vote::After);
        Request::Close(epoch, (of > 1 || after.is_some()).then_some(Part { index, of, vote }))
    }

    /// As of a recent epoch, and often one that is not announced yet.
    fn choose_lookup(&mut self, history: &History) -> Request {
        let (load, random) = (&self.load, &mut self.random);
        let is_recent = random.bool() || self.is_winding_down;
        let age = random.u64(..if is_recent { 3 } else { LOOKUP_EPOCHS });
        let epoch = Epoch(history.unannounced().0.saturating_sub(age));
        match random.bool() {
            true => Request::Feed(epoch),
            false => {
                Request::Total(epoch, (random.u32(..load.cells), random.u32(..*load.hops.end())))
            }
        }
    }

    fn resume_subscription(&mut self, world: &World, history: &History, id: NodeId) -> Verdict {
        let Some(node) = world.awake(id).filter(|node| node.serving().is_ok()) else {
            return Ok(());
        };
        let retained = node.announcements();
        history.check_window(id, retained)?;
        self.subscribed_from = self.subscribed_from.max(retained.unannounced());
        Ok(())
    }

    pub fn answered(
        &mut self,
        (node, call): (NodeId, Call),
        result: Result<Reply, Failure>,
        world: &mut World,
        history: &mut History,
    ) -> Verdict {
        let request = call.request;
        world.trace(Trace::Clients, format_args!("node {node} answers {request:?}: {result:?}"));
        history.record_answer(&call, &result)?;
        let load = &self.load;
        let is_closer = matches!(self.each[call.client].0, Role::Closer(..));
        let is_backfill = matches!(self.each[call.client].0, Role::Backfill(_));
        if let (Request::Submit(sequence), false) = (request, is_backfill) {
            self.backfill.answered_repeats += history.batches[sequence].bytes();
        }
        let (what, rest) = match &result {
            Ok(_) if is_backfill => ("batches of a backfill", Duration::ZERO),
            Ok(Reply::Acknowledged(_)) if is_closer => ("batches sent with a vote", millis(1)),
            Ok(Reply::Acknowledged(_)) => ("acknowledgements", self.random.up_to(load.rest)),
            Ok(Reply::Closed(true)) => ("closes", load.epoch_every),
            Ok(Reply::Closed(false)) => ("votes to close", millis(100)),
            Ok(Reply::Resizing(_)) => ("resizes begun or repeated", seconds(1)),
            Ok(Reply::Recorded) => ("handovers asked for or called off", seconds(1)),
            Ok(Reply::Ledger(_)) => ("new histories allowed", millis(100)),
            Ok(Reply::Refreshed(_)) => ("latest epochs told", self.random.up_to(millis(300))),
            Ok(Reply::Answers { .. }) => ("look-ups", self.random.up_to(seconds(1))),
            Err(Failure::Backpressure(why)) if why.is_for_disks() => {
                ("refusals for room", millis(100))
            }
            Err(Failure::Ledger(ledger::Failure::NoRoomAhead { .. })) => {
                ("refusals to run ahead", millis(100))
            }
            Err(Failure::Ledger(ledger::Failure::Resize(ledger::Objection::MemberAway(_)))) => {
                ("refusals to grow", millis(100))
            }
            Err(failure) if failure.is_refusal() => ("refusals", millis(100)),
            Err(_) => ("unknown outcomes", millis(100)),
        };
        world.coverage.count(what);
        if self.each[call.client].1 == call.turn {
            self.next_turn(world, call.client, rest);
        }
        Ok(())
    }
}

/// Makes a batch large for disks of so much `room`. No epoch is sent more than they are promised to
/// hold, but the first producer often runs ahead, and then only the cluster holds it back.
fn pad(sent: &mut Sent, room: u64, history: &History, random: &mut Random) {
    let open = sent.not_before;
    let runs_ahead = sent.producer == 0 && random.bool();
    if runs_ahead {
        sent.pinned = Some(Epoch(open.0 + random.u64(1..=MOST_EPOCHS_AHEAD)));
    }
    let recent = history.batches.iter().rev().take_while(|it| it.not_before == open);
    if runs_ahead || recent.map(Sent::bytes).sum::<u64>() < room / 8 {
        let padding = (room / 16 / sent.tokens.len().max(1) as u64).min(u16::MAX.into());
        sent.tokens.iter_mut().for_each(|token| token.padding = padding as u16);
    }
}
