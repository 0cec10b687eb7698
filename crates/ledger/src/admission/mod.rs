//! How a starting node finds its cluster, and earns its vote.
//!
//! Raft is safe only if nodes remember their votes and entries, and a starting node cannot tell
//! whether its disk is the one that it left. So it calls the roll and keeps out of Raft while the
//! others commit a record of its start. It then takes entries, and votes once it has applied that
//! record: by then it has everything that it could have forgotten.
//!
//! That needs a majority *without* this node, which a cluster that restarts all at once does not
//! have. So a node presumes that its disk is sound once a majority has answered and none knows of a
//! start that the disk does not, or of an entry that the node confirmed and the disk lacks. A disk
//! that is empty, corrupt or shown to be old is never presumed sound.

mod identity;
mod lost_disks;
mod roll_call;
mod witnesses;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

pub(crate) use self::identity::Identity;
pub use self::identity::StartError;
use self::lost_disks::LostDisks;
use self::roll_call::Answer;
pub(crate) use self::roll_call::RollCall;
use self::witnesses::Witnesses;
use crate::config::planted;
use crate::consensus::{Consensus, GONE_BACK, Rights};
use crate::ids::Position;
use crate::log_store::{LogWriter, Mark};
use crate::membership::MISSED_A_CHANGE;
use crate::membership::{Folder, FolderId, FormError, Formation};
use crate::message::Body;
use crate::outbox::Outbox;
use crate::state::{ClusterSettings, Command, Start};
use crate::{
    Availability, ClusterId, Config, Incarnation, LogKey, Membership, NodeId, Stage, State,
};

/// For how many election timeouts a bare majority waits to hear from the rest.
const WAIT_FOR_ALL: u32 = 2;

/// Spaces out a large cluster's roll calls, so that a starting node's calls a second stay the same.
const PAUSE_PER_NODE_CALLED: Duration = Duration::from_millis(1);

/// After how many election timeouts a log write that has not finished means that the disk is stalled.
const WAIT_FOR_DISK: u32 = 3;

const DISMISSED: &str = "this node has been removed from the cluster; delete its service, and \
                         keep its folder until every remaining node is ready";

/// The parts of the ledger that admission works with.
pub(crate) struct Context<'a> {
    pub now: Duration,
    pub state: &'a State,
    pub consensus: &'a mut Consensus,
    pub writer: &'a mut LogWriter,
    pub out: &'a mut Outbox,
}

pub(crate) struct Admission {
    config: Config,
    identity: Identity,
    /// Nothing is said to anyone until this start, and the cluster's id, are on disk.
    silent_until: Mark,
    nonce: u64,
    settings: ClusterSettings,
    /// The id that the cluster gets if this node forms it.
    fresh_id: ClusterId,
    strangers: BTreeSet<NodeId>,
    /// Those that answered with a lost disk. Two such would call each other back for ever.
    abstainers: BTreeSet<NodeId>,
    /// The latest membership that anyone has reported. This node's log may be far behind it.
    membership: Membership,
    /// Those that answered and have no reason to doubt their disks.
    sound: BTreeSet<NodeId>,
    witnesses: Witnesses,
    lost_disks: LostDisks,
    majority_since: Option<Duration>,
    /// This node's latest start that anyone has reported.
    recorded: Option<Start>,
    next_call: Duration,
    /// Those who have called lately, and when to call them back.
    to_call_back: Option<(Duration, BTreeSet<NodeId>)>,
    last_asked: Option<(NodeId, Duration)>,
    confirmed_by: Option<Mark>,
    incarnation: Option<Incarnation>,
}

