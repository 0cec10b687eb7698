//! Keyed state with no way to depend on the order of arrival.

use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Record, Stream, Waiting, Watch};

/// Which stream of a join a value came from.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Side<L, R> {
    Left(L),
    Right(R),
}

impl<K: Record + Hash + Ord, V: Record + Ord> Stream<(K, V)> {
    /// Gathers each key's values for each time, and hands them to `logic` with that key's state.
    ///
    /// Times come one after another: every iteration of an epoch before any of the next. Values
    /// come sorted. So `logic` sees the same calls for a key under any schedule, and whatever it
    /// does with them keeps the job's contract. The price is a wait for the whole cluster at every
    /// time, which in a loop is every iteration.
    ///
    /// The state is saved under `name`. It starts as `S::default()`, and takes no room while it
    /// equals that. For plain grouping, make it `()`.
    ///
    /// ```
    /// # use tidewater_dataflow::*;
    /// /// The accounts whose payments in one epoch exceed those of every epoch before.
    /// fn records(payments: &Stream<(u64, u32)>) -> Stream<u64> {
    ///     payments.by_key("most", |&account, most: &mut u64, amounts| {
    ///         let total: u64 = amounts.into_iter().map(u64::from).sum();
    ///         (total > std::mem::replace(most, total.max(*most))).then_some(account)
    ///     })
    /// }
    /// ```
    pub fn by_key<S, I>(
        &self,
        name: &str,
        logic: impl Fn(&K, &mut S, Vec<V>) -> I + Send + 'static,
    ) -> Stream<I::Item>
    where
        S: Record + Default + PartialEq,
        I: IntoIterator<Item: Clone + Send + 'static>,
    {
        let states = self.scope.keyed::<K, S>(name);
        let mut waiting = Waiting::<Vec<(K, V)>>::default();
        self.exchange(|(key, _)| key.clone()).unary(name, Watch::Exact, move |input, output, _| {
            input.by_ref().for_each(|(capability, batch)| waiting.at(capability).extend(batch));
            while let Some((capability, mut records)) = waiting.next_in_order(&input.frontier()) {
                records.sort_unstable();
                let (mut states, mut produced) = (states.lock(), Vec::new());
                for records in records.chunk_by(|one, other| one.0 == other.0) {
                    let key = &records[0].0;
                    let values = records.iter().map(|(_, value)| value.clone()).collect();
                    let state = states.get_or_insert_with(key.clone(), S::default);
                    produced.extend(logic(key, state, values));
                    if *state == S::default() {
                        states.remove(key);
                    }
                }
                output.send(&capability, produced);
            }
        })
    }

    /// Pairs each value with each of `other`'s that has the same key and the same time.
    /// Nothing is remembered from one time to the next.
    pub fn join<W: Record + Ord>(&self, other: &Stream<(K, W)>, name: &str) -> Stream<(K, (V, W))> {
        let left = self.map(|(key, value)| (key, Side::Left(value)));
        let right = other.map(|(key, value)| (key, Side::Right(value)));
        left.concat(&right).by_key(name, |key, (): &mut (), values| {
            let (mut lefts, mut pairs) = (Vec::new(), Vec::new());
            // They are sorted, so every left comes before any right.
            for value in values {
                match value {
                    Side::Left(left) => lefts.push(left),
                    Side::Right(right) => pairs.extend(
                        lefts.iter().map(|left| (key.clone(), (left.clone(), right.clone()))),
                    ),
                }
            }
            pairs
        })
    }
}
