//! What a starting node asks the others, and what they answer.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Membership;
use crate::consensus::Landmark;
use crate::ids::Position;
use crate::membership::Applied;
use crate::membership::Formation;
use crate::state::Start;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RollCall {
    /// The answer repeats the caller's nonce, so one meant for an earlier run is never believed.
    Call {
        nonce: u64,
    },
    Answer {
        nonce: u64,
        answer: Box<Answer>,
    },
    /// The receiver has been removed from the cluster.
    Dismissed,
    /// The sender has lost its disk, and hears no leader that could let it back in.
    DiskLost,
    /// The receiver has [gone on without](crate::applied) this change of nodes.
    Missed(Applied),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer {
    /// The number of initial nodes and the fingerprint, as configured on the answering node.
    pub configuration: (u32, u64),
    /// Sent only to a caller that belongs to no cluster yet.
    pub formation: Option<Formation>,
    pub membership: Membership,
    pub abstains: bool,
    /// Whether it would stand if there were no better log, and so is worth waiting for.
    pub could_lead: bool,
    pub term: u64,
    pub last: Landmark,
    /// The latest entry that it knows to have committed.
    pub commit: Position,
    /// The caller's latest start that the answering node has applied.
    pub callers_start: Option<Start>,
    /// How far it knows the caller to have confirmed the log.
    pub callers_confirmed: Position,
}
