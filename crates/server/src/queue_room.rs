//! The bound on the messages that wait for the control thread.
//!
//! Like a lane of the transport, the queue holds so many bytes, and besides those one message of any
//! length. So a long message never has to find the queue empty, and keeps no short one out.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) struct QueueRoom {
    bytes: Arc<Semaphore>,
    extra: Arc<Semaphore>,
}

impl QueueRoom {
    pub(crate) fn new(bytes: usize) -> QueueRoom {
        QueueRoom { bytes: Arc::new(Semaphore::new(bytes)), extra: Arc::new(Semaphore::new(1)) }
    }

    /// Room for a message of this length, which is given back by dropping it.
    pub(crate) fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let within = |bytes| self.bytes.clone().try_acquire_many_owned(bytes).ok();
        let room = u32::try_from(bytes).ok().and_then(within);
        room.or_else(|| self.extra.clone().try_acquire_owned().ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_message_of_any_length_finds_room_among_short_ones() {
        for long in [95, 101, 5 << 30] {
            let queue = QueueRoom::new(100);
            let _before = queue.take(10).unwrap();
            let first = queue.take(long).unwrap();
            let _after = queue.take(90).unwrap();
            assert!(queue.take(long).is_none() && queue.take(1).is_none());
            drop(first);
            assert!(queue.take(long).is_some());
        }
    }
}
