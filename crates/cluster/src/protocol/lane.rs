//! The queues in which messages wait for the network. A host keeps one of each for every peer.
//!
//! A lane should keep its messages in order, and let those of a more urgent lane overtake them even
//! in the middle of one. Safety rests on neither. But a probe that overtakes its fragment has that
//! sent twice, and a heartbeat that waits behind fragments makes a busy node look dead.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::Urgency;

/// The kinds of traffic between nodes, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Small messages that something is waiting for: votes, commits, pings, questions.
    Control,
    /// Records and progress, from one engine to another.
    Dataflow,
    /// Fragments of batches, and other large messages that something is waiting for.
    Payload,
    /// Checkpoints and repair.
    Bulk,
}

impl Lane {
    /// All of them, most urgent first.
    pub const ALL: [Lane; 4] = [Lane::Control, Lane::Dataflow, Lane::Payload, Lane::Bulk];

    /// The urgency of what travels in it.
    pub fn urgency(self) -> Urgency {
        if self == Lane::Bulk { Urgency::Bulk } else { Urgency::Urgent }
    }
}
