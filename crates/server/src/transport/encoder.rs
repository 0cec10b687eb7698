//! Keeps each lane's messages in order, though large ones are encoded on other threads.
//!
//! A question that overtook what it asks about would have that sent again. So while a message of a lane waits for
//! another thread, all later ones of that lane wait behind it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_cluster::{Lane, NodeId};

type Work = Box<dyn FnOnce() + Send>;
/// A peer, and one of the lanes to it.
type Key = (NodeId, usize);

/// Has an entry for each lane to a peer on which another thread is at work, or is about to be.
#[derive(Clone, Default)]
pub(crate) struct Encoder(Arc<Mutex<HashMap<Key, VecDeque<Work>>>>);

impl Encoder {
    /// Whether a message for that lane would have to wait. Only its one sender can make that true.
    pub(crate) fn is_busy(&self, to: NodeId, lane: Lane) -> bool {
        self.0.lock().contains_key(&(to, lane as usize))
    }

    /// Puts `work` behind the lane's other work. Returns a task for another thread, unless one has that lane already.
    pub(crate) fn add(
        &self,
        (to, lane): (NodeId, Lane),
        work: impl FnOnce() + Send + 'static,
    ) -> Option<impl FnOnce() + Send + 'static> {
        let (key, encoder, mut lanes) = ((to, lane as usize), self.clone(), self.0.lock());
        let is_new = !lanes.contains_key(&key);
        lanes.entry(key).or_default().push_back(Box::new(work));
        is_new.then_some(move || std::iter::from_fn(|| encoder.next(key)).for_each(|work| work()))
    }

    fn next(&self, key: Key) -> Option<Work> {
        let mut lanes = self.0.lock();
        let work = lanes.get_mut(&key)?.pop_front();
        if work.is_none() {
            lanes.remove(&key);
        }
        work
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_lane_is_busy_until_its_work_is_done_in_order_and_holds_up_no_other() {
        let (encoder, (done, order)) = (Encoder::default(), mpsc::channel());
        let lane = (NodeId(1), Lane::Payload);
        let add = |number: u32| {
            let (done, same) = (done.clone(), encoder.clone());
            encoder.add(lane, move || done.send((number, same.is_busy(lane.0, lane.1))).unwrap())
        };
        let task = add(1).expect("no thread has the lane");
        assert!(add(2).is_none());
        assert!(!encoder.is_busy(lane.0, Lane::Control) && !encoder.is_busy(NodeId(2), lane.1));
        task();
        assert_eq!(Vec::from_iter(order.try_iter()), [(1, true), (2, true)]);
        assert!(!encoder.is_busy(lane.0, lane.1));
    }
}
