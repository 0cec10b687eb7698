//! The records of a peer's topic that it is not known to have applied, and which of ours they hold up.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater::Job;
use tokio::time::Instant;

use super::log::Log;
use super::pending::{About, Pending};
use crate::broker::Brokers;
use crate::input::Mapping;
use crate::overrides::NO_OVERRIDES;
use crate::pairs::{Pair, UNLINKS, are_opposed};
use crate::record::{Found, Records};
use crate::round::Round;
use crate::sieve::Sieve;
use crate::source::Source;
use crate::timings::RECORDS_LAND_WITHIN;

pub struct Backlog<'a> {
    brokers: &'a Brokers,
    log: Log<'a>,
    source: Option<Source<'a>>,
    pending: Pending,
    fence: Option<Fence>,
}

/// Records of ours that had to wait, and the peer's ends a while after those were fetched. They wait for
/// nothing that was written later, so a timestamp in the future does not stop its partition.
struct Fence {
    ours: Vec<i64>,
    since: Instant,
    theirs: Option<Vec<i64>>,
}

/// A row's timestamp, and the latest in its partition up to it.
#[derive(Clone, Copy)]
struct Times {
    own: i64,
    latest: i64,
}

impl Times {
    const NEVER: Self = Self { own: i64::MAX, latest: i64::MAX };

    fn lower_to(&mut self, other: Self) {
        *self = Self { own: self.own.min(other.own), latest: self.latest.min(other.latest) };
    }

    /// Rows pass in the order of `latest`, so a wait against that order might never end, and needs `patience`.
    fn precede(self, other: Self, wins_ties: bool, patience: bool) -> bool {
        let is_before = |one, other| one < other || wins_ties && one == other && one < i64::MAX;
        is_before(self.own, other.own) && (patience || is_before(self.latest, other.latest))
    }
}

/// The times of the peer's earliest rows.
struct Earliest {
    by_pair: HashMap<Pair, Times>,
    of_any_pair: Times,
}

impl Earliest {
    /// For the pairs of `ours`, among the rows below these `ends`.
    fn of(pending: &Pending, ends: &[i64], ours: &[(Found, Pair)]) -> Self {
        let mut by_pair: HashMap<_, _> = ours.iter().map(|it| (it.1, Times::NEVER)).collect();
        let mut of_any_pair = Times::NEVER;
        for (part, &end) in pending.partitions.iter().zip(ends) {
            let mut latest = i64::MIN;
            for row in part.rows.iter().take_while(|it| it.offset < end) {
                latest = latest.max(row.time);
                let earliest = match row.about {
                    About::Pair(pair) => by_pair.get_mut(&pair),
                    About::AnyPair => Some(&mut of_any_pair),
                    About::NoPair => None,
                };
                if let Some(earliest) = earliest {
                    earliest.lower_to(Times { own: row.time, latest });
                }
            }
            if part.next < end.min(part.end) {
                of_any_pair.lower_to(Times { own: latest, latest });
            }
        }
        Self { by_pair, of_any_pair }
    }
}

impl<'a> Backlog<'a> {
    pub async fn open(brokers: &'a Brokers, name: &str) -> Result<Self> {
        Ok(Self {
            brokers,
            log: Log::open(brokers, name).await?,
            source: None,
            pending: Pending::default(),
            fence: None,
        })
    }

    /// The timestamp of the latest record that the peer has read, if its order with `input` matters, and it
    /// has kept none with the connector of this `name`.
    pub async fn latest_read(&mut self, input: &str, name: &str) -> Result<Option<i64>> {
        let head = self.log.head().await?.filter(|it| !it.follows.contains_key(name));
        match head.filter(|it| are_opposed(input, &it.mapping.input)) {
            Some(head) => {
                source_of(&mut self.source, self.brokers, &head).await?.last_time(&head).await
            }
            None => Ok(None),
        }
    }

    /// The latest timestamp that may go of `ours`, which follow `before`, and how many batches the peer has
    /// applied.
    pub async fn allows(
        &mut self,
        before: &Round,
        ours: &Arc<Records>,
        sieve: &mut Sieve<'_>,
        mapping: &Mapping,
        job: &Job,
    ) -> Result<(i64, Option<u64>)> {
        let Some(head) = self.log.head().await? else { return Ok((i64::MIN, None)) };
        if !are_opposed(&mapping.input, &head.mapping.input) {
            return Ok((i64::MAX, None));
        }
        let input = job.inputs().get(&head.mapping.input).context("this job lacks its input")?;
        let source = source_of(&mut self.source, self.brokers, &head).await?;
        let latest = ours.iter().flatten().map(|it| it.time).max().unwrap_or(i64::MIN);
        let asked = Instant::now();
        let until = latest.saturating_add(RECORDS_LAND_WITHIN.as_millis() as i64);
        self.pending.read(source, &head, until, sieve, input).await?;
        let passed = before.ends();
        self.fence.take_if(|fence| {
            fence.ours.iter().enumerate().all(|(index, end)| end <= passed.get(index).unwrap_or(&0))
        });
        if let Some(fence) =
            self.fence.as_mut().filter(|it| asked >= it.since + RECORDS_LAND_WITHIN)
        {
            fence.theirs.get_or_insert_with(|| self.pending.ends());
        }
        if self.pending.partitions.iter().all(|it| it.rows.is_empty() && it.next >= it.end) {
            self.fence = None;
            return Ok((i64::MAX, Some(head.sequence)));
        }
        let pairs = sieve.pairs(sieve.input, mapping, ours.clone()).await?;
        let held_from = self.held_from(ours, pairs, head.mapping.input == UNLINKS);
        Ok((held_from.map_or(i64::MAX, |it| it.saturating_sub(1)), Some(head.sequence)))
    }

    /// The time of the first of `ours` that must wait. They give these `pairs`.
    fn held_from(
        &mut self,
        ours: &Records,
        pairs: Vec<(Found, Pair)>,
        peer_wins_ties: bool,
    ) -> Option<i64> {
        let ends = self.pending.ends();
        let fenced_ends = self.fence.as_ref().map_or(&[][..], |it| &it.ours);
        let (fenced, others): (Vec<_>, Vec<_>) = pairs.into_iter().partition(|(found, _)| {
            fenced_ends.get(found.partition).is_some_and(|&end| found.offset < end)
        });
        let patience = self.fence.as_ref().is_none_or(|it| it.theirs.is_none());
        let first_held = |pairs: &[(Found, Pair)], ends: &[i64]| {
            let earliest = (!pairs.is_empty()).then(|| Earliest::of(&self.pending, ends, pairs))?;
            let held = pairs.iter().filter(|(found, pair)| {
                let records = &ours[found.partition];
                let own = records[records.partition_point(|it| it.offset < found.offset)].time;
                [earliest.by_pair[pair], earliest.of_any_pair].iter().any(|it| {
                    it.precede(Times { own, latest: found.time }, peer_wins_ties, patience)
                })
            });
            held.map(|it| it.0.time).min()
        };
        let theirs = self.fence.as_ref().and_then(|it| it.theirs.as_ref()).unwrap_or(&ends);
        let held_from =
            first_held(&fenced, theirs).into_iter().chain(first_held(&others, &ends)).min();
        if held_from.is_some() && self.fence.is_none() {
            let ours = ours.iter().map(|it| it.last().map_or(0, |it| it.offset + 1)).collect();
            self.fence = Some(Fence { ours, since: Instant::now(), theirs: None });
        }
        held_from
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
