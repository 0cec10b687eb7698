//! A table in keyed state that can be read as of any epoch that look-ups can.
//!
//! Each write logs the value that it replaces. A read takes the present and then undoes the log, newest
//! first, one page at a time, so it never holds the worker up for long. Once its epoch is over, a page is [cold](Cold).

use std::hash::Hash;
use std::io;
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewater::{
    AsOf, Cold, ColdStorage, Epoch, Locked, Record, Retention, Router, Scope, SegmentSet, State,
    Tuning, WorkerId,
};

/// Entries to a page of the log. Tests take few, so that they have many pages.
const PAGE: Tuning<usize> = Tuning::new(1024, 16);
/// About what a page takes besides its entries.
const PAGE_BYTES: usize = 96;
/// A scan's answer ends once it has so many rows.
const ROWS_AT_A_TIME: Tuning<usize> = Tuning::new(1 << 16, 8);

/// What a table's keys must be.
pub trait Key: Record + Hash + Eq + Sync {}
impl<K: Record + Hash + Eq + Sync> Key for K {}

/// Names a table, for its workers and for its readers.
pub struct Table<K, V> {
    name: &'static str,
    /// The worker that has a key.
    worker: fn(&Router, &K) -> WorkerId,
    values: PhantomData<fn() -> V>,
}

/// An epoch, and what some of its writes replaced.
type Page<K, V> = (Epoch, Writes<(K, Option<V>)>);

/// Either is encoded as the list is.
#[derive(Clone)]
enum Writes<T> {
    Open(Vec<T>),
    Sealed(Cold<Vec<T>>),
}

/// The rows of some parts, and the next part if there is one.
pub type Scanned<K, V> = (Vec<(K, V)>, Option<u32>);

/// One worker's part of a table.
#[derive(Clone)]
pub struct Dated<K, V> {
    present: State<K, V>,
    log: State<u64, Page<K, V>>,
    /// The number of the log's first page. The others follow it.
    first_page: State<(), u64>,
    storage: ColdStorage,
    retention: Retention,
}

/// A table, while one epoch writes to it.
pub struct Writer<'a, K: Key, V: Record> {
    pub present: Locked<'a, K, V>,
    log: Locked<'a, u64, Page<K, V>>,
    first_page: u64,
    retention: &'a Retention,
    epoch: Epoch,
    /// What its writes have replaced. They reach the log as it is dropped.
    replaced: Vec<(K, Option<V>)>,
}

impl<K: Key, V: Record + PartialEq> Table<K, V> {
    pub const fn new(name: &'static str, worker: fn(&Router, &K) -> WorkerId) -> Self {
        Self { name, worker, values: PhantomData }
    }

    /// Makes this worker's part, and has it answer readers.
    pub fn open(&self, scope: &Scope, retention: &Retention) -> Dated<K, V> {
        self.open_packed(scope, retention, tidewater::Packing::plain())
    }

    /// The same, with its own encoding in checkpoints.
    pub fn open_packed(
        &self,
        scope: &Scope,
        retention: &Retention,
        packing: tidewater::Packing<K, V>,
    ) -> Dated<K, V> {
        let name = self.name;
        let table = Dated {
            present: scope.keyed_with(name, tidewater::Placement::Local, packing),
            log: scope.local(&format!("log of {name}")).with_cold_values(scope.cold_storage()),
            first_page: scope.local(&format!("first page of {name}")),
            storage: scope.cold_storage(),
            retention: retention.clone(),
        };
        let [some, all, any] = [(); 3].map(|()| table.clone());
        scope.answer_by_key(name, move |epoch, keys: Vec<K>| some.values(epoch, &keys));
        scope.answer(&format!("all {name}"), move |epoch, first: u32| all.rows_from(epoch, first));
        scope.answer(&format!("any {name}"), move |epoch, (): ()| any.may_have_rows(epoch));
        table
    }

    /// The value of each key, in the same order.
    pub async fn get<J: AsOf>(&self, job: &J, keys: &[K]) -> Result<Vec<Option<V>>, J::Error> {
        job.ask_by_key(self.name, keys, self.worker).await
    }

    /// If this is false, the table is empty.
    pub async fn is_in_use<J: AsOf>(&self, job: &J) -> Result<bool, J::Error> {
        Ok(job.ask_all_retained(&format!("any {}", self.name), ()).await?.contains(&true))
    }

    /// Every row, in no order and in parts of bounded size.
    pub fn rows<J: AsOf + Clone>(
        &self,
        job: J,
    ) -> impl Stream<Item = Result<Vec<(K, V)>, J::Error>> + use<J, K, V> {
        let (name, worker_of, router) = (self.name, self.worker, job.router());
        let of_worker = move |worker| {
            stream::try_unfold(
                (job.clone(), Some(0)),
                move |(job, first): (J, Option<u32>)| async move {
                    let Some(first) = first else { return Ok(None) };
                    let (mut rows, next): Scanned<K, V> =
                        job.ask_retained(worker, &format!("all {name}"), first).await?;
                    // Other workers may have copies.
                    rows.retain(|row| worker_of(&router, &row.0) == worker);
                    Ok(Some((rows, (job, next))))
                },
            )
        };
        stream::iter(0..router.workers()).map(WorkerId).map(of_worker).map(Ok).try_flatten()
    }
}

