//! Runs this node's part of one generation, from restoring its workers until it is replaced.
//!
//! A [`Runtime`] belongs to one run of one process. It is never resumed or repaired: a node that
//! restarts has a new incarnation, which no existing generation names.

mod cutoff;
mod feeder;
mod guess;
mod held;
mod job_watch;
mod lack_of_memory;
mod pause;
mod recorder;
mod runtime;
mod succession;

pub(crate) use self::runtime::Runtime;
pub(crate) use self::succession::Succession;
