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

mod admission;
mod announce;
mod builds;
mod checkpoint;
mod config;
mod context;
mod driver;
mod execution;
mod health;
mod leader;
mod memory;
mod node;
mod overlay;
mod placement;
mod protocol;
mod query;
mod status;

pub use builds::{BuildStatus, WrongBuild};
pub use config::{CheckpointPolicy, Config};
pub use driver::effect::{BuildEngine, Effect};
pub use driver::engine_handle::EngineHandle;
pub use driver::task::{Task, TaskDone};
pub use health::readiness::Unready;
pub use memory::{MemoryStatus, Shortage};
pub use node::Node;
pub use placement::plan::fewest_nodes;
pub use protocol::announcements::{Announcement, Announcements, Timing};
pub use protocol::chain::Chain;
pub use protocol::heartbeat::Blocker;
pub use protocol::lane::Lane;
pub use protocol::message::Message;
pub use protocol::request::{Ask, Backpressure, Failure, Reply};
pub use status::{CheckpointStatus, GenerationStatus, NodeStatus, NotServing, Status};
pub use tidewater_ledger as ledger;
pub use tidewater_ledger::{
    Availability, ClusterId, DiskError, DiskId, DiskRequest, DiskResult, MemoryDisk, NewBatch,
    NodeId, Part, StartError, Statistics, Stored, Ticket, Urgency,
};
