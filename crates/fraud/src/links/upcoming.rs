//! What a worker knows of an epoch whose stage has yet to start.

use tidewater::{Epoch, Router, WorkerId};
use tidewater_rings::Present;

use super::ahead::{Ahead, Sighting};
use super::message::Message;
use super::row::Row;
use crate::inputs::{Fact, HubLimit, Says, remove_each, take_withdrawn};
use crate::key::Update;
use crate::pair::{Pair, keeper};
use crate::reserve::SharedExposure;

#[derive(Default)]
pub struct Upcoming {
    pub ahead: Ahead,
    pub has_sum: bool,
    /// Whether this worker needs all the steps, and whether it knows that every worker will take them.
    pub needs_all_steps: bool,
    pub takes_all_steps: bool,
}

/// The rows that have waited for the close.
#[derive(Default)]
pub struct Waited {
    pub unlinks: Vec<Pair>,
    pub keyed: Vec<Fact<u64>>,
    pub marks: Vec<(u64, bool)>,
    pub limits: Vec<HubLimit>,
}

fn pair_of(fact: &Fact<u64>) -> Option<Pair> {
    let other = fact.other.filter(|&it| it != fact.account)?;
    Some((fact.account.min(other), fact.account.max(other)))
}

fn sighting_of(fact: &Fact<u64>) -> Option<Sighting> {
    let Says::Until(until) = fact.says else { return None };
    Some((pair_of(fact)?, until))
}

fn count_arrivals(epoch: Epoch, rows: &[Row], router: &Router, exposure: &SharedExposure) {
    let (mut exposure, mut floors) = (exposure.lock(), Vec::new());
    let arrivals = exposure.arrivals.of(epoch);
    for row in rows {
        match row {
            Row::Fact(Fact { says: Says::Until(_), .. }) => arrivals.sighted += 1,
            Row::Fact(fact @ Fact { says: Says::Keyed(update), .. }) => match **update {
                Update::Key(_, entry) => arrivals.add_keyed(
                    pair_of(fact).map(|it| keeper(router, &it)),
                    entry.until().is_some(),
                ),
                Update::Bounds(_, source, it) if it.floor > 0 => floors.push((source, it.floor)),
                Update::Bounds(..) | Update::Source(..) => {}
            },
            _ => {}
        }
    }
    floors.into_iter().for_each(|it| exposure.floors.hear(epoch, it));
}

impl Upcoming {
    /// Leaves only the `rows` that wait for the close. Returns whether the stage must run for any.
    pub fn hear(
        &mut self,
        epoch: Epoch,
        rows: &mut Vec<Row>,
        router: &Router,
        exposure: &SharedExposure,
    ) -> bool {
        let runs = rows.iter().any(|row| !matches!(row, Row::Sum(_)));
        count_arrivals(epoch, rows, router, exposure);
        rows.retain(|row| {
            match row {
                Row::Fact(fact @ Fact { says: Says::Until(_), .. }) => {
                    self.ahead.sighted.extend(sighting_of(fact));
                }
                Row::Fact(Fact { says, .. }) => {
                    self.needs_all_steps |= !matches!(says, Says::Ignore(_));
                    return true;
                }
                Row::Limits(_, rows, winners) => {
                    exposure.lock().hear_limits(epoch, *rows, winners);
                    return true;
                }
                Row::Marked(_, marks) => {
                    marks.iter().for_each(|it| exposure.lock().hear_mark(epoch, it.0, it.1))
                }
                Row::Sum(_) => self.has_sum = true,
            }
            false
        });
        runs
    }

    /// Notes that the epoch takes all the steps. Worker 0 tells the rest, and another tells it if that `is_news`.
    pub fn take_all_steps(&mut self, is_news: bool, graph: &Present, out: &mut Vec<Message>) {
        if !std::mem::replace(&mut self.takes_all_steps, true) {
            let is_first = graph.worker() == WorkerId(0);
            let told = if is_first { 1..graph.workers() } else { 0..is_news.into() };
            out.extend(told.map(WorkerId).map(Message::AllSteps));
        }
    }

    /// Sorts all the rows that [`Self::hear`] has left, and strikes out those that are withdrawn.
    pub fn close(&mut self, rows: Vec<Row>) -> Waited {
        let (mut facts, mut waited) = (Vec::new(), Waited::default());
        for row in rows {
            match row {
                Row::Fact(fact) => facts.push(fact),
                Row::Limits(.., winners) => waited.limits.extend(winners),
                Row::Marked(..) | Row::Sum(_) => {}
            }
        }
        let void = take_withdrawn(&mut facts);
        // A provisional code had no links before this epoch, so an unlink takes away just what was done ahead.
        let sightings = Vec::from_iter(void.iter().filter_map(sighting_of));
        waited.unlinks.extend(sightings.iter().map(|it| it.0));
        remove_each(&mut self.ahead.sighted, sightings);
        remove_each(&mut facts, void);
        for fact in facts {
            match fact.says {
                Says::Keyed(_) => waited.keyed.push(fact),
                Says::Ignore(value) => waited.marks.push((fact.account, value)),
                _ => waited.unlinks.extend(pair_of(&fact)),
            }
        }
        waited
    }
}
