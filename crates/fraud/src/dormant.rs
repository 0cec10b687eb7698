//! The sightings and keyed rows that a leap of the clocks has lapsed, and that come back if the time is set back.
//!
//! A row is *dormant* while its `until` lies in the time that the leap has [skipped](Scope::skipped_time).
//! It links nothing, and no read shows it. Without a leap there are none.
//!
//! A row that outlasts the leap is not kept when it lapses, though that is early too. The job only says how late the
//! latest of those was to last, so that the time is not set back to before that unasked.
//!
//! An epoch may have to forget all of them, and memory may be full by then. So they leave a part at a time.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use tidewater::{
    Epoch, Packing, Placement, Record, Router, Scope, SegmentSet, State, Timestamp, WorkerId,
};

use crate::pair::Pair;

/// The skipped times. They begin after the first, and include the second.
type Skipped = Option<(i64, i64)>;

/// So many changes are told at a time.
const AT_A_TIME: usize = 1024;

/// The first format whose checkpoints may hold what is [`Missed`].
const FORGETTING_NOTED_SINCE_FORMAT: u32 = 20;

/// The latest `until` that has passed on one worker after a leap, and that no dormant row keeps. With it is the last
/// epoch in which any did.
#[derive(Clone)]
pub struct Missed {
    latest: State<(), (Timestamp, u64)>,
    is_noted: Arc<dyn Fn(Epoch) -> bool + Send + Sync>,
}

/// One worker's dormant rows of one kind.
pub struct Dormant<K, V> {
    rows: State<K, V>,
    /// The pair that a row would link and until when, if it is of those that lapse.
    link_of: fn(&K, &V) -> Option<(Pair, Timestamp)>,
    skipped_by: Box<dyn Fn(Epoch) -> Skipped + Send>,
    /// As of the last epoch that was started. It is not stored.
    skipped: Option<Skipped>,
    /// That epoch, and when it closed.
    close: (Epoch, Timestamp),
    missed: Missed,
    /// The parts of the table that may have rows which are dormant no longer.
    unswept: Range<usize>,
    /// Each pair that has gained a dormant row or lost one. Only text ids need them.
    changes: Option<Vec<(Pair, bool)>>,
}

impl<K: Record + Hash + Eq, V: Record + Copy> Dormant<K, V> {
    pub fn new(
        scope: &Scope,
        (name, place): (&str, fn(&Router, &K) -> WorkerId),
        link_of: fn(&K, &V) -> Option<(Pair, Timestamp)>,
        (has_text_ids, missed): (bool, Missed),
    ) -> Self {
        Self {
            rows: scope.keyed_with(name, Placement::By(place), Packing::plain()),
            link_of,
            skipped_by: Box::new(scope.skipped_time()),
            skipped: None,
            close: (Epoch(0), Timestamp(i64::MIN)),
            missed,
            unswept: 0..0,
            changes: has_text_ids.then(Vec::new),
        }
    }

    /// Call it once `epoch` has closed `now`. Returns whether rows that were in force may have to be kept. Later ones
    /// last beyond the leap.
    pub fn start(&mut self, epoch: Epoch, now: Timestamp) -> bool {
        self.close = (epoch, now);
        let skipped = (self.skipped_by)(epoch);
        let before = self.skipped.replace(skipped);
        let may_leave = before != Some(skipped) && !self.is_empty();
        self.unswept = 0..if may_leave { SegmentSet::COUNT } else { 0 };
        let end = |it: Skipped| it.map(|it| it.1);
        skipped.is_some() && before.and_then(end) != end(skipped)
    }

    /// Shows each link that is in force again in an epoch that closed `now`, before its row has left.
    pub fn returning(&self, now: Timestamp, each: impl FnMut((Pair, Timestamp))) {
        let rows = self.rows.lock();
        let all = self.unswept.clone().flat_map(|part| rows.part(part));
        all.filter_map(|it| (self.link_of)(it.0, it.1)).filter(|it| it.1 > now).for_each(each);
    }

