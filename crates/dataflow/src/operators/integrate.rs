//! From changes to whole sets and back, for a job that solves each epoch afresh.
//!
//! That costs as much as the whole set in every epoch, but it spares the job from undoing anything.

use std::collections::BTreeSet;
use std::hash::Hash;

use crate::{Keyed, Notificator, Record, Stream, Watch};

impl<T: Record + Hash + Ord> Stream<(T, i64)> {
    /// At every epoch, each item whose deltas so far add up to more than zero, once.
    /// The sums are saved under `name`.
    pub fn integrate(&self, name: &str) -> Stream<T> {
        let changes = self.exchange(|(item, _)| item.clone());
        changes.at_every_epoch(name, |sums: &mut Keyed<T, i64>, changes| {
            for (item, delta) in changes {
                let sum = sums.get(&item).map_or(delta, |sum| sum.wrapping_add(delta));
                _ = if sum == 0 { sums.remove(&item) } else { sums.insert(item, sum) };
            }
            sums.iter().filter(|(_, sum)| **sum > 0).map(|(item, _)| item.clone()).collect()
        })
    }
}

impl<T: Record + Hash + Ord> Stream<T> {
    /// Takes each epoch's records as a set, and gives what it has gained (1) and lost (-1) since
    /// the epoch before. The last set is saved under `name`.
    pub fn differentiate(&self, name: &str) -> Stream<(T, i64)> {
        self.exchange(T::clone).at_every_epoch(name, |last: &mut Keyed<T, ()>, items| {
            let items = BTreeSet::from_iter(items);
            let lost = last.iter().filter(|(item, ())| !items.contains(item));
            let mut changes: Vec<_> = lost.map(|(item, ())| (item.clone(), -1)).collect();
            changes.iter().for_each(|(item, _)| _ = last.remove(item));
            let gained = items.into_iter().filter(|item| last.insert(item.clone(), ()).is_none());
            changes.extend(gained.map(|item| (item, 1)));
            changes
        })
    }
}

impl<T: Record> Stream<T> {
    /// Calls `logic` once for each epoch, in order, with all of this worker's records, if any.
    fn at_every_epoch<K: Record + Hash + Eq, V: Record, U: Record>(
        &self,
        name: &str,
        logic: impl Fn(&mut Keyed<K, V>, Vec<T>) -> Vec<U> + Send + 'static,
    ) -> Stream<U> {
        let (state, mut waiting) = (self.scope.keyed(name), Notificator::<Vec<T>>::default());
        // As one stream they have one frontier, so a close cannot come after its epoch has passed.
        let records_and_closes = self.map(Some).concat(&self.scope.epochs().map(|()| None));
        records_and_closes.unary(name, Watch::Exact, move |input, output, _| {
            for (capability, batch) in input.by_ref() {
                waiting.at(capability).extend(batch.into_iter().flatten());
            }
            while let Some((capability, records)) = waiting.next_in_order(&input.frontier()) {
                output.send(&capability, logic(&mut state.lock(), records));
            }
        })
    }
}