impl<K: Key, V: Record + PartialEq> Dated<K, V> {
    /// The table as it is now. Change it only through [`Self::write`].
    pub fn now(&self) -> Locked<'_, K, V> {
        self.present.lock()
    }

    pub fn write(&self, epoch: Epoch) -> Writer<'_, K, V> {
        let (present, log) = (self.present.lock(), self.log.lock());
        let (first_page, retention) = (self.first_page(), &self.retention);
        Writer { present, log, first_page, retention, epoch, replaced: Vec::new() }
    }

    /// Seals the last epoch's pages, and drops those that only reads of forgotten epochs would need.
    pub fn expire(&self) {
        let (mut log, first) = (self.log.lock(), self.first_page());
        for number in (first..first + log.len() as u64).rev() {
            let Some((epoch, Writes::Open(writes))) = log.get(&number) else { break };
            let sealed = (*epoch, Writes::Sealed(self.storage.put(writes)));
            log.insert(number, sealed);
        }
        let is_needed = |page: &Page<K, V>| self.retention.keeps(Epoch(page.0.0 - 1));
        while !log.is_empty()
            && let first = self.first_page()
            && !log.get(&first).is_some_and(is_needed)
        {
            log.remove(&first);
            self.first_page.lock().insert((), first + 1);
        }
    }

    /// The rows of some of the table's [`SegmentSet::COUNT`] parts from the `first` on, unless the epoch is forgotten.
    /// It reads the log once.
    pub fn rows_from(&self, epoch: Epoch, first: u32) -> Option<Scanned<K, V>> {
        let (mut rows, mut parts) = (foldhash::HashMap::default(), first as usize..first as usize);
        let mut present = self.present.lock();
        while parts.end < SegmentSet::COUNT && rows.len() < ROWS_AT_A_TIME.get() {
            Locked::bump(&mut present);
            rows.extend(present.part(parts.end).map(|(key, value)| (key.clone(), value.clone())));
            parts.end += 1;
        }
        let (part_of, most) = (present.parts(), 2 * rows.len().max(ROWS_AT_A_TIME.get()));
        self.undo(present, epoch, |key, old| {
            match old {
                _ if !parts.contains(&part_of(key)) => {}
                Some(old) => _ = rows.insert(key.clone(), old.clone()),
                None => _ = rows.remove(key),
            }
            // The table may have been far larger then.
            if rows.len() > most && parts.len() > 1 {
                parts.end = parts.start.midpoint(parts.end);
                rows.retain(|key, _| parts.contains(&part_of(key)));
            }
        })?;
        let next = (parts.end < SegmentSet::COUNT).then_some(parts.end as u32);
        Some((rows.into_iter().collect(), next))
    }

    /// The value of each key, unless the epoch is forgotten.
    pub fn values(&self, epoch: Epoch, keys: &[K]) -> Option<Vec<Option<V>>> {
        let present = self.present.lock();
        let mut values: foldhash::HashMap<K, Option<V>> =
            keys.iter().map(|key| (key.clone(), present.get(key).cloned())).collect();
        self.undo(present, epoch, |key, old| {
            values.get_mut(key).into_iter().for_each(|value| value.clone_from(old));
        })?;
        Some(keys.iter().map(|key| values[key].clone()).collect())
    }

    fn may_have_rows(&self, epoch: Epoch) -> Option<bool> {
        let (present, log) = (self.present.lock(), self.log.lock());
        self.retention.keeps(epoch).then_some(!present.is_empty() || !log.is_empty())
    }

    /// Tells what each write since `epoch` replaced, newest first. `present` has just been read.
    fn undo(
        &self,
        present: Locked<K, V>,
        epoch: Epoch,
        mut each: impl FnMut(&K, &Option<V>),
    ) -> Option<()> {
        let pages = {
            let (log, first) = (self.log.lock(), self.first_page());
            first..first + log.len() as u64
        };
        // The last page may grow from here on, but a later write only replaces what was read.
        drop(present);
        for number in pages.rev() {
            let log = self.log.lock();
            let Some((_, writes)) = log.get(&number).filter(|page| page.0 > epoch) else { break };
            let mut show = |writes: &[(K, Option<V>)]| {
                writes.iter().rev().for_each(|(key, old)| each(key, old))
            };
            let sealed = match writes {
                Writes::Open(writes) => {
                    show(writes);
                    None
                }
                Writes::Sealed(writes) => Some(writes.clone()),
            };
            Locked::unlock_fair(log);
            sealed.iter().for_each(|writes| show(&writes.get()));
        }
        self.retention.keeps(epoch).then_some(())
    }

    fn first_page(&self) -> u64 {
        self.first_page.lock().get(&()).copied().unwrap_or(0)
    }
}

