//! The work that is really outstanding, as only a simulator can know it.
//!
//! The simulated operators write here as they take, hold and send. Frontiers are then found by
//! walking the plan, with no summaries, scopes or increments. This shares no logic with the
//! tracker: of `Time` it uses only the coordinates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_dataflow::Totals;
use tidewater_progress::{Epoch, Time};

use super::plan::{Crossing, Plan};

/// Where work can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// A record on an edge, at the time it will arrive with; or a rank's right to feed that edge.
    Edge(usize),
    /// A capability that an operator holds.
    Operator(usize),
}

pub struct Oracle {
    plan: Arc<Plan>,
    counts: BTreeMap<(Time, Place), u64>,
    totals: BTreeMap<Epoch, Totals>,
    changes: u64,
}

/// Whether `a` is at or before `b` in every coordinate that both have.
pub fn precedes(a: &Time, b: &Time) -> bool {
    a.epoch() <= b.epoch() && a.iterations().iter().zip(b.iterations()).all(|(a, b)| a <= b)
}

/// The time with which a record sent at `time` arrives.
pub fn carried(time: &Time, crossing: Crossing) -> Time {
    let (epoch, all) = (time.epoch(), time.iterations().iter().copied());
    let outer = all.clone().take(time.depth().saturating_sub(1));
    match crossing {
        Crossing::Stay => time.clone(),
        Crossing::Feedback(step) => Time::at(epoch, outer.chain([time.iteration() + step])),
        Crossing::Enter => Time::at(epoch, all.chain([0])),
        Crossing::Leave => Time::at(epoch, outer),
    }
}

impl Oracle {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { plan, counts: BTreeMap::new(), totals: BTreeMap::new(), changes: 0 }
    }

    pub fn create(&mut self, place: Place, time: &Time, count: usize) {
        self.changes += 1;
        if count > 0 {
            *self.counts.entry((time.clone(), place)).or_default() += count as u64;
        }
    }

    /// # Panics
    /// If that much work does not exist, as when a record is delivered twice.
    pub fn retire(&mut self, place: Place, time: &Time, count: usize) {
        self.changes += 1;
        let key = (time.clone(), place);
        match self.counts.get(&key).and_then(|present| present.checked_sub(count as u64)) {
            Some(0) => self.counts.remove(&key),
            Some(left) => self.counts.insert(key, left),
            None => panic!("records that nobody sent arrived on {place:?} at {time}"),
        };
    }

    /// Notes that a record was handled at `time`, and what that added to the digest.
    pub fn add_to_totals(&mut self, time: &Time, digest_change: u64) {
        let totals = self.totals.entry(time.epoch()).or_default();
        let iterations = time.iterations().iter().copied().map(u64::from).sum();
        totals.iterations = totals.iterations.max(iterations);
        totals.digest_change = totals.digest_change.wrapping_add(digest_change);
    }

    pub fn totals(&self, epoch: Epoch) -> Totals {
        self.totals.get(&epoch).copied().unwrap_or_default()
    }

    /// The first piece of work of the oldest epoch. There always is one: inputs never end.
    pub fn oldest(&self) -> &(Time, Place) {
        self.counts.keys().next().expect("every rank holds the input open")
    }

    /// A number that stops growing when nothing is getting done.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// For each edge, the earliest times that outstanding work could bring to its far end.
    pub fn frontiers(&self) -> Vec<Vec<Time>> {
        let Plan { operators, edges, .. } = &*self.plan;
        let mut at_edges = vec![Vec::new(); edges.len()];
        let mut at_operators = vec![Vec::new(); operators.len()];
        let mut unvisited: BTreeSet<_> = self.counts.keys().cloned().collect();
        while let Some((time, place)) = unvisited.pop_first() {
            match place {
                Place::Edge(edge) if add_if_earliest(&mut at_edges[edge], &time) => {
                    unvisited.insert((time, Place::Operator(edges[edge].to)));
                }
                Place::Operator(at) if add_if_earliest(&mut at_operators[at], &time) => {
                    let sent =
                        |&edge: &usize| (carried(&time, edges[edge].crossing), Place::Edge(edge));
                    unvisited.extend(operators[at].outputs.iter().map(sent));
                }
                _ => {}
            }
        }
        at_edges
    }
}

fn add_if_earliest(earliest: &mut Vec<Time>, time: &Time) -> bool {
    let is_new = !earliest.iter().any(|known| precedes(known, time));
    if is_new {
        earliest.retain(|known| !precedes(time, known));
        earliest.push(time.clone());
    }
    is_new
}
