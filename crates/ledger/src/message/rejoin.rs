//! The messages by which nodes find out whether one of them has forgotten something.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::membership::{Applied, Formation, Membership};
use crate::position::{HashedPosition, Position};
use crate::state::Start;
use crate::{ClusterId, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum RejoinMessage {
    /// The reply repeats the sender's nonce, so one meant for an earlier run is never believed.
    Probe {
        nonce: u64,
    } = 0,
    Reply {
        nonce: u64,
        reply: Box<ProbeReply>,
    } = 1,
    /// The receiver has been removed from the cluster.
    Removed = 2,
    /// The sender has lost its disk, and hears no leader that could let it back in.
    DiskLost = 3,
    /// The receiver has gone on without this change of nodes.
    MissedChange(Applied) = 4,
}

/// Sums up when a process has sent messages to one peer, so that no other history has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stamp {
    /// Drawn when the process starts.
    pub run: u64,
    /// At how many moments it had sent to that peer before.
    pub count: u64,
    /// Of those moments and this one, by its clock, and of the last stamp that it had from the peer
    /// at each. A counter alone would repeat itself after a restore, and so would random numbers.
    pub hash: u32,
}

/// A round trip, by which a process proves to itself that a connection still works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ping {
    pub run: u64,
    /// When it was sent, by that process's clock.
    pub nanos: u64,
}

/// What each end of a new connection says first: all that could show the other to have forgotten
/// something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// The latest that the sender has had from the receiver.
    pub(crate) heard: Option<Stamp>,
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) applied: Applied,
    pub(crate) log: LogSummary,
}

/// Word that an entry has committed, which may have passed through any number of nodes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct ReportedCommit {
    pub at: Position,
    /// How far the first to say so had applied the log. The default is a point in every history.
    pub source: Applied,
}

/// What a node's log proves to a peer that may have forgotten something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogSummary {
    /// How far the peer is recorded to have synced the log.
    pub peer_synced: Position,
    /// The latest entry that the node knows to have committed.
    pub commit: ReportedCommit,
    /// The leader that wrote its last entry, if the node knows.
    pub author: Option<NodeId>,
    pub last: HashedPosition,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProbeReply {
    /// The number of initial nodes and the fingerprint, as configured on the replying node.
    pub configuration: (u32, u64),
    /// Sent only to a peer that belongs to no cluster yet.
    pub formation: Option<Formation>,
    pub membership: Membership,
    /// Whether the replying node has lost its own disk, and so may not vote.
    pub abstains: bool,
    /// Whether it would stand if there were no better log, and so is worth waiting for.
    pub could_lead: bool,
    pub term: u64,
    pub log: LogSummary,
    /// The peer's latest start that the replying node has applied.
    pub peer_start: Option<Start>,
}
