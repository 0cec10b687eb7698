//! Telling that two files are versions of one: cut off, added to, or edited further down.
//!
//! Such files have different ids, so loading both would apply the rows that they share twice.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const ROWS: usize = 16;
const DIGITS_PER_ROW: usize = 4;

/// A short hash of each of a file's first rows, in hex.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Opening(String);

impl Opening {
    pub fn push(&mut self, row: &[u8]) {
        if self.0.len() < ROWS * DIGITS_PER_ROW {
            self.0 += &hex::encode(&xxh3_64(row).to_le_bytes()[..DIGITS_PER_ROW / 2]);
        }
    }

    /// Keeps at most so many `rows`.
    pub fn truncate(&mut self, rows: u64) {
        self.0.truncate(rows.min(ROWS as u64) as usize * DIGITS_PER_ROW);
    }

    /// Whether both have rows, and agree as far as the shorter goes.
    pub fn is_like(&self, other: &Self) -> bool {
        let shared = self.0.len().min(other.0.len());
        shared > 0 && self.0.as_bytes()[..shared] == other.0.as_bytes()[..shared]
    }
}
