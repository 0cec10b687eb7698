//! Drives the `raft` crate: feeds it messages, stores what it says to, and holds back each message
//! that speaks for the disk until the disk has caught up.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use raft::{GetEntriesContext, RawNode, Ready, SnapshotStatus, StateRole};

use super::lineage::{Landmark, Lineage};
use super::log::{Log, StoredSnapshot};
use super::voters;
use super::wire::{Kind, Loan, RaftMessage, node_id, raft_id};
use crate::ids::Position;
use crate::log_store::{LogWriter, Mark};
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::relay::Envelope;
use crate::{Config, Membership, NodeId};

const MAX_MESSAGE_BYTES: u64 = 1 << 20;

/// Something for the state to apply.
pub(crate) enum Committed {
    Snapshot(Bytes),
    Entry { at: Position, data: Bytes },
}

/// One round of Raft's output that waits for the disk.
struct Unsynced {
    mark: Mark,
    number: u64,
    messages: Vec<Message>,
}

pub(super) struct RaftDriver {
    raft: RawNode<Log>,
    unsynced: VecDeque<Unsynced>,
    /// The highest commit that this node has been told of, which may be beyond its log.
    told: Position,
    /// The highest that it has been told of with its lineage.
    shown: Landmark,
    handed_out: u64,
    /// The furthest that this run has found its log, synced it, or told a leader that it has.
    vouched_for: u64,
}

