//! Messages as frames, so that a small urgent message can pass a large one on the same connection.
//!
//! ```text
//! | lane: u8 | length: u16 | remaining: u32 | body's checksum: u32 | header's checksum: u32 | body |
//! ```
//!
//! `remaining` counts what is left of the lane's current message, and the body is the first `length`
//! bytes of that. It stays at its greatest value while more is left, so a message may have any
//! length. Within a lane, messages keep their order.
//!
//! TCP's own checksum misses one fault in 65,536, and a damaged record would become a wrong answer.
//! The header is checked apart, or a damaged length would leave us waiting for a body for ever.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use bytes::buf::Chain;
use bytes::{Buf, Bytes};

use super::window::{Senders, Window};
use crate::timings::SHORTEST_TRACED_WAIT;
use tidewater_cluster::Lane;

/// The longest that one message can hold up a more urgent one: 0.16 ms at 200 MB/s.
const FRAME_BYTES: usize = 32 << 10;
/// A lane queues this much, and besides that one message of any length. Senders keep to far less, by
/// windows of their own.
pub(super) const MAX_LANE_BYTES: usize = 256 << 20;
/// The most that is set aside for a message on its header's word. The rest follows its bytes.
const TRUSTED_BYTES: usize = 1 << 20;
const MOST_REMAINING: usize = u32::MAX as usize;
const HEADER_BYTES: usize = 15;
/// In place of a lane, marks a frame that only shows the connection to be alive.
const PING: u8 = 0xFF;
/// Added to a lane, these mark the end of its [`Window`]'s stretch, and the answer to that.
const MARK: u8 = 0x40;
const ECHO: u8 = 0x80;
/// A mark whose echo may wait for another frame.
const LAZY_MARK: u8 = MARK | ECHO;

/// Messages waiting to be sent on one connection.
pub(super) struct Framer {
    lanes: [Queue; Lane::ALL.len()],
    ping: bool,
    /// The marks that have yet to be echoed, with when each came, and whether the peer waits for any.
    unechoed: Vec<(Lane, Instant)>,
    must_echo: bool,
    /// For how long some lane has had a message and a full window, and since when one has now.
    held_back: (Duration, Option<Instant>),
    /// The messages that the last `fill` finished after a wait: their lanes, serials and waits.
    pub(super) delayed: Vec<(Lane, u64, Duration)>,
}

struct Queue {
    messages: VecDeque<Queued>,
    /// What is left of the messages, apart from the extra one.
    bytes: usize,
    has_extra: bool,
    /// How many messages it has taken.
    serial: u64,
    window: Window,
}

struct Queued {
    message: Chain<Bytes, Bytes>,
    /// Whether it is the one that did not fit.
    is_extra: bool,
    at: Instant,
}

/// A frame that is about a lane, and not in it.
pub(super) enum Signal {
    Mark { lane: Lane, is_lazy: bool },
    Echo { lane: Lane, held: Duration },
}

impl Default for Framer {
    fn default() -> Framer {
        let queue = |lane| Queue {
            messages: VecDeque::new(),
            bytes: 0,
            has_extra: false,
            serial: 0,
            window: Window::of(lane),
        };
        Framer {
            lanes: Lane::ALL.map(queue),
            ping: false,
            unechoed: Vec::new(),
            must_echo: false,
            held_back: Default::default(),
            delayed: Vec::new(),
        }
    }
}

impl Framer {
    /// Returns false, dropping the message, if it does not fit and the lane has its extra one.
    pub(super) fn push(&mut self, lane: Lane, [head, tail]: [Bytes; 2], senders: &Senders) -> bool {
        let (queue, message) = (&mut self.lanes[lane as usize], head.chain(tail));
        let is_extra = queue.bytes + message.remaining() > MAX_LANE_BYTES;
        if !is_extra {
            queue.bytes += message.remaining();
        } else if std::mem::replace(&mut queue.has_extra, true) {
            return false;
        }
        queue.window.join(senders);
        queue.messages.push_back(Queued { message, is_extra, at: Instant::now() });
        queue.serial += 1;
        true
    }

