//! Lets a job take over the data folders of an earlier build that was written with streams.
//!
//! The new build [drains](drain) each of the old one's keyed states, and says what those show the inputs
//! and the outputs to hold. Its first epoch then builds the indexes, and the feeds go on without a
//! break. Call these before the dataflow, with `Job::before`. In a new cluster they do nothing.

use std::collections::VecDeque;
use std::hash::Hash;

use tidewater_dataflow::{Record, Scope, SegmentSet, Stream, Watch};

use crate::change::Data;
use crate::registry::{End, Registry};

/// Takes every entry out of the keyed state called `name`, as the first epoch closes.
pub fn drain<K: Record + Hash + Eq, V: Record>(scope: &Scope, name: &str) -> Stream<(K, V)> {
    let (state, mut parts) = (scope.keyed::<K, V>(name), VecDeque::new());
    scope.epochs().unary(name, Watch::Nothing, move |closes, output, step| {
        let mut state = state.lock();
        for (capability, _) in closes.filter(|_| !state.is_empty()) {
            parts.extend((0..SegmentSet::COUNT).map(|part| (capability.clone(), part)));
        }
        if let Some((capability, part)) = parts.pop_front() {
            let keys = Vec::from_iter(state.part(part).map(|(key, _)| key.clone()));
            let take = |key| state.remove(&key).map(|value| (key, value));
            output.send(&capability, keys.into_iter().filter_map(take).collect());
            step.run_again();
        }
    })
}

/// Adds these `(row, count)` to the collection that [`Collection::input`](crate::Collection::input) makes
/// of the input called `name`.
pub fn input<D: Data>(name: &str, rows: &Stream<(D, i64)>) {
    Registry::of(rows.scope()).bequeath(End::Input, name, rows);
}

/// Says that readers of the output called `name` have been given these `(row, count)` already.
pub fn output<D: Data>(name: &str, rows: &Stream<(D, i64)>) {
    Registry::of(rows.scope()).bequeath(End::Feed, name, &rows.map(|(row, count)| (row, -count)));
}
