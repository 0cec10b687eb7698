//! Pairs the changes of two indexes by key, without waiting for any frontier.
//!
//! A change is *pending* from when it is added to its trace until this operator handles it. To handle
//! a change is to pair it with the other side's trace less that side's pending changes. So each pair is
//! made exactly once, in whatever order changes come, and the work can stop anywhere. A pair is sent
//! at the least upper bound of its two times.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

use tidewater_dataflow::{Capability, Input, OperatorBuilder, Output, Stream, Watch};

use crate::change::{Data, consolidate, times};
use crate::index::{Batch, Contents, Index, SLICE};
use crate::stamp::{Depth, Stamp};
use crate::trace::{Open, PREFETCHED};

pub(crate) fn join<K: Data, V: Data, W: Data, I: IntoIterator<Item: Data>>(
    left: &Index<K, V>,
    right: &Index<K, W>,
    logic: impl Fn(&K, &V, &W) -> I + Send + 'static,
) -> Stream<(I::Item, i64)> {
    let mut operator = left.batches.scope().operator("join");
    let (mut left, mut right) = (Side::new(&mut operator, left), Side::new(&mut operator, right));
    let (mut output, pairs) = operator.output();
    operator.build(move |step| {
        // A batch that is still on its way into this loop will run the operator again.
        if !(left.receive() & right.receive()) {
            return;
        }
        let mut fuel = SLICE;
        left.handle(&mut right, &mut fuel, &mut output, &logic);
        right.handle(&mut left, &mut fuel, &mut output, |key, right, left| logic(key, left, right));
        if fuel == 0 {
            step.run_again();
        }
    });
    pairs
}

struct Side<K, V> {
    input: Input<Batch<K, V>>,
    contents: Contents<K, V>,
    depth: Depth,
    batches_received: u64,
    pending: VecDeque<Pending<K, V>>,
}

#[derive(Clone)]
struct Pending<K, V> {
    capability: Capability,
    stamp: Stamp,
    batch: Batch<K, V>,
    /// How many of the batch's changes are no longer pending.
    handled: usize,
}

impl<K, V> Pending<K, V> {
    fn rest(&self) -> &[((K, V), i64)] {
        &self.batch[self.handled..]
    }
}

impl<K: Data, V: Data> Side<K, V> {
    fn new(operator: &mut OperatorBuilder, index: &Index<K, V>) -> Self {
        Self {
            input: operator.input(&index.batches, Watch::Nothing),
            contents: index.contents.clone(),
            depth: Depth::of(index.batches.scope()),
            batches_received: 0,
            pending: VecDeque::new(),
        }
    }

    /// Returns whether every batch that is in the trace has now been received.
    fn receive(&mut self) -> bool {
        for (capability, batches) in &mut self.input {
            let stamp = self.depth.stamp(capability.time());
            self.batches_received += batches.len() as u64;
            let wait = |batch| Pending { capability: capability.clone(), stamp, batch, handled: 0 };
            self.pending.extend(batches.into_iter().map(wait));
        }
        self.batches_received == self.contents.batches_added()
    }

    /// Handles pending changes until there are none, or no `fuel` is left.
    fn handle<W: Data, I: IntoIterator<Item: Data>>(
        &mut self,
        other: &mut Side<K, W>,
        fuel: &mut usize,
        output: &mut Output<(I::Item, i64)>,
        logic: impl Fn(&K, &V, &W) -> I,
    ) {
        if !self.pending.is_empty() {
            other.merge_pending();
        }
        while *fuel > 0
            && let Some(Pending { capability, stamp, batch, handled }) = self.pending.front_mut()
        {
            let trace = other.contents.trace.open();
            let (mut pairs, mut partners) = (BTreeMap::<Stamp, Vec<_>>::new(), Vec::new());
            let mut prefetched = 0;
            while *fuel > 0
                && let rest @ [((key, _), _), ..] = &batch[*handled..]
            {
                if *handled >= prefetched {
                    trace.prefetch(rest.iter().take(PREFETCHED).map(|((key, _), _)| key));
                    prefetched = *handled + PREFETCHED;
                }
                other.read_handled(&trace, key, &mut partners);
                let affordable = rest.iter().take(SLICE.div_ceil(partners.len().max(1)));
                let changes = &rest[..affordable.take_while(|it| it.0.0 == *key).count()];
                for &((partner, since), count) in &partners {
                    let pairs =
                        pairs.entry(self.depth.least_upper_bound(*stamp, since)).or_default();
                    for ((_, value), delta) in changes {
                        let rows = logic(key, value, partner).into_iter();
                        pairs.extend(rows.map(|row| (row, times(*delta, count))));
                    }
                }
                *handled += changes.len();
                *fuel = fuel.saturating_sub(changes.len() * partners.len().max(1));
            }
            for (stamp, pairs) in pairs {
                output.send(&self.depth.delay(capability, stamp), pairs);
            }
            if *handled == batch.len() {
                self.pending.pop_front();
            }
        }
    }

    /// Each read searches every pending batch. So this leaves only batches that are larger than all the
    /// smaller ones of their time together, which copies a change a logarithmic number of times.
    fn merge_pending(&mut self) {
        let mut all = Vec::from(take(&mut self.pending));
        all.sort_by_key(|it| (it.stamp, Reverse(it.rest().len())));
        for mut batches in all.chunk_by(|one, other| one.stamp == other.stamp) {
            let mut changes: usize = batches.iter().map(|it| it.rest().len()).sum();
            while let [largest, others @ ..] = batches {
                let mut kept = largest.clone();
                (batches, changes) = (others, changes - largest.rest().len());
                if changes >= largest.rest().len() {
                    let mut merged = largest.rest().to_vec();
                    take(&mut batches).iter().for_each(|it| merged.extend_from_slice(it.rest()));
                    consolidate(&mut merged);
                    (kept.batch, kept.handled) = (merged.into(), 0);
                }
                self.pending.push_back(kept);
            }
        }
    }

    /// Sets `entries` to what this side's `trace` has for `key`, less the pending changes.
    fn read_handled<'a>(
        &'a self,
        trace: &'a Open<K, V>,
        key: &'a K,
        entries: &mut Vec<((&'a V, Stamp), i64)>,
    ) {
        entries.clear();
        trace.entries(key).for_each(|it| {
            entries
                .push(((&it.value, self.depth.entered(self.contents.depth, it.stamp)), it.delta));
        });
        let in_trace = entries.len();
        for pending @ Pending { stamp, .. } in &self.pending {
            let rest = pending.rest();
            let from = &rest[rest.partition_point(|it| it.0.0 < *key)..];
            let changes = from.iter().take_while(|it| it.0.0 == *key);
            entries.extend(changes.map(|((_, value), delta)| ((value, *stamp), times(*delta, -1))));
        }
        if entries.len() > in_trace {
            consolidate(entries);
        }
    }
}
