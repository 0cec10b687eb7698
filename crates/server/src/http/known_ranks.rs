//! What a node knows of the [ranks](crate::Job::precedence) in an epoch's batches.

use std::collections::HashMap;

use parking_lot::Mutex;
use tidewater_cluster::ledger::EpochRecord;

use crate::job::HIGHEST_RANK;

/// The control thread searches no more of an epoch's batches than this. The rest may hold any row.
const MOST_SEARCHED: usize = 4096;

/// The greatest rank in each batch that this node has lately read, by its input and the hash of its contents.
/// The ledger records no ranks, so without these a sender's own clearings would hold up its next.
#[derive(Default)]
pub(crate) struct KnownRanks(Mutex<HashMap<String, HashMap<u64, u64>>>);

impl KnownRanks {
    pub(super) fn note(&self, input: &str, contents: u64, greatest: u64) {
        let mut inputs = self.0.lock();
        let known = inputs.entry(input.to_owned()).or_default();
        if known.len() >= MOST_SEARCHED {
            known.clear();
        }
        known.insert(contents, greatest);
    }

    /// Whether `epoch` may hold a row of the `rivals` whose rank is above `rank`.
    pub(super) fn may_outrank(&self, epoch: &EpochRecord, rivals: &[String], rank: u64) -> bool {
        let inputs = self.0.lock();
        let greatest = |input, contents| inputs.get(input)?.get(&contents).copied();
        epoch.batches.len() > MOST_SEARCHED
            || epoch.contents().any(|(batch, contents)| {
                batch.rows > 0
                    && rivals.contains(&batch.input)
                    && greatest(&batch.input, contents).unwrap_or(HIGHEST_RANK) > rank
            })
    }
}
