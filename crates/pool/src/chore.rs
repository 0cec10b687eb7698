//! Work that every thread of the process must do for itself, such as to give up what the allocator
//! keeps for it.
//!
//! A thread does the chore only when it has nothing else to do. One that [waits](wait) here does it
//! within a nap of being asked, so that no thread has to know of the others in order to wake them.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// How long an idle thread sleeps before it looks for a chore.
const NAP: Duration = Duration::from_secs(1);

static CHORE: Mutex<fn()> = Mutex::new(|| ());
static TIMES_ASKED: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// What `TIMES_ASKED` was when this thread last did the chore.
    static ANSWERED: Cell<u64> = const { Cell::new(0) };
}

/// Has each thread call `chore` once, in place of any earlier one that it has yet to do.
pub fn ask_of_every_thread(chore: fn()) {
    *CHORE.lock() = chore;
    TIMES_ASKED.fetch_add(1, Ordering::SeqCst);
}

/// Does the chore, if this thread has yet to.
pub fn do_if_asked() {
    if let Some(chore) = take() {
        chore();
    }
}

/// As [`Condvar::wait`], but it may return unnotified, and does the chore without holding the lock.
pub fn wait<T>(changed: &Condvar, guard: &mut MutexGuard<'_, T>) {
    match take() {
        Some(chore) => MutexGuard::unlocked(guard, chore),
        None => _ = changed.wait_for(guard, NAP),
    }
}

fn take() -> Option<fn()> {
    let asked = TIMES_ASKED.load(Ordering::SeqCst);
    (ANSWERED.replace(asked) != asked).then(|| *CHORE.lock())
}
