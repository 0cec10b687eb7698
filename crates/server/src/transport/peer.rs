//! The way to one peer.
//!
//! A sender writes to the socket from its own thread, so a message usually leaves with no hand-off.
//! Only what the socket will not take at once is left to the connection's task.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_trace::{Event, Kind, Recorder};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::frame::{Deframer, Framer, Signal};
use super::silence::Silence;
use super::window::Senders;
use crate::os::PacketCounter;
use crate::timings::{LONGEST_QUEUE, PEER_SILENCE, REPORT_ARRIVING_EVERY};
use tidewater_cluster::Lane;

/// Frames are gathered into writes of about this size. Once gathered they cannot be overtaken.
const WRITE_BYTES: usize = 96 << 10;
const READ_BYTES: usize = 192 << 10;
/// The most that one connection takes from a node that has been removed. That needs only to be told
/// so, and its key must not fill this node's memory, with one long message or with unread replies.
const BYTES_AFTER_REMOVAL: usize = 1 << 20;

/// The way to one peer, through whichever connection is up.
#[derive(Default)]
pub(super) struct Peer {
    state: Mutex<State>,
    /// Raised when there is something to send and no connection.
    pub(super) wanted: Notify,
    /// Set by every message in either direction.
    used: AtomicBool,
    pub(super) has_left: AtomicBool,
    /// The peer's id, and the trace that is told of messages to it that were written late.
    pub(super) traced_as: Option<(u64, Recorder)>,
}

enum State {
    /// Messages wait, because a connection may be a moment away.
    Connecting(Framer),
    /// The last attempt to connect failed, so messages are dropped.
    Down,
    Up(SendHalf),
}

impl Default for State {
    fn default() -> State {
        State::Connecting(Framer::default())
    }
}

impl State {
    fn half(&mut self) -> Option<&mut SendHalf> {
        if let State::Up(half) = self { Some(half) } else { None }
    }
}

struct SendHalf {
    writer: Box<dyn AsyncWrite + Send + Unpin>,
    /// For the socket that `writer` keeps open.
    packets: PacketCounter,
    /// Wakes the connection's task.
    waker: Waker,
    framer: Framer,
    gathered: Vec<u8>,
    written: usize,
    /// Whether the connection's task will write, so that senders need not try.
    delegated: bool,
    wrote_at: Instant,
    failure: Option<io::Error>,
}

impl Peer {
    /// Returns the message's serial, or drops it if the peer is down or the lane is full.
    pub(super) fn queue(&self, lane: Lane, message: [Bytes; 2], senders: &Senders) -> Option<u64> {
        self.used.store(true, Relaxed);
        let push = |it: &mut Framer| it.push(lane, message, senders).then(|| it.serial(lane));
        let queued = match &mut *self.state.lock() {
            State::Up(half) => return push(&mut half.framer),
            State::Connecting(framer) => push(framer),
            State::Down => None,
        };
        self.wanted.notify_one();
        queued
    }

    /// Makes one write that never blocks, and leaves the rest to the connection's task.
    pub(super) fn flush(&self) {
        let mut state = self.state.lock();
        let Some(half) = state.half().filter(|half| !half.delegated) else { return };
        let waker = half.waker.clone();
        match half.poll_write(&mut Context::from_waker(&waker), self) {
            Poll::Ready(Ok(true)) => return,
            Poll::Ready(Ok(false)) => waker.wake(),
            Poll::Ready(Err(error)) => {
                half.failure = Some(error);
                waker.wake();
            }
            Poll::Pending => {}
        }
        half.delegated = true;
    }

    /// For how long the present connection, if there is one, has waited for its windows.
    pub(super) fn time_held_back(&self) -> Option<Duration> {
        self.state.lock().half().map(|half| half.framer.time_held_back())
    }

    /// The packets that the present connection has sent since the last call, and how many it lost.
    pub(super) fn take_packets(&self) -> (u64, u64) {
        self.state.lock().half().map_or((0, 0), |half| half.packets.take())
    }

    pub(super) fn is_up(&self) -> bool {
        self.state.lock().half().is_some()
    }

    /// Starts to take messages for `writer`. Call it from the task that will [`Peer::serve`].
    pub(super) async fn open(
        &self,
        writer: Box<dyn AsyncWrite + Send + Unpin>,
        packets: PacketCounter,
    ) {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let mut state = self.state.lock();
        let framer = match &mut *state {
            State::Connecting(framer) => std::mem::take(framer),
            State::Down | State::Up(_) => Framer::default(),
        };
        *state = State::Up(SendHalf {
            writer,
            packets,
            waker,
            framer,
            gathered: Vec::new(),
            written: 0,
            delegated: true,
            wrote_at: Instant::now(),
            failure: None,
        });
    }

