//! Records what a node does, and finds where an epoch's time went.
//!
//! Every node keeps its recent [`Event`]s in a [`Recorder`]. Those around one epoch are that node's
//! [`Trace`] of it. Nothing is ever decided by a trace. `docs/latency.md` says how to read one.

mod event;
mod recorder;
mod trace;

pub use event::{Event, Kind};
pub use recorder::Recorder;
pub use trace::Trace;
