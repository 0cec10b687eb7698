//! The messages that may go through a relay, and those in which relays carry them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::raft::RaftMessage;
use crate::NodeId;
use crate::blobs::FragmentMessage;

/// A message that may be relayed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Envelope {
    Raft(RaftMessage),
    Fragment(FragmentMessage),
}

/// Keeps apart the replies that one origin gets as leader and as writer, which sync separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Raft,
    Fragment,
}

impl Envelope {
    pub fn topic(&self) -> Topic {
        match self {
            Self::Raft(_) => Topic::Raft,
            Self::Fragment(_) => Topic::Fragment,
        }
    }

    pub fn expects_reply(&self) -> bool {
        !matches!(self, Self::Raft(message) if message.is_commit())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum RelayMessage {
    /// Envelopes, each with the nodes that are to get it.
    Spread(Vec<(Vec<NodeId>, Envelope)>) = 0,
    Passed {
        origin: NodeId,
        envelope: Envelope,
    } = 1,
    Reply {
        origin: NodeId,
        envelope: Envelope,
    } = 2,
    Gathered(Vec<(NodeId, Envelope)>) = 3,
}

impl RelayMessage {
    /// Whether its envelopes are from others than its sender.
    pub fn is_second_hand(&self) -> bool {
        matches!(self, Self::Passed { .. } | Self::Gathered(_))
    }
}