    /// The number of the lane's latest message, from 1. The receiver can count to the same.
    pub(super) fn serial(&self, lane: Lane) -> u64 {
        self.lanes[lane as usize].serial
    }

    pub(super) fn ping(&mut self) {
        self.ping = true;
    }

    /// Acts on what has come the other way. Returns whether it was an echo that shows a long queue.
    pub(super) fn handle(&mut self, signal: Signal) -> bool {
        match signal {
            Signal::Mark { lane, is_lazy } => {
                // Two marks fill a window, so a faulty peer cannot make them pile up.
                self.must_echo |= !is_lazy || self.unechoed.iter().any(|it| it.0 == lane);
                self.unechoed.push((lane, Instant::now()));
            }
            Signal::Echo { lane, held } => {
                let Queue { window, messages, .. } = &mut self.lanes[lane as usize];
                return window.echoed(Instant::now(), held, !messages.is_empty());
            }
        }
        false
    }

    /// Whether there is nothing that may be sent now.
    pub(super) fn is_idle(&self) -> bool {
        let is_idle = |queue: &Queue| queue.messages.is_empty() || !queue.window.is_open();
        !self.ping && !self.must_echo && self.lanes.iter().all(is_idle)
    }

    /// Appends the most urgent frames to `out`, until it holds `enough` or no more may be sent.
    pub(super) fn fill(&mut self, out: &mut Vec<u8>, enough: usize) {
        self.delayed.clear();
        if !self.is_idle() {
            self.must_echo = false;
            for (lane, at) in self.unechoed.drain(..) {
                write_frame(
                    out,
                    ECHO + lane as u8,
                    &(at.elapsed().as_micros() as u64).to_le_bytes(),
                );
            }
        }
        if std::mem::take(&mut self.ping) {
            write_frame(out, PING, &[]);
        }
        for (lane, queue) in (0u8..).zip(&mut self.lanes) {
            while out.len() < enough
                && queue.window.is_open()
                && let Some(Queued { message, is_extra, at }) = queue.messages.front_mut()
            {
                let body = message.chunk();
                let len = body.len().min(queue.window.frame_bytes()).min(FRAME_BYTES);
                write_part(out, lane, &body[..len], message.remaining());
                message.advance(len);
                queue.bytes -= if *is_extra { 0 } else { len };
                if queue.window.count(len, Instant::now) {
                    let is_awaited = queue.has_extra || queue.window.needs_echo(queue.bytes);
                    write_frame(out, if is_awaited { MARK } else { LAZY_MARK } + lane, &[]);
                }
                if !message.has_remaining() {
                    queue.has_extra &= !*is_extra;
                    let waited = at.elapsed();
                    queue.messages.pop_front();
                    if waited >= SHORTEST_TRACED_WAIT {
                        let serial = queue.serial - queue.messages.len() as u64;
                        self.delayed.push((Lane::ALL[usize::from(lane)], serial, waited));
                    }
                }
            }
            if queue.messages.is_empty() {
                queue.window.leave();
            }
        }
        if self.lanes.iter().any(|queue| !queue.messages.is_empty() && !queue.window.is_open()) {
            self.held_back.1.get_or_insert_with(Instant::now);
        } else {
            self.held_back = (self.time_held_back(), None);
        }
    }

    pub(super) fn time_held_back(&self) -> Duration {
        self.held_back.0 + self.held_back.1.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

/// A frame that only shows the connection to be alive, for one that has no [`Framer`] yet.
pub(super) fn ping_frame() -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, PING, &[]);
    frame
}

/// Appends a frame that stands alone.
fn write_frame(out: &mut Vec<u8>, lane: u8, body: &[u8]) {
    write_part(out, lane, body, body.len());
}

