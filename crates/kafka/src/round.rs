//! A round, which is one record of the progress log, and how it is written.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::formats::{FIRST_FORMAT, FORMAT, TYPED_FORMAT};
use crate::mapping::Mapping;
use crate::mirror::{EmptyTable, Mirror};
use crate::pairs::{Cleared, PAIR_CHANGES};
use crate::record::{self, Record};
use crate::repeats::{Events, Latest, Repeats};

/// A round is written whole if that repeats no more spans than this.
const FEW_SPANS: usize = 8;

/// Records that are sent as one batch. Every earlier batch was acknowledged before this was written.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Round {
    #[serde(default = "first_format")]
    pub format: u32,
    /// The round that this one follows.
    pub after: Option<Link>,
    /// The cluster that has acknowledged the earlier batches.
    pub cluster: String,
    /// The latest version of its membership that any copy of the connector has heard of.
    pub membership: u64,
    /// The one that was fed first. It differs after a salvage.
    pub first_cluster: String,
    /// What `cluster` shares with every cluster that is salvaged or restored from it.
    #[serde(default)]
    pub lineage: Option<String>,
    /// How many batches came before. A round without records has none of its own, unless it sends a floor.
    pub sequence: u64,
    /// When the last of those was applied.
    #[serde(default)]
    pub applied: Applied,
    #[serde(flatten)]
    pub main: Part,
    /// Those of the topics that are kept in order with the main one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<Part>,
    /// The first batch that was made from several topics. Those go to an input of their own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mixed_from: Option<u64>,
    /// The first batch of keyed rows, if earlier ones had no keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keyed_from: Option<u64>,
    /// Up to format 5, the other connectors whose batches it had to follow, and how many of those.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub follows: BTreeMap<String, u64>,
}

/// What a round says of one topic.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub topic: String,
    pub topic_id: String,
    /// The connector that read the topic before this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub taken_from: Option<String>,
    #[serde(default)]
    pub mapping: Mapping,
    /// Whether the events have had every field of that mapping, which shows that none is misspelt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fits: bool,
    /// Whether a batch of them has given sightings, with no id in doubt. From then on a bad id only loses its links.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub vetted: bool,
    /// In milliseconds from 1970. The records with earlier timestamps are a backfill's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start_at: Option<i64>,
    /// Whether records were waiting when its start was chosen. If none has been read, the connector has never worked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_backlog: bool,
    /// By partition.
    pub spans: Vec<Span>,
    /// If its rows are keyed, what their versions depend on. A round without a batch has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror_before: Option<Mirror>,
    /// The same, for the next round's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror: Option<Mirror>,
    /// Whether the floors that were waiting for quiet partitions are in the batch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_quiet: bool,
    /// The snapshots of empty tables that the batch follows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub empty_tables: Vec<EmptyTable>,
    /// Absent until the topic has had a Debezium event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub events: Option<Events>,
    /// The events that the batch leaves out.
    #[serde(default, skip_serializing_if = "Repeats::is_empty")]
    pub repeats: Repeats,
    #[serde(default, skip_serializing_if = "Cleared::is_empty")]
    pub cleared: Cleared,
}

/// Which epoch took a batch.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Applied {
    In(u64),
    /// This one or an earlier one. The cluster had forgotten which, or it was salvaged.
    By(u64),
    /// The first format does not say.
    #[default]
    Unknown,
}

/// One partition's part of a round.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    #[serde(flatten)]
    pub offsets: Range<i64>,
    /// The fingerprint of the last record before the end, if any round has held that record.
    pub last: Option<u64>,
    /// How many offsets lie between that record and the end. Transactions leave such gaps.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub gap: i64,
    /// The partition's latest leader epoch in which that record was seen, until it is seen to expire.
    pub seen_in: Option<i32>,
    /// From then on, the latest in which the partition is known to have lost nothing before the end.
    pub expired_in: Option<i32>,
}

/// Names a record of the log. An offset would not, since Kafka reuses those that it has lost.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub offset: i64,
    pub fingerprint: u64,
}

/// A round as it was found in the log.
#[derive(Clone)]
pub struct Entry {
    pub round: Round,
    pub link: Link,
}

/// A round as the log holds it.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "few are held at once")]
pub enum Written {
    Difference(Difference),
    Whole(Round),
}

