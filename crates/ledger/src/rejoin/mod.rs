//! How a starting node finds its cluster, and earns its vote.
//!
//! Raft is safe only if nodes remember their votes and entries, and a starting node cannot tell
//! whether its disk is the one that it left. So it *probes* the others, and keeps out of Raft while
//! they commit a record of its start. It then takes entries, and votes once it has applied that
//! record: by then it has everything that it could have forgotten.
//!
//! That needs a majority *without* this node, which a cluster that restarts all at once does not
//! have. So a node presumes that its disk is sound once a majority has replied and none knows of a
//! start that the disk does not, or of an entry that the node synced and the disk lacks.
//!
//! A disk that knows itself for a copy is never presumed sound, though every node that it remembers
//! may reply: those may be copies too, or have slept through a growth of the cluster.
//!
//! ```text
//!                  ┌──▶ AwaitingRest ──all reply, or 2 s──▶ PresumedSound ──┐
//!       a majority │                                          ▲             │ applies the record
//!                  ├──all reply───────────────────────────────┤             │
//!                  │                                          │ as above    │
//!  Unformed ──▶ Probing ──the others commit its start──▶ CatchingUp ────────┴─▶ Syncing ──▶ Joined
//!                  │                                        ▲
//!                  └──empty, damaged, old or a copy─────▶ Lost ──of two nodes──▶ PresumedSound
//! ```
//!
//! The five phases between `Unformed` and `Syncing` are no fixed sequence. [`Rejoin::phase_by_replies`]
//! chooses among them afresh from what the node knows, so the diagram has only the usual paths.
//!
//! The invariant is that a disk which is known to be empty, damaged, old or a copy has no vote until
//! it has applied the record of its start. Clusters of two are exempt, once the other node has replied
//! from a sound disk: [`Rejoin::abstains`] says why that is safe.
//!
//! A machine that is put back with its memory makes no start. The [`handshake`] on each new
//! connection deals with that. The crate's `README.md` tells the whole story.

mod handshake;
mod identity;
mod later_nodes;
mod left_out;
mod lost_disks;
mod peers_ahead;
mod probes;

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

pub(crate) use self::handshake::Handshakes;
pub(crate) use self::identity::Identity;
pub use self::identity::StartError;
use self::later_nodes::{LaterNodes, SECOND_CLUSTER};
use self::left_out::LeftOut;
use self::lost_disks::LostDisks;
use self::peers_ahead::PeersAhead;
use self::probes::Probes;
use crate::config::planted;
use crate::disk::{LogWriter, Mark, key};
use crate::membership::{Folder, FolderId, FormError, Formation, MISSED_A_CHANGE};
use crate::message::{Body, Hello, LogSummary, ProbeReply, RejoinMessage, ReportedCommit, Stamp};
use crate::outbox::Outbox;
use crate::position::Position;
use crate::raft::{Consensus, GONE_BACK, Participation};
use crate::state::{ClusterSettings, Command, Start};
use crate::timing::{STALLED_DISK_TIMEOUTS, WAIT_FOR_ALL_TIMEOUTS};
use crate::{Availability, ClusterId, Config, Incarnation, LogKey, NodeId, State};

const REMOVED: &str = "this node has been removed from the cluster; delete its service, and \
                         keep its folder until every remaining node is ready";

const FOREIGN: &str = "the other nodes belong to another cluster than this node's data folder or \
                       configuration; start it with their configuration, and its own folder, and \
                       keep this one";

/// How far a node has come since it started. [`Rejoin::next_phase`] has every transition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Its folder belongs to no cluster. It probes only those that write to it from one.
    Unformed,
    /// It waits for a majority to reply.
    Probing,
    /// None of that majority knows anything against its disk, but one of the rest may.
    AwaitingRest {
        until: Duration,
    },
    /// It takes entries and votes. Later evidence against its disk still makes it `Lost`.
    PresumedSound,
    /// Its disk may lack things that it once acknowledged, so only the others can let it back in.
    Lost,
    /// The record of its start has committed. It takes entries, and does not vote.
    CatchingUp,
    /// It has applied that record, and is writing so to its disk. Until then a crash would undo it,
    /// and an operator who had moved on to replace the next disk would have one failure too many.
    Syncing {
        incarnation: Incarnation,
        mark: Mark,
    },
    Joined(Incarnation),
}

