//! Which nodes make up the cluster, and the stages by which that changes.
//!
//! ```text
//!              votes and data       meanwhile
//!  Stable      the old nodes
//!  Preparing   the old nodes        new nodes catch up; every blob gets a copy for the new set
//!  Joint       both sets            one commit
//!  Leaving     the new set          workers move off the nodes that are going
//!  Stable      the new set
//! ```
//!
//! An id is never used again once its node has left, so a removed node that wakes up is harmless.

mod applied;
mod formation;
mod standing;

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) use self::applied::{Applied, MISSED_A_CHANGE};
pub(crate) use self::formation::Formation;
pub use self::formation::{Folder, FolderId, FormError};
pub use self::standing::Credentials;
pub(crate) use self::standing::Standing;
use crate::NodeId;
use crate::node_set::NodeSet;

/// Ids run up to this, counting those of nodes that have left.
pub const MAX_NODES: u32 = 1024;

/// How far a change of membership has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// There is none.
    Stable,
    /// Nothing depends on the new set yet, so the change can still be altered or undone.
    Preparing,
    /// Everything needs a majority of the old set and a majority of the new.
    Joint,
    /// Nothing in the ledger depends on the old set any more.
    Leaving,
}

/// What a node is to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is in, and is to stay.
    Member,
    /// It is being added.
    Joining,
    /// It is being removed.
    Leaving,
}

/// The cluster's nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    /// Grows with every step.
    pub(crate) version: u64,
    stage: Stage,
    /// The old set until the stage is `Leaving`, and the new from then on.
    voters: NodeSet,
    /// The other of the two.
    others: NodeSet,
    ids: u32,
}

impl Membership {
    pub(crate) fn initial(count: u32) -> Self {
        let (voters, others) = ((0..count).map(NodeId).collect(), NodeSet::default());
        Self { version: 0, stage: Stage::Stable, voters, others, ids: count }
    }

    /// Grows with every step of every change, from 0.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// How far any change has come.
    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// One more than the highest id that has ever been given out.
    pub fn ids(&self) -> u32 {
        self.ids
    }

    /// Every node, in order, including those that are joining or leaving.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..self.ids).map(NodeId).filter(|&node| self.contains(node))
    }

    /// Whether it is one of [`Membership::nodes`].
    pub fn contains(&self, node: NodeId) -> bool {
        self.voters.contains(node) || self.others.contains(node)
    }

    /// Whether the cluster relies on the node now. Only such nodes should be given workers.
    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(node)
    }

    /// How many nodes the cluster relies on now.
    pub fn voter_count(&self) -> u32 {
        self.voters.len()
    }

    /// What the node is, unless it has left or was never added.
    pub fn role(&self, node: NodeId) -> Option<Role> {
        match (self.target().contains(node), self.voters.contains(node)) {
            (true, true) => Some(Role::Member),
            (true, false) => Some(Role::Joining),
            (false, _) => self.contains(node).then_some(Role::Leaving),
        }
    }

    /// Whether it was a node once, and has been removed.
    pub fn has_left(&self, node: NodeId) -> bool {
        node.0 < self.ids && !self.contains(node)
    }

    pub(crate) fn voters(&self) -> &NodeSet {
        &self.voters
    }

    /// The nodes that there will be when any change is over.
    pub fn target_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.target().iter()
    }

    /// The same, as a set.
    pub(crate) fn target(&self) -> &NodeSet {
        match self.stage {
            Stage::Preparing | Stage::Joint => &self.others,
            Stage::Stable | Stage::Leaving => &self.voters,
        }
    }

    pub(crate) fn joiners(&self) -> impl Iterator<Item = NodeId> {
        self.target().iter().filter(|&node| !self.is_voter(node))
    }

    /// The sets of which a majority must agree, and any majority must be able to read.
    pub(crate) fn electorates(&self) -> impl Iterator<Item = &NodeSet> {
        [&self.voters].into_iter().chain((self.stage == Stage::Joint).then_some(&self.others))
    }

    pub(crate) fn may_lead(&self, node: NodeId) -> bool {
        self.electorates().any(|set| set.contains(node))
    }

    /// Whether the nodes that are `counted` are enough to commit.
    pub fn has_majority(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        self.is_quorum(&self.nodes().filter(|&node| is_counted(node)).collect())
    }

    pub(crate) fn is_quorum(&self, nodes: &NodeSet) -> bool {
        self.electorates().all(|set| nodes.is_majority_of(set))
    }

    /// The members that are away, if one restored machine could fork the cluster with them after a
    /// growth. For a cluster of one that is so with nobody away.
    ///
    /// A machine that is put back to before a growth remembers the old nodes, and so does a member that
    /// was away for it. If those are a majority of the old nodes, they can carry on as the old cluster
    /// while a majority of the new nodes carries on too.
    pub fn unsafe_to_grow_without(&self, is_away: impl Fn(NodeId) -> bool) -> Option<Vec<NodeId>> {
        let staying = self.voters.iter().filter(|&node| self.target().contains(node));
        let away = Vec::from_iter(staying.filter(|&node| is_away(node)));
        (2 * (away.len() + 1) > self.voters.len() as usize).then_some(away)
    }

    /// Begins a change, alters one that is being prepared, or with the present voters undoes it.
    pub(crate) fn aim_at(&mut self, target: NodeSet) {
        assert!(matches!(self.stage, Stage::Stable | Stage::Preparing), "it is too late to alter");
        self.version += 1;
        self.ids = target.iter().map(|node| node.0 + 1).fold(self.ids, u32::max);
        (self.stage, self.others) = match target == self.voters {
            true => (Stage::Stable, NodeSet::default()),
            false => (Stage::Preparing, target),
        };
    }

    pub(crate) fn advance(&mut self) {
        self.version += 1;
        match self.stage {
            Stage::Preparing => self.stage = Stage::Joint,
            Stage::Joint => {
                std::mem::swap(&mut self.voters, &mut self.others);
                self.stage = Stage::Leaving;
            }
            Stage::Leaving | Stage::Stable => {
                (self.stage, self.others) = (Stage::Stable, NodeSet::default());
            }
        }
    }
}
