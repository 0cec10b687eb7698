//! How long a snapshot's floor has waited for the partitions that have had nothing since.

use std::time::Duration;

use tokio::time::Instant;

use crate::round::Span;
use crate::timings::{POLL_EVERY, SNAPSHOT_ARRIVES_WITHIN, SNAPSHOT_GIVEN_UP_AFTER};

#[derive(Default)]
pub struct Quiet {
    floors: Vec<u128>,
    /// A long poll counts as a short one, since a partition was out of reach.
    waited: Duration,
    polled_at: Option<Instant>,
    /// The partitions' ends once it had waited long enough.
    ends: Option<Vec<i64>>,
}

impl Quiet {
    /// Whether it is time to stop for rows that have not come.
    pub fn is_overdue(&self) -> bool {
        self.waited >= SNAPSHOT_GIVEN_UP_AFTER
    }

    /// Whether these `floors` may follow a round of these `spans`, after a poll that found these `ends`.
    pub fn has_lasted(&mut self, floors: Vec<u128>, spans: &[Span], ends: Vec<i64>) -> bool {
        if floors != self.floors || floors.is_empty() {
            *self = Self { floors, ..Self::default() };
            return false;
        }
        let before = self.polled_at.replace(Instant::now());
        self.waited += before.map_or(Duration::ZERO, |it| it.elapsed().min(4 * POLL_EVERY));
        self.waited >= SNAPSHOT_ARRIVES_WITHIN
            && (self.ends.get_or_insert(ends).iter().zip(spans))
                .all(|(end, it)| it.offsets.end >= *end)
    }
}
