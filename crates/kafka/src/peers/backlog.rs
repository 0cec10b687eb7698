//! The records of a peer's topic that it is not known to have applied, and which of ours they hold up.

use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater::Job;

use super::log::Log;
use super::passed::Passed;
use super::pending::{Extent, Pending};
use super::rules::{self, Candidate, Ruling};
use crate::broker::Brokers;
use crate::formats::WAITING_FORMAT;
use crate::mapping::Mapping;
use crate::order::{Cleared, Seen};
use crate::overrides::NO_OVERRIDES;
use crate::pairs::{UNLINKS, are_opposed};
use crate::record::{Found, Records};
use crate::round::{Follows, Round, Span};
use crate::sieve::{Outline, Sieve};
use crate::source::Source;

pub struct Backlog<'a> {
    brokers: &'a Brokers,
    name: String,
    log: Log<'a>,
    source: Option<Source<'a>>,
    pending: Pending,
    passed: Passed,
    /// Our own unlinks, which are read ahead only to tell which links are waiting for them.
    own: Pending,
    fence: Option<Fence>,
}

/// Unlinks of ours that had to wait, and the peer's ends at that time. They wait for no transaction that began
/// later, nor for later links of other pairs, so a timestamp in the future does not stop its partition.
struct Fence {
    ours: Vec<i64>,
    theirs: Vec<i64>,
}

/// Records that may follow the round `before`. They were fetched before any peer is asked about them.
pub struct Ours<'r, 'a> {
    pub before: &'r Round,
    pub records: &'r Arc<Records>,
    pub source: &'r Source<'a>,
    pub sieve: &'r mut Sieve<'a>,
    pub mapping: &'r Mapping,
}

/// The parts of a [`Round`] that concern peers.
pub struct Order {
    pub follows: Follows,
    pub seen: Seen,
    pub cleared: Cleared,
}

impl Order {
    /// That of an empty round.
    pub fn after(round: &Round) -> Self {
        let (follows, seen) = (round.follows.clone(), round.seen.clone());
        Self { follows, seen, cleared: Cleared::default() }
    }
}

impl Ours<'_, '_> {
    /// The time of the first to go.
    pub fn first_time(&self) -> i64 {
        self.records.iter().filter_map(|it| Some(it.first()?.time)).min().unwrap_or(i64::MIN)
    }

    /// Their rows, of which the peer has `seen` those before these offsets.
    async fn candidates(&mut self, seen: &[i64]) -> Result<Vec<Candidate>> {
        let Outline { pairs, .. } =
            self.sieve.outline(self.sieve.input, self.mapping, self.records.clone()).await?;
        let candidate = |(Found { partition, offset, time }, pair)| {
            let records = &self.records[partition];
            let own = records[records.partition_point(|it| it.offset < offset)].time;
            let is_seen = seen.get(partition).is_some_and(|&end| offset < end);
            Candidate { partition, offset, pair, time: own, turn: time, is_seen }
        };
        Ok(pairs.into_iter().map(candidate).collect())
    }
}

impl<'a> Backlog<'a> {
    pub async fn open(brokers: &'a Brokers, name: &str) -> Result<Self> {
        Ok(Self {
            brokers,
            name: name.to_owned(),
            log: Log::open(brokers, name).await?,
            source: None,
            pending: Pending::default(),
            passed: Passed::default(),
            own: Pending::default(),
            fence: None,
        })
    }

    /// The timestamp of the latest record that the peer has read, if its order with `input` matters, and it
    /// has kept none with the connector of this `name`.
    pub async fn latest_read(&mut self, input: &str, name: &str) -> Result<Option<i64>> {
        let head = self.log.head().await?.filter(|it| !it.follows.contains_key(name));
        match head.filter(|it| are_opposed(input, it.mapping.target())) {
            Some(head) => {
                source_of(&mut self.source, self.brokers, &head).await?.last_time(&head).await
            }
            None => Ok(None),
        }
    }

