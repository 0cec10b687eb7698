//! Tidewater's main job: which accounts are connected, as links between them come and go.
//!
//! A link exists while the sum of its [`Change`]s is above zero. An account's *ring* is the
//! smallest account that it is connected to. The job uses only the engine's public API.
//!
//! The [`Algorithm`] is behind four functions: [`dataflow`], and the look-ups [`ring_of`], [`members`]
//! and [`feed`]. Routes and tests know nothing else about it.

mod algorithm;
mod change;
mod commands;
mod labels;
mod look_up;
mod routes;

pub use algorithm::{Algorithm, Labels, LookUp};
pub use change::{Change, mix};
pub use commands::main;
pub use labels::{Limits, dataflow, dataflow_within, feed, members, ring_of};
pub use look_up::{AsOf, Feed, Ring, ask_all_retained, ask_retained};
pub use routes::job;

/// The name of the job's one input.
pub const LINKS: &str = "links";