/// Appends a frame with the first of the bytes `remaining` of a message.
fn write_part(out: &mut Vec<u8>, lane: u8, body: &[u8], remaining: usize) {
    let start = out.len();
    out.push(lane);
    out.extend((body.len() as u16).to_le_bytes());
    out.extend((remaining.min(MOST_REMAINING) as u32).to_le_bytes());
    out.extend(crc32fast::hash(body).to_le_bytes());
    out.extend(crc32fast::hash(&out[start..]).to_le_bytes());
    out.extend_from_slice(body);
}

/// Puts the frames of one connection back together.
#[derive(Default)]
pub(super) struct Deframer {
    lanes: [Partial; Lane::ALL.len()],
    /// For this end's [`Framer`].
    pub(super) signals: Vec<Signal>,
}

#[derive(Default)]
struct Partial {
    bytes: Vec<u8>,
    remaining: usize,
    /// Whether more than that may remain.
    may_have_more: bool,
}

impl Deframer {
    /// What has come of the message that is now arriving in a lane, if one is.
    pub(super) fn unfinished(&self, lane: Lane) -> Option<&[u8]> {
        Some(&self.lanes[lane as usize].bytes[..]).filter(|bytes| !bytes.is_empty())
    }

    /// Takes the whole frames at the start of `input`, and returns how many bytes they were.
    pub(super) fn read(
        &mut self,
        input: &[u8],
        mut deliver: impl FnMut(Lane, Bytes) -> io::Result<()>,
    ) -> io::Result<usize> {
        let mut rest = input;
        while let Some((header, after)) = rest.split_first_chunk::<HEADER_BYTES>() {
            let (lane, len, remaining, body_sum, header_sum): (u8, u16, u32, u32, u32) =
                borsh::from_slice(header)?;
            verify(&header[..HEADER_BYTES - 4], header_sum)?;
            let remaining = remaining as usize;
            let Some((body, after)) = after.split_at_checked(len.into()) else {
                break;
            };
            verify(body, body_sum)?;
            rest = after;
            if lane == PING {
                continue;
            }
            let (kind, index) = (lane & (MARK | ECHO), usize::from(lane & !(MARK | ECHO)));
            let lane = *Lane::ALL.get(index).ok_or_else(|| bad("an unknown lane"))?;
            if kind == ECHO {
                let held = Duration::from_micros(borsh::from_slice(body)?);
                self.signals.push(Signal::Echo { lane, held });
            } else if kind != 0 {
                self.signals.push(Signal::Mark { lane, is_lazy: kind == LAZY_MARK });
            } else if let Some(message) = self.lanes[index].add(remaining, body)? {
                deliver(lane, message)?;
            }
        }
        Ok(input.len() - rest.len())
    }
}

impl Partial {
    fn add(&mut self, remaining: usize, frame: &[u8]) -> io::Result<Option<Bytes>> {
        let follows = self.remaining == 0
            || self.remaining == remaining
            || (self.may_have_more && self.remaining < remaining);
        if !follows || frame.len() > remaining {
            return Err(bad("a length that does not continue its message"));
        }
        if self.bytes.capacity() - self.bytes.len() < frame.len() {
            self.bytes.reserve_exact(remaining.min(self.bytes.len().max(TRUSTED_BYTES)));
        }
        self.bytes.extend_from_slice(frame);
        self.may_have_more = remaining == MOST_REMAINING;
        self.remaining = remaining - frame.len();
        Ok((self.remaining == 0).then(|| std::mem::take(&mut self.bytes).into()))
    }
}

fn verify(bytes: &[u8], checksum: u32) -> io::Result<()> {
    if crc32fast::hash(bytes) == checksum { Ok(()) } else { Err(bad("a wrong checksum")) }
}

