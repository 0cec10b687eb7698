//! Calling threads to work, while keeping the kernel out of it as far as possible.
//!
//! Waking a thread costs the waker more than a small step does. So a ring wakes nobody while some
//! thread is listening, and a listener joins in only when the working threads are not getting
//! through the queue quickly by themselves. It then wakes others for whatever is still waiting.
//!
//! Listening takes a core too, and pays only in a chain of small steps. So a thread that has listened in vain takes
//! just one glance for its next few waits, and for more of them each time.
//!
//! The invariant: while a ring is unanswered, a thread is listening or has been told to wake.

use std::iter;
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

/// A thread listens in full at least once after so many waits.
const MOST_GLANCES: u32 = 15;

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

/// What one thread has learned from its last waits.
#[derive(Default)]
pub(crate) struct Patience {
    /// For how many waits it only glances since it last listened in vain, and how many of those are left.
    glances: u32,
    left: u32,
}

impl Patience {
    /// For how long to listen, if nothing happens.
    fn time(&self) -> Duration {
        if self.left == 0 { LISTEN } else { GLANCE }
    }

    fn note_vain_wait(&mut self) {
        if self.left == 0 {
            self.glances = MOST_GLANCES.min(2 * self.glances + 1);
        }
        self.left = self.left.checked_sub(1).unwrap_or(self.glances);
    }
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
    pub(crate) fn wait(&self, patience: &mut Patience) {
        let Shared { rings, listeners, .. } = &*self.0;
        listeners.fetch_add(1, SeqCst);
        while !self.listen(patience) {
            patience.note_vain_wait();
            self.sleep();
        }
        let others = listeners.fetch_sub(1, SeqCst) - 1;
        let unattended = rings.load(SeqCst).saturating_sub(others);
        if unattended > 0 {
            self.call(unattended.min(FAN_OUT));
        }
    }

    /// Returns whether it took a ring. One listener stays for as long as steps keep beginning.
    fn listen(&self, patience: &mut Patience) -> bool {
        let Shared { answers, listeners, .. } = &*self.0;
        let (mut seen, mut quiet_since) = (answers.load(Relaxed), Instant::now());
        let mut glanced = quiet_since;
        for is_first in iter::once(true).chain(iter::repeat(false)) {
            while glanced.elapsed() < GLANCE {
                std::hint::spin_loop();
            }
            let before = std::mem::replace(&mut seen, answers.load(Relaxed));
            if before == seen && self.answer() {
                if !is_first {
                    *patience = Patience::default();
                }
                return true;
            }
            if before != seen && listeners.load(Relaxed) == 1 {
                (quiet_since, *patience) = (glanced, Patience::default());
            }
            glanced = Instant::now();
            if glanced - quiet_since >= patience.time() {
                break;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_keeps_listening_in_vain_does_so_ever_more_seldom_but_never_stops() {
        let mut patience = Patience::default();
        let listens = |_: &u32| (patience.time() == LISTEN, patience.note_vain_wait()).0;
        assert_eq!(Vec::from_iter((0..60).filter(listens)), [0, 2, 6, 14, 30, 46]);
    }

    #[test]
    fn a_glance_is_enough_to_take_a_ring() {
        let (bell, mut patience) = (Bell::new(), Patience { glances: 1, left: 1 });
        assert!(!bell.listen(&mut patience));
        bell.ring();
        assert!(bell.listen(&mut patience));
    }
}
