//! Adding and removing nodes: what may be asked for, and when each stage may end.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Changes, Descriptor, State, StateEvent};
use crate::membership::{MAX_NODES, Stage};
use crate::node_set::NodeSet;
use crate::placement::is_readable_by;
use crate::{BlobId, Failure, NodeId, Objection};

/// Nodes to add and to remove. Asking again is harmless, and asking for the opposite undoes a
/// change that is still being prepared.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resize {
    /// Each with an id that has never been used, and the address at which clients reach it.
    pub add: Vec<(NodeId, String)>,
    /// These may be dead.
    pub remove: Vec<NodeId>,
}

impl State {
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

    /// Refuses at once a change that could never leave its first stage.
    pub(crate) fn vet(&self, resize: &Resize, reachable: &NodeSet) -> Result<(), Objection> {
        let target = self.target_of(resize)?;
        let is_up = |&node: &NodeId| reachable.contains(node) || !self.membership.is_voter(node);
        let up: NodeSet = target.iter().filter(is_up).collect();
        match up.is_majority_of(&target) {
            true => Ok(()),
            false => Err(Objection::NoMajority { up: up.len(), of: target.len() }),
        }
    }

    pub(super) fn resize(
        &mut self,
        resize: Resize,
        changes: &mut Changes,
    ) -> Result<(), Objection> {
        let target = self.target_of(&resize)?;
        if target == *self.membership.target() {
            return Ok(());
        }
        if matches!(self.membership.stage(), Stage::Joint | Stage::Leaving) {
            return Err(Objection::Busy);
        }
        self.addresses.extend(resize.add);
        self.membership.aim_at(target);
        self.catalog.start_over(self.membership.stage() == Stage::Preparing, changes);
        self.note_new_membership(changes);
        Ok(())
    }

    pub(super) fn add_replacement(
        &mut self,
        name: BlobId,
        copy: &Descriptor,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        if !is_readable_by(self.membership.target(), &self.holders_of(copy), copy.coding.needed) {
            return Err(Failure::NotStored { disks_full: false });
        }
        self.catalog.add_replacement(name, copy, changes);
        Ok(())
    }

    /// Whether every node that is being added has caught up, and is there.
    pub(crate) fn joiners_are_ready(&self, reachable: &NodeSet) -> bool {
        self.membership.joiners().all(|node| reachable.contains(node) && self.has_spoken(node))
    }

    /// Whether a leader that reaches these nodes should propose the next stage.
    pub(crate) fn should_advance(&self, reachable: &NodeSet) -> bool {
        self.may_advance()
            && reachable.is_majority_of(self.membership.target())
            && (self.membership.stage() != Stage::Preparing || self.joiners_are_ready(reachable))
    }

    fn may_advance(&self) -> bool {
        match self.membership.stage() {
            Stage::Stable => false,
            Stage::Preparing => self.catalog.stale().is_empty(),
            Stage::Joint => true,
            Stage::Leaving => {
                let mut seats = self.generations.values().flat_map(|record| &record.members);
                seats.all(|member| self.membership.is_voter(member.node))
            }
        }
    }

    /// Ends the stage that the membership was in at `version`.
    ///
    /// A leader proposes this only after applying that version. So a node that has the command in
    /// its log knows that the stage before has committed, and is never more than one stage behind.
    /// Any two neighbouring stages' quorums overlap, which is all that Raft needs.
    pub(super) fn advance_membership(&mut self, version: u64, changes: &mut Changes) {
        if version == self.membership.version && self.may_advance() {
            self.membership.advance();
            if self.membership.stage() == Stage::Leaving {
                self.catalog.switch_to_replacements(changes);
            }
            self.note_new_membership(changes);
        }
    }

    fn note_new_membership(&mut self, changes: &mut Changes) {
        self.runs.retain(|&node, _| self.membership.contains(node));
        self.addresses.retain(|&node, _| self.membership.contains(node));
        changes.events.push(StateEvent::Membership(self.membership.stage()));
    }
}
