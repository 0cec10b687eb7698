//! Operators that handle each record by itself, on the worker where it is.

use crate::{Stream, Watch};

impl<T: Clone + Send + 'static> Stream<T> {
    /// Turns each record into another.
    pub fn map<U: Clone + Send + 'static>(
        &self,
        mut logic: impl FnMut(T) -> U + Send + 'static,
    ) -> Stream<U> {
        self.map_batches("map", move |batch| batch.into_iter().map(&mut logic).collect())
    }

    /// Turns each record into any number of others.
    pub fn flat_map<I: IntoIterator<Item: Clone + Send + 'static>>(
        &self,
        mut logic: impl FnMut(T) -> I + Send + 'static,
    ) -> Stream<I::Item> {
        self.map_batches("flat_map", move |batch| batch.into_iter().flat_map(&mut logic).collect())
    }

    /// Keeps the records for which `keep` is true.
    pub fn filter(&self, mut keep: impl FnMut(&T) -> bool + Send + 'static) -> Stream<T> {
        self.map_batches("filter", move |batch| batch.into_iter().filter(&mut keep).collect())
    }

    /// Shows each record and its time to `look`, and passes it on.
    pub fn inspect(&self, mut look: impl FnMut(&crate::Time, &T) + Send + 'static) -> Stream<T> {
        self.unary("inspect", Watch::Nothing, move |input, output, _| {
            for (capability, batch) in input {
                batch.iter().for_each(|record| look(capability.time(), record));
                output.send(&capability, batch);
            }
        })
    }

    /// The records of this stream and of `other`.
    pub fn concat(&self, other: &Stream<T>) -> Stream<T> {
        self.binary(other, "concat", Watch::Nothing, |first, second, output, _| {
            first.chain(second).for_each(|(capability, batch)| output.send(&capability, batch));
        })
    }

    /// Turns each batch into another. How records fall into batches is arbitrary.
    pub fn map_batches<U: Clone + Send + 'static>(
        &self,
        name: &str,
        mut logic: impl FnMut(Vec<T>) -> Vec<U> + Send + 'static,
    ) -> Stream<U> {
        self.unary(name, Watch::Nothing, move |input, output, _| {
            input.for_each(|(capability, batch)| output.send(&capability, logic(batch)));
        })
    }
}
