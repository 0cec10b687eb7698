//! Which batch ids have been applied. The invariant is that no id is ever applied twice.
//!
//! Recent ids are kept one by one. Older ones shrink to one number for each producer, the highest
//! sequence forgotten, and a hash of that one batch. What becomes of these depends on its name:
//!
//! - An ordinary name says nothing of its age, so only its record tells it from a new one. That is
//!   kept for good, and so [new names are rationed](NameAllowance).
//! - A *session's* name holds the epoch in which the session began. When the last id of its
//!   [cohort](super::cohorts) is forgotten, the session ends and its record is dropped. One number then
//!   stands for all ended sessions: none of them began in that epoch or later.
//!
//! A salvaged cluster never forgets an id that it inherits, be its batch kept or missing. Producers
//! send those again whenever their operators get to it, and a highest forgotten sequence would not
//! tell the batches that the cluster has from those that it lacks. Nor may its own sessions shut out
//! those which only the lost disks knew of. So it has a number of its own, for the sessions that have
//! its id in their names, and keeps any other session like an ordinary name.

pub(super) mod ages;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::cohorts::Cohorts;
use super::name_allowance::NameAllowance;
use super::session::{Mark, Session};
use crate::strong_hash::strong_hash;
use crate::{ClusterId, Failure};

/// The epoch of a missing batch for which none waits.
const NO_EPOCH: Epoch = Epoch(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchId {
    /// A hash of the input's and the producer's names, so that long names cost nothing to keep.
    pub producer: u128,
    pub session: Option<Session>,
    pub sequence: u64,
}

impl BatchId {
    pub fn new(input: &str, producer: &str, sequence: u64) -> Self {
        let session = Session::named(producer);
        Self { producer: strong_hash(&(input, producer)), session, sequence }
    }
}

/// A batch that has been applied, and whose id is remembered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppliedBatch {
    /// The epoch that it joined.
    pub epoch: Epoch,
    /// The [hash](crate::hash_of_contents) of its payload.
    pub content_hash: u64,
}

/// An id that will never be applied again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UsedId {
    /// Its batch is applied.
    Remembered(AppliedBatch),
    /// It is at or below its producer's highest forgotten sequence.
    Forgotten {
        /// If it is that very one, the [hash](crate::hash_of_contents) of what it was applied with.
        content_hash: Option<u64>,
    },
}

