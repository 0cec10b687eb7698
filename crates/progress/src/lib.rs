//! Progress tracking: knowing, exactly, which times can still occur at each point of a dataflow.
//!
//! Every piece of outstanding work, a record in flight or a capability held, is a [`Pointstamp`]:
//! a [`Time`] at a [`Location`] of the [`Graph`]. Workers describe each step they take as
//! [`Deltas`] to the counts of pointstamps. The [`Protocol`] sums those up a [`Tree`] of nodes,
//! which are numbered by [`Rank`]. At the root, the [`Tracker`] turns the complete sum into
//! frontiers, which travel back down.
//!
//! ```text
//!    workers ──Report──▶ leaf ──Report──▶ branch ──Report──▶ root: Tracker
//!    workers ◀─Advance── leaf ◀─Advance── branch ◀─Advance──┘
//! ```
//!
//! The invariant: **no frontier is ever ahead of the work that is really outstanding.**
//! The crate's `README.md` gives the argument. Nothing here has a socket, a clock or a thread.
//!
//! Each module uses only those above it, so this is also the order to read them in:
//!
//! | Module | What it holds |
//! |---|---|
//! | `id`, `segment_set`, [`varint`] | The numbers that name things, and their encoding |
//! | `order` | Times and frontiers |
//! | `reachability` | The graph, and the frontiers that follow from counts of pointstamps |
//! | [`reliable`] | Delivery in order and exactly once |
//! | `protocol` | The tree that sums the counts of all workers |

mod id;
mod order;
mod protocol;
mod reachability;
pub mod reliable;
mod segment_set;
pub mod varint;

pub use id::{Epoch, Generation, Rank, WorkerId};
pub use order::{Antichain, Summary, Time};
pub use protocol::{
    Advance, Aggregate, Body, Malformed, Message, Outstanding, Protocol, Report, Tree,
};
pub use reachability::{
    Deltas, Graph, Holds, Location, Paths, Pointstamp, ScopeId, StuckCycle, Tracker, WatchId,
};
pub use segment_set::SegmentSet;
