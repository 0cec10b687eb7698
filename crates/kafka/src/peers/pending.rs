//! The records of a peer's topic that it is not known to have applied, as far as they have been read ahead.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater::rows::Input;

use crate::pairs::{Pair, UNLINKS};
use crate::record::Records;
use crate::round::Round;
use crate::sieve::Sieve;
use crate::source::{FETCHES_AT_ONCE, Source};

/// About this many rows are read ahead. Any pair may be among the rest.
const MOST_ROWS: usize = 1_000_000;

#[derive(Default)]
pub struct Pending {
    pub partitions: Vec<Part>,
}

/// What is pending in one partition.
#[derive(Default)]
pub struct Part {
    pub rows: VecDeque<Row>,
    /// The offsets from `next` to `end` are unread.
    pub next: i64,
    pub end: i64,
    leader_epoch: i32,
}

pub struct Row {
    pub offset: i64,
    pub time: i64,
    pub about: About,
}

#[derive(Clone, Copy)]
pub enum About {
    Pair(Pair),
    AnyPair,
    NoPair,
}

impl Part {
    /// An unread record counts as no earlier than this.
    pub fn latest_time(&self) -> i64 {
        self.rows.iter().map(|it| it.time).max().unwrap_or(i64::MIN)
    }
}

impl Pending {
    pub fn ends(&self) -> Vec<i64> {
        self.partitions.iter().map(|it| it.end).collect()
    }

    /// Reads from the peer's `head` on, until each partition has passed the time `until`.
    pub async fn read(
        &mut self,
        source: &Source<'_>,
        head: &Round,
        until: i64,
        sieve: &mut Sieve<'_>,
        input: &Input,
    ) -> Result<()> {
        let (starts, ends) = (head.starts(), source.ends().await?);
        self.partitions.resize_with(ends.len(), Part::default);
        for (index, (part, end)) in self.partitions.iter_mut().zip(&ends).enumerate() {
            // An election may have given the offsets to other records.
            if part.leader_epoch != end.leader_epoch {
                *part = Part { leader_epoch: end.leader_epoch, ..Part::default() };
            }
            let start = starts.get(index).copied().unwrap_or(0);
            part.rows.drain(..part.rows.partition_point(|it| it.offset < start));
            (part.next, part.end) = (part.next.max(start), end.offset);
        }
        let mut open = Vec::from_iter(0..ends.len());
        loop {
            open.retain(|&index| {
                let part = &self.partitions[index];
                part.next < part.end
                    && part.rows.len() <= MOST_ROWS / ends.len()
                    && part.latest_time() <= until
            });
            if open.is_empty() {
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
async fn rows_of(
    records: Arc<Records>,
    head: &Round,
    sieve: &mut Sieve<'_>,
    input: &Input,
) -> Result<Vec<Row>> {
    let can_read = !head.mapping.registry || sieve.registry.is_some();
    let pairs = if can_read {
        sieve.pairs(input, &head.mapping, records.clone()).await?
    } else {
        Vec::new()
    };
    let (mut pairs, mut rows) = (pairs.into_iter().peekable(), Vec::new());
    for record in records.iter().flatten() {
        let row = |about| Row { offset: record.offset, time: record.time, about };
        let before = rows.len();
        while let Some((_, pair)) = pairs.next_if(|it| it.0.offset == record.offset) {
            rows.push(row(About::Pair(pair)));
        }
        if rows.len() == before {
            // The peer may yet read it, with other flags. But a malformed unlink must not hold up all links.
            let may_count =
                !record.value.is_empty() && (!can_read || head.mapping.input != UNLINKS);
            rows.push(row(if may_count { About::AnyPair } else { About::NoPair }));
        }
    }
    Ok(rows)
}
