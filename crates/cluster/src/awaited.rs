//! Counts the rows that the job must [reserve](tidewater_dataflow::Scope::reserve_memory) memory for.
//!
//! They are needed for every batch that is offered, so each batch in the ledger is counted only once.
//!
//! A job sees only how many rows have been acknowledged, so it must assume the worst of them. Where that does not
//! fit, it may [vet](Awaited::vetting) each offer instead. The invariant is that **once the worst has fitted,
//! room is kept for it until those epochs are computed,** since any node may have taken the rows that cause it.

use std::collections::BTreeMap;

use tidewater_dataflow::{Awaited, Offer, Reserve, RowCounts, Vetting};
use tidewater_ledger::State;
use tidewater_progress::Epoch;

use crate::context::Context;

#[derive(Default)]
pub(crate) struct AwaitedRows {
    counts: RowCounts,
    /// How many of each epoch's batches have been counted.
    counted: BTreeMap<Epoch, usize>,
    /// The last epoch that may have rows which passed no stricter test than this.
    last_taken: BTreeMap<Vetting, Option<Epoch>>,
}

impl AwaitedRows {
    /// Puts in the forecast what the job reserves, if one should `ask`, for the acknowledged rows and any `offer`.
    pub fn reserve(
        &mut self,
        cx: &mut Context,
        (unfinished, offer): (Epoch, Option<Offer>),
        ask: impl Fn(&Awaited) -> Reserve,
    ) {
        self.count(unfinished, cx.state());
        let (open, bytes) = (cx.state().open_epoch(), offer.map(|it| it.payload.len() as u64));
        let last = self.counts.keys().next_back().copied().max(offer.map(|_| open));
        for vetting in [Vetting::None, Vetting::Lenient, Vetting::Strict] {
            let reserve = ask(&Awaited { acknowledged: &self.counts, offer, open, vetting });
            cx.memory.set_reserve(reserve, bytes);
            let last_taken = self.last_taken.entry(vetting).or_default();
            let fits = || cx.forecast().room(cx.memory.smallest_budget) >= bytes.unwrap_or(1);
            if reserve == Reserve::default() || *last_taken >= last.max(Some(unfinished)) {
                return;
            } else if !cx.memory.knows() || fits() {
                return *last_taken = last.max(*last_taken);
            } else if *last_taken >= Some(unfinished) {
                return;
            }
        }
    }

    /// Counts the rows from the epoch before `unfinished` on. A worker may not yet have looked
    /// at what the first of those has made.
    fn count(&mut self, unfinished: Epoch, state: &State) {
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
    }
}
