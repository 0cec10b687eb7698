//! The promises that a run is held to.
//!
//! | Promise | Checked by |
//! |---|---|
//! | 1, durability | `audit`: every majority of sound disks can decode everything committed |
//! | 2, finality | `history`: nothing is announced early, short, or differently later |
//! | 3, correctness | `history`: digests, feeds and look-ups equal the model's, and come in order |
//! | 4, atomicity | `history`: an epoch holds whole batches, once, and none that was refused |
//! | 5, completion | `phases`: any bare majority finishes within 30 seconds, with no operator |
//! | consistency | `history`: no answer contradicts an earlier one; `audit`: there is one cluster |
//! | overload | `phases`: useful work goes on, with little waste, and no election or new generation |

use std::fmt;

/// Something that the cluster promises its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// An acknowledged batch is never lost.
    Durability,
    /// An epoch is announced only with all its input in the output, and never retracted.
    Finality,
    /// Each epoch's output equals a failure-free run's, and announcements come in order.
    Correctness,
    /// Refused input is never applied, in whole or in part.
    Atomicity,
    /// Once faults stop, any majority completes every epoch within 30 seconds.
    Completion,
    /// Nothing that a client has been told is later contradicted.
    Consistency,
    /// Short of network, disk or processor time, the cluster is slower and nothing worse.
    Overload,
}

/// A promise that was not kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// What happened.
    pub detail: String,
}

pub type Verdict = Result<(), Violation>;

impl Promise {
    pub(super) fn broken(self, detail: String) -> Violation {
        Violation { promise: self, detail }
    }

    pub(super) fn require(self, holds: bool, otherwise: impl FnOnce() -> String) -> Verdict {
        if holds { Ok(()) } else { Err(self.broken(otherwise())) }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}
