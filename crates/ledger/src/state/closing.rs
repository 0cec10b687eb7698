//! When the open epoch closes: on one request, or once several producers have all voted.
//!
//! A vote may name batches that are still on their way, and then counts only when they are in.
//! That lets a producer vote along with its last batch, and saves the close a commit of its own.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::{BatchId, Changes, State, StateEvent};
use crate::Failure;

/// One of the producers that must all ask for an epoch to close.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    /// Which producer, from 0.
    pub index: u32,
    /// How many there are.
    pub of: u32,
    /// What must be in the epoch before this vote counts.
    pub after: Option<After>,
}

/// A number of one producer's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct After {
    producer: u128,
    batches: u32,
}

impl After {
    /// So many `batches` that `producer` sent to `input`.
    pub fn new(input: &str, producer: &str, batches: u32) -> Self {
        Self { producer: BatchId::new(input, producer, 0).producer, batches }
    }
}

/// The votes for the open epoch to close.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Votes {
    of: u32,
    /// By part. A later vote replaces an earlier one, so that a wrong count can be put right.
    cast: BTreeMap<u32, Option<After>>,
    /// How many batches the epoch has from each producer that a vote names.
    arrived: BTreeMap<u128, u32>,
}

impl Votes {
    pub fn count_batch(&mut self, id: BatchId) {
        self.arrived.entry(id.producer).and_modify(|count| *count += 1);
    }

    fn are_in(&self) -> bool {
        let is_met = |after: &After| self.arrived[&after.producer] >= after.batches;
        self.cast.len() == self.of as usize && self.cast.values().flatten().all(is_met)
    }
}

impl State {
    pub(super) fn close(
        &mut self,
        epoch: Epoch,
        part: Option<Part>,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        match part {
            _ if epoch > self.open => return Err(Failure::EpochNotOpen { epoch, open: self.open }),
            _ if epoch < self.open => {}
            Some(part) => {
                self.vote(part)?;
                self.close_if_voted(changes);
            }
            None => self.close_open_epoch(changes),
        }
        Ok(())
    }

    fn vote(&mut self, part: Part) -> Result<(), Failure> {
        let of = self.votes.as_ref().map_or(part.of, |votes| votes.of);
        if part.of != of || part.index >= of {
            return Err(Failure::PartsDisagree { of });
        }
        let (cast, arrived) = Default::default();
        let votes = self.votes.get_or_insert(Votes { of, cast, arrived });
        votes.cast.insert(part.index, part.after);
        if let Some(After { producer, .. }) = part.after {
            votes.arrived.insert(producer, self.batch_ids.count(self.open, producer));
        }
        Ok(())
    }

    pub(super) fn close_if_voted(&mut self, changes: &mut Changes) {
        if self.votes.as_ref().is_some_and(Votes::are_in) {
            self.close_open_epoch(changes);
        }
    }

    pub(super) fn close_open_epoch(&mut self, changes: &mut Changes) {
        self.recognize_bulk_load();
        changes.events.push(StateEvent::Closed(self.open));
        self.open = self.open.next();
        self.epochs.entry(self.open).or_default();
        self.votes = None;
        let oldest_retained = self.open.0.saturating_sub(self.settings.retained_epochs);
        self.batch_ids.forget_before(Epoch(oldest_retained));
    }
}
