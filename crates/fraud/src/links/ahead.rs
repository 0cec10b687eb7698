//! Applies sightings as they arrive, and lapses others, while the epoch is still open.
//!
//! The invariant: once this is over, the records, the counts of links and the rings agree, as if one more epoch had
//! passed that had only sightings and lapses, and that changed nobody's muting. The stage goes on from there.
//!
//! Three things are unknown meanwhile, and each is put right at the close.
//!
//! | Unknown | Taken to be | If that was wrong |
//! |---|---|---|
//! | When the epoch closes | The [forecast](super::forecast) | What lapsed too soon is sighted again. |
//! | The sum of a pair that has no record | Zero | The stage finds that the rings hold more or less than the record says. |
//! | Whether the pair is unlinked | It is not | The stage unlinks it, and repeats its sightings of this epoch. |

use std::collections::VecDeque;

use hashbrown::HashSet;
use tidewater::{Epoch, SecretHasher, Timestamp};
use tidewater_rings::Present;

use super::forecast::Forecast;
use super::message::Message;
use super::muting::Muting;
use super::pairs::{Cause, Pairs};
use super::records::{Change, Sweep};
use crate::pair::{Pair, Record};

/// How many pairs are handled with the locks taken once, and their records fetched together.
const AT_A_TIME: usize = 64;

pub type Sighting = (Pair, Timestamp);

/// One keeper's work on one epoch.
#[derive(Default)]
pub struct Ahead {
    /// All of the epoch's sightings so far, and how many of them have been handled.
    pub sighted: Vec<Sighting>,
    handled: usize,
    /// Those that the guess took for lapsed, and the close does not.
    again: Vec<Sighting>,
    /// The guess, and then the close's own time. Without a guess, all waits for the close.
    time: Option<Timestamp>,
    has_closed: bool,
    /// The time for which the latest sweep began.
    swept_to: Option<Timestamp>,
    sweep: Sweep,
    /// Whether too many would lapse on the guess.
    awaits_close: bool,
    /// The lapsed pairs that have a sum or a key too, which are the stage's to correct.
    left: Vec<Pair>,
    /// The pairs that have gained a record, and the first time at which one of those may lapse.
    added: Vec<Pair>,
    soonest_added: Option<Timestamp>,
    /// The records that have gone, and the sightings that later ones have replaced.
    lapsed: Vec<(Pair, Record)>,
    replaced: Vec<Sighting>,
}

/// What the work is done on.
pub struct Tables<'a> {
    pub pairs: &'a mut Pairs,
    pub muting: &'a mut Muting,
    pub forecast: &'a mut Forecast,
}

impl Ahead {
    pub fn begin(&mut self, guess: Timestamp) {
        self.time = Some(guess);
    }

    /// Does a little, and returns how many pairs' worth that was, unless all that has come is done.
    pub fn work(
        &mut self,
        closed_at: Option<Timestamp>,
        tables: Tables,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) -> Option<usize> {
        // A renewal in the middle of a sweep could hide its pair from that sweep and from the next.
        if let Some(time) = self.time
            && let Some(some) = tables.pairs.records.next_of(&mut self.sweep, time, AT_A_TIME)
        {
            self.lapse(&some, time, tables, graph, out);
        } else if let Some(now) = closed_at.filter(|_| !self.has_closed) {
            self.close(now);
        } else if !self.again.is_empty() {
            let some = self.again.split_off(self.again.len().saturating_sub(AT_A_TIME));
            self.sight(graph.epoch(), some, tables, out);
        } else if self.handled < self.sighted.len() {
            let time = self.time?;
            let some = self.sighted[self.handled..].iter().take(AT_A_TIME);
            self.handled += some.len();
            let some = some.copied().filter(|it| it.1 > time).collect();
            self.sight(graph.epoch(), some, tables, out);
        } else {
            // The link of a record that is new may still be on its way to the rings.
            let are_all_old = self.soonest_added.is_none() || self.soonest_added > self.time;
            let is_due = tables.forecast.lapses_ahead && are_all_old && self.swept_to != self.time;
            let time = self.time.filter(|_| is_due)?;
            let records = &mut tables.pairs.records;
            let sweep = match self.has_closed {
                true => Some(records.sweep(time, std::mem::take(&mut self.left))),
                false if self.awaits_close => return None,
                false => records.sweep_if_small(time),
            };
            self.awaits_close = sweep.is_none();
            (self.sweep, self.swept_to) = (sweep?, self.time);
        }
        Some(AT_A_TIME)
    }

