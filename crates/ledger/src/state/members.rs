//! The cluster's nodes as the state records them, and which changes of them may be asked for.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::membership::{Applied, MAX_NODES, Membership, Stage};
use crate::node_set::NodeSet;
use crate::position::Position;
use crate::{NodeId, Objection};

/// Nodes to add and to remove. Asking again is harmless, and asking for the opposite undoes a
/// change that is still being prepared.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resize {
    /// Each with an id that has never been used, and the address at which clients reach it.
    pub add: Vec<(NodeId, String)>,
    /// These may be dead.
    pub remove: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Members {
    membership: Membership,
    /// The entry that ended each earlier version of the membership.
    changed_at: Vec<Position>,
    /// Of the nodes that were added later, which the configuration of the others may not list.
    addresses: BTreeMap<NodeId, String>,
}

impl Members {
    pub(super) fn initial(count: u32) -> Self {
        let (changed_at, addresses) = Default::default();
        Self { membership: Membership::initial(count), changed_at, addresses }
    }

    pub(super) fn membership(&self) -> &Membership {
        &self.membership
    }

    pub(super) fn address(&self, node: NodeId) -> Option<&str> {
        self.addresses.get(&node).map(String::as_str)
    }

    /// The entry that gave the membership its present version.
    pub fn changed_at(&self) -> Position {
        self.changed_at.last().copied().unwrap_or_default()
    }

    /// The step of a change of nodes that a history has [missed](Applied::has_missed), if it has.
    ///
    /// Only the first step that it lacks is sure to show that. It may end before the later ones, and
    /// then looks to them as if it merely lagged.
    pub fn change_missed_by(&self, applied: Applied) -> Option<Applied> {
        let through = *self.changed_at.get(usize::try_from(applied.membership).ok()?)?;
        let change = Applied { through, membership: applied.membership + 1 };
        applied.has_missed(change).then_some(change)
    }

    /// The nodes that there would be in the end.
    fn target_of(&self, resize: &Resize) -> Result<NodeSet, Objection> {
        let membership = &self.membership;
        let mut target: BTreeSet<_> = membership.target().iter().collect();
        // Every blob is coded for all the ids so far, so a gap would be paid for ever after.
        let limit = MAX_NODES.min(membership.ids() + resize.add.len() as u32);
        for (node, address) in &resize.add {
            let is_elsewhere = self.address(*node).is_some_and(|known| known != address);
            if node.0 >= limit || membership.has_left(*node) || is_elsewhere {
                return Err(Objection::IdTaken(*node));
            }
            target.insert(*node);
        }
        for node in &resize.remove {
            if node.0 >= membership.ids() {
                return Err(Objection::NoSuchNode(*node));
            }
            target.remove(node);
        }
        if target.is_empty() {
            return Err(Objection::NoMajority { up: 0, of: 0 });
        }
        Ok(target.into_iter().collect())
    }

    /// Whether it asks for other nodes than are aimed at already.
    pub(super) fn is_altered_by(&self, resize: &Resize) -> bool {
        self.target_of(resize).is_ok_and(|target| target != *self.membership.target())
    }

    /// Refuses at once a change that could never leave its first stage.
    pub fn vet(&self, resize: &Resize, reachable: &NodeSet) -> Result<(), Objection> {
        let target = self.target_of(resize)?;
        let is_up = |&node: &NodeId| reachable.contains(node) || !self.membership.is_voter(node);
        let up: NodeSet = target.iter().filter(is_up).collect();
        match up.is_majority_of(&target) {
            true => Ok(()),
            false => Err(Objection::NoMajority { up: up.len(), of: target.len() }),
        }
    }

    /// Begins or alters a change with the entry `at`. Returns false if that is the target already.
    pub(super) fn resize(&mut self, resize: Resize, at: Position) -> Result<bool, Objection> {
        let target = self.target_of(&resize)?;
        if target == *self.membership.target() {
            return Ok(false);
        }
        if matches!(self.membership.stage(), Stage::Joint | Stage::Leaving) {
            return Err(Objection::Busy);
        }
        self.addresses.extend(resize.add);
        self.membership.aim_at(target);
        self.note_change(at);
        Ok(true)
    }

    /// Moves on to the next stage with the entry `at`.
    pub(super) fn advance(&mut self, at: Position) {
        self.membership.advance();
        self.note_change(at);
    }

    fn note_change(&mut self, at: Position) {
        self.changed_at.push(at);
        self.addresses.retain(|&node, _| self.membership.contains(node));
    }
}
