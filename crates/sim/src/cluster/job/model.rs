//! What the job must give: one failure-free run, on one thread, an epoch at a time.

use std::collections::BTreeMap;

use tidewater_dataflow::{Epoch, digest_of_change};

use super::records::{Row, Slot, Token, Totals};

#[derive(Clone)]
pub struct Model {
    cells: u32,
    totals: BTreeMap<Slot, Totals>,
    /// Each epoch's new rows, sorted.
    feeds: Vec<Vec<Row>>,
    pub digest: u64,
}

impl Model {
    pub fn new(cells: u32) -> Model {
        Model { cells, totals: BTreeMap::new(), feeds: Vec::new(), digest: 0 }
    }

    /// The first epoch that has not been run.
    pub fn next_epoch(&self) -> Epoch {
        Epoch(self.feeds.len() as u64)
    }

    pub fn run_epoch(&mut self, mut tokens: Vec<Token>) {
        let (epoch, mut rows, mut iteration) = (self.next_epoch(), Vec::new(), 0);
        while !tokens.is_empty() {
            let mut by_cell = BTreeMap::<u32, Vec<Token>>::new();
            tokens
                .drain(..)
                .for_each(|it| by_cell.entry(it.cell(self.cells)).or_default().push(it));
            for (cell, arrived) in by_cell {
                let total = self.totals.entry((cell, iteration)).or_default().add(epoch, &arrived);
                tokens.extend(arrived.iter().map(|token| token.after(total)));
            }
            let finished = tokens.extract_if(.., |token| token.hops_left == 0);
            rows.extend(finished.map(|token| (token.id, token.value)));
            iteration += 1;
        }
        rows.sort_unstable();
        let changes = rows.iter().map(|row| digest_of_change(row, 1));
        self.digest = changes.fold(self.digest, u64::wrapping_add);
        self.feeds.push(rows);
    }

    pub fn feed(&self, epoch: Epoch) -> &[Row] {
        &self.feeds[epoch.index()]
    }

    pub fn total(&self, slot: Slot, epoch: Epoch) -> u64 {
        self.totals.get(&slot).map_or(0, |totals| totals.as_of(epoch))
    }
}
