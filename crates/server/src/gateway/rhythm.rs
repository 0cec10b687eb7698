//! When background work would be in an epoch's way: from shortly before its close until its announcement.
//!
//! The next close is expected as long after the last as that was after the one before. A wrong guess costs
//! one pause. No pause is unbounded, so the work ends even on a cluster that is always behind.

use std::time::{Duration, Instant};

use crate::timings::{PAUSE_BEFORE_CLOSE, PAUSE_WHILE_AWAITED, PAUSE_WHILE_AWAITED_EVERY};

#[derive(Default)]
pub(crate) struct Rhythm {
    /// Whether some closed epoch has yet to be announced.
    is_awaited: bool,
    /// When that last became so, and how long after the time before.
    closed: Option<(Instant, Duration)>,
}

impl Rhythm {
    pub(crate) fn follow(&mut self, is_awaited: bool, now: Instant) {
        if is_awaited && !self.is_awaited {
            self.closed =
                Some((now, self.closed.map_or(Duration::ZERO, |(before, _)| now - before)));
        }
        self.is_awaited = is_awaited;
    }

    /// For how long not to begin any work, unless an announcement comes first.
    pub(crate) fn pause(&self, now: Instant) -> Option<Duration> {
        let (closed, period) = self.closed?;
        if self.is_awaited {
            let cycles = (now - closed).div_duration_f64(PAUSE_WHILE_AWAITED_EVERY);
            return PAUSE_WHILE_AWAITED
                .checked_sub(PAUSE_WHILE_AWAITED_EVERY.mul_f64(cycles.fract()));
        }
        let margin = PAUSE_BEFORE_CLOSE.min(period / 2);
        (period + margin).checked_sub(now - closed).filter(|&left| left <= 2 * margin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_pauses_around_each_expected_close_but_never_for_good() {
        let (mut rhythm, start) = (Rhythm::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        for (is_awaited, millis) in [(true, 0), (false, 100), (true, 1000), (false, 1100)] {
            rhythm.follow(is_awaited, at(millis));
        }
        let pauses =
            |rhythm: &Rhythm, times: [u64; 3]| times.map(|it| rhythm.pause(at(it)).is_some());
        assert_eq!(pauses(&rhythm, [1200, 1900, 2600]), [false, true, false]);
        rhythm.follow(true, at(3000));
        assert_eq!(pauses(&rhythm, [3100, 9500, 9900]), [true, true, false]);
    }
}
