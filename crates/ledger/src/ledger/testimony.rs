//! What a node tells a peer before anything else on a new connection.
//!
//! A machine that is resumed from a snapshot calls no roll, and a peer that has restarted since
//! recalls nothing of it. But that peer's disk has the entries that it has forgotten, and once it
//! has heard of those it will not vote for a log that lacks them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Ledger;
use crate::NodeId;
use crate::consensus::Landmark;
use crate::ids::Position;
use crate::membership::Applied;

/// The latest commit that a node knows of, and the end of its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// 0 for none, so that the length never varies.
    cluster: u128,
    node: u32,
    applied: Applied,
    commit: Position,
    last: Landmark,
}

impl Testimony {
    /// The length of its encoding.
    pub const BYTES: usize = 84;

    /// Whose it is.
    pub fn node(&self) -> NodeId {
        NodeId(self.node)
    }
}

impl Ledger {
    /// What to tell a peer that connects now.
    pub fn testimony(&self) -> Testimony {
        Testimony {
            cluster: self.admission.cluster().map_or(0, |id| id.0),
            node: self.config.node.0,
            applied: self.out.applied,
            commit: self.consensus.known_commit(),
            last: self.consensus.last_landmark(),
        }
    }

    /// Whether the peer has an entry that this node wrote as leader, and has forgotten. If so,
    /// it may have filled that place again, and its log must never be used, even after a restart.
    pub fn is_exposed_by(&self, theirs: Testimony) -> bool {
        self.is_of_this_history(theirs) && self.consensus.has_forgotten_writing(theirs.last)
    }

    /// Takes a peer's testimony. A resumed process must hear its peers' before any message.
    pub fn hear_testimony(&mut self, theirs: Testimony) {
        if self.is_of_this_history(theirs) {
            self.consensus.learn_commit(theirs.commit);
            self.consensus.note_end(theirs.node(), theirs.last);
            self.admission.hear_witness(theirs.node(), theirs.last.at);
        }
    }

    fn is_of_this_history(&self, theirs: Testimony) -> bool {
        self.admission.cluster().is_some_and(|ours| ours.0 == theirs.cluster)
            && self.is_peer(theirs.node())
            && !theirs.applied.has_missed(self.state.members().latest_change())
    }
}
