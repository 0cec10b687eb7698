//! Holds each time's changes back until all have come, so that those which cancel go no further.

use tidewater_dataflow::{Notificator, Stream, Watch};

use crate::change::{Data, consolidate};
use crate::index::SLICE;

/// Changes that are summed whenever they have doubled, so that they take room only for their sum.
pub(crate) struct Sums<D> {
    changes: Vec<(D, i64)>,
    summed: usize,
}

/// Sums the changes that are on each worker. It moves none between workers.
pub(crate) fn settle<D: Data>(changes: &Stream<(D, i64)>) -> Stream<(D, i64)> {
    let mut waiting = Notificator::<Sums<D>>::default();
    changes.unary("consolidate", Watch::Exact, move |input, output, _| {
        input.by_ref().for_each(|(capability, changes)| waiting.at(capability).add(changes));
        while let Some((capability, sums)) = waiting.next_passed(&[&input.frontier()]) {
            output.send(&capability, sums.finish());
        }
    })
}

impl<D: Ord> Sums<D> {
    pub fn add(&mut self, changes: impl IntoIterator<Item = (D, i64)>) {
        self.changes.extend(changes);
        if self.changes.len() > 2 * self.summed + SLICE {
            consolidate(&mut self.changes);
            self.summed = self.changes.len();
        }
    }

    pub fn finish(mut self) -> Vec<(D, i64)> {
        consolidate(&mut self.changes);
        self.changes
    }
}

impl<D> Default for Sums<D> {
    fn default() -> Self {
        Self { changes: Vec::new(), summed: 0 }
    }
}
