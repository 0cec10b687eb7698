//! One node's ledger: routes each event to the part that it concerns, and applies what commits.

mod amnesia;
mod requests;
mod testimony;
mod views;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use self::testimony::Testimony;
use crate::admission::{self, Admission, Identity, RollCall};
use crate::blobs::{self, Blobs};
use crate::consensus::{Committed, Consensus, FORKED, GONE_BACK, Log, Rights};
use crate::log_store::{Corrupt, LogWriter, load};
use crate::membership::Applied;
use crate::message::Body;
use crate::outbox::Outbox;
use crate::proposals::Proposals;
use crate::relay::Envelope;
use crate::state::{Action, Changes, Command};
use crate::{
    Availability, Config, DiskId, DiskResult, Effect, FolderId, FormError, Grid, LogKey, MAX_NODES,
    Member, Message, NodeId, Role, StartError, State, StateEvent, Stored, TaskDone,
};

/// One node's share of the ledger.
///
/// Events and requests only record what happened. Call [`Ledger::poll`] after each, or after a
/// burst of them, and no later than [`Ledger::wake_at`]. Times come from any monotonic clock.
pub struct Ledger {
    config: Config,
    now: Duration,
    next_heartbeat: Duration,
    tickets: u64,
    state: State,
    admission: Admission,
    consensus: Consensus,
    proposals: Proposals,
    blobs: Blobs,
    writer: LogWriter,
    out: Outbox,
}

