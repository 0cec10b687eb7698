//! Keyed state with no way to depend on the order of arrival.

use std::hash::Hash;

use crate::{BuildError, Record, Stream};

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
    /// Inside a loop it must be `()`, or the dataflow is refused. One state for all iterations would
    /// show an epoch's first iteration what the epoch before concluded in its last. Conclusions
    /// could then support each other after their cause was removed. Use [`reduce`](Self::reduce).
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
        if size_of::<S>() > 0 && self.scope.is_loop() {
            self.scope.blueprint().error.get_or_insert(BuildError::StateInLoop(name.into()));
        }
        self.in_order(name, move |time, key, state, values, effects| {
            effects.send(time.clone(), logic(key, state, values));
        })
    }
}
