//! The one clock that outlasts a process, and that nobody can set.

use std::fs;
use std::time::Duration;

/// A name for this boot of the machine, if the system has one.
pub(crate) fn boot() -> Option<String> {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    // A container may have been given a clock of its own.
    Some(id + &fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default())
}

/// How long that boot has lasted, with any time for which the machine was suspended.
#[cfg(target_os = "linux")]
pub(crate) fn since_boot() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().unwrap_or_default()
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn since_boot() -> Duration {
    Duration::ZERO
}
