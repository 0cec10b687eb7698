//! Runs this node's part of a generation.

pub(crate) mod cutoff;
pub(crate) mod feeder;
pub(crate) mod runtime;
pub(crate) mod tardiness;
pub(crate) mod verdict;
