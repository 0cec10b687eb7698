//! The receiving end of an exchange: frames turn back into typed batches.
//!
//! Many small frames of one time become one batch, so an operator's fixed costs are paid once a
//! step however many workers wrote to it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_progress::{Location, Time};

use super::Consumers;
use crate::Record;
use crate::exchange::{Contents, Malformed};

/// A [`Channel`] of any type.
pub(crate) trait Arrivals: Send {
    /// Decodes one frame. If it is malformed its records are never retired, so its epoch stalls
    /// rather than completing without them.
    fn accept(&mut self, frame: Contents) -> Result<(), Malformed>;

    /// Passes on what was accepted.
    fn deliver(&mut self);
}

pub(crate) struct Channel<T> {
    pub location: Location,
    pub depth: usize,
    pub consumers: Arc<Consumers<T>>,
    pub batches: BTreeMap<Time, Vec<T>>,
}

impl<T: Record> Arrivals for Channel<T> {
    fn accept(&mut self, frame: Contents) -> Result<(), Malformed> {
        let Contents { time, count, mut records, .. } = frame;
        if time.depth() != self.depth {
            return Err(Malformed);
        }
        let batch = self.batches.entry(time).or_default();
        batch.reserve(records.len().min(count as usize));
        for _ in 0..count {
            batch.push(T::deserialize(&mut records).map_err(|_| Malformed)?);
        }
        Ok(())
    }

    fn deliver(&mut self) {
        while let Some((time, batch)) = self.batches.pop_first() {
            self.consumers.log.lock().count(self.location, &time, -(batch.len() as i64));
            self.consumers.push(&time, batch);
        }
    }
}
