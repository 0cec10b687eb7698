//! Progress tracking: knowing, exactly, which times can still occur at each point of a dataflow.
//!
//! Every piece of outstanding work, a record in flight or a capability held, is a [`Pointstamp`]:
//! a [`Time`] at a [`Location`] of the [`Graph`]. Workers describe each step they take as
//! [`Deltas`] to the counts of pointstamps. The [`Protocol`] sums those up a [`Tree`] of seats. At
//! the root, the [`Tracker`] turns the complete sum into frontiers, which travel back down.
//!
//! ```text
//!    workers ──Report──▶ leaf ──Report──▶ branch ──Report──▶ root: Tracker
//!    workers ◀─Advance── leaf ◀─Advance── branch ◀─Advance──┘
//! ```
//!
//! The invariant: **no frontier is ever ahead of the work that is really outstanding.**
//! `docs/progress.md` gives the argument. Nothing here has a socket, a clock or a thread.
//!
//! A good order to read in: `id`, `time`, `antichain`, `counts`, `graph`, `paths`, `tracker`, and
//! then `deltas`, `report`, `link`, `tree`, `root`, `protocol`.

mod antichain;
mod counts;
mod deltas;
mod graph;
mod id;
pub mod link;
mod paths;
mod protocol;
mod report;
mod root;
mod time;
mod tracker;
mod tree;
pub mod varint;

pub use antichain::Antichain;
pub use deltas::{Deltas, Pointstamp};
pub use graph::{Graph, Holds, Location, ScopeId, WatchId};
pub use id::{Epoch, Generation, Seat, WorkerId};
pub use paths::{Paths, StuckCycle};
pub use protocol::{Body, Malformed, Message, Protocol};
pub use report::{Advance, Completion, Report, Totals};
pub use root::Outstanding;
pub use time::{Summary, Time};
pub use tracker::Tracker;
pub use tree::Tree;
