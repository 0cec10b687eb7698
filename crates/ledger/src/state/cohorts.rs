//! Keeps a session from ending on one input while it goes on sending to another.
//!
//! An id holds only a hash of its input and its producer, so the ledger cannot tell which records are of
//! one session. They are all in one *cohort*, though: the records whose names have the same epoch and
//! cluster. So a cohort ends as a whole, when none of its records has a remembered id.
//!
//! The invariant is that no record of a cohort that is kept here has ever been dropped. So an id of it that
//! has no record is new.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::session::Session;

/// While so many records are idle, a cohort that would add one is given up. Its records then end singly.
const MOST_IDLE: usize = 100_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Cohorts {
    /// Cohorts of earlier epochs may have records that were never counted.
    first: Epoch,
    /// How many of each cohort's records have a remembered id.
    busy: BTreeMap<Session, u32>,
    /// Its other records.
    idle: BTreeSet<(Session, u128)>,
}

impl Cohorts {
    pub fn starting_with(first: Epoch) -> Self {
        Self { first, busy: BTreeMap::new(), idle: BTreeSet::new() }
    }

    pub fn is_kept(&self, cohort: Session) -> bool {
        self.busy.contains_key(&cohort)
    }

    /// A record that had no remembered id has gained one. A cohort is taken up only if it `is_whole`.
    pub fn wake(&mut self, cohort: Session, record: u128, is_whole: bool) {
        if self.is_kept(cohort) || (is_whole && cohort.began >= self.first) {
            *self.busy.entry(cohort).or_default() += 1;
            self.idle.remove(&(cohort, record));
        }
    }

    /// A record has lost its last remembered id. Returns the records that end.
    pub fn rest(&mut self, cohort: Session, record: u128) -> Vec<u128> {
        let has_room = self.idle.len() < MOST_IDLE;
        if let Some(busy) = self.busy.get_mut(&cohort).filter(|busy| **busy > 1 && has_room) {
            *busy -= 1;
            self.idle.insert((cohort, record));
            return Vec::new();
        }
        self.busy.remove(&cohort);
        let idle = self.idle.extract_if((cohort, 0)..=(cohort, u128::MAX), |_| true);
        idle.map(|(_, record)| record).chain([record]).collect()
    }
}
