//! `distinct` outside every loop, where one count for each row is all that must be kept.

use tidewater_dataflow::Stream;

use crate::change::{Data, consolidate, plus};
use crate::fingerprints::fingerprint_of;
use crate::registry::Registry;
use crate::settle::settle;
use crate::trace::PREFETCHED;

pub(crate) fn distinct<D: Data>(changes: &Stream<(D, i64)>) -> Stream<(D, i64)> {
    let (scope, router) = (changes.scope(), changes.scope().router());
    let name = Registry::of(scope).name("distinct");
    let counts = scope.keyed::<D, i64>(&name);
    let shared = counts.clone();
    let read = move || fingerprint_of(shared.lock().iter().map(|(row, &count)| (row, count)));
    Registry::of(scope).fingerprints.add(&name, read);
    let together = changes.send_to(move |(row, _)| router.worker_for(row));
    // A row may come and go within an epoch, so these are summed before they go on.
    settle(&together.map_batches(&name, move |mut changes| {
        consolidate(&mut changes);
        let (rows, deltas): (Vec<D>, Vec<i64>) = changes.into_iter().unzip();
        let (mut counts, mut flips) = (counts.lock(), Vec::new());
        for (rows, deltas) in rows.chunks(PREFETCHED).zip(deltas.chunks(PREFETCHED)) {
            counts.prefetch(rows);
            for (row, &delta) in rows.iter().zip(deltas) {
                let count = counts.get_or_insert_with(row.clone(), || 0);
                let before = std::mem::replace(count, plus(*count, delta));
                if (before > 0) != (*count > 0) {
                    flips.push((row.clone(), delta.signum()));
                }
                if *count == 0 {
                    counts.remove(row);
                }
            }
        }
        flips
    }))
}