    /// Some more of the rows that are dormant no longer, until there are none. Each must be [set](Self::set) again.
    pub fn next_leaving(&mut self) -> Option<Vec<K>> {
        let (part, rows) = (self.unswept.next()?, self.rows.lock());
        Some(rows.part(part).filter(|it| !self.takes(it.0, it.1)).map(|it| it.0.clone()).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.rows.lock().is_empty()
    }

    /// Whether this epoch has no dormant row, and can have none.
    pub fn is_idle(&self) -> bool {
        self.skipped.flatten().is_none() && self.is_empty()
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.rows.lock().get(key).copied()
    }

    /// Whether such a row is dormant in this epoch.
    pub fn takes(&self, key: &K, row: &V) -> bool {
        let times = self.skipped.flatten().zip((self.link_of)(key, row));
        times.is_some_and(|((after, through), (_, until))| after < until.0 && until.0 <= through)
    }

    /// Whether a link that lasts `until` then has outlasted a leap, and lapses in this epoch.
    pub fn misses(&self, until: Timestamp) -> bool {
        self.skipped.flatten().is_some_and(|it| it.1 < until.0 && until <= self.close.1)
    }

    /// Takes word that a pair's or a key's latest link lasts `until` then.
    pub fn note_lapse(&self, until: Timestamp) {
        if self.misses(until) {
            self.missed.note(until, self.close);
        }
    }

    /// Replaces what is kept for `key` with `row`, or with nothing if that is not dormant.
    pub fn set(&mut self, key: &K, row: Option<V>) {
        if let Some((_, until)) = row.and_then(|it| (self.link_of)(key, &it)) {
            self.note_lapse(until);
        }
        let new = row.filter(|it| self.takes(key, it));
        let old = match new {
            Some(new) => self.rows.lock().insert(key.clone(), new),
            None => self.rows.lock().remove(key),
        };
        let [old, new] = [old, new].map(|it| Some((self.link_of)(key, &it?)?.0));
        if let Some(changes) = self.changes.as_mut().filter(|_| old != new) {
            changes.extend(old.map(|it| (it, false)).into_iter().chain(new.map(|it| (it, true))));
        }
    }

    /// Some more of the news for accounts' owners, until there is none: whether one more dormant row names an
    /// account, or one fewer.
    pub fn next_changes(&mut self) -> Option<impl Iterator<Item = (u64, bool)> + use<K, V>> {
        let changes = self.changes.as_mut()?;
        let some = changes.split_off(changes.len().checked_sub(1)?.saturating_sub(AT_A_TIME));
        if changes.is_empty() {
            *changes = Vec::new();
        }
        Some(some.into_iter().flat_map(|((from, to), is_more)| [(from, is_more), (to, is_more)]))
    }
}

impl Missed {
    pub fn new(scope: &Scope) -> Self {
        let (latest, has_format) =
            (scope.local("forgotten in a leap"), scope.has_format(FORGETTING_NOTED_SINCE_FORMAT));
        let asked: State<(), (Timestamp, u64)> = latest.clone();
        scope.answer(Scope::FORGOTTEN, move |_, since: Epoch| {
            asked.lock().get(&()).filter(|it| it.1 >= since.0).map(|it| it.0.0)
        });
        Self { latest, is_noted: Arc::new(has_format) }
    }

    /// Takes word that a link which lasts `until` then has gone for good, in an `epoch` that closed `now`.
    fn note(&self, until: Timestamp, (epoch, now): (Epoch, Timestamp)) {
        let mut latest = self.latest.lock();
        let old = latest.get(&()).copied();
        // One that is still to come is of a leap that has been undone.
        let kept = old.map(|it| it.0).filter(|&it| it <= now);
        let new = (kept.unwrap_or(until).max(until), old.map_or(0, |it| it.1).max(epoch.0));
        if old != Some(new) && (self.is_noted)(epoch) {
            latest.insert((), new);
        }
    }
}
