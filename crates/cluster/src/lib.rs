//! One node of a Tidewater cluster: the logic that joins the ledger to the dataflow engine.
//!
//! The ledger alone decides what an epoch holds, and a job's output is a function of that. So
//! everything here may be thrown away and recomputed, and that is the whole of recovery: when
//! anything goes wrong, the leader starts a new *generation*, whose seats restore the last
//! checkpoint and feed the ledger's batches again.
//!
//! ```text
//!             reports                    generations, checkpoint cuts
//!   any node ─────────▶ leader::* ───────────────────────────────────┐
//!                                                                    ▼
//!   submit, close ──▶ door ──────────────────────────────────────▶ ledger
//!                                                                  │    ▲
//!                                    batches, closes, saved chunks ▼    │ chunks
//!   ask ──▶ lookup::* ─────────────────────────────────────────▶ seat::* ◀──▶ engine
//!                                                                  │ completed epochs
//!                                                                  ▼
//!                                                               announcer
//! ```
//!
//! A [`Node`] has no sockets, disks, clocks or threads. Events and the time go in, [`Effect`]s
//! come out, and so the simulator runs the very code that ships. `docs/recovery.md` tells the
//! same story for operators.
//!
//! A good order to read in: `node/steps.rs` for one poll, `seat` for one generation's work, `leader`
//! for who gets a seat, and then `announcer`, `lookup` and `builds`. The rest serve one of four ends:
//!
//! - noticing a node that is gone, cut off or slow: `report`, `probe`, `pace` and `stopwatch`;
//! - taking no more input than fits: `memory` and `door`;
//! - timing background work: `beat`, `lull` and `outlay`;
//! - sparing a large cluster packets: `neighbourhood`, `courier` and `overlay`.

mod announcements;
mod announcer;
mod beat;
mod builds;
mod chain;
mod compression;
mod config;
mod context;
mod courier;
mod door;
mod effect;
mod leader;
mod lookup;
mod lull;
mod memory;
mod message;
mod neighbourhood;
mod node;
mod outlay;
mod overlay;
mod pace;
mod plan;
mod probe;
mod question;
mod readiness;
mod report;
mod request;
mod seat;
mod seated;
mod status;
mod stopwatch;
mod task;

pub use announcements::{Announcement, Announcements, Timing};
pub use builds::{BuildStatus, WrongBuild};
pub use chain::Chain;
pub use config::{CheckpointPolicy, Config};
pub use effect::{BuildEngine, Effect};
pub use memory::{MemoryStatus, Shortage};
pub use message::Message;
pub use node::Node;
pub use plan::fewest_nodes;
pub use readiness::Unready;
pub use report::Holdup;
pub use request::{Ask, Backpressure, Failure, Reply};
pub use seated::Seated;
pub use status::{CheckpointStatus, Doubt, GenerationStatus, NodeStatus, Status};
pub use task::{Task, TaskDone};
pub use tidewater_ledger as ledger;
pub use tidewater_ledger::{
    Availability, ClusterId, DiskError, DiskId, DiskRequest, DiskResult, MemoryDisk, NewBatch,
    NodeId, Part, StartError, Statistics, Stored, Ticket, Urgency,
};
