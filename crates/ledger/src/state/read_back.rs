//! Which nodes of a new set have read their fragments back, so that the old copies may go.
//!
//! Only a read that began in the joint stage, after the last copy was made, counts. The new set
//! votes by then, so damage that such reads miss is damage to voters, as it would be a moment after
//! the change. A majority is enough, since any majority's fragments decode.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::NodeId;
use crate::node_set::NodeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReadBack {
    /// The index of the entry that made all earlier reads worthless. It names the present round.
    round: u64,
    done: NodeSet,
}

impl ReadBack {
    pub(super) fn start_over(&mut self, index: u64) {
        *self = Self { round: index, done: NodeSet::default() };
    }

    /// The round that `node` has yet to finish.
    pub(super) fn awaited_from(&self, node: NodeId) -> Option<u64> {
        (!self.done.contains(node)).then_some(self.round)
    }

    pub(super) fn note_done(&mut self, node: NodeId, round: u64) {
        if round == self.round {
            self.done.insert(node);
        }
    }

    /// A node that starts may have another disk.
    pub(super) fn forget(&mut self, node: NodeId) {
        self.done = self.done.iter().filter(|&it| it != node).collect();
    }

    pub(super) fn covers_a_majority_of(&self, set: &NodeSet) -> bool {
        self.done.is_majority_of(set)
    }
}
