//! The keys that one worker owns. Each change of the pair that a key holds is told once.

use std::ops::Range;

use compact_str::CompactString;
use tidewater::{Epoch, Keyed, Locked, Retention, Router, Scope, SegmentSet, Timestamp, WorkerId};

use crate::dated::{Dated, Table};
use crate::dormant::{Dormant, Missed};
use crate::inputs::{Fact, Says};
use crate::key::{Bounds, Close, Entry, Key, LAPSES_MARKED_SINCE_FORMAT, Update};
use crate::lapses::Lapses;
use crate::pair::Pair;
use crate::tables::owner;

pub const KEYS: Table<Key, Entry> = Table::new("keys", |router, key| router.worker_for(key));
/// By the hash of a source, its name.
pub const SOURCES: Table<u64, CompactString> = Table::new("sources", owner);
/// By the hash of a source, its floor and horizon. Every worker has a copy.
pub const BOUNDS: Table<u64, Bounds> = Table::new("bounds of sources", |_, _| WorkerId(0));

pub const KEYS_KEPT: &str = "keys kept";

/// How many keys are fetched from memory together.
const AT_A_TIME: usize = 64;

pub struct Keys {
    entries: Dated<Key, Entry>,
    /// Such a row stands for its key's entry, which has lost its pair.
    pub dormant: Dormant<Key, Entry>,
    sources: Dated<u64, CompactString>,
    bounds: Dated<u64, Bounds>,
    lapses: Lapses<Key, Entry>,
    /// These are not stored, but counted when first asked for.
    totals: Option<[u64; 2]>,
    marks_lapses: Box<dyn Fn(Epoch) -> bool + Send>,
    close: Close,
    /// What the epoch has yet to get through: rows, keys that may have to go, and parts to search for more.
    rows: Vec<(Key, Entry)>,
    listed: Vec<Key>,
    parts: Range<usize>,
    /// These hold only once the epoch's rows have been applied.
    horizons: Vec<(u64, u128)>,
}

fn bounds_of(source: u64, all: &Keyed<u64, Bounds>) -> Bounds {
    all.get(&source).copied().unwrap_or_default()
}

/// Notes in the totals that a key's entry has changed.
fn total([heap_bytes, timed]: &mut [u64; 2], key: &Key, change: [Option<Entry>; 2]) {
    let [before, after] = change.map(|it| it.map_or(0, |_| key.heap_bytes()));
    *heap_bytes = *heap_bytes + after - before;
    let [before, after] = change.map(|it| u64::from(it.and_then(Entry::lapses_at).is_some()));
    *timed = *timed + after - before;
}

impl Keys {
    /// It is told whether ids are text, and where to note what a leap makes it forget.
    pub fn new(scope: &Scope, retention: &Retention, of_leaps: (bool, Missed)) -> Self {
        let link_of = |_: &Key, it: &Entry| it.pair().zip(it.until());
        let entries = KEYS.open(scope, retention);
        let all = entries.clone();
        scope.answer(KEYS_KEPT, move |_, (): ()| all.now().len());
        Self {
            entries,
            dormant: Dormant::new(scope, ("dormant keys", Router::worker_for), link_of, of_leaps),
            sources: SOURCES.open(scope, retention),
            bounds: BOUNDS.open(scope, retention),
            lapses: Lapses::new(|entry: &Entry| entry.lapses_at()),
            totals: None,
            marks_lapses: Box::new(scope.has_format(LAPSES_MARKED_SINCE_FORMAT)),
            close: Close { now: Timestamp(i64::MIN), marks_lapses: false },
            rows: Vec::new(),
            listed: Vec::new(),
            parts: 0..0,
            horizons: Vec::new(),
        }
    }

    /// Forgets old epochs, and the needless keys in the part of the table whose turn it is. Returns whether any
    /// key is dormant.
    pub fn begin_epoch(&mut self, epoch: Epoch) -> bool {
        (self.rows, self.listed) = Default::default();
        self.entries.expire();
        self.sources.expire();
        self.bounds.expire();
        let bounds = self.bounds.now();
        if bounds.iter().any(|it| *it.1 != Bounds::default()) {
            let mut entries = self.entries.write(epoch);
            let part = entries.present.part(epoch.0 as usize % SegmentSet::COUNT);
            let needless = part.filter(|(key, it)| it.is_needless(bounds_of(key.source, &bounds)));
            let needless = needless.filter(|it| self.dormant.get(it.0).is_none());
            for key in Vec::from_iter(needless.map(|it| it.0.clone())) {
                self.totals.iter_mut().for_each(|it| it[0] -= key.heap_bytes());
                entries.set(key, None);
            }
        }
        !self.dormant.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.now().is_empty() && self.dormant.is_empty()
    }