    /// Drops the connection, and whatever was queued for it.
    pub(super) fn close(&self) {
        *self.state.lock() = State::default();
    }

    /// Makes messages wait for a connection that is about to open.
    pub(super) fn reopen(&self) {
        let mut state = self.state.lock();
        if !matches!(*state, State::Connecting(_)) {
            *state = State::default();
        }
    }

    pub(super) fn drop_waiting(&self) {
        if let State::Connecting(framer) = &mut *self.state.lock() {
            *framer = Framer::default();
        }
    }

    /// Drops what was waiting for a connection, and takes no more until there is one.
    pub(super) fn give_up(&self) {
        *self.state.lock() = State::Down;
    }

    /// Returns once a whole `period` has passed with no message in either direction.
    pub(super) async fn idle_for(&self, period: Duration) {
        self.used.store(true, Relaxed);
        while self.used.swap(false, Relaxed) {
            sleep(period).await;
        }
    }

    /// Moves bytes both ways until the connection breaks, and says why it did. Now and then,
    /// `arriving` is shown what has come of an unfinished bulk message, and `backed_up` is told if an
    /// echo is late, or if a stretch is taking long to arrive.
    pub(super) async fn serve(
        &self,
        reader: impl AsyncRead + Unpin,
        ping_every: Duration,
        silence: &Silence,
        mut deliver: impl FnMut(Lane, Bytes) -> io::Result<()>,
        arriving: impl Fn(&[u8]),
        backed_up: impl Fn(),
    ) -> io::Error {
        let deliver = |lane, message| {
            self.used.store(true, Relaxed);
            deliver(lane, message)
        };
        tokio::select! {
            biased;
            error = poll_fn(|context| self.poll_backlog(context)) => error,
            Err(error) = receive(reader, silence, deliver, arriving, backed_up, self) => error,
            never = self.ping(ping_every) => match never {},
        }
    }

    fn trace_delays(&self, framer: &Framer) {
        let Some((peer, recorder)) = &self.traced_as else { return };
        for &(lane, serial, waited) in &framer.delayed {
            let (peer, lane, waited) = (*peer, lane as u64, waited.as_micros() as u64);
            recorder.add(Event { peer, lane, serial, waited, ..recorder.begin(Kind::Written, "") });
        }
    }

    /// Returns whether any was a late echo.
    fn handle(&self, signals: Vec<Signal>) -> bool {
        let mut is_late = false;
        if let Some(half) = self.state.lock().half() {
            signals.into_iter().for_each(|signal| is_late |= half.framer.handle(signal));
        }
        self.flush();
        is_late
    }

    /// Makes one write if senders have left any. Ready only when the connection has failed.
    fn poll_backlog(&self, context: &mut Context<'_>) -> Poll<io::Error> {
        let mut state = self.state.lock();
        let half = state.half().expect("a connection is opened before it is served");
        if let Some(error) = half.failure.take() {
            return Poll::Ready(error);
        }
        if half.delegated {
            match ready!(half.poll_write(context, self)) {
                Ok(true) => half.delegated = false,
                Ok(false) => context.waker().wake_by_ref(),
                Err(error) => return Poll::Ready(error),
            }
        }
        Poll::Pending
    }

    /// Never lets the peer go longer than `period` without hearing from us.
    async fn ping(&self, period: Duration) -> std::convert::Infallible {
        loop {
            let quiet = self.state.lock().half().map_or(Duration::ZERO, |half| {
                let quiet = half.wrote_at.elapsed();
                if quiet >= period {
                    half.framer.ping();
                }
                quiet
            });
            self.flush();
            sleep(period.checked_sub(quiet).unwrap_or(period)).await;
        }
    }
}

impl SendHalf {
    /// Makes one write, and returns whether everything has now been sent.
    fn poll_write(&mut self, context: &mut Context<'_>, peer: &Peer) -> Poll<io::Result<bool>> {
        if self.written == self.gathered.len() {
            self.gathered.clear();
            self.written = 0;
            self.framer.fill(&mut self.gathered, WRITE_BYTES);
            peer.trace_delays(&self.framer);
        }
        let unwritten = &self.gathered[self.written..];
        if !unwritten.is_empty() {
            self.written += ready!(Pin::new(&mut self.writer).poll_write(context, unwritten))?;
            self.wrote_at = Instant::now();
        }
        // TLS may be holding back records that the socket would not take.
        ready!(Pin::new(&mut self.writer).poll_flush(context))?;
        Poll::Ready(Ok(self.written == self.gathered.len() && self.framer.is_idle()))
    }
}

