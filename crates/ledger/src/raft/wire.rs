//! Translates between our messages and those of the `raft` crate.

use raft::eraftpb::{ConfState, Entry, Message, MessageType, Snapshot};

use crate::NodeId;
use crate::message::{Kind, RaftMessage, StoredSnapshot};
use crate::position::{HashedPosition, LogHash, Position};

/// Raft reserves the id 0.
pub(super) fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

pub(super) fn node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id as u32 - 1)
}

/// The real voters are in the state, and Raft is told of them as soon as that has been read.
pub(super) fn placeholder_voters(node: NodeId) -> ConfState {
    ConfState { voters: vec![raft_id(node)], ..ConfState::default() }
}

pub(super) fn snapshot_from_raft(snapshot: &Snapshot) -> StoredSnapshot {
    let metadata = snapshot.get_metadata();
    let at = Position { term: metadata.term, index: metadata.index };
    StoredSnapshot { at, data: snapshot.data.clone() }
}

pub(super) fn snapshot_to_raft(stored: &StoredSnapshot, node: NodeId) -> Snapshot {
    let mut snapshot = Snapshot { data: stored.data.clone(), ..Snapshot::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (stored.at.term, stored.at.index);
    metadata.set_conf_state(placeholder_voters(node));
    snapshot
}

/// Mirrors a message that Raft wants sent. Heartbeats are left out: we send our own.
pub(super) fn from_raft(
    mut message: Message,
    hash: impl Fn(Position) -> Option<LogHash>,
    led_in: Option<u64>,
) -> Option<RaftMessage> {
    use MessageType::*;
    let at = Position { term: message.log_term, index: message.index };
    let tail = || {
        let places = (at.index.saturating_sub(1)..=at.index).map(|index| Position { index, ..at });
        places.filter_map(|at| Some(HashedPosition { at, hash: hash(at)? })).collect()
    };
    let is_author = led_in == Some(at.term);
    let ask_vote = |is_pre_vote| Kind::AskVote { is_pre_vote, last: at, tail: tail(), is_author };
    let kind = match message.msg_type {
        MsgAppend => {
            let entries = message.take_entries().into_iter();
            let entries = entries.map(|entry| (entry.term, entry.data)).collect();
            Kind::Append {
                after: HashedPosition { at, hash: hash(at)? },
                entries,
                commit: message.commit,
            }
        }
        MsgAppendResponse if message.reject => {
            let hint = Position { term: message.log_term, index: message.reject_hint };
            Kind::Rejected { index: message.index, hint }
        }
        MsgAppendResponse => Kind::Appended { index: message.index },
        MsgSnapshot => Kind::Snapshot(snapshot_from_raft(message.get_snapshot())),
        MsgRequestVote => ask_vote(false),
        MsgRequestPreVote => ask_vote(true),
        MsgRequestVoteResponse => Kind::Vote { is_pre_vote: false, granted: !message.reject },
        MsgRequestPreVoteResponse => Kind::Vote { is_pre_vote: true, granted: !message.reject },
        _ => return None,
    };
    Some(RaftMessage { term: message.term, kind })
}

/// The message for Raft to step, if it has an equivalent.
pub(super) fn to_raft(ours: RaftMessage, from: NodeId, to: NodeId) -> Option<Message> {
    use MessageType::*;
    let mut message =
        Message { from: raft_id(from), to: raft_id(to), term: ours.term, ..Message::default() };
    message.msg_type = match ours.kind {
        Kind::Append { after: HashedPosition { at: after, .. }, entries, commit } => {
            (message.log_term, message.index, message.commit) = (after.term, after.index, commit);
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
            message.set_snapshot(snapshot_to_raft(&snapshot, to));
            MsgSnapshot
        }
        Kind::AskVote { is_pre_vote, last, .. } => {
            (message.log_term, message.index) = (last.term, last.index);
            if is_pre_vote { MsgRequestPreVote } else { MsgRequestVote }
        }
        Kind::Vote { is_pre_vote, granted } => {
            message.reject = !granted;
            if is_pre_vote { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse }
        }
        // The commit index stays 0. Raft would take it on trust, which is wrong for a follower
        // whose disk has gone back in time.
        Kind::Heartbeat { .. } => MsgHeartbeat,
        Kind::HeartbeatReply(_) | Kind::HeartbeatReport(_) => MsgHeartbeatResponse,
        Kind::Commit(_)
        | Kind::StepDown
        | Kind::HandOver(_)
        | Kind::Campaigning
        | Kind::AskCommit(_)
        | Kind::CommitFor(..)
        | Kind::Probe(_)
        | Kind::Probed(_)
        | Kind::Contradicted
        | Kind::Disputed(_)
        | Kind::Rival { .. }
        | Kind::FetchLog(_)
        | Kind::FetchedLog { .. } => {
            return None;
        }
    };
    // Raft would take a term of 0 to mean that the message is its own.
    (ours.term > 0).then_some(message)
}
