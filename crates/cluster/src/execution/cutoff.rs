//! When to end the early part of an epoch's input.
//!
//! A job with an [input in two parts](tidewater_dataflow::Scope::input_in_two_parts) works through
//! the early part before the close. Too late a call leaves that work unfinished at the close, and
//! too early a call leaves much for the late part. Either costs only time.

use std::time::Duration;

use crate::announce::predictor::{Forecast, Recent};

/// The call for the epoch that is open in a seat's engine.
#[derive(Default)]
pub(crate) struct LastCall {
    waits: Recent,
    usual_wait: Option<Duration>,
    is_wanted: bool,
    due_at: Option<Duration>,
}

impl LastCall {
    /// The engine has moved on to the next epoch, which may or may not be worth a call.
    pub fn moved_on(&mut self, is_wanted: bool) {
        self.is_wanted = is_wanted;
    }

    /// An epoch took this long, after its close and after the epoch before it.
    pub fn completed(&mut self, wait: Duration) {
        self.waits.push(wait);
        self.usual_wait = self.waits.median();
    }

    /// When to make the call, if it is still to be made.
    pub fn due_at(&self) -> Option<Duration> {
        self.due_at.filter(|_| self.is_wanted)
    }

    /// Returns true once for each epoch, when it is time.
    pub fn take_due(&mut self, now: Duration, forecast: Option<Forecast>) -> bool {
        // Until an epoch has been timed, early is safer than late.
        self.due_at =
            forecast.and_then(|it| it.last_call_at(self.usual_wait.unwrap_or(it.period / 4)));
        self.due_at().is_some_and(|at| at <= now) && std::mem::take(&mut self.is_wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_seat_makes_its_first_call_early_and_only_once() {
        let (mut call, at) = (LastCall::default(), Duration::from_millis);
        let forecast = Some(Forecast { period: at(1000), close_at: at(5000) });
        call.moved_on(true);
        assert_eq!(
            [4599, 4600, 4601].map(|now| call.take_due(at(now), forecast)),
            [false, true, false]
        );
        assert_eq!(call.due_at(), None);
    }
}
