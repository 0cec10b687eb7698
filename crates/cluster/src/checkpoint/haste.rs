//! How much a checkpoint may get in the way of epochs: **the more, the more work is unsaved.**
//!
//! With little unsaved, chunks move only in the idle window. That window shrinks as epochs get slower, and on a
//! slow machine it may carry less than the job changes. Each save would then be longer than the last, until
//! input had to wait. So beyond that point a member may keep a queue at any time, and it grows with the work.
//! The quick members have finished by then, so only the slow ones do.

use std::time::Duration;

use crate::timing::{LONGEST_QUEUE, SHORTEST_QUEUE};

/// The shares of the limit on unsaved work at which the queue is shortest, and longest.
pub(super) const PRESSED_FROM: f64 = 0.25;
pub(super) const HURRIED_FROM: f64 = 0.75;
const MOST_TAKERS: usize = 4;

/// The queue that a checkpoint may keep outside the idle window, at this share of the limit.
pub(crate) fn queue_at(share_of_limit: f64) -> Option<Duration> {
    let part = (share_of_limit - PRESSED_FROM) / (HURRIED_FROM - PRESSED_FROM);
    (part > 0.0).then(|| SHORTEST_QUEUE + (LONGEST_QUEUE - SHORTEST_QUEUE).mul_f64(part.min(1.0)))
}

/// From how many of its workers a member takes chunks at once, with such a `queue`. On a busy machine one thread gets
/// a small part of a core, which packs less than the job changes at its peak. One that `is_late` takes the most.
pub(super) fn takers(queue: Option<Duration>, is_late: bool) -> usize {
    let part =
        queue.map_or(0.0, |it| if is_late { 1.0 } else { it.div_duration_f64(LONGEST_QUEUE) });
    1 + (part * (MOST_TAKERS - 1) as f64).round() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_keeps_no_queue_while_little_is_unsaved_and_then_a_longer_one_up_to_a_bound() {
        assert_eq!([0.0, PRESSED_FROM].map(queue_at), [None; 2]);
        let queues = [0.2501, 0.4, 0.6, HURRIED_FROM].map(|share| queue_at(share).unwrap());
        assert!(queues.is_sorted_by(|a, b| a < b) && queues[0] < SHORTEST_QUEUE * 11 / 10);
        assert_eq!([HURRIED_FROM, 1.0, 9.0].map(queue_at), [Some(LONGEST_QUEUE); 3]);
    }
}
