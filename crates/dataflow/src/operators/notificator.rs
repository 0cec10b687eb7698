//! Holding work back until its time is complete.

use std::collections::BTreeMap;

use crate::{Antichain, Capability, Time};

/// Something gathered for each time, with the capability to act on it once that time has passed.
///
/// ```
/// # use tidewater_dataflow::*;
/// /// One sum for each time: each epoch, or inside a loop each iteration.
/// fn sums(numbers: &Stream<u64>) -> Stream<u64> {
///     let mut sums = Notificator::<u64>::default();
///     numbers.send_to(|_| WorkerId(0)).unary("sum", Watch::Exact, move |input, output, _| {
///         for (capability, numbers) in input.by_ref() {
///             *sums.at(capability) += numbers.iter().sum::<u64>();
///         }
///         while let Some((capability, sum)) = sums.next_passed(&[&input.frontier()]) {
///             output.send(&capability, vec![sum]);
///         }
///     })
/// }
/// ```
#[derive(Debug)]
pub struct Notificator<S> {
    by_time: BTreeMap<Time, (Capability, S)>,
}

impl<S> Default for Notificator<S> {
    fn default() -> Self {
        Self { by_time: BTreeMap::new() }
    }
}

impl<S> Notificator<S> {
    /// What has been gathered for the capability's time so far.
    pub fn at(&mut self, capability: Capability) -> &mut S
    where
        S: Default,
    {
        let entry = self.by_time.entry(capability.time().clone());
        &mut entry.or_insert_with(|| (capability, S::default())).1
    }

    /// Takes the earliest time that all of `frontiers` have passed.
    pub fn next_passed(&mut self, frontiers: &[&Antichain]) -> Option<(Capability, S)> {
        let passed = |time: &&Time| frontiers.iter().all(|frontier| frontier.has_passed(time));
        let time = self.by_time.keys().find(passed)?.clone();
        self.by_time.remove(&time)
    }

    /// Takes the earliest time, once nothing can still arrive that sorts before it. In a loop that
    /// is stricter than [`next_passed`](Self::next_passed): an epoch's first iteration waits for the
    /// last of the epoch before. An operator that changes keyed state usually needs that.
    pub fn next_in_order(&mut self, frontier: &Antichain) -> Option<(Capability, S)> {
        let first = self.by_time.first_entry()?;
        frontier.times().iter().all(|pending| pending > first.key()).then(|| first.remove())
    }

    /// Whether nothing is waiting.
    pub fn is_empty(&self) -> bool {
        self.by_time.is_empty()
    }
}
