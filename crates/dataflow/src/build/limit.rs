//! How far a loop may go before its job is taken to have failed.

use tidewater_progress::Time;

/// The most times that a record may go round a loop, counted afresh whenever it enters.
///
/// A loop that never runs out of records holds its epoch back for ever, and every later one. A limit
/// turns that into a failure that names the loop. It never cuts a result short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// The job fails if a record is fed back to an iteration above this one. The first is 0.
    ///
    /// In a loop that does not wait for each iteration, the count depends on the order in which
    /// records arrive, so allow for the worst order.
    AtMost(u32),
    /// For a loop that is known to end, after a number of iterations that its input decides.
    Unlimited,
}

/// What the feedback edges of one loop enforce.
#[derive(Clone)]
pub(crate) struct LoopLimit {
    /// The loop's name.
    pub name: String,
    pub limit: Limit,
}

impl LoopLimit {
    /// Panics if a record that is fed back to `time` has passed the limit.
    pub fn enforce(&self, time: &Time) {
        if let Limit::AtMost(limit) = self.limit {
            assert!(
                time.iteration() <= limit,
                "loop `{}` passed its limit of {limit} iterations in epoch {}: make the loop run \
                 out of records, or raise its limit",
                self.name,
                time.epoch(),
            );
        }
    }
}
