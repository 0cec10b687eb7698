//! Where records enter and leave an operator, and the queues between operators on one worker.
//!
//! Records are counted up as they join a queue and down as they leave it. They are counted one by
//! one, not by batch, so batches may be split and merged freely on the way.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_progress::{Antichain, Location, Summary, Time};

use super::Holder;
use super::SharedLog;
use crate::Capability;
use crate::totals::Totals;

/// The records waiting at one input of one operator. Batches of equal time are merged.
pub(crate) struct Queue<T> {
    pub location: Location,
    pub operator: usize,
    pub batches: Mutex<BTreeMap<Time, Vec<T>>>,
}

/// The queues that one stream leads to.
pub(crate) struct Consumers<T> {
    pub queues: Mutex<Vec<Arc<Queue<T>>>>,
    pub log: SharedLog,
}

/// What happens to a record's time as an operator takes it in.
#[derive(Clone, Copy)]
pub(crate) enum ScopeEdge {
    Within(Summary),
    Enter,
    Leave,
}

/// A frontier that the worker keeps up to date.
pub(crate) type SharedFrontier = Arc<Mutex<Arc<Antichain>>>;

/// One input of an operator. As an iterator it yields the waiting batches, earliest time first,
/// each with a capability for its time. Batches that are left wait for the operator's next run.
pub struct Input<T> {
    pub(crate) queue: Arc<Queue<T>>,
    pub(crate) holder: Arc<Holder>,
    pub(crate) edge: ScopeEdge,
    pub(crate) frontier: Option<SharedFrontier>,
}

/// One output of an operator.
pub struct Output<T> {
    pub(crate) consumers: Arc<Consumers<T>>,
    pub(crate) holder: Arc<Holder>,
}

impl<T: Clone> Consumers<T> {
    pub fn push(&self, time: &Time, records: Vec<T>) {
        if records.is_empty() {
            return;
        }
        let queues = self.queues.lock();
        // The last queue gets the original, so a stream with one consumer copies nothing.
        let copies = std::iter::repeat_n(records, queues.len());
        let mut log = self.log.lock();
        for (queue, mut records) in queues.iter().zip(copies) {
            log.count(queue.location, time, records.len() as i64);
            log.runnable[queue.operator] = true;
            let mut batches = queue.batches.lock();
            match batches.get_mut(time) {
                Some(batch) => batch.append(&mut records),
                None => drop(batches.insert(time.clone(), records)),
            }
        }
    }
}

impl<T> Input<T> {
    /// The earliest times that may still arrive here, on any worker.
    ///
    /// # Panics
    /// If the input was made with [`Watch::Nothing`](crate::Watch::Nothing).
    pub fn frontier(&self) -> Arc<Antichain> {
        let Some(frontier) = &self.frontier else {
            panic!("operator `{}` read a frontier that it does not watch", self.holder.name)
        };
        frontier.lock().clone()
    }
}

impl<T> Iterator for Input<T> {
    type Item = (Capability, Vec<T>);

    fn next(&mut self) -> Option<Self::Item> {
        let (time, records) = self.queue.batches.lock().pop_first()?;
        let iterations = time.iterations().iter().copied().map(u64::from).sum();
        let mut log = self.holder.log.lock();
        log.count(self.queue.location, &time, -(records.len() as i64));
        log.total(time.epoch(), Totals { iterations, digest_change: 0 });
        drop(log);
        let time = match self.edge {
            ScopeEdge::Within(summary) => time.advanced(summary),
            ScopeEdge::Enter => time.entered(),
            ScopeEdge::Leave => time.truncated(time.depth() - 1),
        };
        Some((Capability::new(&self.holder, time), records))
    }
}

impl<T: Clone> Output<T> {
    /// Sends `records` at the capability's time.
    ///
    /// # Panics
    /// If the capability belongs to another operator or another worker.
    pub fn send(&mut self, capability: &Capability, records: Vec<T>) {
        capability.assert_held_by(&self.holder);
        self.consumers.push(capability.time(), records);
    }
}
