//! What an epoch learns about some of the pairs that one worker keeps, after its close.
//!
//! Only the pairs that the epoch's own rows name are *touched*, and remembered from step to step. Those
//! that lapse, or whose account is muted or released, can be all that there are. So each of them is
//! corrected as soon as it is met.

use std::collections::VecDeque;

use hashbrown::hash_map::{Entry, IntoIter};
use hashbrown::{HashMap, HashSet};
use tidewater::{Epoch, Keyed, Retention, Scope, SecretHasher, Timestamp};
use tidewater_rings::Present;

use super::message::{Finding, Message};
use super::muting::Counting;
use super::records::{Change, Records, Sweep};
use crate::dated::Dated;
use crate::dormant::{Dormant, Missed};
use crate::pair::{Pair, Record, keeper};
use crate::tables::KEY_COUNTS;

/// Why a keeper looks a pair up.
#[derive(Clone, Copy)]
pub enum Cause {
    Unlinked,
    Sighted(Timestamp),
}

/// Why a pair may have to be corrected.
#[derive(Clone, Copy)]
pub enum Reason {
    Touched(Touched),
    /// It is not touched, and an account has been muted or released. It comes twice if both have.
    Rechecked {
        held: i64,
        is_smaller_muted: bool,
    },
    /// Its sighting had lapsed when the epoch closed. This comes last.
    Lapsed,
}

/// A pair that this epoch may have to correct.
#[derive(Clone, Copy, Default)]
pub struct Touched {
    /// What the epoch's changes add up to. The rings have applied them.
    delta: i64,
    held: i64,
    until: Option<Timestamp>,
    more_keys: i32,
    is_unlinked: bool,
    is_smaller_muted: bool,
}

pub struct Pairs {
    pub records: Records,
    dormant: Dormant<Pair, Timestamp>,
    key_counts: Dated<Pair, u64>,
    touched: HashMap<Pair, Touched, SecretHasher>,
    sweep: Sweep,
    /// When the epoch closed.
    now: Timestamp,
}

impl Pairs {
    /// It is told whether ids are text, and where to note what a leap makes it forget.
    pub fn new(scope: &Scope, retention: &Retention, of_leaps: (bool, Missed)) -> Self {
        let link_of = |&pair: &Pair, &until: &Timestamp| Some((pair, until));
        Self {
            records: Records::new(scope, retention),
            key_counts: KEY_COUNTS.open(scope, retention),
            dormant: Dormant::new(scope, ("dormant sightings", keeper), link_of, of_leaps),
            touched: HashMap::with_hasher(scope.hasher()),
            sweep: Sweep::default(),
            now: Timestamp(i64::MIN),
        }
    }

    /// Forgets old epochs, and returns whether any pair has a record or a dormant sighting.
    pub fn begin_epoch(&self) -> bool {
        self.records.expire();
        self.key_counts.expire();
        !self.records.now().is_empty() || !self.dormant.is_empty()
    }

    pub fn has_dormant(&self) -> bool {
        !self.dormant.is_empty()
    }

    /// Keeps the sightings that a leap lapses in an `epoch` that closed `now`, among them the `former` ones that the
    /// records no longer show, and the epoch's `own`. To its `causes`, whose unlinks come first, it adds the sightings
    /// that are in force again.
    pub fn follow_leap(
        &mut self,
        (epoch, now): (Epoch, Timestamp),
        (former, own): (impl Iterator<Item = (Pair, Timestamp)> + Clone, &[(Pair, Timestamp)]),
        causes: &mut VecDeque<(Pair, Cause)>,
    ) {
        let (dormant, records) = (&mut self.dormant, self.records.now());
        let may_have_leapt = dormant.start(epoch, now);
        if dormant.is_idle() {
            return;
        }
        // These are gone already, or were never recorded. The rest, and unlinked pairs, are noted as they are corrected.
        let mut unlinked = HashSet::with_hasher(*self.touched.hasher());
        unlinked.extend(causes.iter().map(|it| it.0));
        let lost = former.clone().chain(own.iter().copied()).filter(|it| !unlinked.contains(&it.0));
        for (pair, until) in lost {
            if dormant.misses(until) && records.get(&pair).and_then(|it| it.until()) <= Some(now) {
                dormant.note_lapse(until);
            }
        }
        let recorded = records.iter().filter_map(|(&pair, it)| Some((pair, it.until()?)));
        let in_force = may_have_leapt.then(|| recorded.chain(former)).into_iter().flatten();
        let sighted = |(pair, until)| (pair, Cause::Sighted(until));
        let rows = causes.iter().copied().chain(own.iter().copied().map(sighted));
        for (pair, cause) in in_force.map(sighted).chain(rows) {
            match cause {
                Cause::Unlinked => dormant.set(&pair, None),
                Cause::Sighted(until) if dormant.takes(&pair, &until) => {
                    // One that is about to come back is later still.
                    let kept = dormant.get(&pair);
                    if kept < Some(until) {
                        dormant.set(&pair, Some(until));
                    }
                }
                Cause::Sighted(_) => {}
            }
        }
        dormant.returning(now, |it| causes.push_back(sighted(it)));
    }

