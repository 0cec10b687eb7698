//! Finds the *idle window*: the time in which background work costs a client nothing.
//!
//! Latency runs from an epoch's close to its announcement. Epochs usually close at a steady rate, so
//! the next close can be foreseen, and work that would still be on the network then is put off.

use std::time::Duration;

use super::predictor::{ClosePredictor, Recent};
use crate::timing::{LONGEST_QUEUE, SHORTEST_QUEUE, Timings, share_of_period};

#[derive(Default)]
pub(crate) struct IdleWindow {
    pub predictor: ClosePredictor,
    /// How long before this node learns of a close the work on it begins.
    pub close_lag: Duration,
    last_close: Duration,
    last_gap: Duration,
    /// Since when some closed epoch has been unannounced, or none has.
    busy_since: Option<Duration>,
    idle_since: Duration,
    /// How long clients have waited for whichever replica was first.
    waits: Recent,
    /// When that replica will make its next early cut-off, if the job has them.
    cut_off_at: Option<Duration>,
}

impl IdleWindow {
    pub fn closed(&mut self, now: Duration) {
        self.predictor.closed(now);
        self.last_gap = now - std::mem::replace(&mut self.last_close, now);
        self.busy_since.get_or_insert(now);
    }

    /// The time between closes: the usual one, or else the last.
    pub fn period(&self) -> Duration {
        self.predictor.forecast().map_or(self.last_gap, |forecast| forecast.period)
    }

    /// When the next close should come, going by the same.
    pub fn next_close_at(&self) -> Duration {
        self.predictor.forecast().map_or(self.last_close + self.last_gap, |it| it.close_at)
    }

    /// The same, going by closes alone. A batch after a silence is no proof that closes have resumed.
    pub fn close_due_at(&self) -> Duration {
        self.last_close + self.period()
    }

    pub fn all_announced(&mut self, now: Duration) {
        if self.busy_since.take().is_some() {
            let forecast = self.predictor.forecast();
            self.idle_since = now;
            if forecast.is_some() {
                self.waits.push(now - self.last_close);
            }
            self.cut_off_at =
                forecast.zip(self.waits.median()).and_then(|(it, wait)| it.cut_off_at(wait));
        }
    }

    /// How long background work that starts now may take, unless none should start. Where no window
    /// can be found it gets a short time, again and again, so that it is never starved.
    pub fn time_left(
        &self,
        now: Duration,
        timings: &Timings,
        avoids_early_part: bool,
    ) -> Option<Duration> {
        let Timings { close_margin: margin, longest_yield, .. } = *timings;
        let close_at = self.next_close_at();
        let is_early_part = |cut_off_at: Duration| {
            (cut_off_at.saturating_sub(SHORTEST_QUEUE)..cut_off_at + longest_yield).contains(&now)
                && now >= self.idle_since + share_of_period(self.period())
        };
        let time = match self.busy_since {
            Some(since) => (now - since >= longest_yield).then_some(margin),
            None if avoids_early_part && self.cut_off_at.is_some_and(is_early_part) => None,
            // With closes this near each other, the margins might leave no time at all.
            None if self.period() < longest_yield + 2 * margin => Some(margin),
            None if now > close_at + margin => Some(margin),
            None => {
                let close_at = close_at.saturating_sub(self.close_lag.min(margin));
                (now + margin < close_at).then(|| (close_at - now).saturating_sub(SHORTEST_QUEUE))
            }
        };
        time.map(|time| time.min(LONGEST_QUEUE))
    }
}

#[cfg(test)]
impl IdleWindow {
    /// After epochs that closed at these times, and were each announced 100 ms later.
    pub fn after(closes: &[u64]) -> IdleWindow {
        let mut window = IdleWindow::default();
        for close in closes.iter().copied().map(Duration::from_millis) {
            window.closed(close);
            window.all_announced(close + Duration::from_millis(100));
        }
        window
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::{FAILURE_TIMEOUT, HEARTBEAT_INTERVAL, LATENCY_TARGET};

    fn millis_left(window: &IdleWindow, now: u64, avoids_early_part: bool) -> Option<u128> {
        let timings = Timings::new(LATENCY_TARGET, FAILURE_TIMEOUT, HEARTBEAT_INTERVAL);
        let time = window.time_left(Duration::from_millis(now), &timings, avoids_early_part);
        time.map(|time| time.as_millis())
    }

    #[test]
    fn work_avoids_the_time_around_each_close_but_is_never_starved() {
        let mut window = IdleWindow::after(&[5000]);
        window.closed(Duration::from_millis(6000));
        assert_eq!(millis_left(&window, 6200, false), None, "a client is waiting");
        assert_eq!(millis_left(&window, 6600, false), Some(150), "it has waited long already");
        window.all_announced(Duration::from_millis(6700));
        assert_eq!(millis_left(&window, 6800, false), Some(160));
        assert_eq!(millis_left(&window, 6900, false), None, "the next close is near");
        assert_eq!(millis_left(&window, 7200, false), Some(150), "it never came");
    }

    #[test]
    fn work_ends_before_a_large_cluster_begins_to_store_the_last_batches() {
        let mut window = IdleWindow::after(&[1000, 2000, 3000]);
        window.close_lag = crate::timing::close_lag(128);
        assert_eq!([3600, 3750].map(|now| millis_left(&window, now, false)), [Some(210), None]);
    }

    #[test]
    fn one_late_close_does_not_let_work_run_into_the_next() {
        assert_eq!(millis_left(&IdleWindow::after(&[1000, 2000, 3000, 4100]), 4950, false), None);
    }

    #[test]
    fn work_makes_way_for_the_early_part_but_is_never_starved() {
        let steady = IdleWindow::after(&[1000, 2000, 3000]);
        assert_eq!(millis_left(&steady, 3600, true), Some(360));
        assert_eq!(millis_left(&steady, 3800, true), None);
        assert_eq!(millis_left(&steady, 3800, false), Some(160));
        assert_eq!(millis_left(&steady, 4300, true), Some(150), "the close never came");
        assert_eq!(
            millis_left(&IdleWindow::after(&[300, 600, 900]), 1100, true),
            Some(150),
            "closes are too near"
        );
    }
}
