//! What may wait. Messages, disk writes and tasks all say so, and their host orders them by it.

use borsh::{BorshDeserialize, BorshSerialize};

/// Whether anyone is waiting for a piece of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Urgency {
    /// On the way to an acknowledgement or a close.
    Urgent,
    /// Checkpoints, snapshots and repair.
    Bulk,
}
