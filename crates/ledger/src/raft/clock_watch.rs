//! Whether the time that a majority's clocks give is fit to close an epoch by.
//!
//! Each node runs the log's time on by its monotonic clock, and so knows what to expect when it leads. That
//! is one node's word, so it is never logged as the time. It can only hold closes.
//!
//! After a restart of all nodes, a leap cannot be told from the time for which they were down.

use std::time::Duration;

use crate::State;
use crate::time::{ClockDoubt, Timestamp};
use crate::timing::{CLOCKS_DOUBTED_BEYOND, leap_must_last};

#[derive(Default)]
pub(crate) struct ClockWatch {
    /// A time that had surely come, and by when on the monotonic clock.
    reached: Option<(Timestamp, Duration)>,
    /// Whether that was the present then, and not only a time in an old log.
    is_fresh: bool,
    /// The state's doubt, and for how long it has lasted.
    logged: Option<(ClockDoubt, Duration)>,
}

impl ClockWatch {
    /// Takes what has been applied. It `is_caught_up` if it has an entry that is newer than this run.
    pub fn observe(&mut self, state: &State, is_caught_up: bool, now: Duration) {
        self.logged = state.clock_doubt();
        self.is_fresh |= is_caught_up;
        let reached = match self.logged {
            Some((ClockDoubt::Leapt(time) | ClockDoubt::Behind(time), _)) => {
                state.last_closed_at().max(Some(time))
            }
            None => state.time(),
        };
        if reached > self.expected(now) {
            self.reached = reached.map(|time| (time, now));
        }
    }

    /// Judges the `agreed` time. It `is_shared` if a majority's clocks show it, and have not just reached it.
    pub fn doubt(&self, agreed: Timestamp, is_shared: bool, now: Duration) -> Option<ClockDoubt> {
        let expected = self.expected(now)?;
        // A slow clock comes to any time in the end, and is no less slow for that.
        let was_behind = matches!(self.logged, Some((ClockDoubt::Behind(_), _)));
        if was_behind || agreed + CLOCKS_DOUBTED_BEYOND < expected {
            return (!is_shared).then_some(ClockDoubt::Behind(expected));
        }
        let leap = Duration::from_millis(agreed.max(expected).0.abs_diff(expected.0));
        let lasted = self.logged.map_or(Duration::ZERO, |(_, lasted)| lasted);
        let is_seen = self.is_fresh || self.logged.is_some();
        (is_seen && leap > CLOCKS_DOUBTED_BEYOND && lasted < leap_must_last(leap))
            .then_some(ClockDoubt::Leapt(expected))
    }

    fn expected(&self, now: Duration) -> Option<Timestamp> {
        self.reached.map(|(time, at)| time + now.saturating_sub(at))
    }
}