/// How a round differs from the one that it follows.
#[derive(Serialize, Deserialize)]
pub struct Difference {
    after: Link,
    sequence: u64,
    applied: Applied,
    changed: Vec<ChangedSpan>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    latest: Option<Latest>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    mirror: Option<Mirror>,
}

/// A partition, and its span's end, `last`, `seen_in`, `expired_in` and `gap`.
#[derive(Serialize, Deserialize)]
struct ChangedSpan(
    usize,
    i64,
    Option<u64>,
    Option<i32>,
    Option<i32>,
    #[serde(default, skip_serializing_if = "is_zero")] i64,
);

fn is_zero(gap: &i64) -> bool {
    *gap == 0
}

fn first_format() -> u32 {
    FIRST_FORMAT
}

impl Applied {
    /// Whether the batches are known to be in the output of `epoch`.
    pub fn is_by(self, epoch: u64) -> bool {
        matches!(self, Self::In(it) | Self::By(it) if it <= epoch)
    }
}

impl Span {
    /// The span that follows this one if nothing happens.
    pub fn emptied(&self) -> Self {
        Self { offsets: self.offsets.end..self.offsets.end, ..*self }
    }

    /// The offset of the last record before the end, or -1 if there has been none.
    pub fn last_offset(&self) -> i64 {
        self.offsets.end - 1 - self.gap
    }

    /// Whether `record` is that one. If there is no fingerprint to compare, as when it had expired before
    /// the connector began, it will do if it was written before the partition was last checked.
    pub fn ends_with(&self, record: &Record) -> bool {
        let found = record.fingerprint();
        record.offset == self.last_offset()
            && (self.last == Some(found)
                || self.last.is_none_or(|it| record::may_match(it, found))
                    && record.leader_epoch <= self.checked_in())
    }

    /// A later leader epoch than this may have given the offsets before the end to other records.
    pub fn checked_in(&self) -> i32 {
        self.seen_in.or(self.expired_in).unwrap_or(0)
    }
}

impl Link {
    pub fn to(record: &Record) -> Self {
        Self { offset: record.offset, fingerprint: record.fingerprint() }
    }

    /// Whether this link, which a round holds, names the record that was `found`.
    pub fn names(self, found: Link) -> bool {
        self.offset == found.offset && record::may_match(self.fingerprint, found.fingerprint)
    }
}

impl Part {
    pub fn has_records(&self) -> bool {
        self.spans.iter().any(|span| !span.offsets.is_empty())
    }

    /// For each partition, the first offset that is not known to be applied.
    pub fn starts(&self) -> Vec<i64> {
        self.spans.iter().map(|it| it.offsets.start).collect()
    }

    /// For each partition, the first offset that is not read.
    pub fn ends(&self) -> Vec<i64> {
        self.spans.iter().map(|it| it.offsets.end).collect()
    }

    /// The part that follows this one if nothing happens.
    pub fn emptied(&self) -> Self {
        let (spans, (mirror_before, is_quiet, empty_tables, repeats, cleared)) =
            (self.spans.iter().map(Span::emptied).collect(), Default::default());
        Self { spans, mirror_before, is_quiet, empty_tables, repeats, cleared, ..self.clone() }
    }
}

impl Round {
    /// The round that begins a log.
    pub fn first(cluster: &str, lineage: Option<String>, main: Part) -> Self {
        Self {
            format: FORMAT,
            after: None,
            cluster: cluster.to_owned(),
            membership: 0,
            first_cluster: cluster.to_owned(),
            lineage,
            sequence: 0,
            applied: Applied::In(0),
            main,
            others: Vec::new(),
            mixed_from: None,
            keyed_from: None,
            follows: BTreeMap::new(),
        }
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        std::iter::once(&self.main).chain(&self.others)
    }

    pub fn has_batch(&self) -> bool {
        self.parts().any(|it| it.has_records() || it.mirror_before.is_some())
    }

    /// Whether any record has been read, by this connector or by one that it continues.
    pub fn has_begun(&self) -> bool {
        self.next_sequence() > 0 || self.applied != Applied::In(0)
    }

    /// The sequence of the first batch after this round.
    pub fn next_sequence(&self) -> u64 {
        self.sequence + u64::from(self.has_batch())
    }