impl Ledger {
    /// Starts from what the disk holds. `seed` must be fresh randomness at every start.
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
        let identity: Option<Identity> = load(&stored.log, LogKey::IDENTITY).unwrap_or(None);
        identity.iter().try_for_each(|identity| identity.check(&config))?;
        let has_fragments = !stored.fragments.is_empty();
        let (identity, (log, state)) = match (identity, restore(&config, &stored.log)) {
            (Some(identity), Ok(restored)) => (identity, restored),
            _ if config.nodes == 1 && (has_fragments || !stored.log.is_empty()) => {
                return Err(StartError::Corrupt);
            }
            // No part of a damaged log can be trusted, so it is treated as a lost disk.
            _ => {
                stored.log.keys().for_each(|&key| writer.delete(key));
                let nothing = (Log::empty(config.node), State::new(config.initial_nodes));
                (Identity::blank(&config, FolderId(rng.r#gen()), has_fragments), nothing)
            }
        };
        Ok(Self {
            now,
            next_heartbeat: now,
            tickets: 0,
            admission: Admission::new(&config, identity, &mut rng, &mut writer),
            blobs: Blobs::new(&config, stored.fragments, &state, rng.r#gen()),
            consensus: Consensus::new(&config, log, state.membership(), rng, now),
            proposals: Proposals::default(),
            out: Outbox::new(&config, state.membership()),
            state,
            writer,
            config,
        })
    }

    /// Whether [`Ledger::new`] would find this log damaged, and so overwrite it. A host that has
    /// somewhere to keep it should do that first.
    pub fn is_damaged(stored: &Stored) -> bool {
        let has_identity = matches!(load::<Identity>(&stored.log, LogKey::IDENTITY), Ok(Some(_)));
        // No setting decides whether a log can be read.
        let is_sound = has_identity && restore(&Config::new(NodeId(0), 1), &stored.log).is_ok();
        !stored.log.is_empty() && !is_sound
    }

    /// Takes a message from another node.
    pub fn receive(&mut self, from: NodeId, message: Message, now: Duration) {
        self.set_time(now);
        if !self.is_peer(from) {
            return;
        }
        let Message { cluster, applied, body } = message;
        let membership = self.state.membership();
        let is_ours = cluster.is_some() && cluster == self.cluster();
        if is_ours
            && membership.has_left(from)
            && !matches!(body, Body::RollCall(RollCall::Dismissed))
        {
            return self.out.send(from, RollCall::Dismissed);
        }
        let change = self.state.members().latest_change();
        if is_ours && applied.has_missed(change) {
            return self.out.send(from, RollCall::Missed(change));
        }
        let is_unknown =
            self.cluster().is_none() || from.0 >= self.config.nodes.max(membership.ids());
        if is_unknown && !matches!(body, Body::RollCall(_)) {
            self.admission.call_back(from, self.now);
        }
        if let Body::RollCall(call) = body {
            let (admission, mut context) = self.admission();
            admission.receive(from, cluster, call, &mut context);
        } else if is_ours {
            self.deliver(from, body);
        }
    }

    /// Forms a cluster of the nodes whose [folders](Ledger::folder) these are, in order. It is a
    /// request for node 0, and changes nothing if that node has joined a cluster.
    pub fn form(&mut self, folders: Vec<FolderId>) -> Result<(), FormError> {
        let (admission, mut context) = self.admission();
        admission.form(folders, &mut context)
    }

    fn deliver(&mut self, from: NodeId, body: Body) {
        match body {
            Body::RollCall(_) => {}
            Body::Propose(commands) => self.consensus.enqueue(commands, self.now),
            Body::Envelope(envelope) => {
                self.out.relays.heard_directly(from, envelope.topic());
                self.read_envelope(from, envelope);
            }
            Body::Relay(message) => {
                for (sender, envelope) in self.out.relay(from, message, self.now) {
                    if self.is_peer(sender) {
                        self.read_envelope(sender, envelope);
                    }
                }
            }
        }
    }

    fn is_peer(&self, node: NodeId) -> bool {
        node.0 < MAX_NODES && node != self.config.node
    }

    fn read_envelope(&mut self, from: NodeId, envelope: Envelope) {
        match envelope {
            Envelope::Raft(message) => {
                self.consensus.receive(from, message, self.rights(), self.now, &mut self.out);
            }
            Envelope::Fragment(message) => {
                let (blobs, mut context) = self.blobs();
                blobs.receive(from, message, &mut context);
            }
        }
    }

    /// Takes the result of an [`Effect::Disk`].
    pub fn disk_done(&mut self, id: DiskId, result: DiskResult, now: Duration) {
        self.set_time(now);
        if self.writer.awaits(id) {
            self.writer.finish(result, self.now, &mut self.out);
        } else {
            let (blobs, mut context) = self.blobs();
            blobs.disk_done(id, &result, &mut context);
        }
    }

    /// Takes word that something else has changed this node's fragments. Every one counts as
    /// missing until it has been read back.
    pub fn suspect_disk(&mut self) {
        self.blobs.suspect_disk(&self.state);
    }

    /// Takes the result of an [`Effect::Run`].
    pub fn task_done(&mut self, done: TaskDone, now: Duration) {
        self.set_time(now);
        let (blobs, mut context) = self.blobs();
        blobs.task_done(done, &mut context);
    }

    /// Does all that can be done now, and returns the effects in order.
    pub fn poll(&mut self, now: Duration) -> Vec<Effect> {
        self.set_time(now);
        if self.now >= self.next_heartbeat {
            self.next_heartbeat = self.now + self.config.heartbeat;
            self.tend();
        }
        loop {
            while let Some(body) = self.out.loopback.pop_front() {
                self.deliver(self.config.node, body);
            }
            self.replicate();
            let (admission, mut context) = self.admission();
            admission.advance(&mut context);
            self.propose();
            if self.out.loopback.is_empty() {
                break;
            }
        }
        self.out.flush_replies(self.now);
        self.writer.flush(self.now, &mut self.out);
        mem::take(&mut self.out.effects)
    }

    /// While this is set, no fragment is rebuilt and no blob is copied for new nodes. That leaves
    /// the network to a recovery, but must not go on for long.
    pub fn give_way(&mut self, gives_way: bool) {
        self.blobs.gives_way = gives_way;
    }

    /// Has reads ask these nodes for fragments only when the others do not suffice, and the first of
    /// them last of all. It replaces any earlier list.
    pub fn read_last_from(&mut self, slow: Vec<NodeId>) {
        self.blobs.read_last_from(slow);
    }

    /// Makes way for another leader, if this node leads.
    pub fn resign(&mut self) {
        self.consensus.resign(self.now, &mut self.out);
    }

    /// When to poll again if nothing else happens.
    pub fn wake_at(&self) -> Duration {
        let timers = [
            self.consensus.wake_at(),
            self.admission.wake_at(&self.writer),
            self.out.relays.wake_at(),
        ];
        timers.into_iter().fold(self.next_heartbeat, Duration::min)
    }

    fn set_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    /// Heartbeats, retries and deadlines. Nothing on a request's normal path waits for this.
    fn tend(&mut self) {
        self.consensus.tend(self.rights(), self.now, &mut self.out);
        self.proposals.tend(&self.config, self.now, &mut self.out);
        let (blobs, mut context) = self.blobs();
        blobs.tend(&mut context);
        self.disavow_orphans();
        self.report_unreadable();
        self.tend_membership();
        let (admission, mut context) = self.admission();
        admission.call_witnesses(&mut context);
        admission.report_lost_disk(&mut context);
    }

    fn disavow_orphans(&mut self) {
        if self.availability() == Availability::Ready
            && let Some(through) = self.blobs.due_to_disavow(&self.state)
        {
            let action = Action::Disavow { node: self.config.node, through };
            self.proposals.push(action, Vec::new(), self.now + self.config.election_timeout);
        }
    }

    fn report_unreadable(&mut self) {
        if self.availability() == Availability::Ready {
            let leads = self.leader() == Some(self.config.node);
            let (blobs, mut context) = self.blobs();
            if let Some(action) = blobs.review_unreadable(leads, &mut context) {
                self.proposals.push(action, Vec::new(), self.deadline());
            }
        }
    }

    fn tend_membership(&mut self) {
        let (node, membership) = (self.config.node, self.state.membership());
        // A leader that is leaving must not see the change out: it would dismiss itself while the
        // others might still need its vote.
        if membership.may_lead(node) && self.state.should_advance(self.consensus.reachable()) {
            let advance = Command::AdvanceMembership { version: membership.version };
            self.consensus.enqueue(vec![advance], self.now);
        }
        // Any request at all tells the leader that a new node has caught up.
        let is_awaited =
            membership.role(node) == Some(Role::Joining) && !self.state.has_spoken(node);
        if is_awaited && self.availability() == Availability::Ready {
            self.proposals.push(Action::Nothing, Vec::new(), self.deadline());
        }
    }

    fn replicate(&mut self) {
        self.apply_committed();
        self.consensus.act(self.rights(), &self.writer, self.now, &mut self.out);
        self.apply_committed();
        self.consensus.compact(&self.state, &mut self.writer);
    }

    fn apply_committed(&mut self) {
        for committed in self.consensus.drive(&mut self.writer, &mut self.out) {
            if let Err(error) = self.apply(committed) {
                panic!("a committed entry cannot be read; do all nodes run one version? {error}");
            }
        }
        let (through, membership) = (self.consensus.commit(), self.state.membership().version);
        self.out.applied = Applied { through, membership };
    }

    fn apply(&mut self, committed: Committed) -> std::io::Result<()> {
        let mut changes = Changes::default();
        let mut has_forgotten = false;
        match committed {
            Committed::Snapshot(state) => {
                let replaced = mem::replace(&mut self.state, borsh::from_slice(&state)?);
                if self.state.has_forked_from(&replaced) {
                    self.out.quarantine(FORKED);
                }
                self.blobs.reconcile(&self.state);
                changes.events.push(StateEvent::Reset);
            }
            Committed::Entry { at, data } => {
                let commands = Command::all_in(&data)?;
                has_forgotten = self.has_forgotten_any_of(&commands);
                changes = self.state.apply(at, &data, commands);
            }
        }
        if has_forgotten || self.has_forgotten_entries() {
            self.out.quarantine(GONE_BACK);
            changes.outcomes.clear();
        }
        self.blobs.follow(&changes, &self.state, self.incarnation().is_some());
        if changes
            .events
            .iter()
            .any(|event| matches!(event, StateEvent::Reset | StateEvent::Membership(_)))
        {
            self.consensus.reconfigure(self.state.membership());
            self.out.grid = Grid::new(self.state.membership().nodes(), self.config.mesh_up_to);
        }
        self.consensus.note_applied(&changes);
        for event in changes.events {
            if let StateEvent::Started(member) = event {
                self.welcome(member.node);
            }
            self.out.effects.push(Effect::Event(event));
        }
        for (origin, serial, outcome) in changes.outcomes {
            if Some(origin) == self.member() {
                self.proposals.settle(serial, outcome, &mut self.out);
            }
        }
        Ok(())
    }

    /// A node that keeps out of Raft cannot see its start commit, so the leader tells it.
    fn welcome(&mut self, node: NodeId) {
        if self.leader() == Some(self.config.node)
            && let Some(start) = self.state.start_of(node)
        {
            let (admission, mut context) = self.admission();
            admission.answer(node, start.nonce, false, &mut context);
        }
    }

    /// Sends the leader the descriptors of newly stored blobs, and any other new requests.
    fn propose(&mut self) {
        let (blobs, mut context) = self.blobs();
        for written in blobs.advance(&mut context) {
            let deadline = self.deadline();
            self.proposals.push(written.action, written.tickets, deadline);
        }
        if let Some(origin) = self.member() {
            self.proposals.send(origin, self.leader(), &mut self.out);
        }
    }

    fn member(&self) -> Option<Member> {
        self.incarnation().map(|incarnation| Member { node: self.config.node, incarnation })
    }

    /// When to give up on a request that is proposed now.
    fn deadline(&self) -> Duration {
        self.now + self.config.request_timeout + self.backoff()
    }

    fn rights(&self) -> Rights {
        self.admission.rights(&self.writer, self.backoff(), self.now)
    }

    fn admission(&mut self) -> (&mut Admission, admission::Context<'_>) {
        let Self { admission, now, state, consensus, writer, out, .. } = self;
        (admission, admission::Context { now: *now, state, consensus, writer, out })
    }

    fn blobs(&mut self) -> (&mut Blobs, blobs::Context<'_>) {
        let Self { blobs, config, now, state, admission, consensus, out, .. } = self;
        let (incarnation, reachable) = (admission.incarnation(), consensus.reachable());
        let backoff = consensus.backoff();
        (blobs, blobs::Context { config, now: *now, backoff, state, incarnation, reachable, out })
    }
}

/// The stored log, and the state that its entries follow.
fn restore(config: &Config, stored: &BTreeMap<LogKey, Bytes>) -> Result<(Log, State), Corrupt> {
    let log = Log::load(config.node, stored)?;
    let state = log.snapshot_state().map(|state| borsh::from_slice(&state)).transpose();
    Ok((log, state.map_err(|_| Corrupt)?.unwrap_or_else(|| State::new(config.initial_nodes))))
}