    /// Does a little of what that has left to do, unless all is done.
    pub fn tidy_dormant(&mut self, out: &mut Vec<Message>) -> Option<()> {
        match self.dormant.next_changes() {
            Some(changes) => out.extend(changes.map(|it| Message::Dormant(it.0, it.1))),
            None => self.dormant.next_leaving()?.iter().for_each(|it| self.dormant.set(it, None)),
        }
        Some(())
    }

    /// The work ahead has `left` some lapsed pairs. A `whole` sweep also visits all that are cut.
    pub fn start(&mut self, now: Timestamp, left: Vec<Pair>, whole: bool) {
        let sweep = self.records.sweep(now, left);
        (self.now, self.sweep) = (now, if whole { Sweep::whole_table() } else { sweep });
    }

    /// For an epoch in which all that lapses has gone ahead.
    pub fn start_without_sweep(&mut self, now: Timestamp) {
        self.now = now;
    }

    /// Up to `count` more of a sweep's pairs, until it is over.
    pub fn next_of(&self, sweep: &mut Sweep, count: usize) -> Option<Vec<Pair>> {
        self.records.next_of(sweep, self.now, count)
    }

    /// The logs of the rings also have what was done ahead of the close, which is no part of a pair's sum. Each
    /// pair comes with the record that went, or else has a new one. This must follow all that is [touched](Self::touch).
    pub fn discount(&mut self, some: &[(Pair, Option<Record>)]) {
        let records = self.records.now();
        records.prefetch(&Vec::from_iter(some.iter().map(|it| it.0)));
        for &(pair, lapsed) in some {
            let added = || records.get(&pair).expect("it was added").held();
            self.touched.entry(pair).or_default().delta -=
                lapsed.map_or_else(added, |it| -it.held());
        }
    }

    pub fn touch(&mut self, causes: &[(Pair, Cause)], out: &mut Vec<Message>) {
        for &(pair, cause) in causes {
            let entry = self.touched.entry(pair);
            if let Entry::Vacant(_) = entry {
                out.push(Message::Touched(pair, 0));
            }
            let touched = entry.or_default();
            match cause {
                Cause::Unlinked => touched.is_unlinked = true,
                Cause::Sighted(until) => touched.until = touched.until.max(Some(until)),
            }
        }
    }

    /// Unless it `matters`, a finding about an ordinary pair is dropped.
    pub fn note(
        &mut self,
        Finding { pair, delta, held, more_keys, is_smaller_muted }: Finding,
        matters: bool,
    ) {
        if matters || self.touched.contains_key(&pair) || self.records.now().contains_key(&pair) {
            let touched = self.touched.entry(pair).or_default();
            let (delta, more_keys) =
                (touched.delta + delta, touched.more_keys + i32::from(more_keys));
            *touched = Touched { delta, held, more_keys, is_smaller_muted, ..*touched };
        }
    }

    pub fn is_touched(&self, pair: Pair) -> bool {
        self.touched.contains_key(&pair)
    }

    pub fn has_work(&self) -> bool {
        !self.touched.is_empty() || !self.sweep.is_over()
    }

    /// Tells both owners of each touched link that has come or gone. Returns the others to count.
    pub fn count_touched(&self, counting: Counting, out: &mut Vec<Message>) -> Sweep {
        let (records, keys) = (self.records.now(), self.key_counts.now());
        for (&pair, touched) in &self.touched {
            touched.count((pair, records.get(&pair)), &keys, counting, self.now, out);
        }
        self.sweep.clone()
    }

    /// The same, for some of those.
    pub fn count_swept(&self, pairs: &[Pair], counting: Counting, out: &mut Vec<Message>) {
        let (records, keys) = (self.records.now(), self.key_counts.now());
        records.prefetch(pairs);
        for &pair in pairs.iter().filter(|&&pair| !self.is_touched(pair)) {
            let record = records.get(&pair).expect("no record goes before the links are counted");
            let untouched = Touched { held: record.held(), ..Touched::default() };
            untouched.count((pair, Some(record)), &keys, counting, self.now, out);
        }
    }

    /// Asks again about the links that the rings do not show, and so would not list for a muted account.
    pub fn recheck(&self, out: &mut Vec<Message>) {
        let (records, keys) = (self.records.now(), self.key_counts.now());
        for (pair, touched) in self.touched.iter().filter(|it| it.1.held <= 0) {
            if touched.after((*pair, touched.before(records.get(pair))), &keys, self.now).exists() {
                out.push(Message::Held(*pair, 0, touched.held));
            }
        }
    }

