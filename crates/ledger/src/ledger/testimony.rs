//! What a node tells a peer before anything else on a new connection.
//!
//! A machine that is resumed from a snapshot calls no roll, and a peer that has restarted since
//! recalls nothing of it. But that peer's disk knows of the commits that it has forgotten, and
//! once it has heard of those it will not vote for a log that lacks them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Ledger;
use crate::ids::Position;

/// The latest commit that a node knows of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// 0 for none, so that the length never varies.
    cluster: u128,
    commit: Position,
}

impl Testimony {
    /// The length of its encoding.
    pub const BYTES: usize = 32;
}

impl Ledger {
    /// What to tell a peer that connects now.
    pub fn testimony(&self) -> Testimony {
        let cluster = self.admission.cluster().map_or(0, |id| id.0);
        Testimony { cluster, commit: self.consensus.known_commit() }
    }

    /// Takes a peer's testimony. A resumed process must hear its peers' before any message.
    pub fn hear_testimony(&mut self, theirs: Testimony) {
        if theirs.cluster == self.testimony().cluster {
            self.consensus.learn_commit(theirs.commit);
        }
    }
}
