//! The durable record of what each epoch holds, readable by **any** majority of the nodes.
//!
//! ```text
//!  submit ─▶ code ─▶ a fragment on each node's disk ─▶ descriptor through Raft ─▶ acknowledgement
//!            blobs                                     consensus                  state
//! ```
//!
//! Payloads never pass through Raft. They are erasure-coded over all nodes, and only once enough
//! fragments are synced does a small descriptor go into the one log in which every node votes.
//! Applying that log gives every node the same [`State`]: batches, closed epochs, generations and
//! checkpoints.
//!
//! A [`Ledger`] is one node's part. It has no sockets, disks, clocks or threads: events go in and
//! [`Effect`]s come out, so a simulator can run the very code that ships.
//!
//! Read `state` first for what is agreed, then `consensus` for how, `blobs` for the payloads, and
//! `admission` for how a starting node finds out whether its disk can be trusted. `formation` says
//! how a cluster begins, and `salvage` how one is made from a lost one's remains. `membership`,
//! `grid` and `relay` matter only to clusters that change or are large.
//! `docs/durability.md` is the overview.

mod admission;
mod blobs;
mod builds;
mod code;
mod config;
mod consensus;
mod disk;
mod effect;
mod grid;
mod ids;
mod ledger;
mod log_store;
mod membership;
mod message;
mod node_set;
mod outbox;
mod placement;
mod proposals;
mod relay;
mod request;
mod salvage;
mod state;
mod statistics;
mod urgency;

pub use admission::StartError;
pub use blobs::{Task, TaskDone};
pub use builds::{Build, BuildObjection, BuildStep, Fence, Handover, JobFailure, NewBuild, Poll};
pub use config::Config;
#[cfg(feature = "planted-bugs")]
pub use config::PlantedBug;
pub use disk::{DiskError, DiskId, DiskRequest, DiskResult, LogKey, MemoryDisk, Stored};
pub use effect::Effect;
pub use grid::Grid;
pub use ids::{BlobId, ClusterId, Incarnation, KnownCommit, Member, NodeId, Ticket};
pub use ledger::{Ledger, Testimony};
pub use membership::{Folder, FolderId, FormError, MAX_NODES, Membership, Role, Stage};
pub use message::Message;
pub use placement::{fragments_needed, holders_required};
pub use request::{
    Availability, Cut, Failure, MAX_EPOCHS_AHEAD, NewBatch, NewChunk, NewGeneration, Objection,
    Reply,
};
pub use salvage::{LostCheckpoint, Salvage, SalvageError, SalvageReport};
pub use state::{
    After, Batch, Builds, Checkpoint, EpochRecord, GenerationRecord, MissingBatch, Part, Resize,
    State, StateEvent,
};
pub use statistics::Statistics;
pub use urgency::Urgency;