    /// All that is left to correct.
    pub fn take_work(&mut self) -> (IntoIter<Pair, Touched>, Sweep) {
        let empty = HashMap::with_hasher(*self.touched.hasher());
        (std::mem::replace(&mut self.touched, empty).into_iter(), std::mem::take(&mut self.sweep))
    }

    /// Writes some pairs' records, and has the rings hold what those say.
    pub fn correct(
        &mut self,
        some: &[(Pair, Reason)],
        is_muted: impl Fn(u64) -> bool,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) {
        let mut records = self.records.write(graph.epoch(), some.iter().map(|it| it.0));
        let mut keys = self.key_counts.write(graph.epoch());
        for &(pair, reason) in some {
            let record = records.get(pair);
            let record = record.as_ref();
            let Some(touched) = reason.as_touched(record, self.now) else { continue };
            let old = touched.before(record);
            let new = touched.after((pair, old), &keys.present, self.now);
            touched.latest_until(old).into_iter().for_each(|it| self.dormant.note_lapse(it));
            if let Some(count) = touched.keys_after((pair, old), &keys.present) {
                keys.set(pair, (count > 1).then_some(count));
            }
            let new = new.cut(new.exists() && (touched.is_smaller_muted || is_muted(pair.1)));
            records.set(pair, Change { old, new }, out);
            if let Some(until) = new.until().filter(|_| old.is_lapsed(self.now)) {
                records.note_again(pair, until);
            }
            graph.correct(pair, touched.held, new.held());
        }
    }
}

impl Reason {
    /// What there is to know of a pair that now has this `record`, unless it is to be left alone.
    fn as_touched(self, record: Option<&Record>, now: Timestamp) -> Option<Touched> {
        let lapsed = record.filter(|it| it.is_lapsed(now));
        let (held, is_smaller_muted) = match self {
            Self::Touched(touched) => return Some(touched),
            // Without its record, a second recheck would take what the rings still hold for its sum.
            Self::Rechecked { .. } if lapsed.is_some_and(|it| !it.lasts()) => return None,
            Self::Rechecked { held, is_smaller_muted } => {
                (record.map_or(held, |it| it.held()), is_smaller_muted)
            }
            // If its link lasts and was not rechecked, it is as cut as it was.
            Self::Lapsed => (lapsed?.held(), lapsed?.is_cut()),
        };
        Some(Touched { held, is_smaller_muted, ..Touched::default() })
    }
}

impl Touched {
    fn count(
        &self,
        (pair, record): (Pair, Option<&Record>),
        keys: &Keyed<Pair, u64>,
        counting: Counting,
        now: Timestamp,
        out: &mut Vec<Message>,
    ) {
        let old = self.before(record);
        // A record that was made ahead for a pair with a sum has had its link counted twice.
        let is_twice = record.is_some_and(|it| it.sum < old.sum);
        let counted = match counting {
            Counting::Afresh => i64::from(self.held > 0),
            _ => i64::from(old.exists()) + i64::from(is_twice),
        };
        let more = i64::from(self.after((pair, old), keys, now).exists()) - counted;
        if more != 0 {
            out.extend([pair.0, pair.1].map(|account| Message::Degree(account, more)));
        }
    }

    /// The pair before this epoch's deltas. If the rings held other than its record says, that record was made
    /// ahead of the close, and the difference is the sum that the pair had.
    fn before(&self, record: Option<&Record>) -> Record {
        let record = record.copied().unwrap_or(Record::NONE);
        record.plus(self.held - self.delta - record.held())
    }

    /// How many keys hold the pair when this epoch ends, if that is a change.
    fn keys_after(&self, (pair, old): (Pair, Record), keys: &Keyed<Pair, u64>) -> Option<u64> {
        (self.more_keys != 0).then(|| {
            let before = if old.is_keyed() { keys.get(&pair).copied().unwrap_or(1) } else { 0 };
            before
                .checked_add_signed(self.more_keys.into())
                .expect("only a key that was counted can go")
        })
    }

    /// That of its sighting when this epoch ends, though it may have passed.
    fn latest_until(&self, old: Record) -> Option<Timestamp> {
        old.until().filter(|_| !self.is_unlinked).max(self.until)
    }

    /// The pair when this epoch ends, if it is not cut.
    fn after(
        &self,
        (pair, old): (Pair, Record),
        keys: &Keyed<Pair, u64>,
        now: Timestamp,
    ) -> Record {
        let sum = if self.is_unlinked { 0 } else { old.sum };
        let is_keyed = self.keys_after((pair, old), keys).map_or(old.is_keyed(), |it| it > 0);
        Record::new(sum + self.delta, self.latest_until(old).filter(|&it| it > now), false)
            .keyed(is_keyed)
    }
}