/// What is known of one id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Record {
    standing: Standing,
    /// The epoch that the batch joined.
    epoch: Epoch,
    content_hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Standing {
    /// Applied, and to be forgotten with its epoch.
    Recent,
    /// Applied, and known from before a salvage.
    Inherited,
    /// Known from before a salvage that lost the batch, and not yet sent again.
    Missing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Producer {
    highest_forgotten: Option<u64>,
    /// Of that batch, so that a producer which comes back late can still settle its last one.
    forgotten_hash: Option<u64>,
    /// By sequence.
    remembered: BTreeMap<u64, Record>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BatchIds {
    /// By the hash of the name and, for a session, what that says.
    producers: BTreeMap<(u128, Option<Session>), Producer>,
    /// The ids of each recent epoch, in the order of its batches.
    by_epoch: BTreeMap<Epoch, Vec<BatchId>>,
    /// How many those are.
    remembered: u64,
    /// A session that began before this epoch, and has no record, may be one that has ended.
    earliest_new_session: Epoch,
    /// The same for the sessions of each cluster that a salvage has made. The last is this cluster.
    salvaged: Vec<(Mark, Epoch)>,
    names: NameAllowance,
    /// Only from format 17 on. Snapshots have them at their end.
    #[borsh(skip)]
    pub cohorts: Option<Cohorts>,
}

impl BatchIds {
    /// The epoch that this batch has already joined, or `None` if its id is new.
    pub fn find(&self, id: BatchId, content_hash: u64) -> Result<Option<Epoch>, Failure> {
        let Some(producer) = self.producers.get(&(id.producer, id.session)) else {
            let may_have_ended = id.session.is_some_and(|it| self.may_have_ended(it));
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

    /// What is known of an id, unless it is free or its session has ended.
    pub fn used(&self, id: BatchId) -> Option<UsedId> {
        let producer = self.producers.get(&(id.producer, id.session))?;
        if let Some(&Record { standing, epoch, content_hash }) =
            producer.remembered.get(&id.sequence)
        {
            let batch = AppliedBatch { epoch, content_hash };
            return (standing != Standing::Missing).then_some(UsedId::Remembered(batch));
        }
        let highest = producer.highest_forgotten?;
        let content_hash = producer.forgotten_hash.filter(|_| id.sequence == highest);
        (id.sequence <= highest).then_some(UsedId::Forgotten { content_hash })
    }

    /// The epoch that a batch had, if it is missing.
    pub fn epoch_of_missing(&self, id: BatchId) -> Option<Epoch> {
        let record =
            self.producers.get(&(id.producer, id.session))?.remembered.get(&id.sequence)?;
        (record.standing == Standing::Missing).then_some(record.epoch)
    }

    /// How many batches of `epoch` are missing.
    pub fn missing_from(&self, epoch: Epoch) -> usize {
        let records = self.producers.values().flat_map(|it| it.remembered.values());
        records.filter(|it| it.standing == Standing::Missing && it.epoch == epoch).count()
    }

    /// For a salvage: lets no epoch wait for the batches that were missing before it, except those `awaited`.
    pub fn give_up_missing(&mut self, awaited: Range<Epoch>) {
        let missing = self.records_mut().filter(|it| it.standing == Standing::Missing);
        missing.filter(|it| !awaited.contains(&it.epoch)).for_each(|it| it.epoch = NO_EPOCH);
    }

    /// Records a new id with its epoch and its contents' hash, or changes nothing and says why not.
    /// To keep within `limit` ids, it forgets epochs early, but only those before `unannounced`: in a
    /// stall, senders may be unable to learn their batches' fates. `clock` is the ledger's.
    pub fn remember(
        &mut self,
        id: BatchId,
        (epoch, content_hash): (Epoch, u64),
        limit: u64,
        (unannounced, open): (Epoch, Epoch),
        clock: u64,
    ) -> Result<(), Failure> {
        if self.remembered >= limit && self.by_epoch.range(..unannounced).next().is_none() {
            return Err(Failure::Overloaded);
        }
        let key = (id.producer, id.session);
        let is_busy = self.producers.get(&key).map(|it| !it.remembered.is_empty());
        if is_busy.is_none() {
            self.check_beginning(id, open)?;
            if self.is_lasting(id) {
                self.names.take(limit, clock)?;
            }
        }
        if let Some(session) = id.session.filter(|_| is_busy != Some(true) && !self.is_lasting(id))
        {
            let is_whole = !self.may_have_ended(session);
            self.cohorts.iter_mut().for_each(|it| it.wake(session, id.producer, is_whole));
        }
        let records = &mut self.producers.entry(key).or_default().remembered;
        let was_missing = records.contains_key(&id.sequence);
        let standing = if was_missing { Standing::Inherited } else { Standing::Recent };
        records.insert(id.sequence, Record { standing, epoch, content_hash });
        self.by_epoch.entry(epoch).or_default().push(id);
        self.remembered += 1;
        // Only now, or this very session could end, and begin afresh without its highest forgotten.
        if self.remembered > limit {
            self.forget_oldest_before(unannounced);
        }
        Ok(())
    }

    /// Refuses a session that says that it began after the `open` epoch. When it ended, it would shut out
    /// those that truly began before then. One of an earlier cluster never ends, so format 17 takes it.
    pub fn check_beginning(&self, id: BatchId, open: Epoch) -> Result<(), Failure> {
        match id.session {
            _ if self.cohorts.is_some() && self.is_lasting(id) => Ok(()),
            Some(Session { began, .. }) if began > open => {
                Err(Failure::SessionAhead { began, open })
            }
            _ => Ok(()),
        }
    }

    /// Begins to keep the cohorts that have no record yet, as the format rises.
    pub fn keep_cohorts(&mut self) {
        let sessions = self.producers.keys().filter_map(|&(_, session)| session);
        let first = sessions.filter(|&it| !self.is_foreign(it)).map(|it| it.began.next()).max();
        self.cohorts = Some(Cohorts::starting_with(first.unwrap_or_default()));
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

    /// Whether the name of this id's producer is kept for good.
    pub fn is_lasting(&self, id: BatchId) -> bool {
        id.session.is_none_or(|it| self.is_foreign(it))
    }

    fn is_foreign(&self, session: Session) -> bool {
        self.salvaged.last().is_some_and(|&(own, _)| own != session.cluster)
    }

    fn may_have_ended(&self, session: Session) -> bool {
        let its_own = self.salvaged.iter().find(|(cluster, _)| *cluster == session.cluster);
        session.began < its_own.map_or(self.earliest_new_session, |&(_, earliest)| earliest)
            && !self.cohorts.as_ref().is_some_and(|it| it.is_kept(session))
    }

    /// For a salvage that makes `cluster`: keeps every id that is remembered now for good.
    pub fn inherit(&mut self, cluster: ClusterId) {
        self.salvaged.push((Mark::of(&cluster.to_string()), Epoch(0)));
        self.cohorts.iter_mut().for_each(Cohorts::inherit);
        let recent = self.records_mut().filter(|it| it.standing == Standing::Recent);
        recent.for_each(|record| record.standing = Standing::Inherited);
    }

    /// For a salvage: keeps for good the id of a batch that is not trimmed, even if it was forgotten.
    pub fn recall(&mut self, id: BatchId, epoch: Epoch, content_hash: u64) {
        // Only a session that has ended has no record, and any other id of it may have been applied.
        let ended = || Producer { highest_forgotten: Some(u64::MAX), ..Producer::default() };
        let producer = self.producers.entry((id.producer, id.session)).or_insert_with(ended);
        let record = Record { standing: Standing::Inherited, epoch, content_hash };
        producer.remembered.insert(id.sequence, record);
    }

    /// For a salvage: treats a recalled batch of `epoch` as never applied. Unless it `is_awaited` there, it
    /// may come back to any.
    pub fn withdraw(&mut self, id: BatchId, epoch: Epoch, is_awaited: bool) {
        let record = self.record_mut(id);
        record.standing = Standing::Missing;
        record.epoch = if is_awaited { epoch } else { NO_EPOCH };
        if let Some(ids) = self.by_epoch.get_mut(&epoch)
            && let Some(place) = ids.iter().rposition(|&it| it == id)
        {
            ids.remove(place);
            self.remembered -= 1;
        }
    }

    /// For a salvage without the checkpoint: moves the recalled ids that are `kept` to epoch 0, and
    /// frees all others, even those that were forgotten.
    pub fn into_one_epoch(mut self, kept: Vec<BatchId>) -> Self {
        for record in self.records_mut() {
            (record.standing, record.epoch) = (Standing::Missing, Epoch(0));
        }
        kept.iter().for_each(|&id| self.record_mut(id).standing = Standing::Inherited);
        self.producers.values_mut().for_each(|producer| producer.highest_forgotten = None);
        self.producers.retain(|(_, session), it| session.is_none() || !it.remembered.is_empty());
        self.salvaged.iter_mut().for_each(|(_, earliest)| *earliest = Epoch(0));
        let (remembered, by_epoch) = (kept.len() as u64, [(Epoch(0), kept)].into());
        Self { by_epoch, remembered, earliest_new_session: Epoch(0), cohorts: None, ..self }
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

    pub fn forget_down_to(&mut self, most: u64, epoch: Epoch) {
        while self.remembered > most && self.forget_oldest_before(epoch) {}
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
        let ending_session = id.session.filter(|_| !self.is_lasting(id));
        let producer = self.producers.get_mut(&key).expect("a remembered id has a producer");
        let record = producer.remembered.remove(&id.sequence);
        if producer.highest_forgotten < Some(id.sequence) {
            producer.highest_forgotten = Some(id.sequence);
            producer.forgotten_hash = record.map(|it| it.content_hash);
        }
        if producer.remembered.is_empty() {
            // An emptied map keeps its last node, which is several times the size of the record.
            producer.remembered = BTreeMap::new();
            ending_session.into_iter().for_each(|it| self.end_unless_kept(it, id.producer));
        }
    }

    fn end_unless_kept(&mut self, session: Session, producer: u128) {
        let ended = self.cohorts.as_mut().map(|it| it.rest(session, producer));
        for producer in ended.unwrap_or_else(|| vec![producer]) {
            self.producers.remove(&(producer, Some(session)));
            let own = self.salvaged.last_mut().map(|(_, earliest)| earliest);
            let earliest = own.unwrap_or(&mut self.earliest_new_session);
            *earliest = session.began.next().max(*earliest);
        }
    }
}
