//! Counts the rows that the job must [reserve](tidewater_dataflow::Scope::reserve_memory) memory for.
//!
//! They are needed for every batch that is offered, so each batch in the ledger is counted only once.

use tidewater_dataflow::RowCounts;
use tidewater_ledger::State;
use tidewater_progress::Epoch;

use crate::protocol::Place;

#[derive(Default)]
pub(crate) struct AwaitedRows {
    counts: RowCounts,
    /// The first batch that has not been counted.
    next: Place,
}

impl AwaitedRows {
    /// The rows from the epoch before `unfinished` through the open one. A worker may not yet have looked
    /// at what the first of those has made.
    pub fn since(&mut self, unfinished: Epoch, state: &State) -> &RowCounts {
        let first = Epoch(unfinished.0.saturating_sub(1));
        self.counts.retain(|&epoch, _| epoch >= first);
        self.next = self.next.max(Place::first(first));
        let epochs = state.epochs_from(self.next.epoch);
        for (epoch, record) in epochs.take_while(|it| it.0 <= state.open_epoch()) {
            let counted = if epoch == self.next.epoch { self.next.index } else { 0 };
            for batch in record.batches.iter().skip(counted) {
                let rows = self.counts.entry(epoch).or_default().entry(batch.input.clone());
                let rows = rows.or_default();
                *rows = rows.saturating_add(batch.rows);
            }
            self.next = Place { epoch, index: record.batches.len() };
        }
        &self.counts
    }
}
