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
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::continuity::Continuity;
use super::frame::{Deframer, Framer, Sign};
use super::recall::Memory;
use crate::lane::Lane;

/// Frames are gathered into writes of about this size. Once gathered they cannot be overtaken.
const WRITE_BYTES: usize = 96 << 10;
const READ_BYTES: usize = 192 << 10;
/// A connection is given up after this much silence beyond the ping period. TCP would wait minutes,
/// backing off so far that a healed network would sit idle for as long as it had been broken.
const SILENCE: Duration = Duration::from_secs(2);

/// The two directions of a connection that has passed its handshake.
pub(super) struct Connection {
    pub(super) reader: Box<dyn AsyncRead + Send + Unpin>,
    pub(super) writer: Box<dyn AsyncWrite + Send + Unpin>,
}

/// The way to one peer, through whichever connection is up.
#[derive(Default)]
pub(super) struct Link {
    state: Mutex<State>,
    /// Locked after `state`.
    pub(super) memory: Mutex<Memory>,
    /// Raised when there is something to send and no connection.
    pub(super) wanted: Notify,
    /// Set by every message in either direction.
    used: AtomicBool,
}

enum State {
    /// Messages wait, because a connection may be a moment away.
    Hoping(Framer),
    /// The last attempt to connect failed, so messages are dropped.
    Down,
    Up(Outbox),
}

impl Default for State {
    fn default() -> State {
        State::Hoping(Framer::default())
    }
}

impl State {
    fn outbox(&mut self) -> Option<&mut Outbox> {
        if let State::Up(outbox) = self { Some(outbox) } else { None }
    }
}

struct Outbox {
    writer: Box<dyn AsyncWrite + Send + Unpin>,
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

impl Link {
    /// Returns false, dropping the message, if the link is down or the lane is full.
    pub(super) fn queue(&self, lane: Lane, message: Bytes) -> bool {
        self.used.store(true, Relaxed);
        let queued = match &mut *self.state.lock() {
            State::Up(outbox) => return outbox.framer.push(lane, message),
            State::Hoping(framer) => framer.push(lane, message),
            State::Down => false,
        };
        self.wanted.notify_one();
        queued
    }

    /// Makes one write that never blocks, and leaves the rest to the connection's task.
    pub(super) fn flush(&self) {
        let mut state = self.state.lock();
        let Some(outbox) = state.outbox().filter(|outbox| !outbox.delegated) else { return };
        let waker = outbox.waker.clone();
        match outbox.poll_write(&mut Context::from_waker(&waker), &self.memory) {
            Poll::Ready(Ok(true)) => return,
            Poll::Ready(Ok(false)) => waker.wake(),
            Poll::Ready(Err(error)) => {
                outbox.failure = Some(error);
                waker.wake();
            }
            Poll::Pending => {}
        }
        outbox.delegated = true;
    }

    pub(super) fn is_up(&self) -> bool {
        self.state.lock().outbox().is_some()
    }

    /// Starts to take messages for `writer`. Call it from the task that will [`Link::serve`].
    pub(super) async fn open(&self, writer: Box<dyn AsyncWrite + Send + Unpin>) {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let mut state = self.state.lock();
        let framer = match &mut *state {
            State::Hoping(framer) => std::mem::take(framer),
            State::Down | State::Up(_) => Framer::default(),
        };
        *state = State::Up(Outbox {
            writer,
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
        if !matches!(*state, State::Hoping(_)) {
            *state = State::default();
        }
    }

    pub(super) fn drop_waiting(&self) {
        if let State::Hoping(framer) = &mut *self.state.lock() {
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

    /// Moves bytes both ways until the connection breaks, and says why it did.
    pub(super) async fn serve(
        &self,
        reader: impl AsyncRead + Unpin,
        ping_every: Duration,
        continuity: &Continuity,
        mut deliver: impl FnMut(Lane, Bytes) -> io::Result<()>,
    ) -> io::Error {
        let deliver = |lane, message| {
            self.used.store(true, Relaxed);
            deliver(lane, message)
        };
        tokio::select! {
            biased;
            error = poll_fn(|context| self.poll_backlog(context)) => error,
            Err(error) = receive(reader, SILENCE + ping_every, deliver, self, continuity) => error,
            never = self.ping(ping_every) => match never {},
        }
    }

    fn heed(&self, signs: Vec<Sign>) {
        if let Some(outbox) = self.state.lock().outbox() {
            signs.into_iter().for_each(|sign| outbox.framer.heed(sign));
        }
        self.flush();
    }

    /// Makes one write if senders have left any. Ready only when the connection has failed.
    fn poll_backlog(&self, context: &mut Context<'_>) -> Poll<io::Error> {
        let mut state = self.state.lock();
        let outbox = state.outbox().expect("a link is opened before it is served");
        if let Some(error) = outbox.failure.take() {
            return Poll::Ready(error);
        }
        if outbox.delegated {
            match ready!(outbox.poll_write(context, &self.memory)) {
                Ok(true) => outbox.delegated = false,
                Ok(false) => context.waker().wake_by_ref(),
                Err(error) => return Poll::Ready(error),
            }
        }
        Poll::Pending
    }

    /// Never lets the peer go longer than `period` without hearing from us.
    async fn ping(&self, period: Duration) -> std::convert::Infallible {
        loop {
            let quiet = self.state.lock().outbox().map_or(Duration::ZERO, |outbox| {
                let quiet = outbox.wrote_at.elapsed();
                if quiet >= period {
                    outbox.framer.ping();
                }
                quiet
            });
            self.flush();
            sleep(period.checked_sub(quiet).unwrap_or(period)).await;
        }
    }
}

impl Outbox {
    /// Makes one write, and returns whether everything has now been sent.
    fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        memory: &Mutex<Memory>,
    ) -> Poll<io::Result<bool>> {
        if self.written == self.gathered.len() {
            self.gathered.clear();
            self.written = 0;
            self.framer.stamp(&mut self.gathered, || memory.lock().stamp());
            self.framer.fill(&mut self.gathered, WRITE_BYTES);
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
    patience: Duration,
    mut deliver: impl FnMut(Lane, Bytes) -> io::Result<()>,
    link: &Link,
    continuity: &Continuity,
) -> io::Result<()> {
    let (mut buffer, mut deframer) = (Vec::with_capacity(READ_BYTES), Deframer::default());
    // One timer, moved only when it fires, costs less than a timeout around every read.
    let mut alarm = std::pin::pin!(sleep(patience));
    let mut heard_at = Instant::now();
    loop {
        tokio::select! {
            biased;
            read = reader.read_buf(&mut buffer) => {
                if read? == 0 {
                    return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up"));
                }
                heard_at = Instant::now();
                continuity.note_read();
                let used = deframer.read(&buffer, &mut deliver);
                if let Some(stamp) = deframer.stamp.take() {
                    link.memory.lock().heard = stamp;
                }
                buffer.drain(..used?);
                if !deframer.signs.is_empty() {
                    link.heed(std::mem::take(&mut deframer.signs));
                }
            }
            () = &mut alarm => {
                if heard_at.elapsed() >= patience {
                    return Err(io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent"));
                }
                alarm.as_mut().reset(heard_at + patience);
            }
        }
    }
}
