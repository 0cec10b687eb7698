//! What this node's link has shown that it can carry, over all of its connections.
//!
//! One connection cannot tell a queue from a machine that stands still for a moment, since either makes an echo late.
//! But a queue on the link makes every connection's echoes late, and only bytes beyond the link's rate can cause it.
//! So the [windows](super::window) share a floor that follows that rate. `journal/windows-of-slow-machines.md` has the
//! figures.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::timings::{LINK_MEASURED_OVER, STANDING_QUEUE, URGENT_QUEUE_TARGET};

#[derive(Default)]
pub(super) struct Link {
    /// The bytes that the windows have let through in this period.
    sent: AtomicU64,
    /// When the period began, and the shortest queue that any echo has shown since.
    period: Mutex<Option<(Instant, Duration)>>,
    /// The most bytes a second of any period, since the last in which the link was full.
    rate: AtomicU64,
    /// The same, or zero if the last period had a standing queue.
    clear_rate: AtomicU64,
}

impl Link {
    pub(super) fn count(&self, bytes: usize) {
        self.sent.fetch_add(bytes as u64, Relaxed);
    }

    /// Takes an echo that was late by `queue`.
    pub(super) fn echoed(&self, queue: Duration, now: Instant) {
        let mut period = self.period.lock();
        let (began, shortest) = period.get_or_insert((now, queue));
        *shortest = queue.min(*shortest);
        let length = now.saturating_duration_since(*began);
        if length < LINK_MEASURED_OVER {
            return;
        }
        let latest = (self.sent.swap(0, Relaxed) as f64 / length.as_secs_f64()) as u64;
        let is_full = *shortest > URGENT_QUEUE_TARGET;
        let rate = if is_full { latest } else { latest.max(self.rate.load(Relaxed)) };
        self.rate.store(rate, Relaxed);
        self.clear_rate.store(if *shortest > STANDING_QUEUE { 0 } else { rate }, Relaxed);
        *period = Some((now, Duration::MAX));
    }

    /// The bytes that it carries within `time`, or within `time_if_clear` while it has no standing queue.
    pub(super) fn carries(&self, time: Duration, time_if_clear: Duration) -> usize {
        let bytes =
            |rate: &AtomicU64, time: Duration| rate.load(Relaxed) as f64 * time.as_secs_f64();
        bytes(&self.rate, time).max(bytes(&self.clear_rate, time_if_clear)) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_is_remembered_until_the_link_is_full_and_risked_only_while_it_is_clear() {
        let (link, mut now, ms) = (Link::default(), Instant::now(), Duration::from_millis);
        link.echoed(Duration::ZERO, now);
        let mut after = |bytes_per_second: usize, queues: [u64; 2]| {
            link.count(bytes_per_second);
            link.echoed(ms(queues[0]), now);
            now += ms(1000);
            link.echoed(ms(queues[1]), now);
            link.carries(ms(125), ms(500))
        };
        assert_eq!(after(8000, [0, 0]), 4000);
        assert_eq!(after(800, [150, 1]), 4000, "one late echo is no queue");
        assert_eq!(after(800, [10, 20]), 1000);
        assert_eq!(after(800, [150, 40]), 100, "the link has become thinner");
        assert_eq!(after(80, [0, 0]), 400);
    }
}
