//! When to end the early part of an epoch's input.
//!
//! A job with an [input in two parts](tidewater_dataflow::Scope::input_in_two_parts) works through
//! the early part before the close. Too late a call leaves that work unfinished at the close, and
//! too early a call leaves much for the late part. Either costs only time.

use std::collections::VecDeque;
use std::time::Duration;

use crate::lull::MAX_COURTESY;

const REMEMBERED: usize = 9;
/// How many times the usual wait after a close the early part is given. It is the larger part, and
/// running over costs far more than finishing early.
const ALLOWANCE: u32 = 3;
/// How long before the call background work stops, so that what it has begun can end.
const NOTICE: Duration = Duration::from_millis(40);
const SHORTEST_LULL: Duration = Duration::from_millis(400);

/// Foresees a seat's next close from its last few.
#[derive(Default)]
pub(super) struct LastCall {
    closes: VecDeque<Duration>,
    waits: VecDeque<Duration>,
    /// When the call for the open epoch is due, or was.
    planned_at: Option<Duration>,
    made: bool,
}

impl LastCall {
    /// An epoch that is not being replayed has closed.
    pub fn closed(&mut self, now: Duration) {
        remember(&mut self.closes, now);
        (self.planned_at, self.made) = (self.plan(), false);
    }

    /// Such an epoch is complete, this long after its close.
    pub fn completed(&mut self, wait: Duration) {
        remember(&mut self.waits, wait);
    }

    /// When to make the call for the open epoch, if it is still to be made.
    pub fn due_at(&self) -> Option<Duration> {
        self.planned_at.filter(|_| !self.made)
    }

    /// Returns true once for each epoch, when it is time.
    pub fn take_due(&mut self, now: Duration) -> bool {
        let is_due = self.due_at().is_some_and(|at| at <= now);
        self.made |= is_due;
        is_due
    }

    /// Whether background work should make way for an early part. It does only if that leaves it
    /// a fair share of each beat.
    pub fn needs_quiet(&self, now: Duration) -> bool {
        let (Some(call), Some(&close)) = (self.planned_at, self.closes.back()) else {
            return false;
        };
        let lull_began = close + median(self.waits.iter().copied()).unwrap_or_default();
        call >= lull_began + SHORTEST_LULL && call <= now + NOTICE && now < call + MAX_COURTESY
    }

    /// Medians throughout, so that one late close or slow epoch moves nothing.
    fn plan(&self) -> Option<Duration> {
        let gaps = self.closes.iter().zip(self.closes.iter().skip(1)).map(|(a, b)| *b - *a);
        let beat = median(gaps.clone()).filter(|_| self.closes.len() >= 3)?;
        median(gaps.map(|gap| gap.abs_diff(beat))).filter(|jitter| *jitter <= beat / 4)?;
        let foreseen = self.closes.iter().rev().take(3).zip(1..).map(|(at, ago)| *at + beat * ago);
        let wait = median(self.waits.iter().copied())?;
        // With no time for two passes, one is cheaper.
        let lead = (wait < beat / 2).then(|| (wait * ALLOWANCE).min(beat * 2 / 5))?;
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
        after(closes, wait).due_at().map(|at| at.as_millis())
    }

    fn after(closes: &[u64], wait: u64) -> LastCall {
        let mut call = LastCall::default();
        for &close in closes {
            call.completed(Duration::from_millis(wait));
            call.closed(Duration::from_millis(close));
        }
        call
    }

    #[test]
    fn the_call_comes_three_waits_before_the_next_beat_even_after_a_late_close() {
        assert_eq!(due_after(&[1000, 2000, 3000, 4000], 100), Some(4700));
        assert_eq!(due_after(&[1000, 2000, 3000, 4300], 100), Some(4700));
    }

    #[test]
    fn background_work_makes_way_for_the_early_part_but_is_never_starved() {
        let (steady, at) = (after(&[1000, 2000, 3000], 100), Duration::from_millis);
        assert!(!steady.needs_quiet(at(3600)));
        assert!(steady.needs_quiet(at(3800)));
        assert!(!steady.needs_quiet(at(4300)), "the close never came");
        assert!(!after(&[100, 200, 300], 20).needs_quiet(at(370)), "the beat is too fast");
    }

    #[test]
    fn there_is_no_call_without_a_beat_or_without_time_for_two_passes() {
        assert_eq!(due_after(&[1000, 2000], 100), None);
        assert_eq!(due_after(&[1000, 1400, 2400, 5000], 100), None);
        assert_eq!(due_after(&[1000, 2000, 3000, 4000], 600), None);
    }
}
