//! The pairs that one worker keeps: their records, and what this epoch has learned about some of them.
//!
//! Only the pairs that the epoch's own rows name are *touched*, and remembered from step to step. Those
//! that lapse, or whose account is muted or released, can be all that there are. So each of them is
//! corrected as soon as it is met.

use std::collections::VecDeque;
use std::ops::Range;

use hashbrown::HashMap;
use hashbrown::hash_map::{Entry, IntoIter};
use tidewater::{Epoch, Keyed, Retention, Scope, SecretHasher, SegmentSet, Timestamp};
use tidewater_rings::Present;

use super::message::{Finding, Message};
use super::muting::Counting;
use crate::dated::Dated;
use crate::dormant::{Dormant, Start};
use crate::lapses::Lapses;
use crate::pair::{Pair, Record, keeper};
use crate::tables::{KEY_COUNTS, PAIRS};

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

/// The records that an epoch must visit whatever its rows are.
#[derive(Clone, Default)]
pub struct Sweep {
    listed: Vec<Pair>,
    /// The parts of the table that have yet to be searched for more.
    parts: Range<usize>,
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
    records: Dated<Pair, Record>,
    dormant: Dormant<Pair, Timestamp>,
    key_counts: Dated<Pair, u64>,
    lapses: Lapses<Pair, Record>,
    /// These are not stored, but counted when first asked for.
    sightings: Option<[u64; 2]>,
    touched: HashMap<Pair, Touched, SecretHasher>,
    sweep: Sweep,
    /// When the epoch closed.
    now: Timestamp,
    counting: Counting,
}

/// Whether it is a cut link that will go with its sighting and its keys.
fn is_passing(record: Record) -> bool {
    record.is_cut() && record.sum <= 0
}

impl Pairs {
    pub fn new(scope: &Scope, retention: &Retention, has_text_ids: bool) -> Self {
        let link_of = |&pair: &Pair, &until: &Timestamp| Some((pair, until));
        Self {
            records: PAIRS.open(scope, retention),
            key_counts: KEY_COUNTS.open(scope, retention),
            dormant: Dormant::new(scope, ("dormant sightings", keeper), link_of, has_text_ids),
            lapses: Lapses::new(|record: &Record| record.until()),
            sightings: None,
            touched: HashMap::with_hasher(scope.hasher()),
            sweep: Sweep::default(),
            now: Timestamp(i64::MIN),
            counting: Counting::Off,
        }
    }

    /// Forgets old epochs, and returns whether any pair has a record or a dormant sighting.
    pub fn begin_epoch(&self) -> bool {
        self.records.expire();
        self.key_counts.expire();
        !self.records.now().is_empty() || !self.dormant.is_empty()
    }

    /// Keeps the sightings that a leap lapses in an `epoch` that closed `now`. To its `causes`, whose unlinks come
    /// first, it adds the sightings that are in force again.
    pub fn follow_leap(
        &mut self,
        (epoch, now): (Epoch, Timestamp),
        causes: &mut VecDeque<(Pair, Cause)>,
        out: &mut Vec<Message>,
    ) {
        let (dormant, records) = (&mut self.dormant, self.records.now());
        let Start { may_have_leapt, leaving } = dormant.start(epoch);
        if dormant.is_idle() {
            return;
        }
        let in_force = may_have_leapt.then(|| records.iter()).into_iter().flatten();
        let in_force = in_force.filter_map(|(&pair, it)| Some((pair, Cause::Sighted(it.until()?))));
        for (pair, cause) in in_force.chain(causes.iter().copied()) {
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
        for pair in leaving {
            let until = dormant.get(&pair);
            causes.extend(until.filter(|&it| it > now).map(|it| (pair, Cause::Sighted(it))));
            dormant.set(&pair, until);
        }
        out.extend(dormant.take_changes().map(|it| Message::Dormant(it.0, it.1)));
    }

    /// By account, how many of these pairs are its cut links that only a sighting holds.
    pub fn passing_links(&self) -> HashMap<u64, i64, SecretHasher> {
        let mut links = HashMap::with_hasher(*self.touched.hasher());
        for (&(from, to), _) in self.records.now().iter().filter(|it| is_passing(*it.1)) {
            [from, to].into_iter().for_each(|account| *links.entry(account).or_default() += 1);
        }
        links
    }

    pub fn records(&self) -> tidewater::Locked<'_, Pair, Record> {
        self.records.now()
    }

    /// How many sighted or keyed pairs connect, and how many are cut.
    pub fn sightings(&mut self) -> [u64; 2] {
        *self.sightings.get_or_insert_with(|| {
            let mut counts = [0; 2];
            for (_, record) in self.records.now().iter() {
                counts[usize::from(record.is_cut())] += u64::from(record.is_upheld());
            }
            counts
        })
    }

