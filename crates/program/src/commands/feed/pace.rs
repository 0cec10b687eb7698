//! When each of an epoch's rows is sent.

use std::ops::Range;
use std::time::Duration;

use crate::commands::batch::BATCH_ROWS;

/// The size of an epoch's last batch, as a share of the size of the others.
const LAST_BATCH: f64 = 0.3;

/// An open-loop schedule: it does not slow down when the cluster does.
#[derive(Clone, Copy)]
pub struct Pace {
    /// The time between the instants at which epochs are due to close.
    pub period: Duration,
    /// How many even batches a period is cut into. With none, all rows wait for the due instant.
    pub batches: u32,
    /// The pause between the announcement of epoch 0 and the start of epoch 1.
    pub settle: Duration,
}

/// One of an epoch's batches.
pub(super) struct Cut {
    /// How long after the epoch's start it is sent.
    pub after: Duration,
    /// Its place among those that are sent then.
    pub lane: usize,
    pub rows: Range<usize>,
}

impl Pace {
    /// Every row is due as the epoch starts.
    pub(super) const AT_ONCE: Self =
        Self { period: Duration::ZERO, batches: 0, settle: Duration::ZERO };

    /// Ten batches in each `period`, starting at once.
    pub fn every(period: Duration) -> Self {
        Self { period, batches: 10, settle: Duration::ZERO }
    }

    /// The batches in which so many `producers` send an epoch of so many `rows`.
    pub(super) fn cuts(self, rows: usize, producers: usize) -> impl Iterator<Item = Cut> {
        let (pace, shares) = self.shared_by(producers);
        pace.schedule(rows).flat_map(move |(after, Range { start, end })| {
            let edge = move |share| start + (end - start) * share / shares;
            let batches = (0..shares).flat_map(move |share| {
                let end = edge(share + 1);
                (edge(share)..end).step_by(BATCH_ROWS).map(move |at| at..end.min(at + BATCH_ROWS))
            });
            batches.enumerate().map(move |(lane, rows)| Cut { after, lane, rows })
        })
    }

    /// The pace that gives each of so many `producers` a batch in every period, and how many of them
    /// send at each of its instants. They take turns, unless all rows wait for the due instant.
    fn shared_by(self, producers: usize) -> (Self, usize) {
        match self.batches {
            0 => (self, producers),
            batches => (Self { batches: batches.max(producers as u32), ..self }, 1),
        }
    }

    /// Which rows to send how long after the epoch starts.
    ///
    /// Rows arise evenly across the period, and none is sent before it arises. So one batch always
    /// leaves at the due instant. An extra cut just before that keeps it small.
    fn schedule(self, rows: usize) -> impl Iterator<Item = (Duration, Range<usize>)> {
        let batches = f64::from(self.batches);
        let even = (1..self.batches).map(move |batch| f64::from(batch) / batches);
        let extra = (self.batches > 0).then_some(1.0 - LAST_BATCH / batches);
        even.chain(extra).chain([1.0]).scan(0, move |sent, share| {
            let arisen = (rows as f64 * share) as usize;
            Some((self.period.mul_f64(share), std::mem::replace(sent, arisen)..arisen))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schedule(batches: u32) -> Vec<(u128, Range<usize>)> {
        let pace = Pace { batches, ..Pace::every(Duration::from_secs(1)) };
        pace.schedule(1000).map(|(after, rows)| (after.as_millis(), rows)).collect()
    }

    #[test]
    fn no_row_is_sent_before_it_arises_and_the_last_batch_is_small() {
        assert_eq!(schedule(2), [(500, 0..500), (850, 500..850), (1000, 850..1000)]);
    }

    #[test]
    fn a_burst_holds_everything_until_the_due_instant() {
        assert_eq!(schedule(0), [(1000, 0..1000)]);
    }
}
