//! What a mapping has made of some events, and what it has noticed in them.

use std::collections::BTreeMap;

use serde::Serialize;

use super::malformed::Malformed;
use super::mapping::Mapping;
use super::quoting::shell_name;

/// So many ids in doubt are remembered.
const MOST_DOUBTED: usize = 5;

/// What became of some events.
#[derive(Clone, Debug, Default, PartialEq, Serialize, utoipa::ToSchema)]
pub struct EventCounts {
    /// All that were read.
    pub events: u64,
    /// Those that did not meet the condition.
    pub filtered_out: u64,
    /// The sightings that the others gave.
    pub sightings: u64,
    /// For each field that holds an id, how many of those others had none there.
    pub missing_ids: BTreeMap<String, u64>,
    /// With `skip_bad_ids`, for each field that had any, how many had a bad id there. Left out if none had.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(required = false)]
    pub bad_ids: BTreeMap<String, u64>,
}

/// What no single event is refused for, though their source may be.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Remarks {
    /// For each of the mapping's fields, the most that any event says of it.
    pub(super) presence: Vec<Presence>,
    /// Why a load would have refused the first of the events that a feed has let pass.
    pub first_doubt: Option<String>,
    /// How many events a feed has applied, though a field that is not read may say that they are deleted.
    pub marked: u64,
    /// In a feed, a field that is not read, and whose name says that it marks deleted events.
    pub mark: Option<String>,
    /// In a dry run, the first ids that a load would refuse, each with its number of events.
    pub doubted_ids: BTreeMap<String, u64>,
}

/// In JSON each event names its own fields, so a misspelt one looks like a missing value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Presence {
    /// The event does not need the field, or has a null for the object that would hold it.
    #[default]
    Untold,
    Lacked,
    /// It is there, if only as a null.
    Shown,
}

impl EventCounts {
    /// How many bad ids were skipped.
    pub fn doubts(&self) -> u64 {
        self.bad_ids.values().sum()
    }

    /// Counts those events too.
    pub fn add(&mut self, other: &Self) {
        self.events += other.events;
        self.filtered_out += other.filtered_out;
        self.sightings += other.sightings;
        for (own, others) in
            [(&mut self.missing_ids, &other.missing_ids), (&mut self.bad_ids, &other.bad_ids)]
        {
            others
                .iter()
                .for_each(|(field, count)| *own.entry(field.clone()).or_default() += count);
        }
    }
}

impl Remarks {
    /// Takes in those on later events.
    pub fn add(&mut self, later: &Self) {
        self.presence.resize(self.presence.len().max(later.presence.len()), Presence::Untold);
        self.presence.iter_mut().zip(&later.presence).for_each(|(it, later)| *it = *later.max(it));
        self.first_doubt = self.first_doubt.take().or_else(|| later.first_doubt.clone());
        self.marked += later.marked;
        self.mark = self.mark.take().or_else(|| later.mark.clone());
        later.doubted_ids.iter().for_each(|(id, count)| self.doubt(id, *count));
    }

    pub(super) fn doubt(&mut self, id: &str, count: u64) {
        if self.doubted_ids.len() < MOST_DOUBTED || self.doubted_ids.contains_key(id) {
            *self.doubted_ids.entry(id.into()).or_default() += count;
        }
    }

    /// The fields that the `mapping` needs.
    pub(crate) fn needed(mapping: &Mapping) -> impl Iterator<Item = &String> {
        mapping.fields().iter().zip(&mapping.uses).filter(|it| !it.1.is_optional).map(|it| it.0)
    }

    /// The fields that the `mapping` needs, and that no event has shown to be spelt right.
    pub fn unshown<'a>(&'a self, mapping: &'a Mapping) -> impl Iterator<Item = &'a str> {
        self.fields(mapping, |it| it != Presence::Shown)
    }

    /// Fails if some event needs one of those.
    pub fn refuse_lacking(&self, mapping: &Mapping) -> Result<(), Malformed> {
        let Some(field) = self.fields(mapping, |it| it == Presence::Lacked).next() else {
            return Ok(());
        };
        Err(Malformed::new(format!(
            "no event has the field `{field}`, even as a null; correct it, or if it is only rare, give \
             `--may-lack {}` (`may_lack` over HTTP and in Python)",
            shell_name(field)
        )))
    }

    fn fields<'a>(
        &'a self,
        mapping: &'a Mapping,
        is_chosen: fn(Presence) -> bool,
    ) -> impl Iterator<Item = &'a str> {
        let fields = mapping.fields().iter().zip(&mapping.uses).zip(&self.presence);
        fields
            .filter(move |((_, uses), it)| !uses.is_optional && is_chosen(**it))
            .map(|it| &**it.0.0)
    }
}
