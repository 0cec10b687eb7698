//! When a node gives free memory back to the system.
//!
//! Left alone, mimalloc gives back whatever has been free for a second, from whichever thread next
//! calls it. An epoch's buffers are free for about that long, so workers would give them back and
//! fault them in again all the time. But a node that never gives any back keeps all that loading
//! left over. So it is done apart from the workers, when the process has grown, and now and then.

use std::ffi::c_long;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: mi_option_t = 15;
/// A day. With "never", mimalloc would not even note what could be given back.
const LONG_DELAY_MS: c_long = 86_400_000;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const AT_LEAST_EVERY: Duration = Duration::from_secs(600);
/// The growth that is tolerated: this much, or this part of the whole, whichever is more.
const LEAST_GROWTH_KIB: u64 = 64 << 10;
const GROWTH_DIVISOR: u64 = 16;

/// Takes the decision over from mimalloc, unless an operator has set `MIMALLOC_PURGE_DELAY`, or
/// this system does not say how large a process is.
#[allow(unsafe_code, reason = "the mimalloc crate wraps neither call")]
pub(crate) fn give_back_seldom() {
    let (None, Some(mut kept)) = (env::var_os("MIMALLOC_PURGE_DELAY"), resident_kib()) else {
        return;
    };
    // SAFETY: it only stores a number, and a node calls this before it starts any other thread.
    unsafe { mi_option_set(PURGE_DELAY, LONG_DELAY_MS) };
    thread::spawn(move || {
        let mut given_at = Instant::now();
        loop {
            let resident = resident_kib().unwrap_or(kept);
            let has_grown = resident > kept + LEAST_GROWTH_KIB.max(kept / GROWTH_DIVISOR);
            if has_grown || given_at.elapsed() > AT_LEAST_EVERY {
                // SAFETY: any thread may call it at any time, and it touches only free memory.
                unsafe { mi_collect(true) };
                (kept, given_at) = (resident_kib().unwrap_or(resident), Instant::now());
            }
            thread::sleep(LOOK_EVERY);
        }
    });
}

fn resident_kib() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()
}
