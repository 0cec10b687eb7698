//! Each node's latest run, and which of its requests have been applied.
//!
//! A request may reach the log more than once, or long after its sender gave up or died. Only the
//! first copy from a live run takes effect: otherwise a batch could be refused and then applied.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Incarnation;

/// A start that the ledger has recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    pub incarnation: Incarnation,
    /// Drawn by the process when it began, so that it can recognise its own start.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Run {
    pub start: Start,
    /// No descriptor may count on it for a blob that expires by this tick.
    pub disavowed_through: u64,
    floor: u64,
    applied: BTreeSet<u64>,
}

impl Run {
    pub fn new(start: Start) -> Self {
        Self { start, disavowed_through: 0, floor: 0, applied: BTreeSet::new() }
    }

    /// Whether any request has come from it, which shows that it has caught up.
    pub fn has_spoken(&self) -> bool {
        self.floor > 0 || !self.applied.is_empty()
    }

    /// Says whether to apply a request, which it does at most once for each serial.
    pub fn admit(&mut self, serial: u64, floor: u64) -> bool {
        if floor > self.floor {
            self.floor = floor;
            self.applied = self.applied.split_off(&floor);
        }
        serial >= self.floor && self.applied.insert(serial)
    }
}
