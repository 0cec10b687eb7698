//! Finds out whether records belong to a transaction, before any of them is applied.
//!
//! librdkafka does not say. But a transaction ends with a mark, which takes an offset and is no record, and
//! its records can be fetched only once that mark is written. So a record belongs to none if every offset
//! holds a record, from its own up to an end that the partition had after it was fetched.

use anyhow::{Context, Result};

use crate::advice::START_AFRESH;
use crate::broker::{Mark, Partition};
use crate::record::Record;

/// Looks ahead in one partition.
#[derive(Default)]
pub struct Lookout {
    /// The first offset that has not been seen to hold a record.
    next: i64,
    leader_epoch: i32,
}

impl Lookout {
    /// The first offset without a record, `from` this one up to `end`. The `fetched` are not fetched again.
    pub async fn first_gap(
        &mut self,
        partition: &Partition<'_>,
        from: i64,
        fetched: impl Iterator<Item = &Record>,
        end: Mark,
    ) -> Result<Option<i64>> {
        // An election may have given the offsets to other records.
        if self.leader_epoch != end.leader_epoch || self.next < from {
            *self = Self { next: from, leader_epoch: end.leader_epoch };
        }
        let lost = || format!("{partition} has lost records that were not read; {START_AFRESH}");
        let mut is_unbroken = self.pass(fetched);
        while is_unbroken && self.next < end.offset {
            let mut records = partition.fetch(self.next..end.offset).await?.with_context(lost)?;
            if records.is_empty() {
                // This waits for an open transaction.
                records = partition.read(self.next..self.next + 1).await?.with_context(lost)?;
            }
            is_unbroken = !records.is_empty() && self.pass(records.iter());
        }
        Ok((!is_unbroken).then_some(self.next))
    }

    /// Moves on over these `records`, and says whether it got through them all.
    fn pass<'r>(&mut self, mut records: impl Iterator<Item = &'r Record>) -> bool {
        records.all(|record| {
            self.next += i64::from(record.offset == self.next && !record.is_gap);
            record.offset < self.next
        })
    }
}