    /// Whether its batch is put together from the rows of pairs, so that links keep their order with unlinks.
    pub fn gives_pairs(&self) -> bool {
        !self.others.is_empty()
            || self.main.mapping.input == PAIR_CHANGES && self.format >= TYPED_FORMAT
    }

    /// The input that batch `sequence` of its log goes to.
    pub fn target(&self, sequence: u64) -> &str {
        match (self.mixed_from, self.keyed_from) {
            (Some(first), _) if sequence >= first => PAIR_CHANGES,
            (_, Some(first)) if sequence < first => &self.main.mapping.input,
            _ => self.main.mapping.target(),
        }
    }
}

impl Entry {
    /// This round again, to follow itself.
    pub fn repeat(&self) -> Round {
        Round { after: Some(self.link), ..self.round.clone() }
    }

    /// The round that follows this one, once this one is known to be applied. The first of its `parts` is the main one.
    pub fn successor(
        &self,
        cluster: &str,
        membership: u64,
        applied: Applied,
        mut parts: Vec<Part>,
    ) -> Round {
        let (round, sequence) = (&self.round, self.round.next_sequence());
        let moves = round.has_begun() && parts[0].mapping.is_keyed && !round.main.mapping.is_keyed;
        Round {
            format: FORMAT,
            after: Some(self.link),
            cluster: cluster.to_owned(),
            membership,
            first_cluster: round.first_cluster.clone(),
            lineage: round.lineage.clone(),
            sequence,
            applied,
            main: parts.remove(0),
            mixed_from: round.mixed_from.or((!parts.is_empty()).then_some(sequence)),
            keyed_from: round.keyed_from.or(moves.then_some(sequence)),
            others: parts,
            follows: BTreeMap::new(),
        }
    }
}

impl Written {
    /// `round` as a difference from the one `before`, if that says it all and is worth while.
    pub fn briefly(round: &Round, before: &Entry) -> Option<Self> {
        let spans = round.main.spans.iter().zip(&before.round.main.spans).enumerate();
        let changed = Vec::from_iter(spans.filter(|(_, (new, old))| **new != old.emptied()).map(
            |(index, (it, _))| {
                ChangedSpan(index, it.offsets.end, it.last, it.seen_in, it.expired_in, it.gap)
            },
        ));
        let is_shorter = round.main.spans.len() - changed.len() > FEW_SPANS;
        let Round { sequence, applied, .. } = *round;
        let latest = round.main.events.as_ref().map(|it| it.latest.clone());
        let (after, mirror) = (before.link, round.main.mirror.clone());
        let difference = Difference { after, sequence, applied, changed, latest, mirror };
        (is_shorter && difference.apply(&before.round)? == *round)
            .then_some(Self::Difference(difference))
    }

    /// The round itself. A difference gives none without the round `before` it.
    pub fn into_round(self, before: Option<&Round>) -> Option<Round> {
        match self {
            Self::Difference(it) => it.apply(before?),
            Self::Whole(it) => Some(it),
        }
    }

    /// The round's `after`, `sequence` and `applied`, which either form has.
    pub fn summary(&self) -> (Option<Link>, u64, Applied) {
        match self {
            Self::Difference(it) => (Some(it.after), it.sequence, it.applied),
            Self::Whole(it) => (it.after, it.sequence, it.applied),
        }
    }
}

impl Difference {
    fn apply(&self, before: &Round) -> Option<Round> {
        let mut spans = Vec::from_iter(before.main.spans.iter().map(Span::emptied));
        for &ChangedSpan(index, end, last, seen_in, expired_in, gap) in &self.changed {
            let span = spans.get_mut(index)?;
            *span = Span { offsets: span.offsets.start..end, last, gap, seen_in, expired_in };
        }
        let mut main = Part { spans, mirror: self.mirror.clone(), ..before.main.clone() };
        main.mirror_before = before.main.mirror.clone().filter(|_| main.has_records());
        if let Some((events, latest)) = main.events.as_mut().zip(self.latest.clone()) {
            events.latest = latest;
        }
        let Self { after, sequence, applied, .. } = *self;
        let others = before.others.iter().map(Part::emptied).collect();
        Some(Round { after: Some(after), sequence, applied, main, others, ..before.clone() })
    }
}
