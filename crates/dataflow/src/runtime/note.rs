//! What an engine tells a driver that keeps a trace. The engine has no clock, so the driver dates each.

use tidewater_progress::{Epoch, Time, WorkerId};

use super::timeline::Milestone;

/// Something that has just happened, on the calling thread.
#[derive(Clone, Debug)]
pub enum Note {
    /// A worker has begun a step.
    StepBegan,
    /// That step has ended, and what it sent has been queued.
    StepEnded {
        /// The worker that took it.
        worker: WorkerId,
        /// The earliest time whose count it changed.
        time: Option<Time>,
        /// How many records it received.
        received: u64,
        /// How many it sent.
        sent: u64,
    },
    /// This rank has been fed a batch of so many bytes.
    Fed(Epoch, usize),
    /// This rank has ended the early part of the epoch's input.
    CutOff(Epoch),
    /// This rank has seen the epoch get so far.
    Reached(Epoch, Milestone),
}