    pub fn start(&mut self, now: Timestamp, counting: Counting) {
        let due = self.lapses.due(now, &self.records.now());
        self.sweep = match due.filter(|_| counting != Counting::Afresh) {
            Some(listed) => Sweep { listed, parts: 0..0 },
            None => Sweep { listed: Vec::new(), parts: 0..SegmentSet::COUNT },
        };
        (self.now, self.counting) = (now, counting);
    }

    /// Up to `count` more of a sweep's pairs, until it is over. It has all that are lapsed, and if links
    /// are counted afresh, all that are cut.
    pub fn next_of(&self, sweep: &mut Sweep, count: usize) -> Option<Vec<Pair>> {
        if sweep.listed.is_empty() {
            let (part, records) = (sweep.parts.next()?, self.records.now());
            let wanted = records.part(part).filter(|it| it.1.is_cut() || it.1.is_lapsed(self.now));
            sweep.listed.extend(wanted.map(|it| it.0));
        }
        Some(sweep.listed.split_off(sweep.listed.len().saturating_sub(count)))
    }

    /// Every unlink must come before any sighting.
    pub fn touch(&mut self, epoch: Epoch, causes: &[(Pair, Cause)], out: &mut Vec<Message>) {
        let mut records = self.records.write(epoch);
        records.present.prefetch(&Vec::from_iter(causes.iter().map(|it| it.0)));
        for &(pair, cause) in causes {
            let entry = self.touched.entry(pair);
            if let Entry::Vacant(_) = entry {
                if let Cause::Sighted(until) = cause {
                    let old = records.present.get(&pair).copied();
                    // Most sightings repeat one that has not lapsed, which is nothing to the rings.
                    if let Some(old) = old.filter(|old| old.until() > Some(self.now)) {
                        let until = old.until().max(Some(until));
                        let new = Record::new(old.sum, until, old.is_cut());
                        records.set(pair, Some(new.keyed(old.is_keyed())));
                        continue;
                    } else if until <= self.now {
                        continue;
                    }
                }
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
        !self.touched.is_empty() || !self.sweep.listed.is_empty() || !self.sweep.parts.is_empty()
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
                out.push(Message::Recheck(*pair, touched.held));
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
        let mut records = self.records.write(graph.epoch());
        let mut keys = self.key_counts.write(graph.epoch());
        records.present.prefetch(&Vec::from_iter(some.iter().map(|it| it.0)));
        for &(pair @ (from, to), reason) in some {
            let record = records.present.get(&pair);
            let Some(touched) = reason.as_touched(record, self.now) else { continue };
            let old = touched.before(record);
            let new = touched.after((pair, old), &keys.present, self.now);
            if let Some(count) = touched.keys_after((pair, old), &keys.present) {
                keys.set(pair, (count > 1).then_some(count));
            }
            let is_cut = new.exists() && (touched.is_smaller_muted || is_muted(to));
            let new = Record::new(new.sum, new.until(), is_cut).keyed(new.is_keyed());
            records.set(pair, new.if_needed());
            if let Some(counts) = &mut self.sightings {
                counts[usize::from(old.is_cut())] -= u64::from(old.is_upheld());
                counts[usize::from(is_cut)] += u64::from(new.is_upheld());
            }
            if let Some(until) = new.until().filter(|_| new.until() != old.until()) {
                self.lapses.note(pair, until);
            }
            if is_cut != old.is_cut() {
                out.extend([from, to].map(|account| Message::Cut(account, is_cut)));
            }
            if self.counting == Counting::Changes && is_passing(new) != is_passing(old) {
                out.extend([from, to].map(|account| Message::Passing(account, is_passing(new))));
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
        let is_counted = if counting == Counting::Afresh { self.held > 0 } else { old.exists() };
        let more = i64::from(self.after((pair, old), keys, now).exists()) - i64::from(is_counted);
        if more != 0 {
            out.extend([pair.0, pair.1].map(|account| Message::Degree(account, more)));
        }
    }

    /// The pair when the last epoch ended.
    fn before(&self, record: Option<&Record>) -> Record {
        record.copied().unwrap_or(Record::new(self.held - self.delta, None, false))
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

    /// The pair when this epoch ends, if it is not cut.
    fn after(
        &self,
        (pair, old): (Pair, Record),
        keys: &Keyed<Pair, u64>,
        now: Timestamp,
    ) -> Record {
        let (sum, until) = if self.is_unlinked { (0, None) } else { (old.sum, old.until()) };
        let is_keyed = self.keys_after((pair, old), keys).map_or(old.is_keyed(), |it| it > 0);
        Record::new(sum + self.delta, until.max(self.until).filter(|&it| it > now), false)
            .keyed(is_keyed)
    }
}
