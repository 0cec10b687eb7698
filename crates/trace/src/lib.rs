//! Records what a node does, and finds where an epoch's time went.
//!
//! Every node keeps its recent [`Event`]s in a [`Recorder`]. Those around one epoch are that node's
//! [`Trace`] of it. All nodes' traces are [`Merged`], and a [`Report`] follows the critical path through
//! them. Nothing is ever decided by a trace. `crates/server/README.md` says how to read one.

mod activity;
mod causes;
mod clocks;
mod event;
mod merged;
mod path;
mod phases;
mod recorder;
mod report;
mod summary;
mod timeline;
mod trace;

pub use event::{Event, Kind};
pub use merged::Merged;
pub use recorder::Recorder;
pub use report::Report;
pub use summary::Summary;
pub use timeline::Timeline;
pub use trace::Trace;
