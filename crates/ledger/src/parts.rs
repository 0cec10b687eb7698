//! The parts of one node's ledger: routes each message to the part that it concerns, gives each its turn, and
//! applies what is final. It holds no protocol of its own.

use std::mem;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::blobs::{self, Blobs, Duties};
use crate::config::planted;
use crate::disk::{LogWriter, encode};
use crate::early_announcements::EarlyAnnouncements;
use crate::foresight::Foresight;
use crate::format::Outdated;
use crate::forwarding::{Collector, Forwarder};
use crate::membership::Applied;
use crate::message::{Body, Envelope};
use crate::node_set::NodeSet;
use crate::opening::{self, Opened};
use crate::outbox::Outbox;
use crate::peer_gate::PeerGate;
use crate::proposals::Proposals;
use crate::raft::{Consensus, Entry, EpochStart, Final, GONE_BACK, Participation, UNREADABLE};
use crate::rejoin::{self, Rejoin};
use crate::state::{self, Action, Changes, Command, Outcome, fit_for_log, resizing};
use crate::{
    Availability, Config, DiskId, DiskResult, Effect, Failure, Incarnation, Member, Message,
    NewBatch, NodeId, Reply, Role, StartError, State, StateEvent, Stored, Ticket,
};

/// What lies behind a [`Ledger`](crate::Ledger), which describes the methods that the two share.
pub(crate) struct Parts {
    pub config: Config,
    pub now: Duration,
    next_heartbeat: Duration,
    tickets: u64,
    pub state: State,
    pub early: EarlyAnnouncements,
    pub foresight: Foresight,
    pub rejoin: Rejoin,
    pub gate: PeerGate,
    pub consensus: Consensus,
    pub proposals: Proposals,
    pub forwarder: Forwarder,
    collector: Collector,
    pub blobs: Blobs,
    /// The nodes that this one, when it last led, was told have damaged fragments.
    pub damaged: NodeSet,
    pub writer: LogWriter,
    /// The disk request that `writer` waits for.
    log_write: Option<DiskId>,
    /// Whether the log has gone on in a later format, so that no more of it may be applied.
    is_outdated: bool,
    pub out: Outbox,
}

