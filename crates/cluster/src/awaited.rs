//! Counts the rows that the job must [reserve](tidewater_dataflow::Scope::reserve_memory) memory for.
//!
//! They are needed for every batch that is offered, so each batch in the ledger is counted only once.

use std::collections::BTreeMap;

use tidewater_dataflow::RowCounts;
use tidewater_ledger::State;
use tidewater_progress::Epoch;

#[derive(Default)]
pub(crate) struct AwaitedRows {
    counts: RowCounts,
    /// How many of each epoch's batches have been counted.
    counted: BTreeMap<Epoch, usize>,
}

impl AwaitedRows {
    /// The rows from the epoch before `unfinished` on. A worker may not yet have looked
    /// at what the first of those has made.
    pub fn since(&mut self, unfinished: Epoch, state: &State) -> &RowCounts {
        let first = Epoch(unfinished.0.saturating_sub(1));
        self.counts.retain(|&epoch, _| epoch >= first);
        self.counted.retain(|&epoch, _| epoch >= first);
        for (epoch, record) in state.epochs_from(first) {
            let counted = self.counted.insert(epoch, record.batches.len()).unwrap_or(0);
            for batch in record.batches.iter().skip(counted) {
                let rows = self.counts.entry(epoch).or_default().entry(batch.input.clone());
                let rows = rows.or_default();
                *rows = rows.saturating_add(batch.rows);
            }
        }
        &self.counts
    }
}