async fn receive(
    mut reader: impl AsyncRead + Unpin,
    silence: &Silence,
    mut deliver: impl FnMut(Lane, Bytes) -> io::Result<()>,
    arriving: impl Fn(&[u8]),
    backed_up: impl Fn(),
    peer: &Peer,
) -> io::Result<()> {
    let (mut buffer, mut deframer) = (Vec::with_capacity(READ_BYTES), Deframer::default());
    // One timer, moved only when it fires, costs less than a timeout around every read.
    let mut alarm = std::pin::pin!(sleep(Duration::ZERO));
    let (mut heard_at, mut report_at) = (Instant::now(), Instant::now());
    // When the first bytes came of the stretch that is arriving, if one is.
    let (mut stretch_began, mut report_queue_at) = (None, Instant::now());
    let mut bytes_after_removal = 0;
    loop {
        tokio::select! {
            biased;
            read = reader.read_buf(&mut buffer) => {
                let bytes = read?;
                if bytes == 0 {
                    return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up"));
                }
                bytes_after_removal += if peer.has_left.load(Relaxed) { bytes } else { 0 };
                if bytes_after_removal > BYTES_AFTER_REMOVAL {
                    return Err(io::Error::other("the peer has been removed"));
                }
                let now = Instant::now();
                // After a pause of this process, the bytes that wait may be of any age, and their
                // sender may have been put back in time since. Only a new handshake would show that.
                silence.check(heard_at, now)?;
                silence.note_bytes(std::mem::replace(&mut heard_at, now), now);
                let used = deframer.read(&buffer, &mut deliver)?;
                buffer.drain(..used);
                if now >= report_at && let Some(start) = deframer.unfinished(Lane::Bulk) {
                    report_at = now + REPORT_ARRIVING_EVERY;
                    arriving(start);
                }
                let mut is_late = stretch_began.is_some_and(|began| now > began + LONGEST_QUEUE);
                let has_mark = deframer.signals.iter().any(|it| matches!(it, Signal::Mark { .. }));
                let is_unfinished =
                    !buffer.is_empty() || Lane::ALL.iter().any(|&it| deframer.unfinished(it).is_some());
                stretch_began = is_unfinished.then(|| stretch_began.filter(|_| !has_mark).unwrap_or(now));
                if !deframer.signals.is_empty() {
                    is_late |= peer.handle(std::mem::take(&mut deframer.signals));
                }
                if is_late && now >= report_queue_at {
                    report_queue_at = now + REPORT_ARRIVING_EVERY;
                    backed_up();
                }
            }
            () = &mut alarm => {
                let now = Instant::now();
                let deadline = silence.check(heard_at, now)?;
                alarm.as_mut().reset(deadline.min(now + PEER_SILENCE));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;

    /// How many messages are delivered of one that arrives while the receiver stands still.
    async fn delivered_after(pause: Duration) -> (usize, io::ErrorKind) {
        let (mut framer, mut bytes) = (Framer::default(), Vec::new());
        framer.push(Lane::Bulk, [Bytes::from("append"), Bytes::new()], &Senders::default());
        framer.fill(&mut bytes, WRITE_BYTES);
        let (mut sender, reader) = tokio::io::duplex(READ_BYTES);
        let (silence, peer, mut delivered) = (Silence::new(Duration::ZERO), Peer::default(), 0);
        let deliver = |_, _| {
            delivered += 1;
            Ok(())
        };
        let mut receiving = Box::pin(receive(reader, &silence, deliver, |_| {}, || {}, &peer));
        assert!(receiving.as_mut().now_or_never().is_none());
        sender.write_all(&bytes).await.unwrap();
        drop(sender);
        std::thread::sleep(pause);
        let error = receiving.await.unwrap_err();
        (delivered, error.kind())
    }

    #[tokio::test]
    async fn a_node_that_wakes_from_a_long_pause_takes_none_of_the_bytes_that_waited() {
        assert_eq!(delivered_after(Duration::ZERO).await, (1, io::ErrorKind::UnexpectedEof));
        assert_eq!(delivered_after(PEER_SILENCE).await, (0, io::ErrorKind::TimedOut));
    }
}
