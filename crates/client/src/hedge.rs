//! When a batch has waited so much longer than usual that a copy should go to another node.
//!
//! A machine that stalls for a tenth of a second is not worth calling failed, but its batch holds up
//! the whole epoch. Copies are rationed, so that they add little to a cluster that is overloaded.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

const REMEMBERED: usize = 32;
/// So many batches must be acknowledged for each copy that is sent.
const BATCHES_PER_COPY: u32 = 16;
/// How many copies may be saved up. One stall catches every batch that is under way.
const MOST_COPIES_SAVED: u32 = 4;
/// Added to twice the usual wait, so that a very quick cluster's jitter brings no copies.
const MARGIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Hedge(Mutex<Record>);

#[derive(Default)]
struct Record {
    waits: VecDeque<Duration>,
    credit: u32,
}

impl Hedge {
    pub fn acknowledged(&self, wait: Duration) {
        let mut record = self.record();
        if record.waits.len() == REMEMBERED {
            record.waits.pop_front();
        }
        record.waits.push_back(wait);
        record.credit = (record.credit + 1).min(BATCHES_PER_COPY * MOST_COPIES_SAVED);
    }

    /// The wait beyond which a reply is late, once enough have been seen.
    pub fn late_after(&self) -> Option<Duration> {
        let mut waits = Vec::from(self.record().waits.clone());
        waits.sort_unstable();
        (waits.len() >= REMEMBERED / 2).then(|| waits[waits.len() / 2] * 2 + MARGIN)
    }

    /// Spends the credit for one copy, if there is enough.
    pub fn take_copy(&self) -> bool {
        let mut record = self.record();
        let left = record.credit.checked_sub(BATCHES_PER_COPY);
        left.inspect(|&left| record.credit = left).is_some()
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_reply_moves_nothing_and_copies_run_out() {
        let hedge = Hedge::default();
        assert_eq!((hedge.late_after(), hedge.take_copy()), (None, false));
        (0..1000).for_each(|_| hedge.acknowledged(Duration::from_millis(20)));
        hedge.acknowledged(Duration::from_secs(5));
        assert_eq!(hedge.late_after(), Some(Duration::from_millis(50)));
        assert_eq!((0..100).filter(|_| hedge.take_copy()).count(), MOST_COPIES_SAVED as usize);
    }
}
