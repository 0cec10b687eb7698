//! The messages that may go through a relay, and those in which relays carry them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::raft::{Kind, RaftMessage};
use crate::blobs::FragmentMessage;
use crate::state::Forecast;
use crate::{BlobId, NodeId};

/// A message that may be relayed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Envelope {
    Raft(RaftMessage),
    Fragment(FragmentMessage),
    Forecast(Arc<Forecast>),
}

/// Keeps apart the replies that one origin gets as leader and as writer, which sync separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Raft,
    Fragment,
}

/// What a question and its replies have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Subject {
    Entry(u64),
    Heartbeat,
    Probe(u64),
    Blob(BlobId),
}

impl Envelope {
    pub fn topic(&self) -> Topic {
        match self {
            Self::Raft(_) | Self::Forecast(_) => Topic::Raft,
            Self::Fragment(_) => Topic::Fragment,
        }
    }

    pub fn fragment(&self) -> Option<&Bytes> {
        if let Self::Fragment(message) = self { message.fragment() } else { None }
    }

    /// `None` unless it is a question that relays gather the replies to, or such a reply.
    pub fn subject(&self) -> Option<Subject> {
        use FragmentMessage::{Store, Stored};
        match self {
            Self::Raft(message) => match &message.kind {
                Kind::Append { after, entries, .. } => {
                    Some(Subject::Entry(after.at.index.saturating_add(entries.len() as u64)))
                }
                &Kind::Appended { index } => Some(Subject::Entry(index)),
                Kind::Heartbeat { .. } | Kind::HeartbeatReply(_) | Kind::HeartbeatReport(_) => {
                    Some(Subject::Heartbeat)
                }
                &Kind::Probe(round) | &Kind::Probed(round) => Some(Subject::Probe(round)),
                _ => None,
            },
            Self::Fragment(Store { blob, .. } | Stored { blob, .. }) => Some(Subject::Blob(*blob)),
            Self::Fragment(_) | Self::Forecast(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum RelayMessage {
    /// Envelopes, each with the nodes that are to get it.
    Spread(Vec<(Vec<NodeId>, Envelope)>) = 0,
    /// Envelopes for the receiver, each with its origin.
    Passed(Vec<(NodeId, Envelope)>) = 1,
    /// The sender's replies, each with the origin that it is for.
    Replies(Vec<(NodeId, Envelope)>) = 2,
    /// Replies for the receiver, each with the node that made it.
    Gathered(Vec<(NodeId, Envelope)>) = 3,
}

impl RelayMessage {
    pub fn envelopes(&self) -> impl Iterator<Item = &Envelope> {
        let (spread, others) = match self {
            Self::Spread(all) => (&all[..], &[][..]),
            Self::Passed(all) | Self::Replies(all) | Self::Gathered(all) => (&[][..], &all[..]),
        };
        spread.iter().map(|it| &it.1).chain(others.iter().map(|it| &it.1))
    }

    /// Whether its envelopes are from others than its sender.
    pub fn is_second_hand(&self) -> bool {
        matches!(self, Self::Passed(_) | Self::Gathered(_))
    }
}
