//! What a client has seen of its recent batches, and the extra work that this allows it to cause.
//!
//! A *hedge* is a copy of a late request, sent to another node. A machine that stalls for a tenth of a
//! second is not worth calling failed, but its batch holds up the whole epoch. Hedges and prompt
//! retries are paid for by acknowledgements, so they add at most a sixteenth to a cluster's load.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

use crate::timings::HEDGE_MARGIN;

const REMEMBERED: usize = 32;
/// So many acknowledgements pay for one hedge or retry.
const PRICE: u32 = 16;
/// How many may be saved up. One stall catches every batch that is under way.
const MOST_SAVED: u32 = 4;

#[derive(Default)]
pub(crate) struct Budget(Mutex<Record>);

struct Record {
    waits: VecDeque<Duration>,
    credit: u32,
    progress_at: Option<Instant>,
}

impl Budget {
    /// A batch was acknowledged after this `wait`.
    pub fn acknowledged(&self, wait: Duration) {
        let mut record = self.record();
        if record.waits.len() == REMEMBERED {
            record.waits.pop_front();
        }
        record.waits.push_back(wait);
        record.credit = (record.credit + 1).min(PRICE * MOST_SAVED);
        record.progress_at = Some(Instant::now());
    }

    /// A node has said that it is working through input.
    pub fn note_progress(&self) {
        self.record().progress_at = Some(Instant::now());
    }

    /// When the cluster last showed that it is taking input.
    pub fn progress_at(&self) -> Option<Instant> {
        self.record().progress_at
    }

    /// How long a batch takes: the median, or the latest if that is longer.
    pub fn usual_wait(&self) -> Option<Duration> {
        let record = self.record();
        record.median().max(record.waits.back().copied())
    }

    /// The wait beyond which a reply is late, once enough have been seen.
    pub fn late_after(&self) -> Option<Duration> {
        let record = self.record();
        let median = record.median().filter(|_| record.waits.len() >= REMEMBERED / 2)?;
        Some(median * 2 + HEDGE_MARGIN)
    }

    /// Pays for one hedge or retry, if there is enough.
    pub fn spend(&self) -> bool {
        let mut record = self.record();
        record.credit.checked_sub(PRICE).inspect(|&left| record.credit = left).is_some()
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Default for Record {
    /// Enough for one. With more, a thousand new producers could double a cluster's load for seconds.
    fn default() -> Self {
        Self { waits: VecDeque::new(), credit: PRICE, progress_at: None }
    }
}

impl Record {
    fn median(&self) -> Option<Duration> {
        let mut waits = Vec::from(self.waits.clone());
        waits.sort_unstable();
        waits.get(waits.len() / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_reply_moves_nothing_and_copies_run_out() {
        let budget = Budget::default();
        assert_eq!(budget.late_after(), None);
        (0..1000).for_each(|_| budget.acknowledged(Duration::from_millis(20)));
        budget.acknowledged(Duration::from_secs(5));
        assert_eq!(budget.late_after(), Some(Duration::from_millis(50)));
        assert_eq!((0..100).filter(|_| budget.spend()).count(), MOST_SAVED as usize);
        (0..PRICE).for_each(|_| budget.acknowledged(Duration::ZERO));
        assert_eq!((0..100).filter(|_| budget.spend()).count(), 1);
    }
}
