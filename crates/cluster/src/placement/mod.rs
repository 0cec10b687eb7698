//! Decides which nodes run each replica, and which workers each of them holds.

pub(crate) mod plan;
pub(crate) mod planner;
