//! Which nodes run each replica of the computation. One generation follows another by
//! compare-and-swap, so any node may propose one and at most one of them wins.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::Generation;

use super::{Changes, Checkpoint, State, StateEvent};
use crate::{Cut, Failure, Member, NewGeneration};

/// One line of execution, as the ledger recorded it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenerationRecord {
    /// Its number, which no other generation of any replica shares.
    pub generation: Generation,
    /// The replica that it runs.
    pub replica: u32,
    /// Who takes part, by seat. Nobody does in a generation that has been stopped.
    pub members: Vec<Member>,
    /// The checkpoint that it starts from. Its first epoch is the one after that, or else 0.
    pub base: Option<Cut>,
    /// What its proposer wanted the members to know.
    pub plan: Bytes,
}

impl State {
    pub(super) fn start_generation(
        &mut self,
        new: NewGeneration,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        let NewGeneration { replica, replaces, members, plan } = new;
        let is_running = |member: &Member| {
            self.incarnation(member.node) == Some(member.incarnation)
                && self.membership.is_voter(member.node)
        };
        let current = self.generation(replica).map(|record| record.generation);
        if current != replaces || !members.iter().all(is_running) {
            return Err(Failure::Superseded);
        }
        if self.pending.as_ref().is_some_and(|pending| Some(pending.cut().generation) == replaces) {
            self.drop_pending_checkpoint(changes);
        }
        let newest = self.generations.values().map(|record| record.generation).max();
        let generation = newest.unwrap_or_default().next();
        let base = self.checkpoint().map(Checkpoint::cut);
        let record = GenerationRecord { generation, replica, members, base, plan };
        self.generations.insert(replica, record.clone());
        changes.events.push(StateEvent::Generation(record));
        self.plan_last_checkpoint(generation, changes);
        Ok(())
    }

    pub(super) fn is_running(&self, generation: Generation) -> bool {
        self.generations.values().any(|it| it.generation == generation && !it.members.is_empty())
    }

    /// Takes every seat away from a generation. The leader will start another.
    pub(super) fn stop_generation(&mut self, generation: Generation, changes: &mut Changes) {
        let stopped = self.generations.values_mut().filter(|it| it.generation == generation);
        stopped.for_each(|record| record.members.clear());
        if self.pending.as_ref().is_some_and(|pending| pending.cut().generation == generation) {
            self.drop_pending_checkpoint(changes);
        }
    }

    pub(super) fn stop_generations(&mut self, changes: &mut Changes) {
        self.generations.values_mut().for_each(|record| record.members.clear());
        self.drop_pending_checkpoint(changes);
    }
}
