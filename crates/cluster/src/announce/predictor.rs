//! Foresees the next close from the last few. Medians throughout, so that one late close or slow
//! epoch moves nothing.

use std::collections::VecDeque;
use std::time::Duration;

use crate::timing::{USUAL_PERIOD, rhythm_forgotten, share_of_period};

const REMEMBERED: usize = 9;
/// How many times the usual wait after a close the early part is given. It is the larger part, and
/// running over costs far more than finishing early.
const ALLOWANCE: u32 = 3;

/// The last few of some measured time.
#[derive(Default)]
pub(crate) struct Recent(VecDeque<Duration>);

impl Recent {
    pub fn push(&mut self, time: Duration) {
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back(time);
    }

    pub fn median(&self) -> Option<Duration> {
        median(self.0.iter().copied())
    }
}

/// The rhythm of the ledger's closes. It belongs to the node, and so outlasts a generation.
#[derive(Default)]
pub(crate) struct ClosePredictor {
    closes: Recent,
    forecast: Option<Forecast>,
}

/// What steady closes say of the open epoch.
#[derive(Clone, Copy)]
pub(crate) struct Forecast {
    pub period: Duration,
    pub close_at: Duration,
}

impl ClosePredictor {
    pub fn closed(&mut self, now: Duration) {
        self.closes.push(now);
        self.forecast = self.foresee();
    }

    /// The open epoch has had its first batch. After a silence, as behind a bulk load, that is a
    /// better sign of when the epoch began than the close before it.
    pub fn opened(&mut self, now: Duration) {
        let was_silent = |it: Forecast| now > it.close_at + rhythm_forgotten(it.period);
        if self.closes.0.len() == 1 || self.forecast.is_some_and(was_silent) {
            let period = self.forecast.map_or(USUAL_PERIOD, |it| it.period);
            self.closes = Recent([now].into());
            self.forecast = Some(Forecast { period, close_at: now + period });
        }
    }

    /// `None` unless closes have been coming steadily.
    pub fn forecast(&self) -> Option<Forecast> {
        self.forecast
    }

    fn foresee(&self) -> Option<Forecast> {
        let closes = self.closes.0.iter();
        let gaps = closes.clone().zip(closes.clone().skip(1)).map(|(a, b)| *b - *a);
        let period = median(gaps.clone())?;
        median(gaps.map(|gap| gap.abs_diff(period))).filter(|jitter| *jitter <= period / 4)?;
        let close_at = median(closes.rev().take(3).zip(1..).map(|(at, ago)| *at + period * ago))?;
        Some(Forecast { period, close_at })
    }
}

impl Forecast {
    /// When to make the early cut-off, if an epoch usually takes `wait` after its close.
    pub fn cut_off_at(self, wait: Duration) -> Option<Duration> {
        // With no time for two passes, one is cheaper.
        let lead = (wait < self.period / 2)
            .then(|| (wait * ALLOWANCE).min(share_of_period(self.period)))?;
        self.close_at.checked_sub(lead)
    }
}

fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times: Vec<_> = times.collect();
    times.sort_unstable();
    times.get(times.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(closes: &[u64]) -> ClosePredictor {
        let mut predictor = ClosePredictor::default();
        closes.iter().for_each(|&close| predictor.closed(Duration::from_millis(close)));
        predictor
    }

    fn cut_off(predictor: &ClosePredictor, wait: u64) -> Option<u128> {
        predictor.forecast()?.cut_off_at(Duration::from_millis(wait)).map(|at| at.as_millis())
    }

    #[test]
    fn the_cut_off_comes_three_waits_before_the_next_close_even_after_a_late_close() {
        assert_eq!(cut_off(&after(&[1000, 2000, 3000, 4000]), 100), Some(4700));
        assert_eq!(cut_off(&after(&[1000, 2000, 3000, 4300]), 100), Some(4700));
    }

    #[test]
    fn one_epoch_after_a_silence_is_enough_to_find_the_rhythm() {
        for closes in [&[1000][..], &[1000, 1100, 1200]] {
            let mut predictor = ClosePredictor::default();
            predictor.opened(Duration::from_millis(900));
            closes.iter().for_each(|&close| predictor.closed(Duration::from_millis(close)));
            predictor.opened(Duration::from_secs(80));
            predictor.closed(Duration::from_secs(81));
            predictor.opened(Duration::from_millis(81_900));
            assert_eq!(cut_off(&predictor, 100), Some(81_700));
        }
    }

    #[test]
    fn the_first_load_sets_no_rhythm_and_the_epoch_after_it_gets_a_guess() {
        let mut predictor = ClosePredictor::default();
        predictor.opened(Duration::ZERO);
        predictor.closed(Duration::from_secs(60));
        assert!(predictor.forecast().is_none());
        predictor.opened(Duration::from_secs(90));
        assert_eq!(cut_off(&predictor, 100), Some(90_700));
    }

    #[test]
    fn there_is_no_cut_off_without_a_rhythm_or_without_time_for_two_passes() {
        assert_eq!(cut_off(&after(&[1000]), 100), None);
        assert_eq!(cut_off(&after(&[1000, 1400, 2400, 5000]), 100), None);
        assert_eq!(cut_off(&after(&[1000, 2000, 3000, 4000]), 600), None);
    }
}
