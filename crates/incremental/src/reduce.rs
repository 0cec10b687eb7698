//! Keeps a function of each key's values up to date.
//!
//! A key is *visited* at a time once the frontier has passed that time: the function is computed on the
//! entries at or before it, and the difference from the results so far is added to the output's index.
//!
//! A key is visited wherever it has changed. A visit may also read entries that are not yet in view,
//! which earlier epochs left at later iterations. It then asks for a visit at the earliest times at which
//! one of those comes into view. Entries that the function never reached cannot alter its result, so a
//! minimum costs little however many values its key has.

use std::collections::BTreeMap;

use tidewater_dataflow::{Capability, Notificator, Watch};

use crate::change::{Data, consolidate, plus, times};
use crate::index::{Contents, Index, SLICE, Writer};
use crate::registry::Registry;
use crate::stamp::{Depth, Stamp};
use crate::trace::{Entry, PREFETCHED};

/// The values of one key whose counts are above zero, smallest first, each with its count.
pub struct Values<'a, 'visit, V> {
    first: Option<(&'a V, i64)>,
    next_entry: Option<&'a Entry<V>>,
    entries: &'visit mut dyn Iterator<Item = &'a Entry<V>>,
    stored_at: Depth,
    view: &'visit mut View,
}

/// Says which entries one visit sees, and notes when the others come into view.
struct View {
    depth: Depth,
    now: Stamp,
    /// None of these is at or before another.
    revisits: Vec<Stamp>,
}

struct Reduce<K, V, W, L> {
    input: Contents<K, V>,
    output: Writer<K, W>,
    logic: L,
    visits: Notificator<Vec<K>>,
}

pub(crate) fn reduce<K: Data, V: Data, I: IntoIterator<Item: Data>>(
    index: &Index<K, V>,
    kind: &str,
    logic: impl Fn(&K, Values<V>) -> I + Send + 'static,
) -> Index<K, I::Item> {
    let scope = index.batches.scope();
    let name = Registry::of(scope).name(kind);
    let mut operator = scope.operator(&name);
    let mut batches = operator.input(&index.batches, Watch::Exact);
    let (output, results) = Index::written_by(&mut operator, scope, &name);
    let (input, visits) = (index.contents.clone(), Notificator::default());
    let mut reduce = Reduce { input, output, logic, visits };
    let mut unfinished = None;
    operator.build(move |step| {
        for (capability, batches) in &mut batches {
            let runs = batches.iter().flat_map(|it| it.chunk_by(|one, other| one.0.0 == other.0.0));
            reduce.visits.at(capability).extend(runs.map(|run| run[0].0.0.clone()));
        }
        let mut fuel = SLICE;
        while let Some((capability, keys, from)) = unfinished.take().or_else(|| {
            let (capability, mut keys) = reduce.visits.next_passed(&[&batches.frontier()])?;
            keys.sort_unstable();
            keys.dedup();
            Some((capability, keys, 0))
        }) {
            let to = keys.len().min(from + fuel);
            reduce.visit(&capability, &keys[from..to]);
            fuel -= to - from;
            if to < keys.len() {
                unfinished = Some((capability, keys, to));
                return step.run_again();
            }
        }
    });
    results
}

impl<K: Data, V: Data, W: Data, L> Reduce<K, V, W, L> {
    fn visit<I: IntoIterator<Item = W>>(&mut self, capability: &Capability, keys: &[K])
    where
        L: Fn(&K, Values<V>) -> I,
    {
        let depth = self.output.contents.depth;
        let mut view = View { depth, now: depth.stamp(capability.time()), revisits: Vec::new() };
        let (mut changes, mut corrections) = (Vec::new(), Vec::new());
        let mut revisits = BTreeMap::<Stamp, Vec<K>>::new();
        let (input, output) = (self.input.trace.open(), self.output.contents.trace.open());
        for keys in keys.chunks(PREFETCHED) {
            input.prefetch(keys.iter());
            output.prefetch(keys.iter());
            for key in keys {
                let mut entries = input.entries(key);
                let values = Values::new(&mut entries, self.input.depth, &mut view);
                corrections.extend((self.logic)(key, values).into_iter().map(|it| (it, 1)));
                let old = output.entries(key).filter(|entry| view.sees(entry.stamp));
                old.for_each(|it| corrections.push((it.value.clone(), times(it.delta, -1))));
                consolidate(&mut corrections);
                changes.extend(corrections.drain(..).map(|(it, delta)| ((key.clone(), it), delta)));
                view.revisits
                    .drain(..)
                    .for_each(|at| revisits.entry(at).or_default().push(key.clone()));
            }
        }
        drop((input, output));
        self.output.add(capability, changes);
        for (stamp, keys) in revisits {
            self.visits.at(depth.delay(capability, stamp)).extend(keys);
        }
    }
}

impl View {
    #[inline]
    fn sees(&mut self, stamp: Stamp) -> bool {
        let bound = |one, other| self.depth.least_upper_bound(one, other);
        let in_view_at = bound(self.now, stamp);
        let is_covered = || self.revisits.iter().any(|&it| bound(it, in_view_at) == in_view_at);
        if in_view_at != self.now && !is_covered() {
            self.revisits.retain(|&it| bound(it, in_view_at) != it);
            self.revisits.push(in_view_at);
        }
        in_view_at == self.now
    }
}

impl<'a, 'visit, V: Eq> Values<'a, 'visit, V> {
    fn new(
        entries: &'visit mut dyn Iterator<Item = &'a Entry<V>>,
        stored_at: Depth,
        view: &'visit mut View,
    ) -> Self {
        Self { first: None, next_entry: entries.next(), entries, stored_at, view }
    }

    pub(crate) fn unless_empty(mut self) -> Option<Self> {
        self.first = Some(self.next()?);
        Some(self)
    }

    /// Like `next`, but it also gives values whose counts are below zero.
    pub(crate) fn next_signed(&mut self) -> Option<(&'a V, i64)> {
        loop {
            let (value, mut count) = (&self.next_entry?.value, 0);
            while let Some(entry) = self.next_entry.filter(|entry| entry.value == *value) {
                if self.view.sees(self.view.depth.entered(self.stored_at, entry.stamp)) {
                    count = plus(count, entry.delta);
                }
                self.next_entry = self.entries.next();
            }
            if count != 0 {
                return Some((value, count));
            }
        }
    }
}

impl<'a, V: Eq> Iterator for Values<'a, '_, V> {
    type Item = (&'a V, i64);

    fn next(&mut self) -> Option<Self::Item> {
        let first = self.first.take();
        first.or_else(|| std::iter::from_fn(|| self.next_signed()).find(|(_, count)| *count > 0))
    }
}