impl Parts {
    pub fn new(
        config: Config,
        stored: Stored,
        seed: u64,
        now: Duration,
    ) -> Result<Self, StartError> {
        if config.node.0 >= config.nodes {
            return Err(StartError::NoSuchNode { node: config.node, nodes: config.nodes });
        }
        let mut rng = StdRng::seed_from_u64(seed);
        let mut writer = LogWriter::default();
        let Opened { identity, is_copy, log, state } =
            opening::open(&config, &stored, &mut rng, &mut writer)?;
        let rejoin = Rejoin::new(&config, identity, is_copy, &mut rng, &mut writer);
        Ok(Self {
            now,
            next_heartbeat: now,
            tickets: 0,
            early: EarlyAnnouncements::default(),
            foresight: Foresight::default(),
            gate: PeerGate::new(&config, rejoin.nonce()),
            rejoin,
            blobs: Blobs::new(&config, stored.fragments, &state, rng.r#gen()),
            consensus: Consensus::new(&config, log, state.membership(), rng, now),
            damaged: NodeSet::default(),
            proposals: Proposals::default(),
            forwarder: Forwarder::default(),
            collector: Collector::default(),
            out: Outbox::new(&config, &state),
            state,
            writer,
            log_write: None,
            is_outdated: false,
            config,
        })
    }

    pub fn receive(&mut self, from: NodeId, message: Message, now: Duration) {
        self.set_time(now);
        let (gate, rejoin, mut context) = self.gate();
        if let Some((applied, body)) = gate.admit(from, message, rejoin, &mut context) {
            self.deliver(from, applied, body);
        }
    }

    /// Takes a message from a node that had `applied` so much of the log.
    fn deliver(&mut self, from: NodeId, applied: Applied, body: Body) {
        match body {
            Body::Rejoin(_) | Body::Ping(_) | Body::Pong(_) => {}
            Body::Propose(commands) => self.log(commands),
            #[cfg(feature = "planted-bugs")]
            Body::Rehearsal(commands) => self.log([commands, vec![Command::Rehearsal]].concat()),
            Body::Storing(storing) => self.consensus.expect(storing, self.now),
            Body::Forward { batch, build } => {
                let ticket =
                    self.admit(self.now, |parts, ticket| match build == parts.config.build {
                        true => parts.collector.push(ticket, *batch.clone(), parts.now),
                        false => parts.out.answer(ticket, Err(Failure::Superseded)),
                    });
                self.collector.expect(ticket, from, &batch);
            }
            Body::Forwarded { hash, joined } => {
                let declined = self.forwarder.hear(hash, joined, &mut self.out);
                self.store(declined);
            }
            Body::Envelope(envelope) => {
                self.out.relays.heard_directly(from, envelope.topic());
                self.read_envelope(from, applied, envelope);
            }
            Body::Relay(message) => {
                let (passed_on, own) = self.out.relays.receive(from, message, self.now);
                self.out.send_all(passed_on);
                for (sender, envelope) in own {
                    if self.gate.is_peer(sender) && !self.has_left(sender) {
                        self.read_envelope(sender, applied, envelope);
                    }
                }
            }
        }
    }

    fn read_envelope(&mut self, from: NodeId, applied: Applied, envelope: Envelope) {
        match envelope {
            Envelope::Raft(message) => {
                self.consensus.receive(
                    (from, applied),
                    message,
                    self.participation(),
                    self.now,
                    &mut self.out,
                );
            }
            Envelope::Forecast(forecast) => self.foresight.forecast = Some(forecast),
            Envelope::Fragment(message) => {
                let (blobs, mut context) = self.blobs();
                blobs.receive(from, message, &mut context);
            }
        }
    }

    pub fn disk_done(&mut self, id: DiskId, result: DiskResult, now: Duration) {
        self.set_time(now);
        if self.log_write == Some(id) {
            self.writer.finish(result, self.now).unwrap_or_else(|why| self.out.stop(why));
        } else {
            let (blobs, mut context) = self.blobs();
            blobs.disk_done(id, &result, &mut context);
        }
    }

    pub fn poll(&mut self, now: Duration) -> Vec<Effect> {
        self.set_time(now);
        let (gate, rejoin, mut context) = self.gate();
        gate.retry_hellos(rejoin, &mut context);
        if self.now >= self.next_heartbeat {
            self.next_heartbeat = self.now + self.config.heartbeat;
            self.on_heartbeat();
        }
        loop {
            while let Some(body) = self.out.loopback.pop_front() {
                self.deliver(self.config.node, self.out.applied, body);
            }
            self.replicate();
            let (rejoin, mut context) = self.rejoin();
            rejoin.advance(&mut context);
            let forwarded = self.collector.take_group(self.now);
            self.store(forwarded);
            self.propose();
            self.collector.report(&mut self.out);
            let relayed = self.out.relays.take_due(self.now);
            self.out.send_all(relayed);
            if self.out.loopback.is_empty() && self.now < self.collector.wake_at() {
                break;
            }
        }
        self.forwarder.soften_refusals(self.term(), &mut self.out.effects);
        self.out.relays.leader = self.leader();
        self.out.relays.reachable = self.consensus.reachable().len();
        if let Some(write) = self.writer.next_write(self.now) {
            self.log_write = Some(self.out.disk(write));
        }
        let (gate, _, mut context) = self.gate();
        gate.send_off(&mut context);
        mem::take(&mut self.out.effects)
    }

    pub fn foresee(&mut self, is_wanted: bool) {
        let is_wanted = is_wanted || self.leader() == Some(self.config.node);
        match is_wanted && self.config.topology().has_relays() {
            true => self.foresight.follow(&self.state, self.consensus.log()),
            false => self.foresight = Foresight::default(),
        }
    }

    pub fn wake_at(&self) -> Duration {
        let timers = [
            self.consensus.wake_at(),
            self.rejoin.wake_at(&self.writer),
            self.gate.wake_at(),
            self.out.relays.wake_at(),
            self.collector.wake_at(),
        ];
        timers.into_iter().fold(self.next_heartbeat, Duration::min)
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    /// Heartbeats, retries and deadlines. Nothing on a request's normal path waits for this.
    fn on_heartbeat(&mut self) {
        self.foresight.drop_if_behind(&self.state);
        self.consensus.on_heartbeat(self.participation(), self.now, &mut self.out);
        self.proposals.on_heartbeat(&self.config, self.now, &mut self.out);
        let lost = self.forwarder.take_lost(self.leader(), self.deadline() - self.now, self.now);
        self.store(lost);
        let duties = Duties {
            is_ready: self.availability() == Availability::Ready,
            leads: self.leader() == Some(self.config.node),
            deadline: self.deadline(),
        };
        let (blobs, mut context) = self.blobs();
        for (action, deadline) in blobs.on_heartbeat(duties, &mut context) {
            self.proposals.push(action, Vec::new(), deadline);
        }
        self.advance_membership();
        // The format may be due to rise, though nobody asks for anything. In a cluster that is still
        // starting, that would only cost an entry more: it rides on the nodes' first requests.
        if self.availability() == Availability::Ready {
            self.log(Vec::new());
        }
        let (gate, rejoin, mut context) = self.gate();
        rejoin.on_heartbeat(&mut context);
        gate.on_heartbeat(rejoin, &mut context);
    }

    /// Puts commands in the log, if this node leads.
    fn log(&mut self, commands: Vec<Command>) {
        self.consensus.enqueue(fit_for_log(&self.state, commands, &self.config), self.now);
    }

    fn advance_membership(&mut self) {
        let (node, membership) = (self.config.node, self.state.membership());
        // A leader that is leaving must not see the change out: it would dismiss itself while the
        // others might still need its vote.
        if membership.may_lead(node)
            && resizing::should_advance(&self.state, self.consensus.reachable())
            && 2 * self.damaged.count_in(membership.target()) < membership.target().len()
        {
            let advance = Command::AdvanceMembership { version: membership.version };
            self.consensus.enqueue(vec![advance], self.now);
        }
        // Any request at all tells the leader that a new node has caught up.
        let is_awaited =
            membership.role(node) == Some(Role::Joining) && !self.state.has_spoken(node);
        if is_awaited && self.availability() == Availability::Ready {
            self.proposals.push(Action::Nothing, Vec::new(), self.deadline());
        }
        if self.availability() == Availability::Ready
            && let Some(report) = self.blobs.read_back(&self.state)
        {
            self.proposals.push(report, Vec::new(), self.deadline());
        }
    }

    fn replicate(&mut self) {
        self.apply_final();
        self.consensus.logs_time = self.state.format() >= 16;
        self.consensus.epoch_start = EpochStart::of(&self.state);
        self.consensus.act(self.participation(), &self.writer, self.now, &mut self.out);
        self.apply_final();
        if self.is_outdated {
            return self.out.stop(Outdated(self.config.format).to_string());
        }
        self.out.format = self.state.format();
        if self.leader() == Some(self.config.node) {
            self.foresee(true);
            if let Some(logged) = self.foresight.state() {
                self.consensus.forecast(logged, self.now, &mut self.out);
            }
        }
        let awaited = self.early.awaited_by_reads();
        self.consensus.advance_reads((self.state.applied(), awaited), self.now, &mut self.out);
        let free_disk = self.blobs.disk_budget().free();
        self.consensus.compact(&self.state, free_disk, &mut self.writer, self.now);
    }

    fn apply_final(&mut self) {
        for next in self.consensus.drive(&mut self.writer, &mut self.out) {
            self.is_outdated |= !next.is_within(self.config.format);
            if self.is_outdated {
                return;
            }
            if let Err(error) = self.apply(next) {
                panic!("{UNREADABLE} {error}");
            }
            if self.consensus.is_yielding() {
                return;
            }
        }
        if !planted!(self.config, ExtraCommitRound)
            && self.early.follow(&self.state, self.consensus.held())
        {
            self.consensus.note_announcement();
        }
        let through = self.consensus.same_membership_through();
        self.out.applied = Applied { through, membership: self.state.membership().version };
        self.consensus.note_history(self.out.applied);
    }

    fn apply(&mut self, next: Final) -> std::io::Result<()> {
        let mut changes = Changes::default();
        let mut has_forgotten = false;
        match next {
            Final::Snapshot(state) => {
                let state: State = borsh::from_slice(&state)?;
                if state.has_forked_from(&self.state) {
                    self.consensus.refuse_snapshot(&mut self.writer, self.now, &mut self.out);
                }
                if self.consensus.is_yielding() {
                    return Ok(());
                }
                (self.state, self.early) = (state, EarlyAnnouncements::default());
                self.blobs.reconcile(&self.state);
                changes.events.push(StateEvent::Reset);
            }
            Final::Entry(Entry { at, data, commands }) => {
                has_forgotten = self
                    .member()
                    .is_some_and(|run| self.proposals.has_forgotten_any(run, &commands));
                changes = state::apply(&mut self.state, at, &data, commands);
            }
        }
        if self.state.format() >= 17 {
            let (is_caught_up, own) = (self.incarnation().is_some(), self.consensus.clock);
            self.consensus.clock_watch.observe(&self.state, is_caught_up, own, self.now);
        }
        // Either is the work of this very run, so its machine has gone back in time.
        let synced = self.state.synced_by(self.config.node);
        if has_forgotten || self.rejoin.has_forgotten_syncing(synced, &self.consensus) {
            self.out.quarantine(GONE_BACK);
            changes.outcomes.clear();
        }
        let is_returning = !self.consensus.reachable().contains(self.config.node);
        self.blobs.follow(&changes, &self.state, self.incarnation().is_some(), is_returning);
        let has = |is_meant: fn(&StateEvent) -> bool| changes.events.iter().any(is_meant);
        let has_other_nodes = has(|it| matches!(it, StateEvent::Reset | StateEvent::Membership(_)));
        if has_other_nodes {
            self.consensus.reconfigure(self.state.membership());
        }
        if has_other_nodes
            || has(|it| matches!(it, StateEvent::Generation(_) | StateEvent::Closed(_)))
        {
            self.out.relays.follow(&self.config, &self.state);
        }
        self.consensus.note_applied(&changes, self.now);
        for event in changes.events {
            if let StateEvent::Started(member) = event {
                self.welcome(member.node);
            }
            self.out.effects.push(Effect::Event(event));
        }
        for (origin, serial, mut outcome) in changes.outcomes {
            if Some(origin) == self.member() {
                if outcome == Outcome::STATE {
                    outcome = Outcome::All(Ok(Reply::Bytes(encode(&self.state).into())));
                }
                self.proposals.settle(serial, outcome, self.term(), &mut self.out);
            }
        }
        Ok(())
    }

    /// A node that keeps out of Raft cannot see its start commit, so the leader tells it.
    fn welcome(&mut self, node: NodeId) {
        if self.leader() == Some(self.config.node)
            && let Some(start) = self.state.start_of(node)
        {
            let (rejoin, mut context) = self.rejoin();
            rejoin.reply(node, start.nonce, false, &mut context);
        }
    }

    pub fn store(&mut self, batches: Vec<(Ticket, NewBatch)>) {
        let (blobs, mut context) = self.blobs();
        batches.into_iter().for_each(|(ticket, batch)| blobs.submit(ticket, batch, &mut context));
    }

    /// Sends the leader the descriptors of newly stored blobs, and any other new requests.
    fn propose(&mut self) {
        let (blobs, mut context) = self.blobs();
        for written in blobs.advance(&mut context) {
            let deadline = self.deadline();
            self.proposals.push(written.action, written.tickets, deadline);
        }
        if let Some(origin) = self.member() {
            self.proposals.send(origin, self.leader(), self.term(), &mut self.out);
        }
    }

    pub fn enqueue(&mut self, action: Action, ticket: Ticket) {
        self.proposals.push(action, vec![ticket], self.deadline());
    }

    /// Begins a request that goes through the log, or refuses it with the reason.
    pub fn admit(&mut self, now: Duration, begin: impl FnOnce(&mut Self, Ticket)) -> Ticket {
        self.if_available(now, |parts, ticket| match parts.proposals.is_full() {
            true => parts.out.answer(ticket, Err(Failure::Overloaded)),
            false => begin(parts, ticket),
        })
    }

    /// Begins a request that needs a majority, or refuses it with the reason.
    pub fn if_available(&mut self, now: Duration, begin: impl FnOnce(&mut Self, Ticket)) -> Ticket {
        let ticket = self.new_ticket(now);
        match self.availability() {
            Availability::Ready => begin(self, ticket),
            availability => self.out.answer(ticket, Err(Failure::Unavailable(availability))),
        }
        ticket
    }

    pub fn new_ticket(&mut self, now: Duration) -> Ticket {
        self.set_time(now);
        self.tickets += 1;
        Ticket(self.tickets)
    }

    pub fn availability(&self) -> Availability {
        if self.participation().is_stalled {
            Availability::StalledLog
        } else if self.rejoin.cluster().is_none() {
            Availability::Forming
        } else if self.out.cluster.is_none() {
            Availability::CatchingUp
        } else if self.leader().is_none() && self.consensus.is_tied() {
            Availability::TwoHistories
        } else if self.leader().is_none() {
            self.rejoin.availability_without_leader()
        } else if self.incarnation().is_none() {
            Availability::CatchingUp
        } else if !self.consensus.reachable().contains(self.config.node) {
            // It hears the leader but is not heard, so whatever it proposed would only time out.
            Availability::NoMajority
        } else {
            Availability::Ready
        }
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.consensus.leader(self.now)
    }

    pub fn term(&self) -> u64 {
        self.consensus.term()
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.rejoin.incarnation()
    }

    pub fn has_left(&self, node: NodeId) -> bool {
        self.state.membership().has_left(node) || self.config.removed.contains(&node)
    }

    fn member(&self) -> Option<Member> {
        self.incarnation().map(|incarnation| Member { node: self.config.node, incarnation })
    }

    /// When to give up on a request that is proposed now. It may wait for two entries in flight, its own
    /// and the record of that, and the last two may each be behind one more. Each of those six may take
    /// half of the timeout that has backed off.
    pub fn deadline(&self) -> Duration {
        let six_commits = 3 * self.consensus.backed_off_timeout();
        self.now + six_commits.max(self.config.request_timeout + self.consensus.backoff())
    }

    pub fn participation(&self) -> Participation {
        self.rejoin.participation(&self.writer, self.consensus.backoff(), self.now)
    }

    pub fn gate(&mut self) -> (&mut PeerGate, &mut Rejoin, rejoin::Context<'_>) {
        let Self { gate, rejoin, now, state, consensus, writer, out, .. } = self;
        (gate, rejoin, rejoin::Context { now: *now, state, consensus, writer, out })
    }

    pub fn rejoin(&mut self) -> (&mut Rejoin, rejoin::Context<'_>) {
        let (_, rejoin, context) = self.gate();
        (rejoin, context)
    }

    pub fn blobs(&mut self) -> (&mut Blobs, blobs::Context<'_>) {
        let Self { blobs, config, now, state, rejoin, consensus, out, .. } = self;
        let (incarnation, reachable) = (rejoin.incarnation(), consensus.reachable());
        let (backoff, slack) = (consensus.backoff(), consensus.slack());
        (
            blobs,
            blobs::Context {
                config,
                now: *now,
                backoff,
                slack,
                state,
                incarnation,
                reachable,
                out,
            },
        )
    }
}
