//! Which nodes run each replica of the computation. One generation follows another by
//! compare-and-swap, so any node may propose one and at most one of them wins.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Generation;

use super::changes::GenerationRecord;
use crate::{Cut, Failure, Member, NewGeneration};

/// The latest generation of each replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Generations(BTreeMap<u32, GenerationRecord>);

impl Generations {
    pub fn of(&self, replica: u32) -> Option<&GenerationRecord> {
        self.0.get(&replica)
    }

    pub fn newest(&self) -> Generation {
        self.0.values().map(|record| record.generation).max().unwrap_or_default()
    }

    pub fn running(&self) -> impl Iterator<Item = Generation> {
        self.running_records().map(|record| record.generation)
    }

    pub fn running_records(&self) -> impl Iterator<Item = &GenerationRecord> {
        self.0.values().filter(|record| !record.members.is_empty())
    }

    pub fn records(&self) -> impl Iterator<Item = &GenerationRecord> {
        self.0.values()
    }

    pub fn record_of(&self, generation: Generation) -> Option<&GenerationRecord> {
        self.0.values().find(|record| record.generation == generation)
    }

    pub fn is_running(&self, generation: Generation) -> bool {
        self.running().any(|it| it == generation)
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.0.values().flat_map(|record| &record.members)
    }

    /// Starts a generation from the checkpoint at `base`, unless another got there first.
    pub fn start(
        &mut self,
        new: NewGeneration,
        base: Option<Cut>,
    ) -> Result<GenerationRecord, Failure> {
        let NewGeneration { replica, replaces, members, plan } = new;
        if self.of(replica).map(|record| record.generation) != replaces {
            return Err(Failure::Superseded);
        }
        let generation = self.newest().next();
        let record = GenerationRecord { generation, replica, members, base, plan };
        self.0.insert(replica, record.clone());
        Ok(record)
    }

    /// Takes every member away from a generation. The leader will start another.
    pub fn stop(&mut self, generation: Generation) {
        let stopped = self.0.values_mut().filter(|record| record.generation == generation);
        stopped.for_each(|record| record.members.clear());
    }

    /// Has `generation` change places with that of `replica`.
    pub fn move_to(&mut self, generation: Generation, replica: u32) {
        let Some(place) = self.record_of(generation).map(|record| record.replica) else { return };
        for (replica, record) in
            [(replica, self.0.remove(&place)), (place, self.0.remove(&replica))]
        {
            self.0.extend(record.map(|record| (replica, GenerationRecord { replica, ..record })));
        }
    }

    pub fn stop_all(&mut self) {
        self.0.values_mut().for_each(|record| record.members.clear());
    }
}
