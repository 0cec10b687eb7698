//! Schedules, saves and restores checkpoints.

pub(crate) mod cost;
pub(crate) mod restorer;
pub(crate) mod saver;
pub(crate) mod schedule;
