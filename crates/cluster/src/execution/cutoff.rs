//! When to end the early part of an epoch's input.
//!
//! A job with an [input in two parts](tidewater_dataflow::Scope::input_in_two_parts) works through
//! the early part before the close. Too late a cut-off leaves that work unfinished at the close, and
//! too early a cut-off leaves much for the late part. Either costs only time.

use std::time::Duration;

use crate::announce::{Forecast, Recent};

/// The cut-off for the epoch that is open in a member's engine.
#[derive(Default)]
pub(crate) struct CutOff {
    waits: Recent,
    usual_wait: Option<Duration>,
    is_wanted: bool,
    due_at: Option<Duration>,
}

impl CutOff {
    /// The engine has moved on to the next epoch, which may or may not be worth a cut-off.
    pub fn moved_on(&mut self, is_wanted: bool) {
        self.is_wanted = is_wanted;
    }

    /// An epoch took this long, after its close and after the epoch before it.
    pub fn completed(&mut self, wait: Duration) {
        self.waits.push(wait);
        self.usual_wait = self.waits.median();
    }

    /// When to make the cut-off, if it is still to be made.
    pub fn due_at(&self) -> Option<Duration> {
        self.due_at.filter(|_| self.is_wanted)
    }

    /// Returns true once for each epoch, when it is time.
    pub fn take_due(&mut self, now: Duration, forecast: Option<Forecast>) -> bool {
        // Until an epoch has been timed, early is safer than late.
        self.due_at =
            forecast.and_then(|it| it.cut_off_at(self.usual_wait.unwrap_or(it.period / 4)));
        self.due_at().is_some_and(|at| at <= now) && std::mem::take(&mut self.is_wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_member_makes_its_first_cut_off_early_and_only_once() {
        let (mut cut_off, at) = (CutOff::default(), Duration::from_millis);
        let forecast = Some(Forecast { period: at(1000), close_at: at(5000) });
        cut_off.moved_on(true);
        assert_eq!(
            [4599, 4600, 4601].map(|now| cut_off.take_due(at(now), forecast)),
            [false, true, false]
        );
        assert_eq!(cut_off.due_at(), None);
    }
}
