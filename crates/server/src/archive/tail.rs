//! The archive's *tail*: the batches and epochs since its latest backup.
//!
//! A restore has a record of each in every node's memory. So a backup is due, whatever the time, once they
//! would take a quarter of a node's budget. Every node counts, since one that restarts can count again only
//! the epochs that are retained.

use std::collections::BTreeMap;

use tidewater_progress::Epoch;

use super::copier::Copier;

/// What a restore takes for a batch or an epoch, as measured.
const RECORD_BYTES: u64 = 750;

pub(super) struct Tail {
    most_records: u64,
    /// By the tick at which they were counted.
    records: BTreeMap<u64, u64>,
    uncounted: Epoch,
}

impl Tail {
    pub(super) fn within(memory_budget: u64) -> Tail {
        let most_records = memory_budget / 4 / RECORD_BYTES;
        Tail { most_records, records: BTreeMap::new(), uncounted: Epoch(0) }
    }

    /// Counts what has been announced since this was last asked.
    pub(super) async fn is_too_long(&mut self, copier: &Copier) -> bool {
        let from = self.uncounted;
        let news = copier.read(move |ledger| {
            let (state, announcements) = (ledger.state(), ledger.state().announcements());
            let records: u64 = announcements.since(from).map(|it| it.batches + 1).sum();
            (state.clock(), state.periodic_backup_age(), records, announcements.unannounced())
        });
        let (now, backup_age, records, uncounted) = news.await;
        self.uncounted = uncounted;
        self.is_too_long_with(records, now, backup_age)
    }

    fn is_too_long_with(&mut self, records: u64, now: u64, backup_age: Option<u64>) -> bool {
        *self.records.entry(now).or_default() += records;
        self.records = self.records.split_off(&(now - backup_age.unwrap_or(0) + 1));
        self.records.values().sum::<u64>() > self.most_records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_tail_makes_a_backup_due_until_one_has_finished() {
        let mut tail = Tail::within(4 * 100 * RECORD_BYTES);
        assert!(!tail.is_too_long_with(60, 11, Some(1)));
        assert!(tail.is_too_long_with(60, 12, Some(2)));
        // A backup began at tick 12, and has finished by tick 14. It lacks what came meanwhile.
        assert!(tail.is_too_long_with(70, 13, Some(3)));
        assert!(!tail.is_too_long_with(0, 14, Some(2)));
        assert!(tail.is_too_long_with(40, 15, Some(3)));
    }
}
