//! One machine's outgoing connections, as the server's transport drives them.
//!
//! Messages wait in lanes, and leave them as frames, the most urgent lane first. A frame that has
//! left its lane is in the socket or the network, where nothing can overtake it, so each lane has a
//! congestion window that limits its bytes in flight. The transport also grows its windows
//! to cover the round trip. That is left out, since latency takes up no window here.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_cluster::{Lane, NodeId};

const SMALLEST_FRAME_BYTES: u64 = 4 << 10;
const LARGEST_FRAME_BYTES: u64 = 32 << 10;

/// A window's ceiling is halved when a frame takes longer than this, and doubled when one takes
/// under half as long.
const LONGEST_QUEUE: Duration = Duration::from_millis(200);
const FIRST_CEILING: u64 = 16 << 10;

/// The window that a machine's busy connections divide among themselves.
fn shared_window(lane: Lane) -> u64 {
    match lane {
        Lane::Control => u64::MAX,
        Lane::Dataflow | Lane::Payload => 256 << 10,
        Lane::Bulk => 64 << 10,
    }
}

/// A piece of a message. The last piece carries the message itself.
pub struct Frame<Message> {
    lane: Lane,
    sent_at: Duration,
    /// The window that it was sent in.
    window: u64,
    pub bytes: u64,
    pub message: Option<Message>,
}

impl<Message> Frame<Message> {
    /// Whether its sender will find the echo late, if it arrives `now`. Control messages have none.
    pub fn is_echo_late(&self, now: Duration) -> bool {
        self.lane != Lane::Control && now - self.sent_at > LONGEST_QUEUE
    }

    /// Whether its receiver can tell too. That sees only how long half of a window takes to come.
    pub fn is_seen_to_be_late(&self, now: Duration) -> bool {
        self.lane != Lane::Control && now - self.sent_at > 2 * LONGEST_QUEUE
    }
}

/// One lane of one connection.
struct Queue<Message> {
    /// Each with the number of its bytes that are still to be sent.
    messages: VecDeque<(u64, Message)>,
    bytes_in_flight: u64,
    /// The largest that its window may be.
    ceiling: u64,
}

pub struct Connections<Message> {
    /// By peer, and then by lane.
    queues: Vec<[Queue<Message>; 4]>,
}

impl<Message> Connections<Message> {
    pub fn new(machines: usize) -> Self {
        let queue =
            |_| Queue { messages: VecDeque::new(), bytes_in_flight: 0, ceiling: FIRST_CEILING };
        Connections { queues: (0..machines).map(|_| Lane::ALL.map(queue)).collect() }
    }

    pub fn push(&mut self, to: NodeId, lane: Lane, bytes: u64, message: Message) {
        self.queues[to.index()][lane as usize].messages.push_back((bytes, message));
    }

    /// The next frame that may be sent to a peer now, if there is one.
    pub fn next_frame(&mut self, to: NodeId, now: Duration) -> Option<Frame<Message>> {
        Lane::ALL.into_iter().find_map(|lane| self.next_frame_in(to, lane, now))
    }

    fn next_frame_in(&mut self, to: NodeId, lane: Lane, now: Duration) -> Option<Frame<Message>> {
        let left = self.queues[to.index()][lane as usize].messages.front()?.0;
        let is_busy = |queue: &&Queue<_>| !queue.messages.is_empty() || queue.bytes_in_flight > 0;
        let busy = self.queues.iter().map(|lanes| &lanes[lane as usize]).filter(is_busy).count();
        let queue = &mut self.queues[to.index()][lane as usize];
        let ceiling = if lane == Lane::Control { u64::MAX } else { queue.ceiling };
        let window = (shared_window(lane) / busy as u64).min(ceiling).max(2 * SMALLEST_FRAME_BYTES);
        if queue.bytes_in_flight >= window {
            return None;
        }
        let bytes = left.min(window / 2).min(LARGEST_FRAME_BYTES);
        queue.messages[0].0 -= bytes;
        queue.bytes_in_flight += bytes;
        let message = queue.messages.pop_front_if(|(left, _)| *left == 0).map(|it| it.1);
        Some(Frame { lane, sent_at: now, window, bytes, message })
    }

    /// Notes that the peer has read a frame.
    pub fn acknowledge(&mut self, to: NodeId, frame: &Frame<Message>, now: Duration) {
        let queue = &mut self.queues[to.index()][frame.lane as usize];
        let (took, was_full) = (now - frame.sent_at, queue.bytes_in_flight >= frame.window);
        queue.bytes_in_flight -= frame.bytes;
        if took > LONGEST_QUEUE {
            queue.ceiling = queue.ceiling.min(frame.window) / 2;
        } else if was_full && took <= LONGEST_QUEUE / 2 {
            queue.ceiling =
                (2 * queue.ceiling.max(2 * SMALLEST_FRAME_BYTES)).min(shared_window(frame.lane));
        }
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
    fn a_vote_overtakes_all_of_a_fragment_but_one_window() {
        let mut connections = Connections::new(4);
        (0..4).for_each(|to| connections.push(NodeId(to), Lane::Payload, 16 << 20, "fragment"));
        let frames = std::iter::from_fn(|| connections.next_frame(NodeId(0), Duration::ZERO));
        assert_eq!(frames.map(|frame| frame.bytes).sum::<u64>(), FIRST_CEILING);
        connections.push(NodeId(0), Lane::Control, 50, "vote");
        assert_eq!(
            connections.next_frame(NodeId(0), Duration::ZERO).unwrap().message,
            Some("vote")
        );
    }
}
