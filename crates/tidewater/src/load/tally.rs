//! What a command has made of some events.

use std::fmt;

use indicatif::HumanCount;

use crate::Timestamp;
use crate::rows::{EventCounts, Mapping};

/// What some events gave. It is displayed as its counts, in words.
#[derive(Clone, Default)]
pub struct Tally {
    /// Those of the events and their sightings.
    pub counts: EventCounts,
    /// For each of the mapping's fields, whether any event has it. In JSON, each event names its own.
    pub has_field: Vec<bool>,
    /// When the last sighting lapses.
    pub latest: Option<Timestamp>,
}

impl Tally {
    /// Counts those events too.
    pub fn add(&mut self, other: &Self) {
        self.counts.add(&other.counts);
        self.has_field.resize(self.has_field.len().max(other.has_field.len()), false);
        self.has_field.iter_mut().zip(&other.has_field).for_each(|(it, other)| *it |= other);
        self.latest = self.latest.max(other.latest);
    }

    /// The `mapping`'s fields that none of the events has, even as a null, if there are any events.
    pub fn lacking<'a>(&'a self, mapping: &'a Mapping) -> impl Iterator<Item = &'a str> {
        let fields = mapping.fields().iter().zip(&self.has_field);
        fields.filter(|it| self.counts.events > 0 && !it.1).map(|it| it.0.as_str())
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let EventCounts { events, filtered_out, sightings, missing_ids } = &self.counts;
        write!(f, "{} events give {} sightings", HumanCount(*events), HumanCount(*sightings))?;
        if *filtered_out > 0 {
            write!(f, "; {} do not meet `--where`", HumanCount(*filtered_out))?;
        }
        let mut missing = missing_ids.iter().filter(|it| *it.1 > 0);
        missing
            .try_for_each(|(field, &count)| write!(f, "; {} have no `{field}`", HumanCount(count)))
    }
}
