//! The yardstick: runs the rings job as 52 ranks in lock step, and foretells its times on real machines.
//!
//! In a *beat*, every rank takes the packets of the last beat, works until it is idle, and sends. So beats are
//! dependent hops, and no count depends on the load of the machine that counts. The job is watched only from
//! outside, by its packets and its frontiers. `journal/scorecard.md` says how well the counts foretell.

mod counts;
mod ranks;
mod trial;

pub use self::counts::Counts;
pub use self::trial::Trial;
