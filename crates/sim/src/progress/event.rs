//! The things that can be on the agenda of a run.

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

pub(crate) type Agenda = crate::agenda::Agenda<Event>;

impl Agenda {
    /// Gives a packet to its receiver's engine, with no network in between.
    pub fn hand_over(&mut self, Letter { from, to, packet }: Letter) {
        self.at(self.now(), Event::On(to, Act::Receive(from, packet)));
    }
}
