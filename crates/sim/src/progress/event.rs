//! Everything that can be scheduled to happen.

use bytes::Bytes;
use tidewater_dataflow::Totals;
use tidewater_progress::{Body, Rank};

/// A packet, with its sender and its receiver.
#[derive(Clone)]
pub struct Letter {
    pub from: Rank,
    pub to: Rank,
    pub packet: Bytes,
}

pub enum Event {
    /// Something that a machine does, and so cannot do while it is paused.
    On(Rank, Act),
    /// A packet comes off the network.
    Arrive(Letter),
    /// The saboteur lets go of something that it had held back at a rank.
    Release(Rank, Body<Totals>),
    /// The saboteur looks for lost packets at a rank.
    Repair(Rank),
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
    Receive(Rank, Bytes),
}

pub(crate) type EventQueue = crate::event_queue::EventQueue<Event>;

impl EventQueue {
    /// Gives a packet to its receiver's engine, with no network in between.
    pub fn hand_over(&mut self, Letter { from, to, packet }: Letter) {
        self.at(self.now(), Event::On(to, Act::Receive(from, packet)));
    }
}
