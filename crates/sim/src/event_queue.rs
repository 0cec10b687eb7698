//! Simulated time: events in the order that they happen, and ties in the order that they were set.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub(crate) struct EventQueue<Event> {
    now: Duration,
    /// Nanoseconds, serial number and slot. Events are large, so the heap does not move them.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free: Vec<usize>,
    serial: u64,
}

impl<Event> EventQueue<Event> {
    pub fn new() -> Self {
        let (now, order, slots, free, serial) = Default::default();
        EventQueue { now, order, slots, free, serial }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    pub fn at(&mut self, time: Duration, event: Event) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.serial += 1;
        self.order.push(Reverse((time.max(self.now).as_nanos() as u64, self.serial, slot)));
    }

    /// Moves time on to the next event, unless that comes after `limit`: then only to `limit`.
    pub fn next_until(&mut self, limit: Duration) -> Option<Event> {
        let next =
            self.order.peek().map(|&Reverse((at, _, slot))| (Duration::from_nanos(at), slot));
        let Some((time, slot)) = next.filter(|&(time, _)| time <= limit) else {
            self.now = limit;
            return None;
        };
        self.order.pop();
        self.now = time;
        self.free.push(slot);
        self.slots[slot].take()
    }

    /// Moves time on to the next event, if there is one.
    pub fn pop(&mut self) -> Option<Event> {
        if self.order.is_empty() { None } else { self.next_until(Duration::MAX) }
    }

    /// How many events there have been.
    pub fn count(&self) -> u64 {
        self.serial
    }
}