impl<K: Key, V: Record + PartialEq> Writer<'_, K, V> {
    /// Gives a key its value, or removes it. Returns whether that is a change.
    pub fn set(&mut self, key: K, value: Option<V>) -> bool {
        if self.present.get(&key) == value.as_ref() {
            return false;
        }
        let old = self.set_again(key.clone(), value);
        // Nobody can ask how things were before the first epoch.
        if self.epoch > Epoch(0) {
            self.replaced.push((key, old));
        }
        true
    }

    /// The same, for a key that this epoch has changed already, and so needs no more logging. Returns
    /// the value that it replaces.
    pub fn set_again(&mut self, key: K, value: Option<V>) -> Option<V> {
        match value {
            Some(value) => self.present.insert(key, value),
            None => self.present.remove(&key),
        }
    }
}

impl<T: Record> BorshSerialize for Writes<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Open(writes) => writes.serialize(writer),
            Self::Sealed(writes) => writes.serialize(writer),
        }
    }
}

impl<T: Record> BorshDeserialize for Writes<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Cold::deserialize_reader(reader).map(Self::Sealed)
    }
}

impl<K: Key, V: Record> Drop for Writer<'_, K, V> {
    fn drop(&mut self) {
        let Self { log, first_page, retention, epoch, replaced, .. } = self;
        let (mut bytes, mut replaced) = (size_of_val(&replaced[..]), replaced.drain(..));
        while replaced.len() > 0 {
            let end = *first_page + log.len() as u64;
            let has_room = |page: &Page<K, V>| matches!(page, (its, Writes::Open(it)) if its == epoch && it.len() < PAGE.get());
            let last = end.checked_sub(1).filter(|last| log.get(last).is_some_and(has_room));
            bytes += last.map_or(PAGE_BYTES, |_| 0);
            let new = || (*epoch, Writes::Open(Vec::new()));
            let (_, Writes::Open(writes)) = log.get_or_insert_with(last.unwrap_or(end), new) else {
                unreachable!("a sealed page has no room")
            };
            let count = replaced.len().min(PAGE.get() - writes.len());
            writes.reserve_exact((writes.len() + count).next_power_of_two() - writes.len());
            writes.extend(replaced.by_ref().take(count));
        }
        if bytes > 0 {
            retention.count(*epoch, bytes);
        }
    }
}

impl Writer<'_, u64, ()> {
    /// Sets and clears accounts, and `true` wins. Returns those that have changed, in ascending order.
    pub fn mark(&mut self, mut marks: Vec<(u64, bool)>) -> Vec<(u64, bool)> {
        marks.sort_unstable_by_key(|&(account, value)| (account, !value));
        marks.dedup_by_key(|mark| mark.0);
        marks.retain(|&(account, value)| self.set(account, value.then_some(())));
        marks
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater::{Reads, TestCluster, TestDisk};

    use super::*;

    /// Every row is renewed in each epoch, and so many others come and go.
    fn export(rows: u64, brief: u64) {
        let job = move |scope: &Scope| {
            let disk = Arc::new(TestDisk::default());
            let retention = scope.retention("retention", Reads::LookUps);
            let table = Table::new("rows", |_, _: &u64| WorkerId(0)).open(scope, &retention);
            let table = Dated { storage: ColdStorage::new(disk.clone()), ..table };
            for epoch in 0..40 {
                let mut writer = table.write(Epoch(epoch));
                (0..rows).for_each(|key| _ = writer.set(key, Some(epoch).filter(|&it| it < 38)));
                (0..brief).for_each(|key| _ = writer.set(!key, Some(0).filter(|_| epoch % 2 == 1)));
                drop(writer);
                table.expire();
            }
            let (mut found, mut next, pages) = (Vec::new(), Some(0), table.log.lock().len());
            while let Some(first) = next {
                let some;
                (some, next) = table.rows_from(Epoch(2), first).unwrap();
                assert!(disk.take_reads() <= pages, "one question has read the log again");
                assert!(
                    some.len() <= 4 * ROWS_AT_A_TIME.get(),
                    "an answer has {} rows",
                    some.len()
                );
                found.extend(some);
            }
            found.sort_unstable();
            assert_eq!(found, Vec::from_iter((0..rows).map(|key| (key, 2))));
        };
        TestCluster::new(job, 1, 1, 0).unwrap();
    }

    #[test]
    fn each_part_of_an_export_of_the_past_is_bounded_and_reads_the_log_once() {
        export(5, 0);
        export(300, 100);
    }
}
