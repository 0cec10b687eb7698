//! The right to send at a time.
//!
//! A capability can only be had from a record that was received, or from an earlier capability.
//! It is counted for as long as it lives, so no frontier can pass a time that it could lead to.

use std::fmt;
use std::sync::Arc;

use tidewater_progress::{Epoch, Location, Summary, Time};

use super::SharedLog;

/// One worker's instance of one operator.
pub(crate) struct Holder {
    pub name: String,
    pub operator: usize,
    pub location: Location,
    pub log: SharedLog,
}

/// Lets the operator that holds it send at one time, on any of its outputs.
///
/// While it is held its epoch cannot complete, and the operator is run whenever a frontier that it
/// watches moves. Drop it when done; a forgotten one shows up in [`Engine::blockers`].
///
/// There is no way to make one from nothing:
///
/// ```compile_fail
/// # use tidewater_dataflow::*;
/// fn early(output: &mut Output<u64>) {
///     output.send(&Time::new(Epoch(0)), vec![1]);
/// }
/// ```
///
/// [`Engine::blockers`]: crate::Engine::blockers
pub struct Capability {
    time: Time,
    holder: Arc<Holder>,
}

impl Capability {
    pub(crate) fn new(holder: &Arc<Holder>, time: Time) -> Self {
        let capability = Self { time, holder: holder.clone() };
        capability.count(1);
        capability
    }

    /// The time at which this allows sending.
    pub fn time(&self) -> &Time {
        &self.time
    }

    /// The epoch of that time.
    pub fn epoch(&self) -> Epoch {
        self.time.epoch()
    }

    /// A capability for a later time of the same epoch.
    ///
    /// # Panics
    /// If `time` is not such a time. To act in a later epoch, keep what you need in keyed state
    /// and listen to [`Scope::epochs`](crate::Scope::epochs).
    #[must_use]
    pub fn delayed(&self, time: Time) -> Self {
        let comparable = time.epoch() == self.epoch() && time.depth() == self.time.depth();
        assert!(
            comparable && self.time.at_or_before(&time),
            "operator `{}` asked for a capability at {time} but holds one at {}: a capability can \
             only move to later iterations of its own epoch",
            self.holder.name,
            self.time,
        );
        let later = Self::new(&self.holder, time);
        later.assert_loop_can_go_on();
        later
    }

    /// No feedback can advance the last iteration, so an operator there would wait for itself for ever.
    pub(crate) fn assert_loop_can_go_on(&self) {
        assert!(
            !self.time.iterations().contains(&u32::MAX),
            "operator `{}` has reached {}, and a loop must end before iteration {}",
            self.holder.name,
            self.time,
            u32::MAX,
        );
    }

    /// A capability for the next iteration of the innermost loop.
    #[must_use]
    pub fn next_iteration(&self) -> Self {
        self.delayed(self.time.advanced(Summary(1)))
    }

    pub(crate) fn assert_held_by(&self, user: &Arc<Holder>) {
        assert!(
            Arc::ptr_eq(&self.holder, user),
            "operator `{}` used a capability at {} that it does not hold: it belongs to `{}`, \
             perhaps on another worker",
            user.name,
            self.time,
            self.holder.name,
        );
    }

    fn count(&self, delta: i64) {
        let mut log = self.holder.log.lock();
        log.count(self.holder.location, &self.time, delta);
        log.capabilities[self.holder.operator] += delta;
    }
}

impl Clone for Capability {
    fn clone(&self) -> Self {
        Self::new(&self.holder, self.time.clone())
    }
}

impl Drop for Capability {
    fn drop(&mut self) {
        self.count(-1);
    }
}

impl fmt::Debug for Capability {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "capability of `{}` at {}", self.holder.name, self.time)
    }
}
