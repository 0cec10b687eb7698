//! The distributed protocol: reports are summed up a tree, and frontiers come down it.
//!
//! The invariant: the root has always applied a prefix of every worker's steps.

mod participant;
mod report;
mod root;
mod tree;

pub use participant::{Body, Malformed, Message, Protocol};
pub use report::{Advance, Aggregate, Report};
pub use root::Outstanding;
pub use tree::Tree;