    /// The latest timestamp that may go of `ours`. Adds to `order` what their round must say of this peer.
    pub async fn allows(
        &mut self,
        our_name: &str,
        ours: &mut Ours<'_, '_>,
        order: &mut Order,
        job: &Job,
    ) -> Result<i64> {
        let Some(head) = self.log.head().await? else { return Ok(i64::MIN) };
        if !are_opposed(&ours.mapping.input, head.mapping.target()) {
            return Ok(i64::MAX);
        }
        let input = job.inputs().get(&head.mapping.input).context("this job lacks its input")?;
        let source = source_of(&mut self.source, self.brokers, &head).await?;
        let times = || ours.records.iter().flatten().map(|it| it.time);
        let (are_unlinks, latest) = (ours.mapping.input == UNLINKS, times().max());
        let seen = ours.before.seen.get(&self.name).cloned().unwrap_or_default();
        let extent = match are_unlinks {
            true => Extent { until: latest, ..Extent::default() },
            false => Extent { seen: seen.clone(), until: None, applied_after: times().min() },
        };
        self.pending.read(source, &head, &extent, ours.sieve, input).await?;
        let seen_by_peer = head.seen.get(our_name).map_or(&[][..], |it| it);
        let mut rows = Vec::new();
        if are_unlinks || !self.pending.is_empty() {
            rows = ours.candidates(seen_by_peer).await?;
        }
        if are_unlinks {
            order
                .cleared
                .extend(self.passed.overtaken(&rows, source, &head, ours.sieve, input).await?);
        }
        let passed = ours.before.ends();
        self.fence.take_if(|fence| {
            fence.ours.iter().enumerate().all(|(index, end)| end <= passed.get(index).unwrap_or(&0))
        });
        let heeded = self.heeded(&seen, are_unlinks);
        let ruling = match are_unlinks {
            true => {
                let awaited = if head.format >= WAITING_FORMAT { seen_by_peer } else { &[] };
                self.judge_unlinks(ours, rows, &heeded, awaited).await?
            }
            false => rules::for_links(&rows, &self.pending),
        };
        order.cleared.extend(ruling.overtaken);
        order.follows.insert(self.name.clone(), head.sequence);
        order.seen.insert(self.name.clone(), heeded);
        Ok(ruling.held_from.map_or(i64::MAX, |it| it.saturating_sub(1)))
    }

    /// The offsets before which every later round will heed the peer's records. Earlier ones had `seen` those.
    fn heeded(&self, seen: &[i64], are_unlinks: bool) -> Vec<i64> {
        let parts = self.pending.partitions.iter().enumerate();
        let heeded = parts.map(|(index, part)| match &self.fence {
            Some(fence) => {
                *fence.theirs.get(index).max(seen.get(index)).unwrap_or(&0).max(&part.next)
            }
            None if are_unlinks => part.end,
            None => part.next,
        });
        heeded.collect()
    }

    /// The peer's links wait for those of our records that are before the `awaited` offsets.
    async fn judge_unlinks(
        &mut self,
        ours: &mut Ours<'_, '_>,
        rows: Vec<Candidate>,
        heeded: &[i64],
        awaited: &[i64],
    ) -> Result<Ruling> {
        if self.pending.is_empty() {
            return Ok(Ruling::default());
        }
        let spans = ours.before.spans.iter().map(Span::emptied).collect();
        let round = Round { spans, mapping: ours.mapping.clone(), ..ours.before.clone() };
        let extent = Extent { seen: awaited.to_vec(), until: Some(i64::MIN), applied_after: None };
        self.own.read(ours.source, &round, &extent, ours.sieve, ours.sieve.input).await?;
        let stopped_from = self.own.first_unapplied_time(awaited);

        let ends = self.pending.ends();
        let fenced_ends = self.fence.as_ref().map_or(&[][..], |it| &it.ours);
        let (fenced, others): (Vec<_>, Vec<_>) = rows
            .into_iter()
            .partition(|it| fenced_ends.get(it.partition).is_some_and(|&end| it.offset < end));
        let written = self.fence.as_ref().map_or(&ends, |it| &it.theirs);
        let mut ruling = rules::for_unlinks(&fenced, &self.pending, written, heeded, stopped_from);
        let rest = rules::for_unlinks(&others, &self.pending, &ends, &ends, stopped_from);
        ruling.hold_from(rest.held_from);
        ruling.overtaken.extend(rest.overtaken);
        if ruling.held_from.is_some() && self.fence.is_none() {
            let ours = ours.records.iter().map(|it| it.last().map_or(0, |it| it.offset + 1));
            self.fence = Some(Fence { ours: ours.collect(), theirs: ends });
        }
        Ok(ruling)
    }
}

/// The topic that `head` was read from, which is `kept` open.
async fn source_of<'a, 'k>(
    kept: &'k mut Option<Source<'a>>,
    brokers: &'a Brokers,
    head: &Round,
) -> Result<&'k Source<'a>> {
    let mut source = match kept.take() {
        Some(source) => source,
        None => Source::open(brokers, &head.topic, &NO_OVERRIDES).await?,
    };
    source.recognize(head)?;
    Ok(kept.insert(source))
}
