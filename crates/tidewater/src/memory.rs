//! When a node gives free memory back to the system.
//!
//! Left alone, mimalloc gives back whatever has been free for a second, from whichever thread next
//! calls it. An epoch's buffers are free for about that long, so workers would give them back and
//! fault them in again all the time. What comes back is in small pages instead of huge ones, which on
//! a virtual machine can halve the job's speed for good. So a node keeps its free memory until that
//! matters: when the process is large for its budget, or input is being refused for want of memory
//! although the workers have computed all that they have.
//!
//! mimalloc also keeps megabytes for each thread, which only that thread can give up. The forecast takes
//! them for the job's, and a thread that has no input never comes to them by itself. So while input
//! is refused, every thread is asked to.
//!
//! A small node keeps no free memory at all. Its whole close can fall between two looks at its size, and
//! leave more behind than the margin of its budget holds.

use std::ffi::c_long;
use std::time::Duration;
use std::{env, fs, thread};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use tidewater_server::ask_of_every_thread;

use crate::timing::{LASTING_SHORTAGE, MEMORY_POLL};

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: mi_option_t = 15;
/// A day. With "never", mimalloc would not even note what could be given back.
const LONG_DELAY_MS: c_long = 86_400_000;

/// A node with less than this gives memory back as soon as it is free.
const SMALL_BUDGET_BYTES: u64 = 1 << 30;
/// A process is large once it is over this part of its budget.
const LARGE_DIVISOR: u64 = 2;
/// A large process gives memory back each time that it has grown by this part.
const GROWTH_DIVISOR: u64 = 16;

/// The right to decide when free memory is given back.
pub(crate) struct FreeMemory {
    budget: u64,
    /// The process's size when that was last done.
    kept: u64,
    /// For how long input has been refused for want of memory.
    short_for: Duration,
}

#[allow(unsafe_code, reason = "the bindings do not wrap it")]
impl FreeMemory {
    /// Takes the decision over from mimalloc, unless an operator has set `MIMALLOC_PURGE_DELAY`, or
    /// this system does not say how large a process is.
    pub(crate) fn take_over(budget: u64) -> Option<FreeMemory> {
        let kept = resident().filter(|_| env::var_os("MIMALLOC_PURGE_DELAY").is_none())?;
        let delay_ms = if budget < SMALL_BUDGET_BYTES { 0 } else { LONG_DELAY_MS };
        // SAFETY: it only stores a number, and a node calls this before it starts any other thread.
        unsafe { mi_option_set(PURGE_DELAY, delay_ms) };
        Some(FreeMemory { budget, kept, short_for: Duration::ZERO })
    }

    /// Starts the thread that does it.
    pub(crate) fn give_back_seldom(mut self, is_short: impl Fn() -> bool + Send + 'static) {
        thread::spawn(move || {
            loop {
                thread::sleep(MEMORY_POLL);
                self.look(is_short());
            }
        });
    }

    fn look(&mut self, is_short: bool) {
        let Some(size) = resident() else { return };
        self.short_for = if is_short { self.short_for + MEMORY_POLL } else { Duration::ZERO };
        let has_grown = size > self.kept + self.kept / GROWTH_DIVISOR;
        let is_large = size > self.budget / LARGE_DIVISOR;
        if self.short_for >= LASTING_SHORTAGE || is_large && (is_short || has_grown) {
            give_back();
            self.kept = resident().unwrap_or(size);
            if is_short {
                ask_of_every_thread(give_back);
            }
        }
    }
}

/// Gives back the free memory that no thread owns, and that which this one does.
#[allow(unsafe_code, reason = "the bindings do not wrap it")]
fn give_back() {
    // SAFETY: any thread may call it at any time, and it touches only free memory.
    unsafe { mi_collect(true) };
}

/// The process's size in bytes.
fn resident() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kib: u64 = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib << 10)
}
