//! Raft's messages in our own encoding.
//!
//! The `raft` crate's types are protobuf, whose parser we do not trust with bytes from a socket.
//! Mirroring them also means that a peer cannot send the kinds that are meant to be local.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};

use super::lineage::{Landmark, Lineage};
use super::log::StoredSnapshot;
use crate::ids::Position;
use crate::node_set::NodeSet;
use crate::{Config, NodeId, Urgency};

/// Raft reserves the id 0.
pub(super) fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

pub(super) fn node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id as u32 - 1)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RaftMessage {
    pub(super) term: u64,
    pub(super) kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Kind {
    /// Entries, each with its term, that follow `after` in the leader's log.
    Append {
        after: Landmark,
        entries: Vec<(u64, Bytes)>,
        commit: u64,
    },
    Appended {
        index: u64,
    },
    Rejected {
        index: u64,
        hint: Position,
    },
    Snapshot(StoredSnapshot),
    AskVote {
        trial: bool,
        last: Position,
        /// Its last two entries. A leader gets no further than that without a majority.
        tail: Vec<Landmark>,
        /// Whether the candidate wrote those itself, as leader.
        is_author: bool,
    },
    Vote {
        trial: bool,
        granted: bool,
    },
    Heartbeat {
        /// Counts up within a term, so that a late copy is not taken for a sign of life.
        serial: u64,
        commit: Landmark,
        reachable: NodeSet,
    },
    HeartbeatReply,
    /// Ours, not Raft's, which would send an empty append and have every follower answer it.
    Commit(Landmark),
    /// Ours too: the leader has resigned, so nobody need wait for it to fall silent.
    Farewell,
    /// Ours: the sender has another entry than the leader of this term, in a place that it filled.
    Contradicted,
    /// Ours: the same, of a candidate's log that ends here. Neither can tell which entry is false.
    Disputed(Position),
    /// Ours: a request for the receiver's log after this commit, and the [answer](super::loan).
    Borrow(Position),
    Lent {
        loan: Loan,
        is_author: bool,
    },
    /// Ours: the sender will ask for votes in this term once its own is synced. The receiver enters
    /// the term, so that it cannot stand in it too and split the vote. Entering a term is always safe.
    Campaigning,
}

/// All the rest of a log, or else the snapshot that has replaced the start of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Loan {
    Entries { after: Landmark, entries: Vec<(u64, Bytes)>, commit: u64 },
    Snapshot(StoredSnapshot),
}

impl From<Loan> for Kind {
    fn from(loan: Loan) -> Kind {
        match loan {
            Loan::Entries { after, entries, commit } => Kind::Append { after, entries, commit },
            Loan::Snapshot(snapshot) => Kind::Snapshot(snapshot),
        }
    }
}

impl RaftMessage {
    pub fn is_commit(&self) -> bool {
        matches!(self.kind, Kind::Commit(_))
    }

    /// The places that a message shows its sender's log to have.
    pub(super) fn landmarks(&self) -> Vec<Landmark> {
        match &self.kind {
            Kind::Heartbeat { commit, .. } | Kind::Commit(commit) => vec![*commit],
            Kind::Snapshot(snapshot) => vec![snapshot.landmark()],
            Kind::Append { after, entries, .. } => {
                let next = |last: &mut Landmark, (term, data): &(u64, Bytes)| {
                    let at = Position { term: *term, index: last.at.index.checked_add(1)? };
                    *last = Landmark { at, lineage: last.lineage.then(data) };
                    Some(*last)
                };
                [*after].into_iter().chain(entries.iter().scan(*after, next)).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn urgency(&self) -> Urgency {
        match self.kind {
            Kind::Snapshot(_) | Kind::Lent { .. } => Urgency::Bulk,
            _ => Urgency::Urgent,
        }
    }

    /// Mirrors a message that Raft wants sent. Heartbeats are left out: we send our own.
    pub(super) fn from_raft(
        mut message: Message,
        lineage: impl Fn(Position) -> Option<Lineage>,
        led_in: Option<u64>,
    ) -> Option<Self> {
        use MessageType::*;
        let at = Position { term: message.log_term, index: message.index };
        let tail = || {
            let places =
                (at.index.saturating_sub(1)..=at.index).map(|index| Position { index, ..at });
            places.filter_map(|at| Some(Landmark { at, lineage: lineage(at)? })).collect()
        };
        let is_author = led_in == Some(at.term);
        let kind = match message.msg_type {
            MsgAppend => {
                let entries = message.take_entries().into_iter();
                let entries = entries.map(|entry| (entry.term, entry.data)).collect();
                Kind::Append {
                    after: Landmark { at, lineage: lineage(at)? },
                    entries,
                    commit: message.commit,
                }
            }
            MsgAppendResponse if message.reject => {
                let hint = Position { term: message.log_term, index: message.reject_hint };
                Kind::Rejected { index: message.index, hint }
            }
            MsgAppendResponse => Kind::Appended { index: message.index },
            MsgSnapshot => Kind::Snapshot(StoredSnapshot::from_raft(message.get_snapshot())),
            MsgRequestVote => Kind::AskVote { trial: false, last: at, tail: tail(), is_author },
            MsgRequestPreVote => Kind::AskVote { trial: true, last: at, tail: tail(), is_author },
            MsgRequestVoteResponse => Kind::Vote { trial: false, granted: !message.reject },
            MsgRequestPreVoteResponse => Kind::Vote { trial: true, granted: !message.reject },
            _ => return None,
        };
        Some(Self { term: message.term, kind })
    }

    /// The message for Raft to step, if it has an equivalent.
    pub(super) fn into_raft(self, from: NodeId, config: &Config) -> Option<Message> {
        use MessageType::*;
        let (from, to) = (raft_id(from), raft_id(config.node));
        let mut message = Message { from, to, term: self.term, ..Message::default() };
        message.msg_type = match self.kind {
            Kind::Append { after: Landmark { at: after, .. }, entries, commit } => {
                (message.log_term, message.index, message.commit) =
                    (after.term, after.index, commit);
                let numbered = entries.into_iter().zip(after.index.checked_add(1)?..u64::MAX);
                let entry = |((term, data), index)| Entry { term, index, data, ..Entry::default() };
                message.entries = numbered.map(entry).collect();
                MsgAppend
            }
            Kind::Appended { index } => {
                message.index = index;
                MsgAppendResponse
            }
            Kind::Rejected { index, hint } => {
                (message.reject, message.index) = (true, index);
                (message.log_term, message.reject_hint) = (hint.term, hint.index);
                MsgAppendResponse
            }
            Kind::Snapshot(snapshot) => {
                message.set_snapshot(snapshot.to_raft(config.node));
                MsgSnapshot
            }
            Kind::AskVote { trial, last, .. } => {
                (message.log_term, message.index) = (last.term, last.index);
                if trial { MsgRequestPreVote } else { MsgRequestVote }
            }
            Kind::Vote { trial, granted } => {
                message.reject = !granted;
                if trial { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse }
            }
            // The commit index stays 0. Raft would take it on trust, which is wrong for a follower
            // whose disk has gone back in time.
            Kind::Heartbeat { .. } => MsgHeartbeat,
            Kind::HeartbeatReply => MsgHeartbeatResponse,
            Kind::Commit(_)
            | Kind::Farewell
            | Kind::Campaigning
            | Kind::Contradicted
            | Kind::Disputed(_)
            | Kind::Borrow(_)
            | Kind::Lent { .. } => {
                return None;
            }
        };
        // Raft would take a term of 0 to mean that the message is its own.
        (self.term > 0).then_some(message)
    }
}
