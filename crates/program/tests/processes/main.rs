//! The `tidewater` binary as real processes, with real sockets and disks, against the oracle.

mod answers;
mod auditor;
mod backlog;
mod bad_input;
mod bad_starts;
mod cluster;
mod cold_copy;
mod crashes;
mod disks;
mod increments;
mod quarantine;
mod readiness;
#[cfg(target_os = "linux")]
mod slow_counters;
#[cfg(target_os = "linux")]
mod slow_disks;
#[cfg(target_os = "linux")]
mod slow_network;
