//! Deterministic simulators that run the shipping code under faults.
//!
//! A simulator is a function from [`Options`] and a seed to an [`Outcome`]. It uses one thread and
//! no clock, so a seed that fails once fails every time. [`run_seeds`] runs many side by side.

pub mod cluster;
mod event_queue;
pub mod lockstep;
pub mod noise;
mod options;
pub mod progress;
mod seeds;

pub use options::Options;
pub use seeds::{Failure, Outcome, Summary, run_seeds};
