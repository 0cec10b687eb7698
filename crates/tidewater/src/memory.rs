//! When a node gives free memory back to the system.
//!
//! Left alone, mimalloc gives back whatever has been free for a second, from whichever thread next
//! calls it. An epoch's buffers are free for about that long, so workers would give them back and
//! fault them in again all the time. But a node that never gives any back keeps all that loading
//! left over. So it is done apart from the workers: when the process has grown, when a load is
//! over, and now and then. It is also done while input is refused for want of memory, because free
//! memory that the process has kept counts against its budget.

use std::ffi::c_long;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use tidewater_dataflow::Epoch;
use tidewater_server::Shortage;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: mi_option_t = 15;
/// A day. With "never", mimalloc would not even note what could be given back.
const LONG_DELAY_MS: c_long = 86_400_000;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const AT_LEAST_EVERY: Duration = Duration::from_secs(600);
/// A shorter one, in a process that has room, is only a load that has got ahead of the workers.
const LASTING_SHORTAGE: Duration = Duration::from_secs(1);
/// The growth that is tolerated: this much, or this part of the whole, whichever is more.
const LEAST_GROWTH_KIB: u64 = 64 << 10;
const GROWTH_DIVISOR: u64 = 16;
/// A load would soon take back what it gave, but in small pages, which cost the job a tenth of its
/// speed for good.
const LEAST_GROWTH_IN_A_LOAD_KIB: u64 = 1 << 20;
/// Growth by this part of the whole is taken for a load or a restore, which leave much behind.
const LOAD_DIVISOR: u64 = 4;

/// The right to decide when free memory is given back.
pub(crate) struct FreeMemory {
    /// The process's size when that was last done, and when it was last done after a load.
    kept_kib: u64,
    settled_kib: u64,
    given_at: Instant,
    /// For how long input has been refused for want of memory.
    short_for: Duration,
}

#[allow(unsafe_code, reason = "the bindings wrap neither call")]
impl FreeMemory {
    /// Takes the decision over from mimalloc, unless an operator has set `MIMALLOC_PURGE_DELAY`, or
    /// this system does not say how large a process is.
    pub(crate) fn take_over() -> Option<FreeMemory> {
        let size = resident_kib().filter(|_| env::var_os("MIMALLOC_PURGE_DELAY").is_none())?;
        // SAFETY: it only stores a number, and a node calls this before it starts any other thread.
        unsafe { mi_option_set(PURGE_DELAY, LONG_DELAY_MS) };
        let (given_at, short_for) = (Instant::now(), Duration::ZERO);
        Some(FreeMemory { kept_kib: size, settled_kib: size, given_at, short_for })
    }

    /// Starts the thread that does it. An announcement tells it that a load is over.
    pub(crate) fn give_back_seldom(
        mut self,
        last_announced: impl Fn() -> Option<Epoch> + Send + 'static,
        shortage: impl Fn() -> Option<Shortage> + Send + 'static,
    ) {
        thread::spawn(move || {
            loop {
                let before = last_announced();
                thread::sleep(LOOK_EVERY);
                self.look(last_announced() != before, shortage());
            }
        });
    }

    fn look(&mut self, has_announced: bool, shortage: Option<Shortage>) {
        let Some(resident) = resident_kib() else { return };
        let least = if has_announced { LEAST_GROWTH_KIB } else { LEAST_GROWTH_IN_A_LOAD_KIB };
        let has_grown = |from: u64, divisor| resident > from + least.max(from / divisor);
        let has_loaded = has_announced && has_grown(self.settled_kib, LOAD_DIVISOR);
        self.short_for = shortage.map_or(Duration::ZERO, |_| self.short_for + LOOK_EVERY);
        let is_short = self.short_for >= LASTING_SHORTAGE
            || shortage.is_some_and(|shortage| resident << 10 > shortage.budget / 2);
        let is_due = is_short || self.given_at.elapsed() > AT_LEAST_EVERY;
        if has_loaded || is_due || has_grown(self.kept_kib, GROWTH_DIVISOR) {
            // SAFETY: any thread may call it at any time, and it touches only free memory.
            unsafe { mi_collect(true) };
            (self.kept_kib, self.given_at) = (resident_kib().unwrap_or(resident), Instant::now());
        }
        if has_loaded {
            self.settled_kib = self.kept_kib;
        }
    }
}

fn resident_kib() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()
}