    /// Once the epoch has closed and all is done: whether the stage has lapses to look for.
    pub fn leaves_lapses(&self) -> bool {
        self.swept_to != self.time || !self.left.is_empty()
    }

    /// The pairs that must be considered for a lapse again.
    pub fn take_left(&mut self) -> Vec<Pair> {
        std::mem::take(&mut self.left)
    }

    /// The sightings that were in force when the last epoch ended, and that their records no longer show.
    pub fn former(&self) -> impl Iterator<Item = Sighting> + Clone {
        let lapsed = self.lapsed.iter().filter_map(|it| Some((it.0, it.1.until()?)));
        lapsed.chain(self.replaced.iter().copied())
    }

    /// An unlink forgets only the sightings of earlier epochs. `causes` has the epoch's unlinks.
    pub fn repeat_unlinked(&self, causes: &mut VecDeque<(Pair, Cause)>, hasher: SecretHasher) {
        if !causes.is_empty() {
            let mut unlinked = HashSet::with_hasher(hasher);
            unlinked.extend(causes.iter().map(|it| it.0));
            let repeated = self.sighted.iter().filter(|it| unlinked.contains(&it.0));
            causes.extend(repeated.map(|&(pair, until)| (pair, Cause::Sighted(until))));
        }
    }

    /// The pairs whose held sums have been changed. Each comes with the record that went, or else has a new one.
    pub fn into_corrected(self) -> impl Iterator<Item = (Pair, Option<Record>)> {
        let lapsed = self.lapsed.into_iter().map(|(pair, record)| (pair, Some(record)));
        lapsed.chain(self.added.into_iter().map(|pair| (pair, None)))
    }

    fn close(&mut self, now: Timestamp) {
        if let Some(guess) = self.time.filter(|&guess| guess > now) {
            let lapsed = self.lapsed.iter().filter_map(|it| Some((it.0, it.1.until()?)));
            let all = lapsed.chain(self.sighted[..self.handled].iter().copied());
            self.again.extend(all.filter(|it| now < it.1 && it.1 <= guess));
        }
        (self.time, self.has_closed) = (Some(now), true);
    }

    fn sight(&mut self, epoch: Epoch, some: Vec<Sighting>, tables: Tables, out: &mut Vec<Message>) {
        let Tables { pairs, muting, forecast } = tables;
        let mut records = pairs.records.write(epoch, some.iter().map(|it| it.0));
        let (first_added, muted) = (self.added.len(), muting.muted());
        for (pair, until) in some {
            match records.get(pair) {
                Some(old) if old.until() >= Some(until) => {}
                Some(old) => {
                    if old.until().is_some_and(|it| Some(it) <= self.time) {
                        forecast.note_last_minute_renewal();
                    }
                    self.replaced.extend(old.until().map(|it| (pair, it)));
                    records.set(pair, Change { old, new: old.sighted(until) }, out);
                }
                None => {
                    let new = Record::new(0, Some(until), muted.contains_key(&pair.1));
                    records.set(pair, Change { old: Record::NONE, new }, out);
                    out.push(Message::Sighted(pair, new.is_cut()));
                    forecast.note_new(pair);
                    self.added.push(pair);
                    self.soonest_added = Some(self.soonest_added.map_or(until, |it| it.min(until)));
                }
            }
        }
        drop(muted);
        self.added[first_added..].iter().for_each(|pair| muting.add_links_ahead(pair.1, 1));
    }

    fn lapse(
        &mut self,
        some: &[Pair],
        time: Timestamp,
        Tables { pairs, muting, forecast }: Tables,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) {
        let mut records = pairs.records.write(graph.epoch(), some.iter().copied());
        for &pair in some {
            let Some(old) = records.get(pair).filter(|it| it.is_lapsed(time)) else { continue };
            if old.sum != 0 || old.is_keyed() {
                self.left.push(pair);
                continue;
            }
            records.set(pair, Change { old, new: Record::NONE }, out);
            graph.correct(pair, old.held(), 0);
            if muting.is_counting() {
                muting.add_links(pair.1, -1);
                out.push(Message::Degree(pair.0, -1));
            }
            forecast.note_lapse(pair);
            self.lapsed.push((pair, old));
        }
    }
}
