//! What a command has made of some events.

use std::fmt;

use indicatif::HumanCount;

use crate::Timestamp;
use crate::rows::{EventCounts, Mapper, Remarks};

/// What some events gave. It is displayed as its counts, in words.
#[derive(Clone, Default)]
pub struct Tally {
    /// Those of the events and their sightings.
    pub counts: EventCounts,
    /// What else was noticed in them.
    pub remarks: Remarks,
    /// When the last sighting lapses.
    pub latest: Option<Timestamp>,
}

impl Tally {
    /// That of all the events that this `mapper` has read.
    pub fn of(mapper: Mapper) -> Self {
        Self { counts: mapper.counts(), remarks: mapper.remarks(), latest: None }
    }

    /// Counts those events too.
    pub fn add(&mut self, other: &Self) {
        self.counts.add(&other.counts);
        self.remarks.add(&other.remarks);
        self.latest = self.latest.max(other.latest);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let EventCounts { events, filtered_out, sightings, missing_ids, bad_ids } = &self.counts;
        write!(f, "{} events give {} sightings", HumanCount(*events), HumanCount(*sightings))?;
        if *filtered_out > 0 {
            write!(f, "; {} do not meet `--where`", HumanCount(*filtered_out))?;
        }
        for (field, &count) in bad_ids {
            write!(f, "; {} have a bad `{field}`, whose links are left out", HumanCount(count))?;
        }
        if self.remarks.marked > 0 {
            write!(
                f,
                "; {} are applied though they may be deleted",
                HumanCount(self.remarks.marked)
            )?;
        }
        let mut missing = missing_ids.iter().filter(|it| *it.1 > 0);
        missing
            .try_for_each(|(field, &count)| write!(f, "; {} have no `{field}`", HumanCount(count)))
    }
}