/// The parts of the ledger that rejoining works with.
pub(crate) struct Context<'a> {
    pub now: Duration,
    pub state: &'a State,
    pub consensus: &'a mut Consensus,
    pub writer: &'a mut LogWriter,
    pub out: &'a mut Outbox,
}

pub(crate) struct Rejoin {
    config: Config,
    phase: Phase,
    identity: Identity,
    /// Whether the log has [`LogKey::COPIED`].
    is_copy: bool,
    /// Nothing is said to anyone until this start, and the cluster's id, are on disk.
    silent_until: Mark,
    /// Names this start, in probes and in the log.
    nonce: u64,
    /// The id and the settings that the cluster gets if this node is the one to give it them.
    proposed: (ClusterId, ClusterSettings),
    probes: Probes,
    peers_ahead: PeersAhead,
    lost_disks: LostDisks,
    later_nodes: LaterNodes,
    left_out: LeftOut,
    /// This node's latest start that anyone has reported, unless the leader has said otherwise since.
    recorded: Option<Start>,
    /// The leader that was last asked about this start, whether that was to record it, and when.
    last_asked: Option<((NodeId, bool), Duration)>,
}

impl Rejoin {
    pub fn new(
        config: &Config,
        mut identity: Identity,
        mut is_copy: bool,
        rng: &mut StdRng,
        writer: &mut LogWriter,
    ) -> Self {
        let nonce = rng.r#gen();
        // The original of an empty folder may have formed a cluster since, so the copy is a new one.
        if is_copy && identity.folder().if_empty().is_some() {
            (identity, is_copy) = (Identity::blank(config, FolderId(nonce), false), false);
            writer.delete(LogKey::COPIED);
        }
        identity.note_start(nonce);
        writer.put(key::IDENTITY, &identity);
        let settings = ClusterSettings {
            secret: config.secret.unwrap_or(rng.r#gen()),
            retained_epochs: config.retained_epochs,
            max_remembered_batches: config.max_remembered_batches as u64,
            first_build: config.build,
            // Nodes beyond sixteen make a load little quicker to repeat, so they do not count.
            bulk_bytes_per_node: config.bulk_bytes_per_node
                / u64::from(config.initial_nodes.div_ceil(16)),
        };
        let (mut probes, mut phase) = (Probes::new(config), Phase::Unformed);
        if identity.cluster().is_some() {
            probes.begin();
            phase = Phase::Probing;
        }
        Self {
            config: config.clone(),
            phase,
            identity,
            is_copy: is_copy && !planted!(config, CopyVotes),
            silent_until: writer.mark(),
            nonce,
            proposed: (ClusterId(rng.r#gen()), settings),
            probes,
            peers_ahead: PeersAhead::default(),
            lost_disks: LostDisks::new(config),
            later_nodes: LaterNodes::default(),
            left_out: LeftOut::default(),
            recorded: None,
            last_asked: None,
        }
    }

    /// The cluster's id, which may not be on disk yet.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.identity.cluster()
    }

    /// What the folder holds, once that is on disk.
    pub fn folder(&self, writer: &LogWriter) -> Option<Folder> {
        writer.is_durable(self.silent_until).then(|| self.identity.folder())
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        if let Phase::Joined(incarnation) = self.phase { Some(incarnation) } else { None }
    }

    /// Why this node cannot take requests, given that it hears no leader.
    pub fn availability_without_leader(&self) -> Availability {
        // Vouching is no cure for a copy that has been shown to be old.
        if self.is_copy && !self.identity.is_lost && self.abstains() {
            return Availability::Copied;
        }
        self.lost_disks.availability(self.probes.membership())
    }

    pub fn participation(
        &self,
        writer: &LogWriter,
        backoff: Duration,
        now: Duration,
    ) -> Participation {
        use Phase::*;
        let (follows, votes_from) = match self.phase {
            _ if planted!(self.config, WipedNodeVotes) => (true, Some(Position::default())),
            Unformed | Probing | AwaitingRest { .. } | Lost => (false, None),
            CatchingUp => (true, None),
            PresumedSound | Syncing { .. } | Joined(_) => (true, Some(self.peers_ahead.best())),
        };
        let timeout = STALLED_DISK_TIMEOUTS * self.config.election_timeout + backoff;
        Participation { follows, votes_from, is_stalled: writer.stalled_for(now) > timeout }
    }

    /// Whether a record that this node has `synced` the log so far is beyond what this run remembers.
    /// What earlier runs synced all lies before the record of its start.
    pub fn has_forgotten_syncing(&self, synced: Position, consensus: &Consensus) -> bool {
        let remembered = |start: Incarnation| start.0.max(consensus.acknowledged_through());
        self.incarnation().is_some_and(|start| synced.index > remembered(start))
    }

    /// Of two nodes, each has every committed entry, and neither can do a thing without the
    /// other's vote. There alone, a lost disk neither needs to abstain nor could recover if it did.
    fn abstains(&self) -> bool {
        (self.identity.is_lost || self.is_copy) && !self.probes.has_sound_partner()
    }

    fn is_start_committed(&self) -> bool {
        self.recorded.is_some_and(|start| start.nonce == self.nonce)
    }

    /// The phase that follows from the present one and from what the node now knows.
    fn next_phase(&mut self, context: &mut Context) -> Phase {
        let applied = context.state.start_of(self.config.node).filter(|it| it.nonce == self.nonce);
        match (self.phase, applied) {
            (Phase::Syncing { incarnation, mark }, _) if context.writer.is_durable(mark) => {
                Phase::Joined(incarnation)
            }
            (Phase::Unformed | Phase::Syncing { .. } | Phase::Joined(_), _) => self.phase,
            (_, Some(Start { incarnation, .. })) => {
                self.identity.confirm(incarnation);
                if std::mem::take(&mut self.is_copy) {
                    context.writer.delete(LogKey::COPIED);
                }
                context.writer.put(key::IDENTITY, &self.identity);
                Phase::Syncing { incarnation, mark: context.writer.mark() }
            }
            (_, None) => self.phase_by_replies(context.now),
        }
    }

    /// The phase of a node that is in a cluster, and has yet to apply the record of its start.
    fn phase_by_replies(&mut self, now: Duration) -> Phase {
        let wait = WAIT_FOR_ALL_TIMEOUTS * self.config.election_timeout;
        let until = self.probes.majority_since(now).map(|since| since + wait);
        let has_heard_enough = until.is_some_and(|it| now >= it || self.probes.have_all_replied());
        if has_heard_enough && !self.abstains() {
            Phase::PresumedSound
        } else if self.is_start_committed() {
            Phase::CatchingUp
        } else if self.abstains() {
            Phase::Lost
        } else {
            until.map_or(Phase::Probing, |until| Phase::AwaitingRest { until })
        }
    }

    /// Takes whichever step towards joining is possible now.
    pub fn advance(&mut self, context: &mut Context) {
        let node = self.config.node;
        self.probes.learn_membership(context.state.membership());
        if self.probes.membership().has_left(node) {
            context.out.stop(REMOVED);
        } else if let Phase::Joined(incarnation) = self.phase {
            if context.state.incarnation(node) != Some(incarnation) {
                context
                    .out
                    .stop(format!("another process has started as node {node}; run only one"));
            }
        } else if context.writer.is_durable(self.silent_until) {
            context.out.cluster = self.cluster();
            for peer in self.probes.take_due(&self.config, context.now) {
                self.probe(peer, context.out);
            }
            if let Some(known) =
                self.config.committed.filter(|it| Some(it.cluster) == self.cluster())
            {
                let at = Position { term: known.term, index: known.index };
                context.consensus.learn_commit(ReportedCommit { at, ..Default::default() });
            }
            let leads = context.consensus.leader(context.now) == Some(node);
            self.hear_of_start(context.state.start_of(node), leads);
            self.phase = self.next_phase(context);
            self.ask_to_record_start(context);
        }
    }

    /// When [`Rejoin::advance`] next has something to do, if before the next heartbeat.
    pub fn wake_at(&self, writer: &LogWriter) -> Duration {
        match self.phase {
            _ if !writer.is_durable(self.silent_until) => Duration::MAX,
            Phase::Joined(_) => Duration::MAX,
            Phase::AwaitingRest { until } => self.probes.wake_at().min(until),
            _ => self.probes.wake_at(),
        }
    }

    /// The work of each heartbeat, all of which is for times without a leader.
    pub fn on_heartbeat(&mut self, context: &mut Context) {
        let Context { now, consensus, out, .. } = context;
        let (node, has_leader) = (self.config.node, consensus.leader(*now).is_some());
        let round = self.peers_ahead.on_heartbeat(consensus.last(), has_leader, &self.config, *now);
        let may_speak = out.cluster.is_some();
        if may_speak {
            round.fetch_from.into_iter().for_each(|peer| consensus.fetch_log_from(peer, out));
            round.probe.into_iter().for_each(|peer| self.probe(peer, out));
            self.later_nodes.on_heartbeat().into_iter().for_each(|peer| self.probe(peer, out));
        }
        if self.lost_disks.on_heartbeat(has_leader, may_speak && self.abstains(), *now) {
            self.lost_disks.hear_notice(node, *now);
            for peer in self.probes.membership().nodes().filter(|&peer| peer != node) {
                out.send(peer, RejoinMessage::DiskLost);
            }
        }
    }

    /// Whom to ping at this heartbeat, in case that node or this one has been [left out](left_out).
    pub fn due_to_ping(&mut self, context: &Context) -> Option<NodeId> {
        let Context { now, state, consensus, out, .. } = context;
        if consensus.leader(*now) == Some(self.config.node) {
            return self.left_out.on_leaders_heartbeat(state.membership(), &self.config, *now);
        }
        let may_stand = state.membership().may_lead(self.config.node)
            && consensus.last() >= consensus.known_commit();
        let is_mute = out.cluster.is_some() && consensus.leader(*now).is_none() && !may_stand;
        self.left_out.on_heartbeat(is_mute, self.probes.membership(), &self.config, *now)
    }

    fn probe(&self, peer: NodeId, out: &mut Outbox) {
        out.send(peer, RejoinMessage::Probe { nonce: self.nonce });
    }

    /// Has a peer probed soon, if this node has yet to join and to hear from it.
    pub fn probe_soon(&mut self, peer: NodeId, now: Duration) {
        if self.incarnation().is_none() {
            self.probes.probe_soon(peer, &self.config, now);
        }
    }

    /// Notes that a node has got in touch from a cluster that this node does not belong to, or not yet.
    pub fn meet_foreigner(&mut self, peer: NodeId, context: &mut Context) {
        let ours = self.probes.membership();
        if self.phase == Phase::Unformed {
            self.probe_soon(peer, context.now);
        } else if context.out.cluster.is_some()
            && self.identity.may_be_second()
            && self.later_nodes.meet(peer, ours)
        {
            self.probe(peer, context.out);
        }
    }

    fn ask_to_record_start(&mut self, context: &mut Context) {
        let Some(leader) = context.consensus.leader(context.now) else { return };
        // Until the record is applied, it may yet prove to be in another history than the leader's.
        let Config { node, heartbeat, election_timeout, .. } = self.config;
        let pause = if self.is_start_committed() { election_timeout } else { heartbeat };
        // The record condemns the node's own disk, which may only be mislaid. A leader that has just
        // lost its majority would log it for each of them, and they would commit it on their return.
        let may_record = !self.abstains() || context.consensus.has_seen_majority();
        let asked_lately = self
            .last_asked
            .is_some_and(|(asked, at)| asked == (leader, may_record) && context.now < at + pause);
        if asked_lately
            || matches!(self.phase, Phase::Unformed | Phase::Syncing { .. } | Phase::Joined(_))
        {
            return;
        }
        self.last_asked = Some(((leader, may_record), context.now));
        if !may_record {
            context.consensus.ask_for_majority(self.nonce, leader, context.out);
        } else if !self.is_start_committed() {
            let (nonce, settings) = (self.nonce, self.proposed.1);
            let replaces = self.recorded.map(|start| start.incarnation);
            let start = Command::Start { node, nonce, replaces, settings };
            context.out.send(leader, Body::Propose(vec![start]));
        }
        if leader != node {
            self.probe(leader, context.out);
        }
    }

    /// Forms a cluster of these folders, unless this node has joined one.
    pub fn form(&mut self, folders: Vec<FolderId>, context: &mut Context) -> Result<(), FormError> {
        if self.phase == Phase::Unformed {
            let formation = Formation { cluster: self.proposed.0, folders, is_salvaged: false };
            formation.check(&self.config, self.folder(context.writer))?;
            self.join(formation, context);
        }
        Ok(())
    }

    fn join(&mut self, formation: Formation, context: &mut Context) {
        self.identity.join(formation);
        context.writer.put(key::IDENTITY, &self.identity);
        self.silent_until = context.writer.mark();
        self.phase = Phase::Probing;
        self.probes.begin();
    }

    /// Takes a message from a node that says that it belongs to `cluster`.
    pub fn receive(
        &mut self,
        from: NodeId,
        cluster: Option<ClusterId>,
        message: RejoinMessage,
        context: &mut Context,
    ) {
        if !context.writer.is_durable(self.silent_until) {
            return;
        }
        context.out.cluster = self.cluster();
        let is_ours = cluster.is_some() && cluster == self.cluster();
        match message {
            RejoinMessage::Probe { nonce } => {
                if self.phase != Phase::Unformed {
                    self.reply(from, nonce, cluster.is_none(), context);
                }
                // The sender has come up or moved on, so there may be more to hear from it.
                if cluster.is_some() {
                    self.probe_soon(from, context.now);
                }
            }
            RejoinMessage::Reply { nonce, reply } if nonce == self.nonce && cluster.is_some() => {
                match is_ours {
                    true => self.hear_reply(from, &reply, context),
                    false => self.hear_other_cluster(from, cluster, *reply, context),
                }
            }
            RejoinMessage::Removed if is_ours => context.out.stop(REMOVED),
            RejoinMessage::DiskLost if is_ours => self.lost_disks.hear_notice(from, context.now),
            // The notice may have been meant for an earlier run, whose log has been given up.
            RejoinMessage::MissedChange(change)
                if is_ours && context.out.applied.has_missed(change) =>
            {
                context.out.quarantine(MISSED_A_CHANGE)
            }
            _ => {}
        }
    }

    /// Replies to a probe, or tells a node unasked that its start is committed.
    pub fn reply(&self, to: NodeId, nonce: u64, is_unformed: bool, context: &mut Context) {
        let Context { now, state, consensus, writer, out } = context;
        let reply = Box::new(ProbeReply {
            configuration: (self.config.initial_nodes, self.config.fingerprint),
            formation: is_unformed.then(|| self.identity.formation.clone()).flatten(),
            membership: state.membership().clone(),
            abstains: self.abstains(),
            could_lead: !self.abstains()
                && !self.participation(writer, consensus.backoff(), *now).is_stalled
                && !consensus.is_disputed()
                && self.probes.membership().may_lead(self.config.node),
            term: consensus.term(),
            log: summarize(to, state, consensus, out),
            peer_start: state.start_of(to),
        });
        out.send(to, RejoinMessage::Reply { nonce, reply });
    }

    fn hear_reply(&mut self, from: NodeId, reply: &ProbeReply, context: &mut Context) {
        self.later_nodes.forget(from);
        if reply.could_lead {
            self.peers_ahead.note(from, reply.log.last.at);
        }
        if self.incarnation().is_some() || !self.hear_summary(from, reply.log, context) {
            return;
        }
        context.consensus.learn_term(reply.term);
        self.probes.learn_membership(&reply.membership);
        if self.probes.note_reply(from, reply.abstains) {
            self.peers_ahead.note(from, reply.log.last.at);
        }
        self.hear_of_start(reply.peer_start, context.consensus.leader(context.now) == Some(from));
        if reply.peer_start.is_some_and(|start| self.identity.is_older_than(start)) {
            self.note_lost(context);
        }
        self.phase = self.next_phase(context);
    }

    /// The leader has the last word, since others may report a start from a history that is given up.
    fn hear_of_start(&mut self, start: Option<Start>, is_from_leader: bool) {
        self.recorded = if is_from_leader { start } else { self.recorded.max(start) };
    }

    /// What to say to a `peer` that connects now, from which this node last `heard` that stamp.
    pub fn hello(
        &self,
        peer: NodeId,
        heard: Option<Stamp>,
        state: &State,
        consensus: &Consensus,
        out: &Outbox,
    ) -> Hello {
        Hello {
            heard,
            cluster: self.cluster(),
            applied: out.applied,
            log: summarize(peer, state, consensus, out),
        }
    }

    /// Takes the hello of a peer that is believed. Returns false if that is the end of this node's log.
    pub fn hear_hello(&mut self, from: NodeId, hello: &Hello, context: &mut Context) -> bool {
        self.peers_ahead.note(from, hello.log.last.at);
        self.hear_summary(from, hello.log, context)
    }

    /// Takes what a peer's log proves, whether in a reply or in a hello. Returns false if that is
    /// the end of this node's log.
    fn hear_summary(&mut self, from: NodeId, log: LogSummary, context: &mut Context) -> bool {
        let lacks_entries = log.peer_synced > context.consensus.answers_for();
        let has_caught_up = matches!(self.phase, Phase::Syncing { .. } | Phase::Joined(_));
        context.consensus.note_author(log.last.at.term, log.author, context.writer);
        // A disk that lacks entries can be given them. A run that lacks them has lived twice.
        if (lacks_entries && has_caught_up) || context.consensus.has_forgotten_writing(log.last) {
            context.out.quarantine(GONE_BACK);
            return false;
        } else if lacks_entries {
            self.note_lost(context);
        }
        context.consensus.note_end(from, log.last);
        context.consensus.learn_commit(log.commit);
        true
    }

    fn note_lost(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.identity.is_lost, true) {
            context.writer.put(key::IDENTITY, &self.identity);
            self.phase = self.next_phase(context);
        }
    }

    /// Takes a reply from a cluster that this node does not belong to, or not yet.
    fn hear_other_cluster(
        &mut self,
        from: NodeId,
        cluster: Option<ClusterId>,
        reply: ProbeReply,
        context: &mut Context,
    ) {
        let configuration = (self.config.initial_nodes, self.config.fingerprint);
        if self.phase == Phase::Unformed && reply.configuration == configuration {
            self.probes.learn_membership(&reply.membership);
            reply.formation.into_iter().for_each(|formation| self.join(formation, context));
        } else if let Some(cluster) = cluster.filter(|_| reply.configuration == configuration)
            && self.identity.may_be_second()
            && self
                .later_nodes
                .hear((from, cluster, &reply), (self.config.node, self.probes.membership()))
        {
            context.out.quarantine(SECOND_CLUSTER);
        } else if self.incarnation().is_none() && self.probes.note_foreign(from, &self.config) {
            context.out.stop(FOREIGN);
        }
    }
}

fn summarize(peer: NodeId, state: &State, consensus: &Consensus, out: &Outbox) -> LogSummary {
    LogSummary {
        peer_synced: state.synced_by(peer),
        commit: consensus.report_commit(out.applied),
        author: consensus.last_author(),
        last: consensus.hashed_last(),
    }
}
