//! The pairs that one worker keeps: their records, and what this epoch has learned about some of them.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use tidewater::{Epoch, Retention, Scope, SecretHasher, Timestamp};
use tidewater_rings::{Change, Present};

use super::lapses::Lapses;
use super::message::{Finding, Message};
use super::muting::Counting;
use crate::dated::Dated;
use crate::pair::{Pair, Record};
use crate::tables::PAIRS;

/// Why a keeper looks a pair up.
#[derive(Clone, Copy)]
pub enum Cause {
    Unlinked,
    Sighted(Timestamp),
    /// Its sighting has lapsed, or its link is to be counted.
    Other,
}

/// A pair that this epoch may have to correct.
#[derive(Clone, Copy, Default)]
pub struct Touched {
    /// What the epoch's changes add up to. The rings have applied them.
    delta: i64,
    held: i64,
    until: Option<Timestamp>,
    is_unlinked: bool,
    is_smaller_muted: bool,
}

pub struct Pairs {
    records: Dated<Pair, Record>,
    lapses: Lapses,
    touched: HashMap<Pair, Touched, SecretHasher>,
    /// When the epoch closed.
    now: Timestamp,
}

impl Pairs {
    pub fn new(scope: &Scope, retention: &Retention) -> Self {
        Self {
            records: PAIRS.open(scope, retention),
            lapses: Lapses::default(),
            touched: HashMap::with_hasher(scope.hasher()),
            now: Timestamp(i64::MIN),
        }
    }

    /// Forgets old epochs, and returns whether any pair has a record.
    pub fn begin_epoch(&self) -> bool {
        self.records.expire();
        !self.records.now().is_empty()
    }

    /// Returns the pairs that must be looked up, whatever the epoch's rows are.
    pub fn start(&mut self, now: Timestamp, counting: Counting) -> Vec<Pair> {
        let records = self.records.now();
        let mut pairs = self.lapses.due(now, &records);
        if counting == Counting::Afresh {
            pairs.extend(records.iter().filter(|it| it.1.is_cut()).map(|it| it.0));
        }
        self.now = now;
        pairs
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
                        records.set(pair, Some(Record::new(old.sum, until, old.is_cut())));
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
                Cause::Other => {}
            }
        }
    }

    /// Unless it `matters`, a finding about an ordinary pair is dropped.
    pub fn note(
        &mut self,
        Finding { pair, delta, held, is_smaller_muted }: Finding,
        matters: bool,
    ) {
        if matters || self.touched.contains_key(&pair) || self.records.now().contains_key(&pair) {
            let touched = self.touched.entry(pair).or_default();
            *touched = Touched { delta: touched.delta + delta, held, is_smaller_muted, ..*touched };
        }
    }

    pub fn has_touched(&self) -> bool {
        !self.touched.is_empty()
    }

    /// Tells both owners of each link that has come or gone.
    pub fn count(&self, counting: Counting, out: &mut Vec<Message>) {
        let records = self.records.now();
        for (pair, touched) in &self.touched {
            let old = touched.before(records.get(pair));
            let is_counted =
                if counting == Counting::Afresh { touched.held > 0 } else { old.exists() };
            let more = i64::from(touched.after(old, self.now).exists()) - i64::from(is_counted);
            if more != 0 {
                out.extend([pair.0, pair.1].map(|account| Message::Degree(account, more)));
            }
        }
    }

    /// Asks again about the links that the rings do not show, and so would not list for a muted account.
    pub fn recheck(&self, out: &mut Vec<Message>) {
        let records = self.records.now();
        for (pair, touched) in self.touched.iter().filter(|it| it.1.held <= 0) {
            if touched.after(touched.before(records.get(pair)), self.now).exists() {
                out.push(Message::Recheck(*pair, touched.held));
            }
        }
    }

    pub fn take_touched(&mut self) -> Vec<(Pair, Touched)> {
        let empty = HashMap::with_hasher(*self.touched.hasher());
        std::mem::replace(&mut self.touched, empty).into_iter().collect()
    }

    /// Writes some pairs' records, and has the rings hold what those say.
    pub fn correct(
        &mut self,
        some: &[(Pair, Touched)],
        is_muted: impl Fn(u64) -> bool,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) {
        let mut records = self.records.write(graph.epoch());
        records.present.prefetch(&Vec::from_iter(some.iter().map(|it| it.0)));
        for &(pair @ (from, to), touched) in some {
            let old = touched.before(records.present.get(&pair));
            let new = touched.after(old, self.now);
            let is_cut = new.exists() && (touched.is_smaller_muted || is_muted(to));
            let new = Record::new(new.sum, new.until(), is_cut);
            records.set(pair, new.if_needed());
            if let Some(until) = new.until().filter(|_| new.until() != old.until()) {
                self.lapses.note(pair, until);
            }
            if is_cut != old.is_cut() {
                out.extend([from, to].map(|account| Message::Cut(account, is_cut)));
            }
            let difference = new.held() - touched.held;
            let change = Change { from, to, delta: difference.signum() as i8 };
            (0..difference.abs()).for_each(|_| graph.change(change));
        }
    }
}

impl Touched {
    /// The pair when the last epoch ended.
    fn before(&self, record: Option<&Record>) -> Record {
        record.copied().unwrap_or(Record::new(self.held - self.delta, None, false))
    }

    /// The pair when this epoch ends, if it is not cut.
    fn after(&self, old: Record, now: Timestamp) -> Record {
        let (sum, until) = if self.is_unlinked { (0, None) } else { (old.sum, old.until()) };
        Record::new(sum + self.delta, until.max(self.until).filter(|&it| it > now), false)
    }
}
