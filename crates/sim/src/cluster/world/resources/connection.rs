//! One machine's outgoing connections, as the server's transport drives them.
//!
//! Messages wait in lanes, and leave them as frames, the most urgent lane first. A frame that has
//! left its lane is in the socket or the network, where nothing can overtake it, so each lane has a
//! congestion window that limits its bytes in flight. These are the smallest windows that the
//! transport uses. It grows them only to cover the round trip, which costs no window here.

use std::collections::VecDeque;

use tidewater_cluster::{Lane, NodeId};

const SMALLEST_FRAME_BYTES: u64 = 4 << 10;
const LARGEST_FRAME_BYTES: u64 = 32 << 10;

/// The window of a lane that is busy on this many of the machine's connections.
fn window(lane: Lane, busy_connections: u64) -> u64 {
    let shared = match lane {
        Lane::Control => return u64::MAX,
        Lane::Dataflow | Lane::Payload => 256 << 10,
        Lane::Bulk => 64 << 10,
    };
    (shared / busy_connections.max(1)).max(2 * SMALLEST_FRAME_BYTES)
}

/// A piece of a message. The last piece carries the message itself.
pub struct Frame<Message> {
    lane: Lane,
    pub bytes: u64,
    pub message: Option<Message>,
}

/// One lane of one connection.
struct Queue<Message> {
    /// Each with the number of its bytes that are still to be sent.
    messages: VecDeque<(u64, Message)>,
    bytes_in_flight: u64,
}

pub struct Connections<Message> {
    /// By peer, and then by lane.
    queues: Vec<[Queue<Message>; 4]>,
}

impl<Message> Connections<Message> {
    pub fn new(machines: usize) -> Self {
        let queue = |_| Queue { messages: VecDeque::new(), bytes_in_flight: 0 };
        Connections { queues: (0..machines).map(|_| Lane::ALL.map(queue)).collect() }
    }

    pub fn push(&mut self, to: NodeId, lane: Lane, bytes: u64, message: Message) {
        self.queues[to.index()][lane as usize].messages.push_back((bytes, message));
    }

    /// The next frame that may be sent to a peer now, if there is one.
    pub fn next_frame(&mut self, to: NodeId) -> Option<Frame<Message>> {
        Lane::ALL.into_iter().find_map(|lane| self.next_frame_in(to, lane))
    }

    fn next_frame_in(&mut self, to: NodeId, lane: Lane) -> Option<Frame<Message>> {
        let left = self.queues[to.index()][lane as usize].messages.front()?.0;
        let is_busy = |queue: &&Queue<_>| !queue.messages.is_empty() || queue.bytes_in_flight > 0;
        let busy = self.queues.iter().map(|lanes| &lanes[lane as usize]).filter(is_busy).count();
        let (window, queue) =
            (window(lane, busy as u64), &mut self.queues[to.index()][lane as usize]);
        if queue.bytes_in_flight >= window {
            return None;
        }
        let bytes = left.min(window / 2).min(LARGEST_FRAME_BYTES);
        queue.messages[0].0 -= bytes;
        queue.bytes_in_flight += bytes;
        let message = queue.messages.pop_front_if(|(left, _)| *left == 0).map(|it| it.1);
        Some(Frame { lane, bytes, message })
    }

    /// Notes that the peer has read a frame.
    pub fn acknowledge(&mut self, to: NodeId, frame: &Frame<Message>) {
        self.queues[to.index()][frame.lane as usize].bytes_in_flight -= frame.bytes;
    }

    /// Drops what is in the lanes to a peer, as when the connection breaks.
    pub fn reset(&mut self, to: NodeId) {
        self.queues[to.index()].iter_mut().for_each(|queue| queue.messages.clear());
    }

    /// The bytes of the node's own messages that wait in the lanes. Records are left out, since
    /// the engine counts them until they are acknowledged.
    pub fn queued_message_bytes(&self) -> u64 {
        let lanes = self.queues.iter().flat_map(|lanes| Lane::ALL.into_iter().zip(lanes));
        let own = lanes.filter(|(lane, _)| *lane != Lane::Dataflow);
        own.flat_map(|(_, queue)| &queue.messages).map(|(bytes, _)| bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_overtakes_all_of_a_fragment_but_this_connections_share_of_the_window() {
        let mut connections = Connections::new(4);
        (0..4).for_each(|to| connections.push(NodeId(to), Lane::Payload, 16 << 20, "fragment"));
        let frames = std::iter::from_fn(|| connections.next_frame(NodeId(0)));
        assert_eq!(frames.map(|frame| frame.bytes).sum::<u64>(), 64 << 10);
        connections.push(NodeId(0), Lane::Control, 50, "vote");
        assert_eq!(connections.next_frame(NodeId(0)).unwrap().message, Some("vote"));
    }
}