    pub fn now(&self) -> Locked<'_, Key, Entry> {
        self.entries.now()
    }

    /// The keys' bytes on the heap, and how many of them will lapse.
    pub fn totals(&mut self) -> [u64; 2] {
        *self.totals.get_or_insert_with(|| {
            let (mut totals, entries) = ([0; 2], self.entries.now());
            entries.iter().for_each(|(key, &it)| total(&mut totals, key, [None, Some(it)]));
            totals
        })
    }

    /// Takes one of the epoch's rows, before [`Self::start`].
    pub fn take(&mut self, epoch: Epoch, Fact { account, other, says }: Fact<u64>) {
        let Says::Keyed(update) = says else { return };
        match *update {
            Update::Key(key, entry) => {
                self.rows.push((key, entry.holding(account, other.unwrap_or(account))));
            }
            Update::Source(source, name) => _ = self.sources.write(epoch).set(source, Some(name)),
            Update::Bounds(_, source, Bounds { floor, horizon }) => {
                let mut all = self.bounds.write(epoch);
                let old = bounds_of(source, &all.present);
                if floor > old.floor {
                    all.set(source, Some(Bounds { floor, ..old }));
                    self.parts = 0..SegmentSet::COUNT;
                }
                self.horizons.extend((horizon > old.horizon).then_some((source, horizon)));
            }
        }
    }

    pub fn start(&mut self, epoch: Epoch, now: Timestamp) {
        self.close = Close { now, marks_lapses: (self.marks_lapses)(epoch) };
        match self.lapses.due(now, &self.entries.now()) {
            Some(due) => self.listed = due,
            None => self.parts = 0..SegmentSet::COUNT,
        }
        self.dormant.start(epoch, now);
    }

    /// Does a little of the epoch's work, and `tells` of each pair that gains a key or loses one. Returns how
    /// many keys it has looked at, unless all is done.
    pub fn work(&mut self, epoch: Epoch, mut tell: impl FnMut(Pair, i8)) -> Option<usize> {
        let (mut entries, mut all) = (self.entries.write(epoch), self.bounds.write(epoch));
        let (mut keys, mut offered) = (Vec::new(), Vec::new());
        if !self.rows.is_empty() {
            (keys, offered) = self.rows.drain(self.rows.len().saturating_sub(AT_A_TIME)..).unzip();
        } else if !self.listed.is_empty() {
            keys = self.listed.split_off(self.listed.len().saturating_sub(AT_A_TIME));
        } else if let Some(leaving) = self.dormant.next_leaving() {
            self.listed = leaving;
        } else if let Some(part) = self.parts.next() {
            let changing = entries.present.part(part).filter(|&(key, &entry)| {
                // A needless key waits for its turn, so a floor's work follows the links that it removes.
                let matters = entry.pair().is_some() || self.dormant.get(key).is_some();
                matters
                    && entry.within(bounds_of(key.source, &all.present), self.close) != Some(entry)
            });
            self.listed.extend(changing.map(|it| it.0.clone()));
        } else {
            for (source, horizon) in self.horizons.drain(..) {
                let old = bounds_of(source, &all.present);
                all.set(source, Some(Bounds { horizon: horizon.max(old.horizon), ..old }));
            }
            return None;
        }
        entries.present.prefetch(&keys);
        let (mut offered, has_leapt) = (offered.into_iter(), !self.dormant.is_idle());
        for key in keys {
            let (bounds, old) =
                (bounds_of(key.source, &all.present), entries.present.get(&key).copied());
            let row = offered.next().filter(|it: &Entry| it.version() >= bounds.horizon);
            let dormant = has_leapt.then(|| self.dormant.get(&key)).flatten();
            let greatest = dormant.or(old).max(row).filter(|it| it.version() >= bounds.floor);
            if has_leapt {
                self.dormant.set(&key, greatest);
            }
            let new = greatest.and_then(|it| it.within(bounds, self.close));
            if new == old {
                continue;
            }
            let [before, after] = [old, new].map(|it| it.and_then(Entry::pair));
            if before != after {
                before.into_iter().for_each(|pair| tell(pair, -1));
                after.into_iter().for_each(|pair| tell(pair, 1));
            }
            let [before, after] = [old, new].map(|it| it.and_then(Entry::lapses_at));
            if let Some(until) = after.filter(|_| after != before) {
                self.lapses.note(key.clone(), until);
            }
            self.totals.iter_mut().for_each(|it| total(it, &key, [old, new]));
            entries.set(key, new);
        }
        Some(AT_A_TIME)
    }
}