impl RaftDriver {
    pub fn new(config: &Config, log: Log) -> Self {
        let applied = log.snapshot_index();
        // Raft is never ticked: `Consensus` has the timers, and the leader's lease with them.
        let settings = raft::Config {
            id: raft_id(config.node),
            applied,
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: MAX_MESSAGE_BYTES,
            max_inflight_msgs: 256,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = RawNode::new(&settings, log, &logger).expect("the settings are valid");
        let (unsynced, told, shown) = Default::default();
        Self { raft, unsynced, told, shown, handed_out: applied, vouched_for: 0 }
    }

    pub fn term(&self) -> u64 {
        self.raft.raft.term
    }

    pub fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn last(&self) -> Position {
        let log = &self.raft.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    pub fn commit(&self) -> Position {
        let (index, term) = self.raft.raft.raft_log.commit_info();
        Position { term, index }
    }

    pub fn commit_landmark(&self) -> Landmark {
        let at = self.commit();
        Landmark { at, lineage: self.lineage(at).expect("the last commit is never trimmed") }
    }

    /// The lineage of this node's entry at that position, if it has one.
    pub fn lineage(&self, at: Position) -> Option<Lineage> {
        let log = &self.raft.raft.raft_log;
        if at.index > log.last_index() || !log.match_term(at.index, at.term) {
            return None;
        }
        // Raft has yet to hand over the newest part of the log.
        let stored = match &log.unstable.snapshot {
            Some(snapshot) => StoredSnapshot::from_raft(snapshot).landmark().lineage,
            None => self.log().lineage(at.index.min(log.unstable.offset - 1))?,
        };
        let newest = log.unstable.entries.iter().take_while(|entry| entry.index <= at.index);
        Some(newest.fold(stored, |lineage, entry| lineage.then(&entry.data)))
    }

    /// The latest entry that this node knows to have committed, whether or not it has it.
    pub fn known_commit(&self) -> Position {
        self.told.max(self.commit())
    }

    pub fn learn_commit(&mut self, commit: Position) {
        self.told = self.told.max(commit);
    }

    pub fn vouched_for(&self) -> u64 {
        self.vouched_for
    }

    /// How many entries are not known to have committed.
    pub fn in_flight(&self) -> u64 {
        self.last().index - self.commit().index
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    fn log_mut(&mut self) -> &mut Log {
        self.raft.mut_store()
    }

    /// Replaces the log through `index` with `state`, but keeps in memory the last `keep` entries
    /// and any that Raft does not know to be applied.
    pub fn compact(&mut self, index: u64, state: &[u8], keep: u64, writer: &mut LogWriter) {
        let forget_through = index.saturating_sub(keep).min(self.raft.raft.raft_log.applied);
        self.log_mut().compact(index, state, forget_through, writer);
    }

    pub fn reconfigure(&mut self, membership: &Membership) {
        let node = node_id(self.raft.raft.id);
        // A leader that is leaving stays until it has spread the news.
        let may_stay = membership.may_lead(node) || (self.leads() && membership.contains(node));
        if !may_stay && self.raft.raft.state != StateRole::Follower {
            self.stand_down(0);
        }
        voters::reconfigure(&mut self.raft, membership);
    }

    pub fn campaign(&mut self) {
        self.raft.campaign().expect("any voter may stand");
    }

    pub fn is_candidate(&self) -> bool {
        self.raft.raft.state == StateRole::Candidate
    }

    pub fn is_syncing(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Asks who would vote for this node in the next term, without leaving its present role.
    pub fn ask_for_pre_votes(&self, peers: impl Iterator<Item = NodeId>, out: &mut Outbox) {
        let Position { term: log_term, index } = self.last();
        let (msg_type, term) = (MessageType::MsgRequestPreVote, self.term() + 1);
        let request = Message { msg_type, term, log_term, index, ..Message::default() };
        self.send(peers.map(|to| Message { to: raft_id(to), ..request.clone() }).collect(), out);
    }

    /// Becomes a follower of no one, in `term` if that is later than this node's own.
    pub fn stand_down(&mut self, term: u64) {
        self.raft.raft.become_follower(term.max(self.term()), raft::INVALID_ID);
    }

    /// Uses up this term's vote, in case an earlier run cast it and the disk has forgotten.
    pub fn forgo_vote(&mut self) {
        let raft = &mut self.raft.raft;
        if raft.vote == raft::INVALID_ID && raft.term > 0 {
            raft.vote = raft.id;
        }
    }

    /// Appends an entry, and returns the envelopes that carry it to the followers.
    pub fn propose(&mut self, entry: Vec<u8>) -> Vec<(NodeId, Envelope)> {
        self.raft.propose(Vec::new(), entry).expect("a leader takes every proposal");
        let is_append = |message: &mut Message| message.msg_type == MessageType::MsgAppend;
        let appends: Vec<_> = self.raft.raft.msgs.extract_if(.., is_append).collect();
        let appends = appends.into_iter().filter_map(|message| self.mirror(message));
        appends.map(|(to, message)| (to, Envelope::Raft(message))).collect()
    }

    fn mirror(&self, message: Message) -> Option<(NodeId, RaftMessage)> {
        let (to, led_in) = (node_id(message.to), self.log().led_in());
        Some((to, RaftMessage::from_raft(message, |at| self.lineage(at), led_in)?))
    }

    fn send(&self, messages: Vec<Message>, out: &mut Outbox) {
        for (to, message) in messages.into_iter().filter_map(|message| self.mirror(message)) {
            match message.kind {
                Kind::Appended { .. } => out.reply(to, Envelope::Raft(message)),
                _ => out.send_as(message.urgency(), to, message),
            }
        }
    }

    pub fn step(&mut self, from: NodeId, message: RaftMessage, config: &Config) {
        let mut just_told = Landmark::default();
        match message.kind {
            Kind::Commit(commit) | Kind::Heartbeat { commit, .. } => {
                just_told = commit;
                self.shown = std::cmp::max_by_key(self.shown, commit, |it| it.at);
            }
            Kind::Rejected { index, hint } if message.term == self.term() => {
                self.doubt_follower(from, index, hint);
            }
            _ => {}
        }
        if let Some(message) = message.into_raft(from, config) {
            // An error means only that Raft had no use for the message.
            let _ = self.raft.step(message);
        }
        // Having the committed entry proves that the log before it is the leader's too.
        for Landmark { at, lineage } in [just_told, self.shown] {
            if !self.leads() && self.lineage(at) == Some(lineage) {
                self.raft.raft.raft_log.maybe_commit(at.index, at.term);
            }
        }
    }

    /// What would bring a log that has committed up to `at` nearer to this one.
    pub fn log_after(&self, at: Position) -> Option<Loan> {
        let log = &self.raft.raft.raft_log;
        let Some(lineage) = self.lineage(at) else {
            let snapshot = self.log().stored_snapshot();
            return (snapshot.at.index > at.index).then(|| Loan::Snapshot(snapshot.clone()));
        };
        let entries = log.entries(at.index + 1, None, GetEntriesContext::empty(false)).ok()?;
        let entries = entries.into_iter().map(|entry| (entry.term, entry.data)).collect();
        Some(Loan::Entries { after: Landmark { at, lineage }, entries, commit: log.committed })
    }

    /// Takes an append or a snapshot as if from this term's leader, and then forgets that.
    pub fn take_unconfirmed(&mut self, from: NodeId, kind: Kind, config: &Config) {
        let unsent = self.raft.raft.msgs.len();
        self.step(from, RaftMessage { term: self.term(), kind }, config);
        self.raft.raft.msgs.truncate(unsent);
        self.stand_down(0);
    }

    /// Raft assumes that a follower keeps what it has confirmed, and would ignore one that says
    /// otherwise for ever. Starting over with it is always safe.
    fn doubt_follower(&mut self, follower: NodeId, rejected: u64, hint: Position) {
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(raft_id(follower))
            && (rejected <= progress.matched || hint.index < progress.matched)
            && progress.matched > 0
        {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = rejected + 1;
        }
    }

    /// How much of the log a follower has confirmed.
    pub fn matched(&self, follower: NodeId) -> u64 {
        self.raft.raft.prs().get(raft_id(follower)).map_or(0, |progress| progress.matched)
    }

    /// The nodes that this leader knows to have synced the log through `index`.
    pub fn nodes_that_have(&self, index: u64) -> NodeSet {
        let nodes = self.raft.raft.prs().iter().filter(|(_, of)| of.matched >= index);
        nodes.map(|(&id, _)| node_id(id)).collect()
    }

    /// The size of the entries that Raft would send a follower next.
    pub fn bytes_to_resend(&self, follower: NodeId) -> usize {
        let Some(progress) = self.raft.raft.prs().get(raft_id(follower)) else { return 0 };
        let (log, context) = (&self.raft.raft.raft_log, GetEntriesContext::empty(false));
        let entries = log.entries(progress.next_idx, MAX_MESSAGE_BYTES, context);
        entries.iter().flatten().map(|entry| entry.data.len()).sum()
    }

    /// The followers that have been sent a snapshot and have not confirmed it.
    pub fn awaiting_snapshot(&self) -> impl Iterator<Item = NodeId> {
        let followers = self.raft.raft.prs().iter();
        let waiting = followers.filter(|(_, of)| of.state == raft::ProgressState::Snapshot);
        waiting.map(|(&id, _)| node_id(id))
    }

    pub fn give_up_on_snapshot(&mut self, follower: NodeId) {
        self.raft.report_snapshot(raft_id(follower), SnapshotStatus::Failure);
    }

    /// Stops streaming entries to a follower until it is heard from again.
    pub fn report_unreachable(&mut self, follower: NodeId) {
        self.raft.report_unreachable(raft_id(follower));
    }

    /// Does all that Raft has to do now, and returns what has newly committed.
    pub fn drive(&mut self, writer: &mut LogWriter, out: &mut Outbox) -> Vec<Committed> {
        let mut committed = Vec::new();
        loop {
            while let Some(synced) = self.unsynced.pop_front_if(|it| writer.is_durable(it.mark)) {
                self.raft.on_persist_ready(synced.number);
                let confirmed = synced.messages.iter().filter(|it| is_confirmation(it));
                self.vouched_for = confirmed.map(|it| it.index).fold(self.vouched_for, u64::max);
                self.send(synced.messages, out);
            }
            if !self.raft.has_ready() {
                break;
            }
            let ready = self.raft.ready();
            self.take_up(ready, &mut committed, writer, out);
        }
        // Raft would hand out only what this disk has synced. But a committed entry is safe on a
        // majority already, and an epoch should not wait for the slowest disk in the cluster.
        while self.handed_out < self.commit().index {
            self.handed_out += 1;
            let (at, data) = self.log().entry(self.handed_out);
            committed.push(Committed::Entry { at, data });
        }
        let log = &self.raft.raft.raft_log;
        self.vouched_for = self.vouched_for.max(log.persisted);
        let applied = self.handed_out.min(log.persisted);
        if applied > log.applied {
            self.raft.advance_apply_to(applied);
        }
        committed
    }

    fn take_up(
        &mut self,
        mut ready: Ready,
        committed: &mut Vec<Committed>,
        writer: &mut LogWriter,
        out: &mut Outbox,
    ) {
        if !ready.snapshot().is_empty() {
            let snapshot = StoredSnapshot::from_raft(ready.snapshot());
            self.handed_out = snapshot.at.index;
            committed.push(Committed::Snapshot(snapshot.state()));
            self.log_mut().install(snapshot, writer);
        }
        if self.leads() {
            let term = self.term();
            self.log_mut().note_leading(term, writer);
        }
        self.log_mut().append(ready.take_entries(), writer);
        if let Some(hard_state) = ready.hs() {
            self.log_mut().set_hard_state(hard_state.clone(), writer);
        }
        self.send(ready.take_messages(), out);
        let mut messages = ready.take_persisted_messages();
        // A pre-vote is answered at once or never. What is being synced may be a vote that elects a
        // leader, whom a late answer would then help to depose.
        messages
            .retain(|it| writer.is_idle() || it.msg_type != MessageType::MsgRequestPreVoteResponse);
        self.unsynced.push_back(Unsynced { mark: writer.mark(), number: ready.number(), messages });
        self.raft.advance_append_async(ready);
    }
}

fn is_confirmation(message: &Message) -> bool {
    message.msg_type == MessageType::MsgAppendResponse && !message.reject
}
