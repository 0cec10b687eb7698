//! One direction of a connection, as the server's transport drives it.
//!
//! Messages wait in lanes, and leave them as frames, the most urgent lane first. A frame that has
//! left its lane is in the socket or the network, where nothing can overtake it.

use std::collections::VecDeque;

const FRAME_BYTES: u64 = 32 << 10;

/// The kinds of traffic, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Control,
    Dataflow,
    Payload,
    Bulk,
}

impl Lane {
    pub const ALL: [Lane; 4] = [Lane::Control, Lane::Dataflow, Lane::Payload, Lane::Bulk];

    /// The lane sends no frame while the connection has this many bytes in flight.
    fn window(self) -> u64 {
        match self {
            Lane::Control => u64::MAX,
            // What the transport gathers for one write, and what the kernel holds unsent.
            Lane::Dataflow | Lane::Payload => (96 + 128) << 10,
            // Its throttle's smallest window.
            Lane::Bulk => 64 << 10,
        }
    }
}

/// A piece of a message. The last piece carries the message itself.
pub struct Frame<Message> {
    pub bytes: u64,
    pub message: Option<Message>,
}

pub struct Connection<Message> {
    /// Each message with the number of its bytes that are still to be sent.
    lanes: [VecDeque<(u64, Message)>; 4],
    queued_bytes: [u64; 4],
    bytes_in_flight: u64,
}

impl<Message> Connection<Message> {
    pub fn new() -> Self {
        Connection { lanes: Default::default(), queued_bytes: [0; 4], bytes_in_flight: 0 }
    }

    pub fn push(&mut self, lane: Lane, bytes: u64, message: Message) {
        self.queued_bytes[lane as usize] += bytes;
        self.lanes[lane as usize].push_back((bytes, message));
    }

    /// The next frame that may be sent now, if there is one.
    pub fn next_frame(&mut self) -> Option<Frame<Message>> {
        let is_ready = |&lane: &Lane| {
            !self.lanes[lane as usize].is_empty() && self.bytes_in_flight < lane.window()
        };
        let index = Lane::ALL.into_iter().find(is_ready)? as usize;
        let lane = &mut self.lanes[index];
        let bytes = lane[0].0.min(FRAME_BYTES);
        lane[0].0 -= bytes;
        self.queued_bytes[index] -= bytes;
        self.bytes_in_flight += bytes;
        let message = lane.pop_front_if(|(left, _)| *left == 0).map(|(_, message)| message);
        Some(Frame { bytes, message })
    }

    /// Notes that the peer has read a frame of this size.
    pub fn acknowledge(&mut self, bytes: u64) {
        self.bytes_in_flight -= bytes;
    }

    /// Drops what is in the lanes, as when the connection breaks.
    pub fn reset(&mut self) {
        (self.lanes, self.queued_bytes) = Default::default();
    }

    /// The bytes of the node's own messages that wait in the lanes. Records are left out, since
    /// the engine counts them until they are acknowledged.
    pub fn queued_message_bytes(&self) -> u64 {
        self.queued_bytes.iter().sum::<u64>() - self.queued_bytes[Lane::Dataflow as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_overtakes_a_fragment_except_for_what_is_in_flight() {
        let mut connection = Connection::new();
        connection.push(Lane::Payload, 16 << 20, "fragment");
        let in_flight: u64 =
            std::iter::from_fn(|| connection.next_frame()).map(|it| it.bytes).sum();
        assert_eq!(in_flight, Lane::Payload.window());
        connection.push(Lane::Control, 50, "vote");
        assert_eq!(connection.next_frame().unwrap().message, Some("vote"));
    }
}
