//! Everything that can be scheduled to happen.

use bytes::Bytes;
use tidewater_dataflow::Totals;
use tidewater_progress::{Body, Rank};

/// A packet, with its sender and its receiver.
#[derive(Clone)]
pub struct Envelope {
    pub from: Rank,
    pub to: Rank,
    pub packet: Bytes,
}

pub enum Event {
    /// Something that a machine does, and so cannot do while it is paused.
    On(Rank, Action),
    /// A packet comes off the network.
    Arrive(Envelope),
    /// The injector lets go of something that it had held back at a rank.
    Release(Rank, Body<Totals>),
    /// The injector looks for lost packets at a rank.
    Repair(Rank),
}

pub enum Action {
    /// Follows the next command of the script.
    Command,
    /// A thread looks for a worker to run.
    Work,
    /// Flushes, having been woken.
    Flush,
    /// Flushes, if this is still the time that the engine asked for.
    Alarm,
    Receive(Rank, Bytes),
}

pub(crate) type EventQueue = crate::event_queue::EventQueue<Event>;

impl EventQueue {
    /// Gives a packet to its receiver's engine, with no network in between.
    pub fn hand_over(&mut self, Envelope { from, to, packet }: Envelope) {
        self.at(self.now(), Event::On(to, Action::Receive(from, packet)));
    }
}
