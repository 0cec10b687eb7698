//! The records of a peer's topic that may concern ours, as far as they have been read ahead.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater::rows::Input;

use crate::encoding::schema_id;
use crate::mapping::Mapping;
use crate::pairs::Pair;
use crate::record::Records;
use crate::repeats::Events;
use crate::round::Round;
use crate::sieve::{Outline, Sieve};
use crate::source::{FETCHES_AT_ONCE, Source};

/// About this many rows are read ahead. Any pair may be among the rest.
const MOST_ROWS: usize = 1_000_000;

#[derive(Default)]
pub struct Pending {
    pub partitions: Vec<Part>,
    /// How the rows were read.
    pub mapping: Mapping,
}

/// What is pending in one partition.
#[derive(Default)]
pub struct Part {
    pub rows: VecDeque<Row>,
    /// The offset from which those were read.
    first: i64,
    /// The records before these offsets are known to be applied, and are in a round.
    pub applied: i64,
    pub taken: i64,
    /// The offsets from `next` to `end` are unread.
    pub next: i64,
    pub end: i64,
    leader_epoch: i32,
}

/// What to read, besides the peer's last round.
#[derive(Default)]
pub struct Extent {
    /// All before these offsets.
    pub seen: Vec<i64>,
    /// More, until each partition has passed this time, or else to the end.
    pub until: Option<i64>,
    /// The records that are later than this, even if they are applied.
    pub applied_after: Option<i64>,
}

pub struct Row {
    pub offset: i64,
    pub time: i64,
    pub about: About,
    /// Whether it is from a Debezium event, which may prove to be a repeat.
    pub is_event: bool,
}

#[derive(Clone, Copy)]
pub enum About {
    Pair(Pair),
    /// It is malformed, or in an encoding that cannot be read, but the peer may yet read it.
    AnyPair {
        is_unreadable: bool,
    },
    NoPair,
}

impl Row {
    /// Whether the peer's `events` say that it was left out of this `partition`.
    pub fn is_repeat(&self, partition: usize, events: &Events) -> bool {
        self.is_event && events.has_left_out(partition, self.offset)
    }
}

impl Part {
    /// The rows that are in no round.
    pub fn untaken(&self) -> impl ExactSizeIterator<Item = &Row> {
        self.rows.range(self.rows.partition_point(|it| it.offset < self.taken)..)
    }

    /// Whether the peer has gone on to this offset over a record that could not be read, as when a registry lagged.
    fn has_passed_unreadable(&self, taken: i64) -> bool {
        let mut passed = self.untaken().take_while(|it| it.offset < taken);
        passed.any(|it| matches!(it.about, About::AnyPair { is_unreadable: true }))
    }

