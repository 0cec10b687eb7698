//! Each key's changes, summed by value and stamp, in keyed state.
//!
//! A change is added to its key's entries at once, and what cancels is gone at once. So there is
//! nothing to merge later, and the engine saves and rolls back a trace as it does any keyed state. A
//! key with many entries has them in pages, so that a change copies and saves only one page.
//!
//! The invariant: a key's entries are sorted, none has a count of zero, and those of one value are on
//! one page. No history or page is empty.

use std::io;
use std::mem::{needs_drop, replace, take};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Locked, Packing, Placement, Scope, State, prefetch, varint};

use crate::change::{Data, plus};
use crate::fingerprints::fingerprint_of;
use crate::registry::Registry;
use crate::stamp::Stamp;

/// A page with more entries is split into pages of half as many.
const PAGE: usize = 128;

/// How many keys are worth [prefetching](Open::prefetch) together.
pub(crate) const PREFETCHED: usize = 64;

#[derive(Clone)]
pub(crate) struct Entry<V> {
    pub value: V,
    pub stamp: Stamp,
    pub delta: i64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum History<V> {
    One(Entry<V>),
    Few(#[borsh(bound(deserialize = "V: BorshDeserialize + Clone"))] Box<[Entry<V>]>),
    Paged(Box<Directory<V>>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Directory<V> {
    /// The numbers of the pages, in the order of their values.
    pages: Vec<u64>,
    /// The least value that belongs on each page but the first.
    #[borsh(serialize_with = "write_fences", deserialize_with = "read_fences")]
    fences: Vec<V>,
    next_number: u64,
}

/// Writes what borsh does for a `Vec`, which it refuses to do for values of no size, such as `()`.
fn write_fences<V: BorshSerialize>(fences: &[V], to: &mut impl io::Write) -> io::Result<()> {
    (fences.len() as u32).serialize(to)?;
    fences.iter().try_for_each(|fence| fence.serialize(to))
}

fn read_fences<V: BorshDeserialize>(from: &mut impl io::Read) -> io::Result<Vec<V>> {
    (0..u32::deserialize_reader(from)?).map(|_| V::deserialize_reader(from)).collect()
}

/// One worker's share of a trace. Clones share it.
#[derive(Clone)]
pub(crate) struct Trace<K, V> {
    histories: State<K, History<V>>,
    pages: State<(K, u64), Box<[Entry<V>]>>,
}

/// A trace, for as long as it is locked. Opening it twice at once would deadlock.
pub(crate) struct Open<'a, K, V> {
    histories: Locked<'a, K, History<V>>,
    pages: Locked<'a, (K, u64), Box<[Entry<V>]>>,
    merged: Vec<Entry<V>>,
}

impl<K: Data, V: Data> Trace<K, V> {
    pub fn new(scope: &Scope, name: &str) -> Self {
        let with_key = Placement::By(|router, (key, _): &(K, u64)| router.worker_for(key));
        let pages = scope.keyed_with(&format!("pages of {name}"), with_key, Packing::plain());
        let trace = Self { histories: scope.keyed(name), pages };
        let shared = trace.clone();
        Registry::of(scope).fingerprints.add(name, move || shared.open().fingerprint());
        trace
    }

    pub fn open(&self) -> Open<'_, K, V> {
        Open { histories: self.histories.lock(), pages: self.pages.lock(), merged: Vec::new() }
    }
}

/// Reading.
impl<K: Data, V: Data> Open<'_, K, V> {
    /// The key's entries in order. A page is looked up only when it is reached.
    pub fn entries<'a>(&'a self, key: &'a K) -> impl Iterator<Item = &'a Entry<V>> {
        let (inline, pages): (&[_], &[_]) = match self.histories.get(key) {
            Some(History::Paged(directory)) => (&[], &directory.pages),
            history => (history.map_or(&[], History::inline), &[]),
        };
        inline.iter().chain(pages.iter().flat_map(move |&number| self.page(key, number)))
    }

    /// The sum of one value's entries, whatever their stamps.
    pub fn count(&self, key: &K, value: &V) -> i64 {
        let entries = match self.histories.get(key) {
            Some(History::Paged(it)) => self.page(key, it.pages[it.place_of(value)]),
            history => history.map_or(&[][..], History::inline),
        };
        let from = &entries[entries.partition_point(|entry| entry.value < *value)..];
        from.iter().take_while(|entry| entry.value == *value).map(|it| it.delta).fold(0, plus)
    }

    /// The keys of one [part](tidewater_dataflow::Keyed::part).
    pub fn keys_in(&self, part: usize) -> impl Iterator<Item = &K> {
        self.histories.part(part).map(|(key, _)| key)
    }

    /// Brings the entries of a few keys into the cache, unless keys are costly to copy.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a K>) {
        if !needs_drop::<K>() {
            let mut keys = Vec::from_iter(keys.cloned());
            keys.dedup();
            self.histories.prefetch(&keys);
            prefetch(keys.iter().filter_map(|key| self.histories.get(key)?.inline().first()));
        }
    }

