//! Which batch ids have been applied, in bounded memory.
//!
//! Recent ids are kept one by one. Older ones shrink to one number for each producer, the highest
//! sequence forgotten. No id is ever applied twice, because that number is never dropped.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::command::BatchId;
use crate::Failure;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Producer {
    highest_forgotten: Option<u64>,
    /// By sequence: the epoch that the batch joined, and the hash of its contents.
    remembered: BTreeMap<u64, (Epoch, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BatchIds {
    producers: BTreeMap<u128, Producer>,
    by_epoch: BTreeMap<Epoch, Vec<BatchId>>,
    remembered: u64,
}

impl BatchIds {
    /// The epoch that this batch has already joined, or `None` if its id is new.
    pub fn find(&self, id: BatchId, content_hash: u64) -> Result<Option<Epoch>, Failure> {
        let Some(producer) = self.producers.get(&id.producer) else { return Ok(None) };
        match producer.remembered.get(&id.sequence) {
            Some(&(epoch, hash)) if hash == content_hash => Ok(Some(epoch)),
            Some(_) => Err(Failure::DifferentContents),
            None if Some(id.sequence) <= producer.highest_forgotten => Err(Failure::Forgotten),
            None => Ok(None),
        }
    }

    /// Makes room for `id` within `limit`, by forgetting closed epochs early if need be.
    pub fn make_room(&mut self, id: BatchId, limit: u64, open: Epoch) -> Result<(), Failure> {
        if self.producers.len() as u64 >= limit && !self.producers.contains_key(&id.producer) {
            return Err(Failure::TooManyProducers);
        }
        while self.remembered >= limit {
            if !self.forget_oldest_before(open) {
                return Err(Failure::Overloaded);
            }
        }
        Ok(())
    }

    pub fn remember(&mut self, id: BatchId, epoch: Epoch, content_hash: u64) {
        let producer = self.producers.entry(id.producer).or_default();
        producer.remembered.insert(id.sequence, (epoch, content_hash));
        self.by_epoch.entry(epoch).or_default().push(id);
        self.remembered += 1;
    }

    /// How many of `producer`'s batches are in an epoch that has not closed.
    pub fn count(&self, epoch: Epoch, producer: u128) -> u32 {
        self.by_epoch.get(&epoch).into_iter().flatten().filter(|id| id.producer == producer).count()
            as u32
    }

    pub fn forget_before(&mut self, epoch: Epoch) {
        while self.forget_oldest_before(epoch) {}
    }

    fn forget_oldest_before(&mut self, epoch: Epoch) -> bool {
        let Some(oldest) = self.by_epoch.first_entry().filter(|oldest| *oldest.key() < epoch)
        else {
            return false;
        };
        for id in oldest.remove() {
            let producer = self.producers.entry(id.producer).or_default();
            producer.remembered.remove(&id.sequence);
            producer.highest_forgotten = producer.highest_forgotten.max(Some(id.sequence));
            self.remembered -= 1;
        }
        true
    }
}
