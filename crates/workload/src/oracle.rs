//! What the answers are, worked out by union-find.
//!
//! [`Graph`] is the definition, written as plainly as possible. It takes any changes, and solves
//! each epoch from nothing. [`digests`] is for generated workloads too large for that, and is
//! tested against it.

mod blocks;
mod forest;
mod plain;
mod spans;

pub use blocks::{TooLarge, digests, digests_with_progress};
pub(crate) use forest::Forest;
pub use plain::{Graph, Rings};