    /// The same for the same entries, however they are paged.
    fn fingerprint(&self) -> u64 {
        let entries = self.histories.iter().flat_map(|(key, _)| {
            self.entries(key).map(move |it| ((key, &it.value, it.stamp), it.delta))
        });
        fingerprint_of(entries)
    }

    fn page(&self, key: &K, number: u64) -> &[Entry<V>] {
        self.pages.get(&(key.clone(), number)).expect("a directory lists only pages that exist")
    }
}

/// Writing.
impl<K: Data, V: Data> Open<'_, K, V> {
    /// Adds changes that are [consolidated](crate::change::consolidate).
    pub fn add(&mut self, stamp: Stamp, changes: &[((K, V), i64)]) {
        let mut by_key = changes.chunk_by(|one, other| one.0.0 == other.0.0).peekable();
        while by_key.peek().is_some() {
            let runs = Vec::from_iter(by_key.by_ref().take(PREFETCHED));
            self.prefetch(runs.iter().map(|run| &run[0].0.0));
            for mut run in runs {
                while !run.is_empty() {
                    run = &run[self.add_some(stamp, run)..];
                }
            }
        }
    }

    /// Adds those of one key's changes that belong on the same page as the first. Returns how many.
    fn add_some(&mut self, stamp: Stamp, changes: &[((K, V), i64)]) -> usize {
        let (key, first) = &changes[0].0;
        let Some(History::Paged(directory)) = self.histories.get(key) else {
            self.add_inline(key, stamp, changes);
            return changes.len();
        };
        let place = directory.place_of(first);
        let (address, fence) = ((key.clone(), directory.pages[place]), directory.fences.get(place));
        let taken = changes.partition_point(|((_, value), _)| fence.is_none_or(|it| value < it));
        let page = self.pages.get_mut(&address).expect("a directory lists only pages that exist");
        merge(take(page), stamp, &changes[..taken], &mut self.merged);
        if (1..=PAGE).contains(&self.merged.len()) {
            *page = self.merged.drain(..).collect();
        } else {
            self.pages.remove(&address);
            self.replace_page(key, place);
        }
        taken
    }

    fn add_inline(&mut self, key: &K, stamp: Stamp, changes: &[((K, V), i64)]) {
        let empty = || History::Few(Box::default());
        let history = self.histories.get_or_insert_with(key.clone(), empty);
        let changes = &changes[recount(history.inline_mut(), stamp, changes)..];
        if changes.is_empty() {
            return;
        }
        match replace(history, empty()) {
            History::One(entry) => merge([entry], stamp, changes, &mut self.merged),
            History::Few(entries) => merge(entries, stamp, changes, &mut self.merged),
            History::Paged(_) => unreachable!("the key has no pages"),
        }
        match self.merged.len() {
            0 => drop(self.histories.remove(key)),
            1 => *history = History::One(self.merged.remove(0)),
            2..=PAGE => *history = History::Few(self.merged.drain(..).collect()),
            _ => {
                let directory = Directory { pages: vec![0], fences: Vec::new(), next_number: 0 };
                *history = History::Paged(Box::new(directory));
                self.replace_page(key, 0);
            }
        }
    }

    /// Makes any number of pages of the merged entries, and lists them instead of the one at `place`.
    fn replace_page(&mut self, key: &K, place: usize) {
        let Some(History::Paged(directory)) = self.histories.get_mut(key) else {
            unreachable!("the key has pages");
        };
        let (first_number, mut fences) = (directory.next_number, Vec::new());
        let mut entries = self.merged.drain(..).peekable();
        while entries.peek().is_some() {
            let mut page = Vec::from_iter(entries.by_ref().take(PAGE / 2));
            while let Some(entry) = entries.next_if(|it| it.value == page[page.len() - 1].value) {
                page.push(entry);
            }
            fences.extend(entries.peek().map(|entry| entry.value.clone()));
            self.pages.insert((key.clone(), directory.next_number), page.into());
            directory.next_number += 1;
        }
        directory.pages.splice(place..=place, first_number..directory.next_number);
        directory.fences.splice(place..place, fences);
        if directory.pages.is_empty() {
            self.histories.remove(key);
        } else if directory.fences.len() == directory.pages.len() {
            directory.fences.remove(place.saturating_sub(1));
        }
    }
}

