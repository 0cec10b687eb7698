//! The records of the pairs that one worker keeps, and all that must follow a change of one.

use std::ops::Range;

use hashbrown::HashMap;
use tidewater::{Epoch, Locked, Retention, Scope, SecretHasher, SegmentSet, Timestamp, Tuning};

use super::message::Message;
use crate::dated::{Dated, Writer};
use crate::lapses::Lapses;
use crate::packing::packing;
use crate::pair::{Pair, Record};
use crate::tables::PAIRS;

/// At most one record in so many lapses on a guess, unless they are few.
const GUESSED_ONE_IN: usize = 16;
const SURELY_FEW: Tuning<usize> = Tuning::new(4096, 8);

pub struct Records {
    table: Dated<Pair, Record>,
    lapses: Lapses<Pair, Record>,
    /// These are not stored, but counted when first asked for.
    upheld: Option<[u64; 2]>,
    /// Whether owners are told of their [passing](is_passing) links.
    pub tells_of_passing: bool,
}

/// The records, while some are changed.
pub struct Writing<'a> {
    table: Writer<'a, Pair, Record>,
    lapses: &'a mut Lapses<Pair, Record>,
    upheld: &'a mut Option<[u64; 2]>,
    tells_of_passing: bool,
}

/// A pair before and after, whether or not it needs a record.
pub struct Change {
    pub old: Record,
    pub new: Record,
}

/// The records that an epoch must visit whatever its rows are.
#[derive(Clone, Default)]
pub struct Sweep {
    listed: Vec<Pair>,
    /// The parts of the table that have yet to be searched for more.
    parts: Range<usize>,
}

/// Whether it is a cut link that will go with its sighting and its keys.
fn is_passing(record: Record) -> bool {
    record.is_cut() && record.sum <= 0
}

fn count([upheld, sighted]: &mut [u64; 2], record: Record, with: fn(u64, u64) -> u64) {
    *upheld = with(*upheld, record.is_upheld().into());
    *sighted = with(*sighted, record.until().is_some().into());
}

impl Sweep {
    pub fn whole_table() -> Self {
        Self { listed: Vec::new(), parts: 0..SegmentSet::COUNT }
    }

    pub fn is_over(&self) -> bool {
        self.listed.is_empty() && self.parts.is_empty()
    }
}

impl Records {
    pub fn new(scope: &Scope, retention: &Retention) -> Self {
        Self {
            table: PAIRS.open_packed(scope, retention, packing()),
            lapses: Lapses::new(|record: &Record| record.until()),
            upheld: None,
            tells_of_passing: false,
        }
    }

    pub fn now(&self) -> Locked<'_, Pair, Record> {
        self.table.now()
    }

    pub fn expire(&self) {
        self.table.expire();
    }

    /// It fetches the records of a few dozen `pairs` together.
    pub fn write(&mut self, epoch: Epoch, pairs: impl Iterator<Item = Pair>) -> Writing<'_> {
        let Self { table, lapses, upheld, tells_of_passing } = self;
        let table = table.write(epoch);
        table.present.prefetch(&Vec::from_iter(pairs));
        Writing { table, lapses, upheld, tells_of_passing: *tells_of_passing }
    }

    /// By account, how many of these pairs are its cut links that only a sighting holds.
    pub fn passing_links(&self, hasher: SecretHasher) -> HashMap<u64, i64, SecretHasher> {
        let mut links = HashMap::with_hasher(hasher);
        for (&(from, to), _) in self.now().iter().filter(|it| is_passing(*it.1)) {
            [from, to].into_iter().for_each(|account| *links.entry(account).or_default() += 1);
        }
        links
    }

    /// How many pairs are sighted or keyed, and how many are sighted.
    pub fn upheld(&mut self) -> [u64; 2] {
        *self.upheld.get_or_insert_with(|| {
            let mut counts = [0; 2];
            self.table.now().iter().for_each(|it| count(&mut counts, *it.1, u64::strict_add));
            counts
        })
    }

    /// See [`Lapses::prepare`].
    pub fn prepare(&mut self, times: (Timestamp, Timestamp)) {
        self.lapses.prepare(times, &self.table.now());
    }

    /// Begins to look for the pairs that have lapsed by `time`. The last sweep has `left` some as they were.
    pub fn sweep(&mut self, time: Timestamp, left: Vec<Pair>) -> Sweep {
        let records = self.table.now();
        for pair in left {
            let until = records.get(&pair).and_then(|it| it.until());
            until.into_iter().for_each(|until| self.lapses.note(pair, until));
        }
        let due = self.lapses.due(time, &records);
        due.map_or_else(Sweep::whole_table, |listed| Sweep { listed, parts: 0..0 })
    }

    /// The same for a time that is only guessed, unless so many have lapsed by then that the memory which is kept
    /// for the epoch might not do.
    pub fn sweep_if_small(&mut self, time: Timestamp) -> Option<Sweep> {
        let (sweep, most) = (self.sweep(time, Vec::new()), self.now().len() / GUESSED_ONE_IN);
        if sweep.parts.is_empty() && sweep.listed.len() <= most.max(SURELY_FEW.get()) {
            return Some(sweep);
        }
        self.lapses.forget();
        None
    }

    /// Up to `count` more of a sweep's pairs, until it is over. It has all that are lapsed by `time`, and if it is of
    /// the whole table, all that are cut.
    pub fn next_of(&self, sweep: &mut Sweep, time: Timestamp, count: usize) -> Option<Vec<Pair>> {
        if sweep.listed.is_empty() {
            let (part, records) = (sweep.parts.next()?, self.now());
            let wanted = records.part(part).filter(|it| it.1.is_cut() || it.1.is_lapsed(time));
            sweep.listed.extend(wanted.map(|it| it.0));
        }
        Some(sweep.listed.split_off(sweep.listed.len().saturating_sub(count)))
    }
}

impl Writing<'_> {
    pub fn get(&self, pair: Pair) -> Option<Record> {
        self.table.present.get(&pair).copied()
    }

    /// The caller sees to the rings, and to the accounts' counts of links.
    pub fn set(&mut self, pair @ (from, to): Pair, change: Change, out: &mut Vec<Message>) {
        let Change { old, new } = change;
        self.table.set(pair, new.if_needed());
        if let Some(counts) = self.upheld {
            count(counts, old, u64::strict_sub);
            count(counts, new, u64::strict_add);
        }
        if let Some(until) = new.until()
            && old.until().is_none_or(|old| until < old)
        {
            self.lapses.note(pair, until);
        }
        if new.is_cut() != old.is_cut() {
            out.extend([from, to].map(|account| Message::Cut(account, new.is_cut())));
        }
        if self.tells_of_passing && is_passing(new) != is_passing(old) {
            out.extend([from, to].map(|account| Message::Passing(account, is_passing(new))));
        }
    }

    /// For a pair that a sweep has taken for lapsed, and that is sighted again.
    pub fn note_again(&mut self, pair: Pair, until: Timestamp) {
        self.lapses.note(pair, until);
    }
}