fn bad(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("a frame has {what}"))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn push(framer: &mut Framer, lane: Lane, mut message: Bytes) -> bool {
        let head = message.split_to(message.len() % 100);
        framer.push(lane, [head, message], &Senders::default())
    }

    /// Feeds `wire` to a deframer `step` bytes at a time.
    fn deframe(wire: &[u8], step: usize) -> io::Result<Vec<(Lane, Bytes)>> {
        let (mut deframer, mut buffer, mut messages) = (Deframer::default(), vec![], vec![]);
        for piece in wire.chunks(step) {
            buffer.extend_from_slice(piece);
            let used = deframer.read(&buffer, |lane, message| {
                messages.push((lane, message));
                Ok(())
            })?;
            buffer.drain(..used);
        }
        Ok(messages)
    }

    #[test]
    fn an_urgent_message_passes_a_bulk_one_that_is_half_sent() {
        let (mut framer, mut wire) = (Framer::default(), Vec::new());
        push(&mut framer, Lane::Bulk, vec![7; 1 << 20].into());
        framer.fill(&mut wire, 1);
        push(&mut framer, Lane::Control, "vote".into());
        let one_frame_more = wire.len() + 1;
        framer.fill(&mut wire, one_frame_more);
        assert_eq!(deframe(&wire, 999).unwrap(), [(Lane::Control, "vote".into())]);
    }

    #[test]
    fn bulk_waits_for_echoes_and_control_never_does() {
        let (mut framer, mut wire) = (Framer::default(), Vec::new());
        push(&mut framer, Lane::Bulk, vec![7; 1 << 20].into());
        push(&mut framer, Lane::Control, vec![7; 9 << 20].into());
        framer.fill(&mut wire, usize::MAX);
        assert!(framer.is_idle() && deframe(&wire, 999).unwrap().len() == 1);
        framer.handle(Signal::Echo { lane: Lane::Bulk, held: Duration::ZERO });
        assert!(!framer.is_idle());
    }

    /// Moves all that `from` may send, and returns whether that took a packet.
    fn transmit(from: &mut Framer, to: &mut (Framer, Deframer)) -> bool {
        let mut wire = Vec::new();
        from.fill(&mut wire, usize::MAX);
        to.1.read(&wire, |_, _| Ok(())).unwrap();
        to.1.signals.drain(..).for_each(|signal| _ = to.0.handle(signal));
        !wire.is_empty()
    }

    #[test]
    fn an_echo_takes_a_packet_of_its_own_only_if_the_sender_would_wait_for_it() {
        let [mut one, mut other] = <[(Framer, Deframer); 2]>::default();
        for _ in 0..100 {
            push(&mut one.0, Lane::Dataflow, vec![7; 4000].into());
            assert!(transmit(&mut one.0, &mut other) && !transmit(&mut other.0, &mut one));
            std::mem::swap(&mut one, &mut other);
        }
        for bytes in [4000; 100].into_iter().chain([1 << 20]) {
            push(&mut one.0, Lane::Dataflow, vec![7; bytes].into());
            while transmit(&mut one.0, &mut other) && transmit(&mut other.0, &mut one) {}
            assert!(one.0.lanes.iter().all(|it| it.messages.is_empty() && it.window.is_open()));
        }
    }

    #[test]
    fn a_full_lane_drops_messages_and_spares_the_others() {
        let (mut framer, message) = (Framer::default(), Bytes::from(vec![0; 1 << 20]));
        let taken = (0..999).filter(|_| push(&mut framer, Lane::Bulk, message.clone())).count();
        assert_eq!((taken - 1) << 20, MAX_LANE_BYTES, "all but the extra one fit");
        assert!(push(&mut framer, Lane::Control, message));
    }

    #[test]
    fn a_message_longer_than_its_lane_is_queued_once_at_a_time_and_keeps_no_other_out() {
        let (mut framer, long) = (Framer::default(), Bytes::from(vec![0; MAX_LANE_BYTES + 1]));
        let mut wire = Vec::new();
        assert!(push(&mut framer, Lane::Control, "before".into()));
        assert!(push(&mut framer, Lane::Control, long.clone()));
        while framer.lanes[Lane::Control as usize].messages.iter().any(|it| it.is_extra) {
            assert!(!push(&mut framer, Lane::Control, long.clone()));
            assert!(push(&mut framer, Lane::Control, "a probe".into()));
            wire.clear();
            framer.fill(&mut wire, 1 << 20);
        }
        framer.fill(&mut wire, usize::MAX);
        assert_eq!(framer.lanes[Lane::Control as usize].bytes, 0);
        assert!(push(&mut framer, Lane::Control, long));
    }

    #[test]
    fn memory_is_set_aside_for_bytes_that_have_come_and_not_for_a_length() {
        let (mut deframer, frame) = (Deframer::default(), [0; FRAME_BYTES]);
        for sent in (0..5 << 20).step_by(FRAME_BYTES) {
            let mut wire = Vec::new();
            write_part(&mut wire, 0, &frame, MAX_LANE_BYTES - sent);
            deframer.read(&wire, |_, _| panic!("it is unfinished")).unwrap();
            assert!(deframer.lanes[0].bytes.capacity() <= TRUSTED_BYTES.max(2 * sent));
        }
    }

    #[test]
    fn a_message_may_be_longer_than_its_header_can_say() {
        let (mut deframer, mut wire) = (Deframer::default(), Vec::new());
        let left = (MOST_REMAINING - 25..MOST_REMAINING + 25).rev().step_by(10);
        left.for_each(|left| write_part(&mut wire, 0, &[7; 10], left));
        deframer.read(&wire, |_, _| panic!("it is unfinished")).unwrap();
        let Partial { bytes, remaining, may_have_more } = &deframer.lanes[0];
        assert_eq!((bytes.len(), *remaining, *may_have_more), (50, MOST_REMAINING - 26, false));
    }

    proptest! {
        #[test]
        fn each_lane_delivers_its_messages_whole_and_in_order(
            plan in vec((0..4usize, prop_oneof![0..99usize, Just(FRAME_BYTES), 0..99_999usize], any::<bool>()), 0..12),
            step in 1..70_000usize,
        ) {
            let (mut framer, mut wire, mut sent) = (Framer::default(), vec![], vec![]);
            for (lane, len, send_some) in plan {
                let message: Bytes = (0..len).map(|at| (at % 251 + sent.len()) as u8).collect();
                push(&mut framer, Lane::ALL[lane], message.clone());
                sent.push((Lane::ALL[lane], message));
                if send_some {
                    let enough = wire.len() + 1;
                    framer.ping();
                    framer.fill(&mut wire, enough + HEADER_BYTES);
                }
            }
            while framer.lanes.iter().any(|queue| !queue.messages.is_empty()) || !framer.is_idle() {
                Lane::ALL.into_iter().for_each(|lane| _ = framer.handle(Signal::Echo { lane, held: Duration::ZERO }));
                framer.fill(&mut wire, usize::MAX);
            }
            let mut received = deframe(&wire, step).unwrap();
            sent.sort_by_key(|(lane, _)| *lane as u8);
            received.sort_by_key(|(lane, _)| *lane as u8);
            prop_assert!(sent == received);
        }

        #[test]
        fn damage_is_noticed_at_once_and_never_delivered(
            messages in vec(vec(any::<u8>(), 0..30), 1..9),
            at: usize,
            flip in 1..=255u8,
        ) {
            let mut wire = Vec::new();
            messages.iter().for_each(|message| write_frame(&mut wire, 0, message));
            let at = at % wire.len();
            wire[at] ^= flip;
            let mut received = Vec::new();
            let outcome = Deframer::default().read(&wire, |_, message| {
                received.push(message.to_vec());
                Ok(())
            });
            prop_assert!(outcome.is_err());
            prop_assert!(received.len() < messages.len() && messages.starts_with(&received));
        }

        #[test]
        fn no_frames_make_the_deframer_panic(frames in vec((0..6u8, 0..3 * FRAME_BYTES), 0..9)) {
            let mut wire = Vec::new();
            frames.iter().for_each(|&(lane, len)| write_part(&mut wire, lane, &vec![0; len % (FRAME_BYTES + 1)], len / 2));
            let _ = deframe(&wire, 9999);
        }
    }
}