/// Adds the first changes, for as long as they alter only counts, which takes no allocation. Returns how many.
fn recount<K, V: Data>(entries: &mut [Entry<V>], stamp: Stamp, changes: &[((K, V), i64)]) -> usize {
    let mut entries = entries.iter_mut();
    let add = |((_, value), delta): &((K, V), i64)| {
        let entry = entries.find(|it| (&it.value, it.stamp) == (value, stamp))?;
        entry.delta = Some(plus(entry.delta, *delta)).filter(|&sum| sum != 0)?;
        Some(())
    };
    changes.iter().map_while(add).count()
}

fn merge<K, V: Data>(
    entries: impl IntoIterator<Item = Entry<V>>,
    stamp: Stamp,
    changes: &[((K, V), i64)],
    merged: &mut Vec<Entry<V>>,
) {
    let mut entries = entries.into_iter().peekable();
    for ((_, value), delta) in changes {
        while let Some(entry) = entries.next_if(|it| (&it.value, it.stamp) < (value, stamp)) {
            merged.push(entry);
        }
        let entry = match entries.next_if(|it| (&it.value, it.stamp) == (value, stamp)) {
            Some(entry) => Entry { delta: plus(entry.delta, *delta), ..entry },
            None => Entry { value: value.clone(), stamp, delta: *delta },
        };
        if entry.delta != 0 {
            merged.push(entry);
        }
    }
    merged.extend(entries);
}

impl<V> History<V> {
    fn inline(&self) -> &[Entry<V>] {
        match self {
            History::One(entry) => std::slice::from_ref(entry),
            History::Few(entries) => entries,
            History::Paged(_) => &[],
        }
    }

    fn inline_mut(&mut self) -> &mut [Entry<V>] {
        match self {
            History::One(entry) => std::slice::from_mut(entry),
            History::Few(entries) => entries,
            History::Paged(_) => &mut [],
        }
    }
}

impl<V: Ord> Directory<V> {
    fn place_of(&self, value: &V) -> usize {
        self.fences.partition_point(|fence| fence <= value)
    }
}

/// Stamps and deltas are nearly always small. The delta is zigzag-encoded.
impl<V: BorshSerialize> BorshSerialize for Entry<V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.value.serialize(writer)?;
        varint::write(&self.stamp, writer)?;
        varint::write(&((self.delta << 1 ^ self.delta >> 63) as u64), writer)
    }
}

impl<V: BorshDeserialize> BorshDeserialize for Entry<V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (value, stamp) = (V::deserialize_reader(reader)?, varint::read(reader)?);
        let zigzag: u64 = varint::read(reader)?;
        Ok(Self { value, stamp, delta: (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64) })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_dataflow::{TestCluster, ZSet};

    use super::*;
    use crate::change::consolidate;

    fn grow_and_empty(scope: &Scope) {
        let (trace, mut model) = (Trace::<u8, u16>::new(scope, "trace"), ZSet::default());
        let (mut trace, mut random) = (trace.open(), fastrand::Rng::with_seed(0));
        for round in 0..300 {
            let (stamp, mut changes) = (round % 3, Vec::new());
            for _ in 0..random.usize(..1000) >> random.u8(..10) {
                changes.push(((random.u8(..3), random.u16(..2000)), random.i64(-1..3)));
            }
            // Removing a range of values empties whole pages. The last rounds remove everything.
            let mut doomed = random.u16(..2000)..random.u16(..2000);
            if round >= 297 {
                (changes, doomed) = (Vec::new(), 0..2000);
            }
            let old =
                model.iter().filter(|((_, value, at), _)| *at == stamp && doomed.contains(value));
            changes.extend(old.map(|(&(key, value, _), count)| ((key, value), -count)));
            consolidate(&mut changes);
            trace.add(stamp, &changes);
            model.extend(changes.iter().map(|&((key, value), delta)| ((key, value, stamp), delta)));

            let of = |key| trace.entries(key).map(|it| ((*key, it.value, it.stamp), it.delta));
            assert!([0, 1, 2].iter().flat_map(of).eq(model.clone()), "round {round}");
            let counts = ZSet::from_iter(model.iter().map(|(it, count)| ((it.0, it.1), count)));
            assert!(counts.iter().all(|((key, value), count)| trace.count(key, value) == count));
            assert!(trace.pages.iter().all(|(_, page)| (1..=PAGE).contains(&page.len())));
            assert!(round != 296 || trace.pages.len() > 3);
        }
        assert!(trace.histories.is_empty() && trace.pages.is_empty());
    }

    #[test]
    fn a_trace_matches_a_plain_map_and_keeps_nothing_that_has_cancelled() {
        TestCluster::new(grow_and_empty, 1, 1, 0).unwrap();
    }
}
