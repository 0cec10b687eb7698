//! Describing a dataflow: scopes, streams, and operators with any number of inputs and outputs.
//!
//! A [`Dataflow`] is called once for each worker, and what it builds is that worker's
//! [`Blueprint`]. The invariant: every way in which a record can lead to another is an edge of the
//! blueprint's graph, so progress tracking knows of it.

mod blueprint;
mod builder;
mod limit;
mod scope;

pub use blueprint::BuildError;
pub(crate) use blueprint::{Blueprint, Environment, Exports, InputPort, Shape};
pub use builder::{OperatorBuilder, Watch};
pub use limit::Limit;
pub(crate) use limit::LoopLimit;
pub use scope::{Dataflow, Scope, Stream};