impl Admission {
    pub fn new(
        config: &Config,
        mut identity: Identity,
        rng: &mut StdRng,
        writer: &mut LogWriter,
    ) -> Self {
        let nonce = rng.r#gen();
        identity.note_start(nonce);
        writer.put(LogKey::IDENTITY, &identity);
        // A node that has joined no cluster calls only those that write to it from one.
        let next_call = identity.cluster().map_or(Duration::MAX, |_| Duration::ZERO);
        Self {
            config: config.clone(),
            identity,
            silent_until: writer.mark(),
            nonce,
            settings: ClusterSettings {
                secret: rng.r#gen(),
                retained_epochs: config.retained_epochs,
                max_remembered_batches: config.max_remembered_batches as u64,
                first_build: config.build,
                bulk_bytes_per_node: config.bulk_bytes_per_node,
            },
            fresh_id: ClusterId(rng.r#gen()),
            strangers: BTreeSet::new(),
            abstainers: BTreeSet::new(),
            membership: Membership::initial(config.initial_nodes),
            sound: BTreeSet::new(),
            witnesses: Witnesses::default(),
            lost_disks: LostDisks::new(config),
            majority_since: None,
            recorded: None,
            next_call,
            to_call_back: None,
            last_asked: None,
            confirmed_by: None,
            incarnation: None,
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

    /// Forms a cluster of these folders, unless this node has joined one.
    pub fn form(&mut self, folders: Vec<FolderId>, context: &mut Context) -> Result<(), FormError> {
        if self.identity.formation.is_none() {
            let formation = Formation { cluster: self.fresh_id, folders };
            formation.check(&self.config, self.folder(context.writer))?;
            self.join(formation, context);
        }
        Ok(())
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.incarnation
    }

    /// Of two nodes, each has every committed entry, and neither can do a thing without the
    /// other's vote. There alone, a lost disk neither needs to abstain nor could recover if it did.
    /// The other must have answered with a sound disk: a node that has lost its log may take a larger
    /// cluster for the pair that it began as.
    fn abstains(&self) -> bool {
        let is_a_pair =
            self.membership.voter_count() == 2 && self.membership.stage() != Stage::Joint;
        let is_partner = |&node: &NodeId| self.membership.is_voter(node);
        self.identity.is_lost && !(is_a_pair && self.sound.iter().any(is_partner))
    }

    fn has_answered(&self, node: NodeId) -> bool {
        node == self.config.node || self.sound.contains(&node)
    }

    fn has_heard_a_quorum(&self) -> bool {
        let heard = self.sound.iter().copied().chain([self.config.node]);
        // Counting first spares a large cluster building the set at every poll.
        self.sound.len() as u32 >= self.membership.voter_count() / 2
            && self.membership.is_quorum(&heard.collect())
    }

    fn learn_membership(&mut self, membership: &Membership) {
        if membership.version > self.membership.version {
            (self.membership, self.majority_since) = (membership.clone(), None);
        }
    }

    /// Has a node called soon. One that was added later may be unknown until it gets in touch.
    pub fn call_back(&mut self, node: NodeId, now: Duration) {
        let is_known = self.has_answered(node)
            || self.strangers.contains(&node)
            || self.abstainers.contains(&node);
        if self.incarnation.is_none() && !is_known {
            let due = now + self.config.heartbeat / 10;
            self.to_call_back.get_or_insert((due, BTreeSet::new())).1.insert(node);
        }
    }

    fn start_is_committed(&self) -> bool {
        self.recorded.is_some_and(|start| start.nonce == self.nonce)
    }

    fn is_stalled(&self, writer: &LogWriter, backoff: Duration, now: Duration) -> bool {
        writer.stalled_for(now) > WAIT_FOR_DISK * self.config.election_timeout + backoff
    }

    pub fn rights(&self, writer: &LogWriter, backoff: Duration, now: Duration) -> Rights {
        let timeout = self.config.election_timeout;
        let is_stalled = self.is_stalled(writer, backoff, now);
        if planted!(self.config, WipedNodeVotes) {
            return Rights { follows: true, votes_from: Some(Position::default()), is_stalled };
        } else if self.incarnation.is_some() {
            return Rights { follows: true, votes_from: Some(self.witnesses.best), is_stalled };
        }
        let waited =
            |timeouts| self.majority_since.is_some_and(|at| now >= at + timeouts * timeout);
        // Counting first spares a large cluster the search at every message.
        let all_answered = || {
            self.sound.len() as u32 + 1 >= self.membership.voter_count()
                && self.membership.nodes().all(|node| self.has_answered(node))
        };
        let is_presumed_sound =
            !self.abstains() && (waited(WAIT_FOR_ALL) || (waited(0) && all_answered()));
        Rights {
            follows: is_presumed_sound || self.start_is_committed(),
            votes_from: is_presumed_sound.then_some(self.witnesses.best),
            is_stalled,
        }
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        cluster: Option<ClusterId>,
        message: RollCall,
        context: &mut Context,
    ) {
        if !context.writer.is_durable(self.silent_until) {
            return;
        }
        context.out.cluster = self.identity.cluster();
        match message {
            RollCall::Call { nonce } => {
                if self.identity.formation.is_some() {
                    self.answer(from, nonce, cluster.is_none(), context);
                }
                // The caller has come up or moved on, so there may be more to hear from it.
                if cluster.is_some() {
                    self.call_back(from, context.now);
                }
            }
            RollCall::Dismissed if cluster.is_some() && cluster == self.identity.cluster() => {
                context.out.stop(DISMISSED)
            }
            RollCall::DiskLost if cluster.is_some() && cluster == self.identity.cluster() => {
                self.lost_disks.hear_notice(from, context.now)
            }
            // The notice may have been meant for an earlier run, whose log has been given up.
            RollCall::Missed(change)
                if cluster == self.identity.cluster() && context.out.applied.has_missed(change) =>
            {
                context.out.quarantine(MISSED_A_CHANGE)
            }
            RollCall::Dismissed | RollCall::DiskLost | RollCall::Missed(_) => {}
            RollCall::Answer { nonce, .. } if nonce != self.nonce => {}
            RollCall::Answer { answer, .. } => {
                if answer.could_lead && cluster.is_some() && cluster == self.identity.cluster() {
                    self.hear_witness(from, answer.last.at);
                }
                if self.incarnation.is_none() {
                    self.hear(from, cluster, *answer, context);
                }
            }
        }
    }

    /// Answers a call, or tells a node unasked that its start is committed.
    pub fn answer(&self, to: NodeId, nonce: u64, caller_is_blank: bool, context: &mut Context) {
        let answer = Box::new(Answer {
            configuration: (self.config.initial_nodes, self.config.fingerprint),
            formation: caller_is_blank.then(|| self.identity.formation.clone()).flatten(),
            membership: context.state.membership().clone(),
            abstains: self.abstains(),
            could_lead: !self.abstains()
                && !self.is_stalled(context.writer, context.consensus.backoff(), context.now)
                && !context.consensus.is_disputed()
                && self.membership.may_lead(self.config.node),
            term: context.consensus.term(),
            last: context.consensus.last_landmark(),
            commit: context.consensus.known_commit(),
            callers_start: context.state.start_of(to),
            callers_confirmed: context.state.synced_by(to),
        });
        context.out.send(to, RollCall::Answer { nonce, answer });
    }

    fn hear(
        &mut self,
        from: NodeId,
        theirs: Option<ClusterId>,
        answer: Answer,
        context: &mut Context,
    ) {
        let is_configured_alike =
            answer.configuration == (self.config.initial_nodes, self.config.fingerprint);
        match (self.identity.cluster(), theirs) {
            (None, Some(_)) if is_configured_alike => {
                self.learn_membership(&answer.membership);
                answer.formation.into_iter().for_each(|formation| self.join(formation, context));
            }
            (Some(ours), Some(theirs)) if ours == theirs => self.hear_peer(from, &answer, context),
            (_, Some(_)) => self.hear_stranger(from, context),
            (_, None) => {}
        }
    }

    fn hear_peer(&mut self, from: NodeId, answer: &Answer, context: &mut Context) {
        if context.consensus.has_forgotten_writing(answer.last) {
            return context.out.quarantine(GONE_BACK);
        }
        context.consensus.note_end(from, answer.last);
        context.consensus.learn_term(answer.term);
        context.consensus.learn_commit(answer.commit);
        self.learn_membership(&answer.membership);
        if answer.abstains {
            self.abstainers.insert(from);
        } else if self.sound.insert(from) {
            self.hear_witness(from, answer.last.at);
        }
        self.recorded = self.recorded.max(answer.callers_start);
        let is_old = answer.callers_start.is_some_and(|start| self.identity.is_older_than(start))
            || answer.callers_confirmed > context.consensus.last();
        if is_old && !self.identity.is_lost {
            self.identity.is_lost = true;
            context.writer.put(LogKey::IDENTITY, &self.identity);
        }
    }

    fn hear_stranger(&mut self, from: NodeId, context: &mut Context) {
        let voters = self.membership.voter_count();
        let enough = (voters / 2 + 1).min(voters - 1).max(1);
        if self.strangers.insert(from) && self.strangers.len() as u32 == enough {
            context.out.stop(
                "the other nodes belong to another cluster than this node's data folder or \
                 configuration; start it with their configuration, and its own folder, and keep this one",
            );
        }
    }

    fn join(&mut self, formation: Formation, context: &mut Context) {
        self.identity.join(formation);
        context.writer.put(LogKey::IDENTITY, &self.identity);
        self.silent_until = context.writer.mark();
        self.next_call = Duration::ZERO;
    }

    /// Takes whichever step towards being admitted is possible now.
    pub fn advance(&mut self, context: &mut Context) {
        self.learn_membership(context.state.membership());
        if self.membership.has_left(self.config.node) {
            return context.out.stop(DISMISSED);
        }
        if self.incarnation.is_some() {
            return self.check_for_twin(context);
        }
        if !context.writer.is_durable(self.silent_until) {
            return;
        }
        context.out.cluster = self.identity.cluster();
        self.call_the_roll(context);
        if self.identity.formation.is_none() {
            return;
        }
        if let Some(known) = self.config.committed.filter(|it| Some(it.cluster) == self.cluster()) {
            context.consensus.learn_commit(Position { term: known.term, index: known.index });
        }
        if self.majority_since.is_none() && self.has_heard_a_quorum() {
            self.majority_since = Some(context.now);
        }
        match context.state.start_of(self.config.node) {
            Some(start) if start.nonce == self.nonce => {
                self.confirm(start.incarnation, context);
            }
            applied => {
                self.recorded = self.recorded.max(applied);
                self.ask_to_record_start(context);
            }
        }
    }

    /// A node has caught up only once its disk says so. Until then a crash would undo it, and an
    /// operator who had moved on to replace the next disk would have one failure too many.
    fn confirm(&mut self, incarnation: Incarnation, context: &mut Context) {
        let mark = *self.confirmed_by.get_or_insert_with(|| {
            self.identity.confirm(incarnation);
            context.writer.put(LogKey::IDENTITY, &self.identity);
            context.writer.mark()
        });
        self.incarnation = context.writer.is_durable(mark).then_some(incarnation);
    }

    /// Calls those who have not answered. When hundreds of nodes start at once, each hears from a
    /// new one all the time: if that made it call them all again, the network would do nothing else.
    fn call_the_roll(&mut self, context: &mut Context) {
        let callers = self.to_call_back.take_if(|(due, _)| context.now >= *due);
        let mut peers: Vec<NodeId> = callers.into_iter().flat_map(|(_, callers)| callers).collect();
        if context.now >= self.next_call {
            let ids = self.config.nodes.max(self.membership.ids());
            self.next_call =
                context.now + (PAUSE_PER_NODE_CALLED * ids).max(2 * self.config.heartbeat);
            peers.retain(|peer| peer.0 >= ids);
            peers.extend((0..ids).map(NodeId).filter(|&peer| !self.membership.has_left(peer)));
        }
        // One that has answered may have learned since that the old set is no longer needed.
        let may_be_stale = self.majority_since.is_none() && self.membership.stage() == Stage::Joint;
        peers
            .retain(|&peer| peer != self.config.node && (may_be_stale || !self.has_answered(peer)));
        for peer in peers {
            context.out.send(peer, RollCall::Call { nonce: self.nonce });
        }
    }

    fn ask_to_record_start(&mut self, context: &mut Context) {
        let Some(leader) = context.consensus.leader(context.now) else { return };
        let asked_lately = self
            .last_asked
            .is_some_and(|(asked, at)| asked == leader && context.now < at + self.config.heartbeat);
        if asked_lately || self.start_is_committed() {
            return;
        }
        self.last_asked = Some((leader, context.now));
        let (node, nonce, settings) = (self.config.node, self.nonce, self.settings);
        let replaces = self.recorded.map(|start| start.incarnation);
        let start = Command::Start { node, nonce, replaces, settings };
        context.out.send(leader, Body::Propose(vec![start]));
        if leader != node {
            context.out.send(leader, RollCall::Call { nonce });
        }
    }

    /// The work of each heartbeat: a node that nobody can let back in [says so](lost_disks).
    pub fn report_lost_disk(&mut self, context: &mut Context) {
        let has_leader = context.consensus.leader(context.now).is_some();
        let is_lost = self.abstains() && context.out.cluster.is_some();
        if self.lost_disks.tick(has_leader, is_lost, context.now) {
            self.lost_disks.hear_notice(self.config.node, context.now);
            for peer in self.membership.nodes().filter(|&node| node != self.config.node) {
                context.out.send(peer, RollCall::DiskLost);
            }
        }
    }

    /// Why this node cannot take requests, given that it hears no leader.
    pub fn availability_without_leader(&self) -> Availability {
        self.lost_disks.availability(&self.membership)
    }

    fn check_for_twin(&self, context: &mut Context) {
        if context.state.incarnation(self.config.node) != self.incarnation {
            let node = self.config.node;
            context.out.stop(format!("another process has started as node {node}; run only one"));
        }
    }

    /// When [`Admission::advance`] next has something to do, if before the next heartbeat.
    pub fn wake_at(&self, writer: &LogWriter) -> Duration {
        let is_calling = self.incarnation.is_none() && writer.is_durable(self.silent_until);
        let call_back_at = self.to_call_back.as_ref().map_or(Duration::MAX, |(due, _)| *due);
        if is_calling { self.next_call.min(call_back_at) } else { Duration::MAX }
    }
}
