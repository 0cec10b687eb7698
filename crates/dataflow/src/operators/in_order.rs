//! What `by_key`, `reduce` and `join` share: each key's records are handled one time after another.
//!
//! Times come in their total order, so every iteration of an epoch comes before any of the next,
//! and values come sorted. A key's logic therefore sees the same calls under every schedule.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use crate::{Notificator, Record, Stream, Time, Watch};

/// What a key's logic asks for. Times must be the present one or later ones of the same epoch.
pub(super) struct Effects<U> {
    records: BTreeMap<Time, Vec<U>>,
    revisits: BTreeSet<Time>,
}

impl<U> Effects<U> {
    pub fn send(&mut self, time: Time, records: impl IntoIterator<Item = U>) {
        self.records.entry(time).or_default().extend(records);
    }

    /// Has the logic called for this key at a later time, even if no record comes then.
    pub fn revisit(&mut self, time: Time) {
        self.revisits.insert(time);
    }
}

impl<K: Record + Hash + Ord, V: Record + Ord> Stream<(K, V)> {
    /// Calls `logic` with each time, key, that key's state, and its values at that time. The state is
    /// saved under `name`, and takes no room while it equals `S::default()`.
    pub(super) fn in_order<S: Record + Default + PartialEq, U: Clone + Send + 'static>(
        &self,
        name: &str,
        logic: impl Fn(&Time, &K, &mut S, Vec<V>, &mut Effects<U>) + Send + 'static,
    ) -> Stream<U> {
        let states = self.scope.keyed::<K, S>(name);
        // A revisit waits as a key with no value.
        let mut waiting = Notificator::<Vec<(K, Option<V>)>>::default();
        self.exchange(|(key, _)| key.clone()).unary(name, Watch::Exact, move |input, output, _| {
            for (capability, batch) in input.by_ref() {
                waiting.at(capability).extend(batch.into_iter().map(|(key, it)| (key, Some(it))));
            }
            while let Some((capability, mut records)) = waiting.next_in_order(&input.frontier()) {
                records.sort_unstable();
                let mut states = states.lock();
                let mut effects = Effects { records: BTreeMap::new(), revisits: BTreeSet::new() };
                for records in records.chunk_by(|one, other| one.0 == other.0) {
                    let key = &records[0].0;
                    let values = records.iter().filter_map(|(_, value)| value.clone()).collect();
                    let state = states.get_or_insert_with(key.clone(), S::default);
                    logic(capability.time(), key, state, values, &mut effects);
                    if *state == S::default() {
                        states.remove(key);
                    }
                    while let Some(time) = effects.revisits.pop_first() {
                        waiting.at(capability.delayed(time)).push((key.clone(), None));
                    }
                }
                for (time, records) in effects.records {
                    output.send(&capability.delayed(time), records);
                }
            }
        })
    }
}
