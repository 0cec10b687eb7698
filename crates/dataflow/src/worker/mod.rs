//! A worker: one shard of every operator, run a step at a time by whichever thread is free.
//!
//! The invariant: every record that is queued and every capability that is held is counted in the
//! worker's step log, and the log is taken only between steps. So the end of a piece of work is
//! never reported without all the work that it caused.

mod capability;
mod channel;
mod port;
mod shard;
mod step;
mod step_log;
mod view;

pub use capability::Capability;
pub(crate) use capability::Holder;
pub(crate) use channel::{Arrivals, Channel};
pub(crate) use port::{Consumers, Queue, ScopeEdge, SharedFrontier};
pub use port::{Input, Output};
pub(crate) use shard::{Operator, Outcome, Watcher, Worker};
pub use step::Step;
pub(crate) use step_log::SharedLog;
pub(crate) use view::{Interest, View};
