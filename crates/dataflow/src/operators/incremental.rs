//! Operators on changes, which remember all that they have been sent.
//!
//! A stream of `(row, delta)` stands for a collection: at a time, it holds the sum of the changes at
//! or before that time. The invariant is that at every time an operator's output is what it would
//! compute from scratch from its input. So a loop of these operators gives each epoch the answer of
//! a fresh run, whatever was added and removed before.
//!
//! For that, each change is kept with the iteration at which it came, and an iteration never sees
//! the changes of a later one, not even of an earlier epoch. This is the method of differential
//! dataflow (McSherry, Murray, Isaacs and Isard, 2013). Epochs are handled one after another, so the
//! changes of different epochs can be summed.

use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};

use super::side::Side;
use crate::{Record, Stream, Time, ZSet};

impl<K: Record + Hash + Ord, V: Record + Ord> Stream<((K, V), i64)> {
    /// Keeps `logic` of each key's values up to date, and gives the changes to its results.
    ///
    /// `logic` is shown the sum of each value's deltas so far. It is not called for a key whose sums
    /// are all zero. It must be a pure function, and may be used inside loops. A change costs as much
    /// as all of its key's values, and each iteration waits for the whole cluster.
    ///
    /// ```
    /// # use tidewater_dataflow::*;
    /// /// Each account's smallest payment.
    /// fn smallest(payments: &Stream<((u64, u32), i64)>) -> Stream<((u64, u32), i64)> {
    ///     payments.reduce("smallest", |&account, amounts| {
    ///         amounts.present().next().map(|&amount| (account, amount))
    ///     })
    /// }
    /// ```
    pub fn reduce<I: IntoIterator<Item: Record + Ord>>(
        &self,
        name: &str,
        logic: impl Fn(&K, &ZSet<V>) -> I + Send + 'static,
    ) -> Stream<(I::Item, i64)> {
        let changes = self.map(|((key, value), delta)| (key, (value, delta)));
        changes.in_order(name, move |time, key, traces, changes, effects| {
            let (input, output): &mut (Trace<V>, Trace<I::Item>) = traces;
            changes.into_iter().for_each(|(value, delta)| input.add(value, time, delta));

            let (values, mut corrections) = (input.as_of(time), ZSet::default());
            if !values.is_empty() {
                corrections.extend(logic(key, &values).into_iter().map(|result| (result, 1)));
            }
            corrections.extend(output.as_of(time).into_iter().map(|(old, sum)| (old, -sum)));
            corrections.iter().for_each(|(result, delta)| output.add(result.clone(), time, delta));
            effects.send(time.clone(), corrections);

            // The results may also be wrong wherever this time meets a change that it could not see.
            let meetings = input.unseen_from(time).chain(output.unseen_from(time));
            meetings.for_each(|later| effects.revisit(later));
        })
    }

    /// Pairs each value with each of `other`'s that has the same key, whenever either came, and gives
    /// the changes to those pairs. A pair's sum is the product of its two sums.
    ///
    /// Both sides are saved under `name`. It may be used inside loops.
    pub fn join<W: Record + Ord>(
        &self,
        other: &Stream<((K, W), i64)>,
        name: &str,
    ) -> Stream<Paired<K, V, W>> {
        let left = self.map(|((key, value), delta)| (key, (Side::Left(value), delta)));
        let right = other.map(|((key, value), delta)| (key, (Side::Right(value), delta)));
        left.concat(&right).in_order(name, |time, key, traces, changes, effects| {
            let (lefts, rights): &mut (Trace<V>, Trace<W>) = traces;
            // Each change meets those before it and is then kept, so each pair is made once.
            for (value, delta) in ZSet::from_iter(changes) {
                let mut pair = |left: &V, right: &W, time, sum: i64| {
                    let row = (key.clone(), (left.clone(), right.clone()));
                    effects.send(time, [(row, sum.wrapping_mul(delta))]);
                };
                match value {
                    Side::Left(left) => {
                        rights.meet(time).for_each(|(right, at, sum)| pair(&left, right, at, sum));
                        lefts.add(left, time, delta);
                    }
                    Side::Right(right) => {
                        lefts.meet(time).for_each(|(left, at, sum)| pair(left, &right, at, sum));
                        rights.add(right, time, delta);
                    }
                }
            }
        })
    }
}

/// A change to the result of a join.
type Paired<K, V, W> = ((K, (V, W)), i64);

/// The changes to one key's values, each with its iterations, summed over all epochs so far.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct Trace<T: Ord>(ZSet<(T, Vec<u32>)>);

impl<T: Ord + Clone> Trace<T> {
    fn add(&mut self, value: T, time: &Time, delta: i64) {
        self.0.add((value, time.iterations().to_vec()), delta);
    }

    /// Each change, with the earliest time at or after `time` that can see it.
    fn meet(&self, time: &Time) -> impl Iterator<Item = (&T, Time, i64)> {
        self.0.iter().map(|((value, iterations), sum)| {
            let later =
                iterations.iter().zip(time.iterations()).map(|(one, other)| *one.max(other));
            (value, Time::at(time.epoch(), later), sum)
        })
    }

    /// The sums of the changes that `time` can see.
    fn as_of(&self, time: &Time) -> ZSet<T> {
        let seen = self.meet(time).filter(|(_, at, _)| at == time);
        seen.map(|(value, _, sum)| (value.clone(), sum)).collect()
    }

    /// The times after `time` at which its other changes come into view.
    fn unseen_from(&self, time: &Time) -> impl Iterator<Item = Time> {
        self.meet(time).map(|(_, at, _)| at).filter(move |at| at != time)
    }
}

impl<T: Ord> Default for Trace<T> {
    fn default() -> Self {
        Self(ZSet::default())
    }
}
