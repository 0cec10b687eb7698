//! Calling a thread to work: a semaphore that avoids the kernel when it can.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// How long an idle thread listens before it sleeps. Waking a thread costs about this much; any
/// longer takes cores from the network on a small machine.
const LISTEN: Duration = Duration::from_micros(30);

thread_local! {
    /// Whether this is a pool thread that will look for work anyway when its step ends.
    static WILL_LOOK: Cell<bool> = const { Cell::new(false) };
}

/// Calls one of a pool's threads. Ring it from [`Wake::work`](tidewater_dataflow::Wake::work).
#[derive(Clone)]
pub struct Bell(Arc<Shared>);

struct Shared {
    threads: usize,
    /// Rings that no thread has answered yet; never more than `threads`.
    rings: AtomicUsize,
    listeners: AtomicUsize,
    sleepers: AtomicUsize,
    bed: Mutex<()>,
    alarm: Condvar,
}

impl Bell {
    pub(crate) fn new(threads: usize) -> Self {
        let (rings, listeners, sleepers, bed, alarm) = Default::default();
        Self(Arc::new(Shared { threads, rings, listeners, sleepers, bed, alarm }))
    }

    /// Makes sure that one more thread looks for work.
    pub fn ring(&self) {
        if WILL_LOOK.replace(false) {
            return;
        }
        let Shared { threads, rings, listeners, sleepers, bed, alarm } = &*self.0;
        let more = |rings| (rings < *threads).then_some(rings + 1);
        if let Ok(earlier) = rings.fetch_update(SeqCst, SeqCst, more)
            && earlier >= listeners.load(SeqCst)
            && sleepers.load(SeqCst) > 0
        {
            // Whoever saw no ring under this lock is asleep by the time that we get it.
            drop(bed.lock());
            alarm.notify_one();
        }
    }

    /// Runs `step`, during which the first ring is this thread's own to answer.
    pub(crate) fn during<T>(step: impl FnOnce() -> T) -> T {
        WILL_LOOK.set(true);
        let result = step();
        WILL_LOOK.set(false);
        result
    }

    /// Returns once this thread has taken a ring.
    pub(crate) fn wait(&self) {
        let Shared { listeners, sleepers, bed, alarm, .. } = &*self.0;
        listeners.fetch_add(1, SeqCst);
        let until = Instant::now() + LISTEN;
        while self.0.rings.load(SeqCst) == 0 && Instant::now() < until {
            std::hint::spin_loop();
        }
        listeners.fetch_sub(1, SeqCst);
        if !self.answer() {
            let mut bed = bed.lock();
            sleepers.fetch_add(1, SeqCst);
            while !self.answer() {
                alarm.wait(&mut bed);
            }
            sleepers.fetch_sub(1, SeqCst);
        }
    }

    fn answer(&self) -> bool {
        self.0.rings.fetch_update(SeqCst, SeqCst, |rings| rings.checked_sub(1)).is_ok()
    }
}
