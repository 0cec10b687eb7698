//! Tells a request from one that a run has forgotten making.
//!
//! A run that is resumed from a snapshot gives out the same numbers again, while the answers to their
//! first use may still be on their way. So a number is sent with a *mark*, 20 bits of the request's
//! deadline in nanoseconds, which the answer must repeat. Marking keeps numbers in their order.

use std::time::Duration;

/// A prime, so that a coarse clock still gives every mark.
const MARKS: u64 = 1_048_573;

pub(crate) fn marked(number: u64, deadline: Duration) -> u64 {
    number * MARKS + deadline.as_nanos() as u64 % MARKS
}

pub(crate) fn unmarked(marked: u64) -> u64 {
    marked / MARKS
}
