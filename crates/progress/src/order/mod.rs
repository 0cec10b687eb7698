//! Logical times, their partial order, and frontiers.
//!
//! The invariant: an [`Antichain`] never holds two times of which one is at or before the other.

mod antichain;
mod time;

pub use antichain::Antichain;
pub use time::{Summary, Time};
