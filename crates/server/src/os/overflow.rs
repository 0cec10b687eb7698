//! Keeps a process alive for a little longer when a job overflows its stack.
//!
//! That cannot be caught as a panic can. If it ended the process at once, nothing would record it, and
//! every replay would end the next. So the thread is put to sleep for good, with whatever locks it
//! holds, and the node reports the job's failure before it stops. Should one of those locks hold the
//! node up, an alarm ends it.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tidewater_progress::Generation;

const NONE: u64 = u64::MAX;
static OVERFLOWED: AtomicU64 = AtomicU64::new(NONE);

/// The generation to which this process has lost a thread, if it has. That thread cannot be joined.
/// From then on, the process ends unless this is asked every few seconds.
pub(crate) fn overflowed_generation() -> Option<Generation> {
    let generation = Some(OVERFLOWED.load(SeqCst)).filter(|&it| it != NONE)?;
    #[cfg(target_os = "linux")]
    set_alarm();
    Some(Generation(generation))
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix does not wrap alarm")]
fn set_alarm() {
    // SAFETY: it touches no memory, and may be called in a handler.
    unsafe { libc::alarm(crate::timings::STUCK_AFTER_OVERFLOW.as_secs() as u32) };
}

/// Makes an overflow of the stack in a job's operators or encodings that job's failure. Call it only
/// in a process that runs one node, and that ends when the node does.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix does not wrap sigaction")]
pub fn catch_stack_overflows() {
    use std::sync::OnceLock;
    use std::{mem, ptr};

    static PREVIOUS: OnceLock<libc::sigaction> = OnceLock::new();

    extern "C" fn handle(signal: libc::c_int) {
        if let Some(generation) = tidewater_dataflow::generation_of_thread() {
            OVERFLOWED.compare_exchange(NONE, generation.0, SeqCst, SeqCst).ok();
            set_alarm();
            loop {
                // SAFETY: it has no arguments, and may be called in a handler.
                unsafe { libc::pause() };
            }
        } else if let Some(previous) = PREVIOUS.get() {
            // SAFETY: that action came from the system. It gets the fault when this returns.
            unsafe { libc::sigaction(signal, previous, ptr::null_mut()) };
        }
    }

    // The first process of a container is not ended by a signal that it has no handler for.
    extern "C" fn end(signal: libc::c_int) {
        // SAFETY: it may be called in a handler.
        unsafe { libc::_exit(128 + signal) }
    }

    // SAFETY: zeroes are a valid action, and the handler only touches atomics and constant
    // thread-locals. It runs on the spare stack that the standard library gives every thread.
    PREVIOUS.get_or_init(|| unsafe {
        let (mut action, mut previous): (libc::sigaction, _) = (mem::zeroed(), mem::zeroed());
        action.sa_sigaction = handle as *const () as libc::sighandler_t;
        action.sa_flags = libc::SA_ONSTACK;
        libc::sigaction(libc::SIGSEGV, &action, &mut previous);
        action.sa_sigaction = end as *const () as libc::sighandler_t;
        libc::sigaction(libc::SIGALRM, &action, ptr::null_mut());
        previous
    });
}

/// Elsewhere, an overflow ends the process at once.
#[cfg(not(target_os = "linux"))]
pub fn catch_stack_overflows() {}
