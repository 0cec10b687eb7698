//! Runs a Tidewater node on a real machine.
//!
//! All decisions are made by `tidewater_cluster::Node`, which has no I/O. This crate gives it
//! sockets, a disk, threads and a clock, and gives clients an HTTP API to it.
//!
//! ```text
//! clients ─▶ http ─▶ rows ─┐
//!                          ▼
//!            disk ◀──▶ control (the Node) ◀──▶ transport ◀──▶ other nodes
//!                          │                       ▲
//!                          ▼                       │
//!           engine_runner (the Engine) ◀───────────┘
//! ```
//!
//! Start reading at `control.rs`. Job authors use all this through the `tidewater` crate.

mod archive;
mod build;
mod capacity;
mod config;
mod control;
mod control_trace;
mod cpu_watch;
mod disk;
pub mod durable;
mod engine_runner;
mod engine_trace;
mod events;
mod gateway;
mod http;
mod job;
mod leaps;
mod memory_guard;
mod metrics;
mod os;
mod problem;
mod queue_room;
mod quick_reads;
mod refusal_log;
pub mod rows;
pub mod s3;
mod salvage;
mod samples;
mod saturation;
mod security;
mod server;
mod stalls;
mod strangers;
mod threads;
mod timings;
mod transport;

pub use archive::{RestorePoint, RestoreProgress, RestoreRequest};
pub use config::{
    Address, ArchiveSettings, CONFIG_FORMAT, Committed, Config, EpochEvery, Inherited, Keep,
    NodeAddresses, StoreUrl, Time, Timing, TokenHashes, Zone,
};
pub use disk::{
    DISK_FORMAT, accept_vote, grant_vote, pass_off_as_original, read_log, release,
    release_for_good, replace_log, request_vote, vouch,
};
pub use http::{Gathered, Path, Query, Replier, Start};
pub use job::{ExportRow, ExportValue, Gauge, Job, Moment, Snapshot, Workers, compute};
pub use os::{allow_many_connections, catch_stack_overflows};
pub use problem::Problem;
pub use rows::{Fields, Ids, Invalid, Row, Timestamp};
pub use salvage::{
    SalvageOptions, UNFINISHED_SALVAGE, check_folder_is_of, salvage, take_back_unused_folders,
};
pub use samples::digests_of_sample;
pub use security::{NodeKey, certify, forming_ticket, random_bytes, secure};
pub use server::{Options, Server, Stopper};
pub use tidewater_cluster::ledger::{Build, BuildObjection};
pub use tidewater_cluster::{fewest_nodes, usual_replicas, usual_workers};
pub use tidewater_ledger::{
    ANCESTOR_BOOKMARK, LostCheckpoint, MissingBatch, ORDERS_SINCE_FORMAT, RESENT_ORDER_BOOKMARK,
    SALVAGE_BOOKMARK, SalvageReport,
};
pub use tidewater_ledger::{KEPT_BACKUPS_FORMAT, OLDEST_FORMAT, latest_format};
pub use tidewater_pool::chore::ask_of_every_thread;
