//! Keeps one lane from filling the network's own queues.
//!
//! Lanes let a heartbeat pass a checkpoint only until both have left this process. TCP then sends
//! all that the path will hold, which behind a slow link can be seconds' worth. So a lane's bytes go in
//! *stretches*, each ending in a mark that the peer echoes. Two may be unanswered, and they shrink
//! while the echoes come late. Control messages are never held back.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::lane::Lane;

const MAX_UNANSWERED: usize = 2;
const LONGEST_STRETCH: usize = 4 << 20;

pub(super) struct Throttle {
    stretch: usize,
    shortest_stretch: usize,
    /// An echo is late if it takes this much longer than the quickest has, and half as long again.
    tolerated_queue: Duration,
    /// The bytes sent since the last mark.
    sent: usize,
    /// When each unanswered mark was sent.
    marks: VecDeque<Instant>,
    quickest: Duration,
}

impl Throttle {
    /// Bulk traffic gives way first. The rest does only when heartbeats are in danger.
    pub(super) fn of(lane: Lane) -> Throttle {
        let (stretch, tolerated_millis) = match lane {
            Lane::Control => (usize::MAX, 0),
            Lane::Dataflow | Lane::Payload => (256 << 10, 200),
            Lane::Bulk => (32 << 10, 8),
        };
        Throttle {
            stretch,
            shortest_stretch: stretch,
            tolerated_queue: Duration::from_millis(tolerated_millis),
            sent: 0,
            marks: VecDeque::new(),
            quickest: Duration::MAX,
        }
    }

    pub(super) fn is_open(&self) -> bool {
        self.marks.len() < MAX_UNANSWERED
    }

    /// Counts bytes that are being sent, and returns whether a mark must follow them.
    pub(super) fn count(&mut self, bytes: usize, now: impl FnOnce() -> Instant) -> bool {
        self.sent += bytes;
        let is_due = self.sent >= self.stretch;
        if is_due {
            self.sent = 0;
            self.marks.push_back(now());
        }
        is_due
    }

    pub(super) fn echoed(&mut self, now: Instant) {
        let was_open = self.is_open();
        let Some(took) = self.marks.pop_front().map(|sent_at| now - sent_at) else { return };
        self.quickest = self.quickest.min(took);
        if took > self.quickest * 3 / 2 + self.tolerated_queue {
            self.stretch = (self.stretch * 3 / 4).max(self.shortest_stretch);
        } else if !was_open {
            self.stretch = (self.stretch + self.stretch / 4).min(LONGEST_STRETCH);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends flat out for 20 s over a link with an endless queue. Returns the share of the link
    /// that was used, and the longest that anything waited in the queue.
    fn saturate(bytes_per_second: f64, round_trip: Duration) -> (f64, Duration) {
        let (began, frame) = (Instant::now(), 32 << 10);
        let (mut throttle, mut echoes) = (Throttle::of(Lane::Bulk), VecDeque::new());
        let (mut now, mut free_at, mut sent, mut longest) = (began, began, 0, Duration::ZERO);
        while now - began < Duration::from_secs(20) {
            while throttle.is_open() {
                longest = longest.max(free_at - now);
                free_at =
                    free_at.max(now) + Duration::from_secs_f64(frame as f64 / bytes_per_second);
                sent += frame;
                echoes.extend(throttle.count(frame, || now).then_some(free_at + round_trip));
            }
            now = echoes.pop_front().unwrap();
            throttle.echoed(now);
        }
        (sent as f64 / bytes_per_second / (now - began).as_secs_f64(), longest)
    }

    #[test]
    fn slow_and_distant_links_are_kept_half_busy_with_short_queues() {
        for (bytes_per_second, millis) in [(200e6, 2), (2e6, 2), (20e6, 100)] {
            let (used, longest) = saturate(bytes_per_second, Duration::from_millis(millis));
            assert!(used > 0.5 && longest < Duration::from_millis(200), "{used}, {longest:?}");
        }
    }
}
