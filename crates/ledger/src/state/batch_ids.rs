//! Which batch ids have been applied. The invariant is that no id is ever applied twice.
//!
//! Recent ids are kept one by one. Older ones shrink to one number for each producer, the highest
//! sequence forgotten. What becomes of that number depends on the producer's name:
//!
//! - An ordinary name says nothing of its age, so only its record tells it from a new one. That is
//!   kept for good, and so [new names are rationed](NameAllowance).
//! - A *session's* name holds the epoch in which the session began. When its last id is forgotten,
//!   the session ends and its record is dropped. One number then stands for all ended sessions:
//!   none of them began in `earliest_new_session` or later.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;
use xxhash_rust::xxh3::xxh3_128;

use super::name_allowance::NameAllowance;
use crate::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchId {
    /// A hash of the input's and the producer's names, so that long names cost nothing to keep.
    pub producer: u128,
    /// `E`, if the producer's name is a session's: `session~E~` and then anything.
    pub session: Option<Epoch>,
    pub sequence: u64,
}

impl BatchId {
    pub fn new(input: &str, producer: &str, sequence: u64) -> Self {
        let name = borsh::to_vec(&(input, producer)).expect("a vector accepts every write");
        let began = producer.strip_prefix("session~").and_then(|rest| rest.split_once('~'));
        let session = began.and_then(|(epoch, _)| epoch.parse().ok()).map(Epoch);
        Self { producer: xxh3_128(&name), session, sequence }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Producer {
    highest_forgotten: Option<u64>,
    /// By sequence: the epoch that the batch joined, and the hash of its contents.
    remembered: BTreeMap<u64, (Epoch, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BatchIds {
    /// By the hash of the name and, for a session, the epoch in which it began.
    producers: BTreeMap<(u128, Option<Epoch>), Producer>,
    by_epoch: BTreeMap<Epoch, Vec<BatchId>>,
    remembered: u64,
    /// A session that began before this epoch, and has no record, may be one that has ended.
    earliest_new_session: Epoch,
    names: NameAllowance,
}

impl BatchIds {
    /// The epoch that this batch has already joined, or `None` if its id is new.
    pub fn find(&self, id: BatchId, content_hash: u64) -> Result<Option<Epoch>, Failure> {
        let Some(producer) = self.producers.get(&(id.producer, id.session)) else {
            let may_have_ended = id.session.is_some_and(|it| it < self.earliest_new_session);
            return if may_have_ended { Err(Failure::Forgotten) } else { Ok(None) };
        };
        match producer.remembered.get(&id.sequence) {
            Some(&(epoch, hash)) if hash == content_hash => Ok(Some(epoch)),
            Some(_) => Err(Failure::DifferentContents),
            None if Some(id.sequence) <= producer.highest_forgotten => Err(Failure::Forgotten),
            None => Ok(None),
        }
    }

    /// Records a new id with its epoch and its contents' hash, or changes nothing and says why not.
    /// To keep within `limit` ids, it forgets closed epochs early. `clock` is the ledger's.
    pub fn remember(
        &mut self,
        id: BatchId,
        (epoch, content_hash): (Epoch, u64),
        limit: u64,
        open: Epoch,
        clock: u64,
    ) -> Result<(), Failure> {
        if self.remembered >= limit && self.by_epoch.range(..open).next().is_none() {
            return Err(Failure::Overloaded);
        }
        let key = (id.producer, id.session);
        match id.session {
            // When it ended, it would shut out the sessions that truly began before its epoch.
            Some(began) if began > open => return Err(Failure::SessionAhead { began, open }),
            None if !self.producers.contains_key(&key) => self.names.take(limit, clock)?,
            _ => {}
        }
        self.producers
            .entry(key)
            .or_default()
            .remembered
            .insert(id.sequence, (epoch, content_hash));
        self.by_epoch.entry(epoch).or_default().push(id);
        self.remembered += 1;
        // Only now, or this very session could end, and begin afresh without its highest forgotten.
        if self.remembered > limit {
            self.forget_oldest_before(open);
        }
        Ok(())
    }

    /// How many producers sent the latest `batches` of the epochs up to `open`.
    pub fn recent_producers(&self, open: Epoch, batches: usize) -> usize {
        let latest = self.by_epoch.range(..=open).rev().flat_map(|(_, ids)| ids.iter().rev());
        BTreeSet::from_iter(latest.take(batches).map(|id| id.producer)).len()
    }

    /// How many ordinary names are kept for good.
    pub fn names(&self) -> u64 {
        self.names.taken()
    }

    /// How many of `producer`'s batches are in an epoch that has not closed.
    pub fn count(&self, epoch: Epoch, producer: u128) -> u32 {
        self.by_epoch.get(&epoch).into_iter().flatten().filter(|id| id.producer == producer).count()
            as u32
    }

    /// Treats the batch at `index` of `epoch` as never applied, and returns its id and its contents'
    /// hash, unless that epoch has been forgotten.
    pub fn withdraw(&mut self, epoch: Epoch, index: u32) -> Option<(BatchId, u64)> {
        let id = self.by_epoch.get_mut(&epoch)?.remove(index as usize);
        let producer = self.producers.get_mut(&(id.producer, id.session))?;
        let (_, content_hash) = producer.remembered.remove(&id.sequence)?;
        self.remembered -= 1;
        Some((id, content_hash))
    }

    pub fn forget_before(&mut self, epoch: Epoch) {
        while self.forget_oldest_before(epoch) {}
    }

    fn forget_oldest_before(&mut self, epoch: Epoch) -> bool {
        let Some(oldest) = self.by_epoch.first_entry().filter(|oldest| *oldest.key() < epoch)
        else {
            return false;
        };
        oldest.remove().into_iter().for_each(|id| self.forget(id));
        true
    }

    fn forget(&mut self, id: BatchId) {
        let key = (id.producer, id.session);
        let producer = self.producers.get_mut(&key).expect("a remembered id has a producer");
        producer.remembered.remove(&id.sequence);
        producer.highest_forgotten = producer.highest_forgotten.max(Some(id.sequence));
        self.remembered -= 1;
        match id.session {
            _ if !producer.remembered.is_empty() => {}
            Some(began) => {
                self.producers.remove(&key);
                self.earliest_new_session = self.earliest_new_session.max(began.next());
            }
            // An emptied map keeps its last node, which is several times the size of the record.
            None => producer.remembered = BTreeMap::new(),
        }
    }
}
