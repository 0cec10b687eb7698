//! What a node asks of the operating system, besides plain files and connected sockets. Nothing here
//! decides anything, and a system that cannot answer gives a harmless default.

mod boot;
mod counters;
mod cpu;
mod descriptors;
mod listen;
mod memory;
mod overflow;
mod packets;
mod priority;
mod quota;
mod snapshots;
mod steal;
mod writeback;

pub(crate) use self::boot::{boot, since_boot};
pub(crate) use self::cpu::{cpu_demand, take_wait_for_core, thread_cpu_micros};
pub(crate) use self::descriptors::ConnectionLimits;
pub use self::descriptors::allow_many_connections;
pub(crate) use self::listen::{accept, bind};
pub(crate) use self::memory::{MemoryGauge, Used, resident_bytes};
pub use self::overflow::catch_stack_overflows;
pub(crate) use self::overflow::overflowed_generation;
pub(crate) use self::packets::PacketCounter;
pub(crate) use self::priority::Priority;
pub(crate) use self::quota::{allocate, left_of_quota, may_hide_a_quota};
pub(crate) use self::snapshots::SnapshotWatch;
pub(crate) use self::steal::{Steal, Ticks};
pub(crate) use self::writeback::PacedWriter;
