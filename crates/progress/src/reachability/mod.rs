//! Which times can still reach each point of a dataflow, given the work that is outstanding.
//!
//! A [`Graph`] is described once, [`Paths`] summarises it, and a [`Tracker`] then turns counts of
//! pointstamps into frontiers. The invariant: after propagating, each frontier is exactly the
//! earliest times to which some pointstamp with a positive count could lead.

mod counts;
mod deltas;
mod graph;
mod paths;
mod tracker;

pub use deltas::{Deltas, Pointstamp};
pub use graph::{Graph, Holds, Location, ScopeId, WatchId};
pub use paths::{Paths, StuckCycle};
pub use tracker::Tracker;
