//! Whom a node believes: only the current members of its own cluster and history.
//!
//! A connection proves no more than an id. The node with that id may be left over from an earlier
//! cluster of the same name, or have been put back to an old disk, or have been removed. So every
//! message says which cluster and history its sender is in, and [`Standing::of`] judges it anew.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Applied, Membership};
use crate::position::LogHash;
use crate::{ClusterId, NodeId};

/// Which cluster and history a node is in. A host sends these with each message of its own, and the
/// receiver asks [`Ledger::believes`](crate::Ledger::believes).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credentials {
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) applied: Applied,
    /// Of the log up to that point.
    pub(crate) hash: Option<LogHash>,
}

/// What the sender of a message is to its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// A current member, which is believed in everything.
    Member,
    /// It is in this cluster, with an id that the receiver has yet to see given out. It may be the
    /// leader, from which the receiver will learn that, so the ledger believes it.
    Unlisted,
    /// It is in another cluster, or one of the two is in none. They may only probe each other.
    Foreign,
    /// It has gone on without this change of nodes, and is only told so.
    Forked(Applied),
    /// Its id has been removed, whatever else it claims. It is only told so.
    Removed,
}

impl Standing {
    /// Judges a `sender` that says that it is in the cluster `theirs`, and may have `missed` a change.
    pub fn of(
        (sender, theirs, missed): (NodeId, Option<ClusterId>, Option<Applied>),
        (ours, membership): (Option<ClusterId>, &Membership),
    ) -> Standing {
        if membership.has_left(sender) {
            Standing::Removed
        } else if theirs.is_none() || theirs != ours {
            Standing::Foreign
        } else if let Some(change) = missed {
            Standing::Forked(change)
        } else if membership.contains(sender) {
            Standing::Member
        } else {
            Standing::Unlisted
        }
    }

    /// Whether the ledger takes the sender's word.
    pub fn is_believed(self) -> bool {
        matches!(self, Standing::Member | Standing::Unlisted)
    }
}
