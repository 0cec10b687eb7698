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
//!
//! A salvaged cluster never forgets an id that it inherits, be its batch kept or missing. Producers
//! send those again whenever their operators get to it, and a highest forgotten sequence would not
//! tell the batches that the cluster has from those that it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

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

/// What is known of one id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Record {
    standing: Standing,
    /// The epoch that the batch joined.
    epoch: Epoch,
    content_hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// Applied, and to be forgotten with its epoch.
    Recent = 0,
    /// Applied, and known from before a salvage.
    Inherited = 1,
    /// Known from before a salvage that lost the batch, and not yet sent again.
    Missing = 2,
}

/// A record's standing is stored in the top bits of its epoch, so it takes no room in a snapshot.
const EPOCH_BITS: u32 = 62;

impl BorshSerialize for Record {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        ((self.standing as u64) << EPOCH_BITS | self.epoch.0, self.content_hash).serialize(writer)
    }
}

impl BorshDeserialize for Record {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (packed, content_hash) = <(u64, u64)>::deserialize_reader(reader)?;
        let standing = match packed >> EPOCH_BITS {
            0 => Standing::Recent,
            1 => Standing::Inherited,
            2 => Standing::Missing,
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        Ok(Record { standing, epoch: Epoch(packed % (1 << EPOCH_BITS)), content_hash })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Producer {
    highest_forgotten: Option<u64>,
    /// By sequence.
    remembered: BTreeMap<u64, Record>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BatchIds {
    /// By the hash of the name and, for a session, the epoch in which it began.
    producers: BTreeMap<(u128, Option<Epoch>), Producer>,
    /// The ids of each recent epoch, in the order of its batches.
    by_epoch: BTreeMap<Epoch, Vec<BatchId>>,
    /// How many those are.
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
            Some(record) if record.standing == Standing::Missing => Ok(None),
            Some(record) if record.content_hash == content_hash => Ok(Some(record.epoch)),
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
            _ if self.producers.contains_key(&key) => {}
            // When it ended, it would shut out the sessions that truly began before its epoch.
            Some(began) if began > open => return Err(Failure::SessionAhead { began, open }),
            Some(_) => {}
            None => self.names.take(limit, clock)?,
        }
        let records = &mut self.producers.entry(key).or_default().remembered;
        let was_missing = records.contains_key(&id.sequence);
        let standing = if was_missing { Standing::Inherited } else { Standing::Recent };
        records.insert(id.sequence, Record { standing, epoch, content_hash });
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

    /// The earliest epoch whose ids are still listed.
    pub fn first_epoch(&self) -> Option<Epoch> {
        self.by_epoch.keys().next().copied()
    }

    /// The earliest epoch with an id that `later` has neither in that epoch nor forgotten.
    pub fn first_unknown_to(&self, later: &BatchIds) -> Option<Epoch> {
        let is_known = |id: BatchId, epoch| {
            let record = self.producers[&(id.producer, id.session)].remembered[&id.sequence];
            let found = later.find(id, record.content_hash);
            found == Ok(Some(epoch)) || found == Err(Failure::Forgotten)
        };
        let mut epochs = self.by_epoch.iter();
        epochs.find(|(epoch, ids)| !ids.iter().all(|&id| is_known(id, **epoch))).map(|it| *it.0)
    }

    /// For a salvage: keeps every id that is remembered now for good.
    pub fn inherit(&mut self) {
        let recent = self.records_mut().filter(|it| it.standing == Standing::Recent);
        recent.for_each(|record| record.standing = Standing::Inherited);
    }

    /// For a salvage: treats the batch at `index` of `epoch` as never applied, and returns its id and
    /// its contents' hash, unless that epoch has been forgotten.
    pub fn withdraw(&mut self, epoch: Epoch, index: u32) -> Option<(BatchId, u64)> {
        let Some(ids) = self.by_epoch.get_mut(&epoch) else {
            self.disinherit(epoch);
            return None;
        };
        let id = ids.remove(index as usize);
        let record = self.record_mut(id);
        record.standing = Standing::Missing;
        let content_hash = record.content_hash;
        self.remembered -= 1;
        Some((id, content_hash))
    }

    /// Forgets what an earlier salvage kept of `epoch`. One of those batches is now lost, and nothing
    /// says which, so none may be acknowledged again.
    fn disinherit(&mut self, epoch: Epoch) {
        for Producer { highest_forgotten, remembered } in self.producers.values_mut() {
            let is_of_epoch =
                |_: &u64, it: &mut Record| it.epoch == epoch && it.standing == Standing::Inherited;
            let highest = remembered.extract_if(.., is_of_epoch).map(|it| it.0).max();
            *highest_forgotten = highest.max(*highest_forgotten);
        }
    }

    /// For a salvage without the checkpoint: moves the ids of the epochs that are kept to epoch 0,
    /// and frees all others, even those that were forgotten.
    pub fn into_one_epoch(mut self, is_kept: impl Fn(Epoch) -> bool) -> Self {
        let by_epoch = std::mem::take(&mut self.by_epoch).into_iter();
        let kept = Vec::from_iter(by_epoch.filter(|it| is_kept(it.0)).flat_map(|(_, ids)| ids));
        for record in self.records_mut() {
            (record.standing, record.epoch) = (Standing::Missing, Epoch(0));
        }
        kept.iter().for_each(|&id| self.record_mut(id).standing = Standing::Inherited);
        self.producers.values_mut().for_each(|producer| producer.highest_forgotten = None);
        self.producers.retain(|(_, session), it| session.is_none() || !it.remembered.is_empty());
        let (remembered, by_epoch) = (kept.len() as u64, [(Epoch(0), kept)].into());
        Self { by_epoch, remembered, earliest_new_session: Epoch(0), ..self }
    }

    fn records_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.producers.values_mut().flat_map(|producer| producer.remembered.values_mut())
    }

    fn record_mut(&mut self, id: BatchId) -> &mut Record {
        let producer = self.producers.get_mut(&(id.producer, id.session));
        let record = producer.and_then(|it| it.remembered.get_mut(&id.sequence));
        record.expect("a listed id has a record")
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
        self.remembered -= 1;
        if self.record_mut(id).standing == Standing::Inherited {
            return;
        }
        let key = (id.producer, id.session);
        let producer = self.producers.get_mut(&key).expect("a remembered id has a producer");
        producer.remembered.remove(&id.sequence);
        producer.highest_forgotten = producer.highest_forgotten.max(Some(id.sequence));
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