    /// An unread record passes no earlier than this.
    fn latest_time(&self) -> i64 {
        self.untaken().map(|it| it.time).max().unwrap_or(i64::MIN)
    }
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.partitions.iter().all(|it| it.rows.is_empty() && it.next >= it.end)
    }

    pub fn ends(&self) -> Vec<i64> {
        self.partitions.iter().map(|it| it.end).collect()
    }

    /// The earliest timestamp of those that are read, not applied, and before these `ends`.
    pub fn first_unapplied_time(&self, ends: &[i64]) -> Option<i64> {
        let times = self.partitions.iter().zip(ends).flat_map(|(part, &end)| {
            let rows = part.rows.range(part.rows.partition_point(|it| it.offset < part.applied)..);
            rows.take_while(move |it| it.offset < end).map(|it| it.time)
        });
        times.min()
    }

    /// The timestamp of the next to go into a round, of those that are read, and before these `ends`.
    pub fn first_turn(&self, ends: &[i64]) -> Option<i64> {
        let parts = self.partitions.iter().zip(ends);
        let firsts =
            parts.filter_map(|(it, &end)| it.untaken().next().filter(|it| it.offset < end));
        firsts.map(|it| it.time).min()
    }

    /// The earliest that a record can pass which is unread, and before these `ends`.
    pub fn unread_from(&self, ends: &[i64]) -> Option<i64> {
        let parts = self.partitions.iter().zip(ends);
        parts.filter(|&(it, &end)| it.next < end.min(it.end)).map(|it| it.0.latest_time()).min()
    }

    /// A repeat that the peer's `events` have left out changes no pair, though it has a new timestamp.
    pub fn discount_repeats(&mut self, events: &Events) {
        for (index, part) in self.partitions.iter_mut().enumerate() {
            for row in part.rows.iter_mut().take_while(|it| it.offset < part.taken) {
                if row.is_repeat(index, events) {
                    row.about = About::NoPair;
                }
            }
        }
    }

    /// Reads on from the peer's `head`.
    pub async fn read(
        &mut self,
        source: &Source<'_>,
        head: &Round,
        extent: &Extent,
        sieve: &mut Sieve<'_>,
        input: &Input,
    ) -> Result<()> {
        let later = match extent.applied_after {
            Some(time) => source.first_after(time).await?,
            None => Vec::new(),
        };
        let ends = source.ends().await?;
        if self.mapping != head.mapping {
            *self = Self { partitions: Vec::new(), mapping: head.mapping.clone() };
        }
        self.partitions.resize_with(ends.len(), Part::default);
        for (index, (part, end)) in self.partitions.iter_mut().zip(&ends).enumerate() {
            let round = head.spans.get(index).map_or(0..0, |it| it.offsets.clone());
            let first = later.get(index).copied().flatten().unwrap_or(i64::MAX).min(round.start);
            // An election may have given the offsets to other records.
            if part.leader_epoch != end.leader_epoch
                || first < part.first
                || part.has_passed_unreadable(round.end)
            {
                *part = Part { leader_epoch: end.leader_epoch, ..Part::default() };
            }
            part.rows.drain(..part.rows.partition_point(|it| it.offset < first));
            (part.first, part.applied, part.taken) = (first, round.start, round.end);
            (part.next, part.end) = (part.next.max(first), end.offset);
        }
        let mut open = Vec::from_iter(0..ends.len());
        loop {
            open.retain(|&index| {
                let part = &self.partitions[index];
                let is_needed = part.next < part.taken.max(*extent.seen.get(index).unwrap_or(&0));
                let is_wanted = || {
                    part.untaken().len() <= MOST_ROWS / ends.len()
                        && extent.until.is_none_or(|it| part.latest_time() <= it)
                };
                part.next < part.end && (is_needed || is_wanted())
            });
            if open.is_empty() {
                head.events.iter().for_each(|it| self.discount_repeats(it));
                return Ok(());
            }
            let some = open.split_off(open.len().saturating_sub(FETCHES_AT_ONCE));
            let fetches = some.iter().map(|&index| {
                source.some_of(index, self.partitions[index].next..self.partitions[index].end)
            });
            let fetched: Vec<_> =
                stream::iter(fetches).buffered(FETCHES_AT_ONCE).try_collect().await?;
            for (index, (offsets, records)) in some.into_iter().zip(fetched) {
                let part = &mut self.partitions[index];
                // Otherwise the rest is behind an open transaction.
                if offsets.end > part.next {
                    part.rows.extend(rows_of(records.into(), head, sieve, input).await?);
                    part.next = offsets.end.min(part.end);
                    open.push(index);
                }
            }
        }
    }
}

/// At least one for each of these `records`, which are from one partition.
pub async fn rows_of(
    records: Arc<Records>,
    head: &Round,
    sieve: &mut Sieve<'_>,
    input: &Input,
) -> Result<Vec<Row>> {
    let has_schemas = records.iter().flatten().any(|it| schema_id(&it.value).is_some());
    let mapping =
        Mapping { registry: head.mapping.registry && has_schemas, ..head.mapping.clone() };
    ensure!(
        !mapping.registry || sieve.registry.is_some(),
        "it reads its records with a --schema-registry, so give this connector the same"
    );
    let Outline { pairs, events, unreadable } =
        sieve.outline(input, &mapping, records.clone()).await?;
    let (mut pairs, mut rows) = (pairs.into_iter().peekable(), Vec::new());
    for record in records.iter().flatten() {
        let is_event = events.binary_search_by_key(&record.offset, |it| it.0.offset).is_ok();
        let row = |about| Row { offset: record.offset, time: record.time, about, is_event };
        let before = rows.len();
        while let Some((_, pair)) = pairs.next_if(|it| it.0.offset == record.offset) {
            rows.push(row(About::Pair(pair)));
        }
        if rows.len() == before {
            let is_unreadable = unreadable.binary_search(&record.offset).is_ok();
            rows.push(row(if record.value.is_empty() {
                About::NoPair
            } else {
                About::AnyPair { is_unreadable }
            }));
        }
    }
    Ok(rows)
}
