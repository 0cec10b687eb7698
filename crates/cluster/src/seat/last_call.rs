//! When to end the early part of an epoch's input.
//!
//! A job with an [input in two parts](tidewater_dataflow::Scope::input_in_two_parts) works through
//! the early part before the close. Too late a call leaves that work unfinished at the close, and
//! too early a call leaves much for the late part. Either costs only time.

use std::collections::VecDeque;
use std::time::Duration;

const REMEMBERED: usize = 9;
/// How many times the usual wait after a close the early part is given.
const ALLOWANCE: u32 = 2;

/// Foresees a seat's next close from its last few.
#[derive(Default)]
pub(super) struct LastCall {
    closes: VecDeque<Duration>,
    waits: VecDeque<Duration>,
    /// When to make the call for the open epoch, if it is still to be made.
    pub due_at: Option<Duration>,
}

impl LastCall {
    /// An epoch that is not being replayed has closed.
    pub fn closed(&mut self, now: Duration) {
        remember(&mut self.closes, now);
        self.due_at = self.plan();
    }

    /// Such an epoch is complete, this long after its close.
    pub fn completed(&mut self, wait: Duration) {
        remember(&mut self.waits, wait);
    }

    /// Medians throughout, so that one late close or slow epoch moves nothing.
    fn plan(&self) -> Option<Duration> {
        let gaps = self.closes.iter().zip(self.closes.iter().skip(1)).map(|(a, b)| *b - *a);
        let beat = median(gaps).filter(|_| self.closes.len() >= 3)?;
        let foreseen = self.closes.iter().rev().take(3).zip(1..).map(|(at, ago)| *at + beat * ago);
        let wait = median(self.waits.iter().copied())?;
        // With no time for two passes, one is cheaper.
        let lead = (wait < beat / 2).then(|| (wait * ALLOWANCE).min(beat / 2))?;
        median(foreseen)?.checked_sub(lead)
    }
}

fn remember(recent: &mut VecDeque<Duration>, time: Duration) {
    if recent.len() == REMEMBERED {
        recent.pop_front();
    }
    recent.push_back(time);
}

fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times: Vec<_> = times.collect();
    times.sort_unstable();
    times.get(times.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn due_after(closes: &[u64], wait: u64) -> Option<u128> {
        let mut call = LastCall::default();
        for &close in closes {
            call.completed(Duration::from_millis(wait));
            call.closed(Duration::from_millis(close));
        }
        call.due_at.map(|at| at.as_millis())
    }

    #[test]
    fn the_call_comes_two_waits_before_the_next_beat_even_after_a_late_close() {
        assert_eq!(due_after(&[1000, 2000, 3000, 4000], 100), Some(4800));
        assert_eq!(due_after(&[1000, 2000, 3000, 4300], 100), Some(4800));
    }

    #[test]
    fn there_is_no_call_without_a_beat_or_without_time_for_two_passes() {
        assert_eq!(due_after(&[1000, 2000], 100), None);
        assert_eq!(due_after(&[1000, 2000, 3000, 4000], 600), None);
    }
}
