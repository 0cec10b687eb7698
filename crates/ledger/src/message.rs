//! What one node's ledger says to another's.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ClusterId;
use crate::admission::RollCall;
use crate::blobs::FragmentMessage;
use crate::consensus::RaftMessage;
use crate::membership::Applied;
use crate::relay::{Envelope, RelayMessage};
use crate::state::Command;

/// A message between ledgers. Cloning one copies no payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) applied: Applied,
    pub(crate) body: Body,
}

impl Message {
    /// The length of its encoding, found without copying payloads.
    pub fn size(&self) -> usize {
        borsh::object_length(self).unwrap_or(usize::MAX)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    RollCall(RollCall),
    Envelope(Envelope),
    Relay(RelayMessage),
    /// Commands for the leader to put in the log.
    Propose(Vec<Command>),
}

impl From<RollCall> for Body {
    fn from(message: RollCall) -> Self {
        Self::RollCall(message)
    }
}

impl From<RaftMessage> for Body {
    fn from(message: RaftMessage) -> Self {
        Self::Envelope(Envelope::Raft(message))
    }
}

impl From<FragmentMessage> for Body {
    fn from(message: FragmentMessage) -> Self {
        Self::Envelope(Envelope::Fragment(message))
    }
}
