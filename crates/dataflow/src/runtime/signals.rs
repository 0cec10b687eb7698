//! An engine has no threads, so it calls on whoever drives it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use super::note::Note;

/// How an engine asks to be driven. These are called from inside the engine, so they must return
/// at once, without calling it.
pub trait Wake: Send + Sync {
    /// One more worker is waiting: call [`Engine::work`](super::Engine::work) until it returns false.
    fn work(&self);
    /// Call [`Engine::flush`](super::Engine::flush).
    fn flush(&self);
    /// Call [`Engine::take_completed`](super::Engine::take_completed).
    fn completed(&self);
    /// For a driver that keeps a trace. Nothing need be done.
    fn note(&self, _note: Note) {}
}

/// For a driver that tries everything in turn, and so needs no waking.
pub struct Polled;

impl Wake for Polled {
    fn work(&self) {}
    fn flush(&self) {}
    fn completed(&self) {}
}

/// Why a flush may be needed.
#[derive(Clone, Copy)]
pub(super) enum Reason {
    /// Something is ready that waits for no timer.
    Ready = 1,
    /// Frames have been queued for other ranks.
    Frames = 2,
    /// The sum has grown.
    Sum = 4,
    /// There is a sum, and no local worker is going to add to it.
    Idle = 8,
    /// A packet has come, which is to be acknowledged at the next tick.
    Tick = 16,
    /// An input has ended, or the engine has started, so what was held may now be urgent.
    Urgent = 32,
    /// Mail has been gathered for local workers.
    Mail = 64,
}

/// Wakes the driver, but not for what a coming flush will deal with anyway.
pub(super) struct Signals {
    wake: Arc<dyn Wake>,
    /// The reasons that need wake no one, as bits.
    muted: AtomicU8,
}

impl Signals {
    pub fn new(wake: Arc<dyn Wake>) -> Self {
        Self { wake, muted: AtomicU8::new(0) }
    }

    pub fn work(&self, threads: usize) {
        (0..threads).for_each(|_| self.wake.work());
    }

    pub fn note(&self, note: Note) {
        self.wake.note(note);
    }

    pub fn completed(&self) {
        self.wake.completed();
    }

    pub fn flush(&self, reason: Reason) {
        if self.muted.fetch_or(reason as u8, Ordering::SeqCst) & reason as u8 == 0 {
            self.wake.flush();
        }
    }

    pub fn mute(&self, reason: Reason) {
        self.muted.fetch_or(reason as u8, Ordering::SeqCst);
    }

    /// Runs `task` with every reason muted, and leaves none muted. The caller must then look at
    /// everything that could have been a reason.
    pub fn muted_during(&self, task: impl FnOnce()) {
        self.muted.store(u8::MAX, Ordering::SeqCst);
        task();
        self.muted.store(0, Ordering::SeqCst);
    }
}
