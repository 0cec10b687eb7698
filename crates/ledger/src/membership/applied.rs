//! Tells the true history from one that old disks have begun without a change of nodes.
//!
//! Disks from before a cluster grew can be a majority of the nodes that they remember, and so
//! commit entries in terms as late as they like. Raft would have every other node yield to those.
//! So each message says how far its sender has applied the log, and a node believes nothing from a
//! sender that has gone past a change of nodes without applying it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::position::Position;

pub(crate) const MISSED_A_CHANGE: &str = "this node's disk is from before a change of nodes, and \
                                          has gone on with another history than the cluster's; it \
                                          has the last copy of what it acknowledged since, which \
                                          must be sent again; give it the current cluster.toml";

/// How far a node has applied the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Applied {
    /// This counts entries that have committed and are not final, as far as the first that may change
    /// the membership. Word of a commit must show which history it is from.
    pub through: Position,
    /// The version of the membership at that point.
    pub membership: u64,
}

impl Applied {
    /// Whether this is no point in a history that has that `change`. A node that merely lags has applied only
    /// entries from before the change, and those have a lower index and no later term.
    pub fn has_missed(&self, change: Applied) -> bool {
        let Position { term, index } = self.through;
        self.membership < change.membership
            && (index >= change.through.index || term > change.through.term)
    }
}
