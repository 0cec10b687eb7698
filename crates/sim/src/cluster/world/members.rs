//! Which machines count as the cluster.
//!
//! While nodes are added or removed there are two sets of them. The promises hold if failed nodes
//! are a minority of each, so faults keep to that, and a bare majority of each is healed.

use std::collections::BTreeSet;

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::{Membership, Stage};

pub fn majority_of(set: &[NodeId]) -> usize {
    set.len() / 2 + 1
}

#[derive(Clone)]
pub struct Members {
    /// The nodes that the cluster relies on, by the furthest ledger.
    voters: Vec<NodeId>,
    /// Those that there will be, until the ledger says that there are.
    target: Option<Vec<NodeId>>,
    /// Those that there were, until then.
    former: Option<Vec<NodeId>>,
}

impl Members {
    pub fn new(initial_nodes: u32) -> Members {
        Members { voters: (0..initial_nodes).map(NodeId).collect(), target: None, former: None }
    }

    /// These members once a change to `target` has been asked for.
    pub fn changing_to(&self, target: Vec<NodeId>) -> Members {
        Members {
            voters: self.voters.clone(),
            target: Some(target),
            former: Some(self.voters.clone()),
        }
    }

    pub fn voters(&self) -> &[NodeId] {
        &self.voters
    }

    pub fn is_changing(&self) -> bool {
        self.target.is_some()
    }

    /// The sets of which a majority may be needed. A node that has not heard of the handover still
    /// asks the old set, so that counts until the change has ended.
    pub fn sets(&self) -> impl Iterator<Item = &[NodeId]> {
        self.storing_sets().chain(self.former.as_deref())
    }

    /// The sets that store the data.
    pub fn storing_sets(&self) -> impl Iterator<Item = &[NodeId]> {
        [self.voters.as_slice()].into_iter().chain(self.target.as_deref())
    }

    /// Every node of those sets, in order.
    pub fn all(&self) -> Vec<NodeId> {
        BTreeSet::from_iter(self.sets().flatten().copied()).into_iter().collect()
    }

    pub fn minority(&self) -> usize {
        self.voters.len() - majority_of(&self.voters)
    }

    /// Whether the nodes that have `failed` leave a majority of every set.
    pub fn can_spare(&self, failed: impl Fn(NodeId) -> bool) -> bool {
        self.sets().all(|set| set.iter().filter(|&&node| !failed(node)).count() >= majority_of(set))
    }

    /// Takes in the furthest ledger's membership. Returns whether the change has just ended.
    pub fn follow(&mut self, membership: &Membership) -> bool {
        self.voters = membership.nodes().filter(|&node| membership.is_voter(node)).collect();
        let is_reached = |target: &mut Vec<NodeId>| *target == self.voters;
        let has_ended =
            membership.stage() == Stage::Stable && self.target.take_if(is_reached).is_some();
        self.former.take_if(|_| has_ended);
        has_ended
    }
}
