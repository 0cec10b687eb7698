//! One node of a Tidewater cluster: the logic that joins the ledger to the dataflow engine.
//!
//! The ledger alone decides what an epoch holds, and a job's output is a function of that. So
//! everything here may be thrown away and recomputed, and that is the whole of recovery: when
//! anything goes wrong, the leader starts a new *generation*, whose *members* restore the last
//! checkpoint and feed the ledger's batches again.
//!
//! ```text
//!             heartbeats                    generations, checkpoint cuts
//!   health ──────────────▶ leader, placement ──────────────────────────┐
//!                                                                      ▼
//!   submit, close ──▶ admission ───────────────────────────────────▶ ledger
//!                                                                    │    ▲
//!                                      batches, closes, saved chunks ▼    │ chunks, digests
//!   ask ──▶ query ────────────────────────────────────▶ execution, checkpoint ◀──▶ engine
//! ```
//!
//! An epoch is announced when the ledger records its digest, and every later run is held to that.
//!
//! A [`Node`] has no sockets, disks, clocks or threads. Events and the time go in, [`Effect`]s
//! come out, and so the simulator runs the very code that ships. `README.md` tells the
//! same story for operators.
//!
//! Each module uses only those above it. Start with `Node::poll`, then `execution` and `leader`.
//!
//! | Module | Its job |
//! |---|---|
//! | `timing`, `config` | Every duration with its reason, and the settings |
//! | `placement` | Which nodes run each replica, and which workers each holds |
//! | `protocol`, `driver` | What a node says to others, and what it asks of the server or the simulator |
//! | `memory`, `context` | The forecast of memory, and all that the parts share |
//! | `overlay` | Relays, which spare a large cluster packets |
//! | `announce` | Announcements, and when the next close is due |
//! | `checkpoint` | Scheduling, saving and restoring, within a budget for background bytes |
//! | `execution`, `query` | One member's work for its generation, and look-ups |
//! | `health` | Which nodes are gone, cut off or slow |
//! | `admission`, `full_epoch`, `builds`, `status` | Whether to take input, which build may run, and what to tell people |
//! | `upkeep` | When the ledger's repairs and copies give way |
//! | `leader`, `node` | The leader's duties, and the whole |

mod admission;
mod announce;
mod arrangement;
mod awaited;
mod builds;
mod checkpoint;
mod config;
mod context;
mod driver;
mod execution;
mod full_epoch;
mod health;
mod history_share;
mod holds;
mod leader;
mod memory;
mod node;
mod overlay;
#[cfg(test)]
mod pins;
mod placement;
mod protocol;
mod query;
mod status;
mod time_limit;
mod timing;
mod upkeep;

pub use admission::Verdict;
pub use arrangement::{IfLost, ZoneStatus};
pub use builds::{BuildStatus, RolloutStatus};
pub use config::{CheckpointPolicy, Config};
pub use driver::{BuildEngine, Effect, EngineHandle, Task, TaskDone};
pub use health::{NotServing, Unready};
pub use leader::CutDecision;
pub use node::Node;
pub use placement::{fewest_nodes, usual_replicas, usual_workers};
pub use protocol::{
    ArrivingAnswer, Ask, Backpressure, Blocker, Bottleneck, Failure, Lane, MemoryStatus, Message,
    Reply, Resource, Shortage, Timing, WrongBuild, ceiling_of, limit_of, out_of_memory,
};
pub use query::{Bearings, QUICK_BYTES, QuickQuestion, Round, Share, ShareReply};
pub use status::{CheckpointStatus, GenerationStatus, NodeStatus, Status};
pub use tidewater_ledger as ledger;
pub use tidewater_ledger::{
    Announcement, Announcements, Availability, Chain, ClusterId, DiskError, DiskId, DiskRequest,
    DiskResult, MemoryDisk, NewBatch, NodeId, Part, StartError, Statistics, Stored, Ticket,
    Urgency,
};
