//! Calling threads to work, while keeping the kernel out of it as far as possible.
//!
//! Waking a thread costs the waker more than a small step does. So a ring wakes nobody while some
//! thread is listening, and a listener joins in only when the working threads are not getting
//! through the queue quickly by themselves. It then wakes others for whatever is still waiting.
//!
//! The invariant: while a ring is unanswered, a thread is listening or has been told to wake.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::chore;

/// How long an idle thread listens before it sleeps. Any longer takes cores from the network on a
/// small machine.
const LISTEN: Duration = Duration::from_micros(30);

/// Steps that begin more often than this are too small to be worth sharing.
const GLANCE: Duration = Duration::from_micros(4);

/// How many sleepers a thread wakes as it joins in. Each of those wakes as many again.
const FAN_OUT: usize = 4;

/// Calls a pool's threads. Ring it from [`Wake::work`](tidewater_dataflow::Wake::work).
#[derive(Clone)]
pub struct Bell(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Roughly, how many workers are waiting for a thread. It is never too low.
    rings: AtomicUsize,
    answers: AtomicUsize,
    /// Threads that are listening, or have been told to wake and will listen.
    listeners: AtomicUsize,
    beds: Mutex<Beds>,
    alarm: Condvar,
}

#[derive(Default)]
struct Beds {
    sleepers: usize,
    /// How many sleepers have been told to wake, and have not yet.
    called: usize,
}

impl Bell {
    pub(crate) fn new() -> Self {
        Self(Arc::default())
    }

    /// Makes sure that a thread looks for work once more.
    pub fn ring(&self) {
        self.0.rings.fetch_add(1, SeqCst);
        if self.0.listeners.load(SeqCst) == 0 {
            self.call(1);
        }
    }

    /// Takes a ring if there is one. The caller must then look for work.
    pub(crate) fn answer(&self) -> bool {
        let answered = self.0.rings.fetch_update(SeqCst, SeqCst, |n| n.checked_sub(1)).is_ok();
        self.0.answers.fetch_add(answered.into(), Relaxed);
        answered
    }

    /// Returns once this thread has taken a ring.
    pub(crate) fn wait(&self) {
        let Shared { rings, listeners, .. } = &*self.0;
        listeners.fetch_add(1, SeqCst);
        while !self.listen() {
            self.sleep();
        }
        let others = listeners.fetch_sub(1, SeqCst) - 1;
        let unattended = rings.load(SeqCst).saturating_sub(others);
        if unattended > 0 {
            self.call(unattended.min(FAN_OUT));
        }
    }

    /// Returns whether it took a ring. One listener stays for as long as steps keep beginning.
    fn listen(&self) -> bool {
        let Shared { answers, listeners, .. } = &*self.0;
        let (mut seen, mut quiet_since) = (answers.load(Relaxed), Instant::now());
        while quiet_since.elapsed() < LISTEN {
            let glanced = Instant::now();
            while glanced.elapsed() < GLANCE {
                std::hint::spin_loop();
            }
            let before = std::mem::replace(&mut seen, answers.load(Relaxed));
            if before == seen && self.answer() {
                return true;
            }
            if before != seen && listeners.load(Relaxed) == 1 {
                quiet_since = glanced;
            }
        }
        false
    }

    /// Stops listening until called, unless that would leave a ring with no listener for it.
    fn sleep(&self) {
        let Shared { rings, listeners, beds, alarm, .. } = &*self.0;
        let mut beds = beds.lock();
        let others = listeners.fetch_sub(1, SeqCst) - 1;
        if others == 0 && rings.load(SeqCst) > 0 {
            listeners.fetch_add(1, SeqCst);
            return;
        }
        beds.sleepers += 1;
        while beds.called == 0 {
            chore::wait(alarm, &mut beds);
        }
        beds.called -= 1;
    }

    fn call(&self, wanted: usize) {
        let mut beds = self.0.beds.lock();
        let called = wanted.min(beds.sleepers);
        (beds.sleepers, beds.called) = (beds.sleepers - called, beds.called + called);
        self.0.listeners.fetch_add(called, SeqCst);
        drop(beds);
        (0..called).for_each(|_| _ = self.0.alarm.notify_one());
    }
}
