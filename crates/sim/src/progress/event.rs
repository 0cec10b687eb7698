//! Simulated time: what is going to happen, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_progress::{Body, Seat};

/// A packet, with its sender and its receiver.
#[derive(Clone)]
pub struct Letter {
    pub from: Seat,
    pub to: Seat,
    pub packet: Bytes,
}

pub enum Event {
    /// Something that a machine does, and so cannot do while it is paused.
    On(Seat, Act),
    /// A packet comes off the network.
    Arrive(Letter),
    /// The saboteur lets go of something that it had held back at a seat.
    Release(Seat, Body),
    /// The saboteur looks for lost packets at a seat.
    Repair(Seat),
}

pub enum Act {
    /// Follows the next cue of the script.
    Cue,
    /// A thread looks for a worker to run.
    Work,
    /// Flushes, having been woken.
    Flush,
    /// Flushes, if this is still the time that the engine asked for.
    Alarm,
    Receive(Seat, Bytes),
}

/// Events in order of time. Those of equal time happen in the order in which they were added.
#[derive(Default)]
pub struct Agenda {
    now: Duration,
    added: u64,
    events: BTreeMap<(Duration, u64), Event>,
}

impl Agenda {
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn at(&mut self, time: Duration, event: Event) {
        self.added += 1;
        self.events.insert((time.max(self.now), self.added), event);
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// Gives a packet to its receiver's engine, with no network in between.
    pub fn hand_over(&mut self, Letter { from, to, packet }: Letter) {
        self.at(self.now, Event::On(to, Act::Receive(from, packet)));
    }

    /// Moves the clock on to the next event.
    pub fn pop(&mut self) -> Option<Event> {
        let ((time, _), event) = self.events.pop_first()?;
        self.now = time;
        Some(event)
    }
}
