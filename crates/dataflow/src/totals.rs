//! The figures that the engine gathers about each epoch, at no cost in messages: they ride with the
//! progress reports.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Aggregate, Epoch};

/// Figures about an epoch that every worker contributes to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// The wrapping sum of all changes to the output's digest.
    pub digest_change: u64,
    /// The greatest sum of loop coordinates at which any record was handled.
    pub iterations: u64,
}

/// The news that no work is left anywhere for an epoch, nor for any before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Completion {
    /// The epoch that is complete.
    pub epoch: Epoch,
    /// What to add, wrapping, to the previous epoch's digest.
    pub digest_change: u64,
    /// See [`Totals::iterations`].
    pub iterations: u64,
}

/// A progress report with the engine's totals.
pub(crate) type Report = tidewater_progress::Report<Totals>;

impl Aggregate for Totals {
    fn merge(&mut self, other: Self) {
        self.digest_change = self.digest_change.wrapping_add(other.digest_change);
        self.iterations = self.iterations.max(other.iterations);
    }
}

impl From<(Epoch, Totals)> for Completion {
    fn from((epoch, Totals { digest_change, iterations }): (Epoch, Totals)) -> Self {
        Self { epoch, digest_change, iterations }
    }
}
