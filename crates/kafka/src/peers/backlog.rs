//! The records of a peer's topic that it is not known to have applied, and which of ours they hold up.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use anyhow::Result;
use tidewater::rows::Input;

use super::log::Log;
use crate::broker::Brokers;
use crate::input::Mapping;
use crate::overrides::NO_OVERRIDES;
use crate::pairs::{Pair, UNLINKS, are_opposed};
use crate::record::Records;
use crate::round::Round;
use crate::sieve::Sieve;
use crate::source::Source;

/// About this many unlinks are read ahead. Any pair may be among the rest.
const MOST_UNLINKS: usize = 200_000;

pub struct Backlog<'a> {
    brokers: &'a Brokers,
    log: Log<'a>,
    source: Option<Source<'a>>,
    /// By partition, if the peer feeds `unlinks`.
    unlinks: Vec<Unlinks>,
}

/// The records that have been read ahead in one partition.
#[derive(Default)]
struct Unlinks {
    /// Each one's offset, timestamp and pair.
    waiting: VecDeque<(i64, i64, Option<Pair>)>,
    next: i64,
    leader_epoch: i32,
}

impl<'a> Backlog<'a> {
    pub async fn open(brokers: &'a Brokers, name: &str) -> Result<Self> {
        Ok(Self {
            brokers,
            log: Log::open(brokers, name).await?,
            source: None,
            unlinks: Vec::new(),
        })
    }

    /// The timestamp of the latest record that the peer has read, if its order with `input` matters.
    pub async fn latest_read(&mut self, input: &str) -> Result<Option<i64>> {
        match self.log.head().await?.filter(|it| are_opposed(input, &it.mapping.input)) {
            Some(head) => {
                source_of(&mut self.source, self.brokers, &head).await?.last_time(&head).await
            }
            None => Ok(None),
        }
    }

    /// The latest timestamp that may go of `ours`, and how many batches the peer has applied.
    pub async fn allows(
        &mut self,
        ours: &Arc<Records>,
        sieve: &mut Sieve<'_>,
        mapping: &Mapping,
        unlinks: &Input,
    ) -> Result<(i64, Option<u64>)> {
        let Some(head) = self.log.head().await? else { return Ok((i64::MIN, None)) };
        if !are_opposed(&mapping.input, &head.mapping.input) {
            return Ok((i64::MAX, None));
        }
        if mapping.input == UNLINKS {
            let source = source_of(&mut self.source, self.brokers, &head).await?;
            let first = source.first_time(&head.starts()).await?;
            return Ok((first.unwrap_or(i64::MAX), Some(head.sequence)));
        }
        let mut held_from = self.read_ahead(&head, sieve, unlinks).await?;
        let unlinked = self.unlinked();
        if !unlinked.is_empty() {
            let pairs = sieve.pairs(sieve.input, mapping, ours.clone()).await?;
            let held = pairs
                .iter()
                .filter(|(found, pair)| unlinked.get(pair).is_some_and(|&it| it <= found.time));
            held_from = held.map(|it| it.0.time).chain(held_from).min();
        }
        Ok((held_from.map_or(i64::MAX, |it| it.saturating_sub(1)), Some(head.sequence)))
    }

    /// Reads the unlinks from `head` on. Returns the earliest time that any which are left unread can have.
    async fn read_ahead(
        &mut self,
        head: &Round,
        sieve: &mut Sieve<'_>,
        input: &Input,
    ) -> Result<Option<i64>> {
        let source = source_of(&mut self.source, self.brokers, head).await?;
        let starts = head.starts();
        if head.mapping.registry && sieve.registry.is_none() {
            self.unlinks.clear();
            return source.first_time(&starts).await;
        }
        let (ends, mut unread) = (source.ends().await?, Vec::new());
        self.unlinks.resize_with(ends.len(), Unlinks::default);
        for (index, (known, end)) in self.unlinks.iter_mut().zip(&ends).enumerate() {
            // An election may have given the offsets to other records.
            if known.leader_epoch != end.leader_epoch {
                *known = Unlinks { leader_epoch: end.leader_epoch, ..Unlinks::default() };
            }
            let start = starts.get(index).copied().unwrap_or(0);
            known.waiting.drain(..known.waiting.partition_point(|it| it.0 < start));
            known.next = known.next.max(start);
            while known.next < end.offset && known.waiting.len() <= MOST_UNLINKS / ends.len() {
                let (offsets, records) = source.some_of(index, known.next..end.offset).await?;
                let records = Arc::new(records);
                let pairs = sieve.pairs(input, &head.mapping, records.clone()).await?;
                let pairs: HashMap<_, _> =
                    pairs.into_iter().map(|it| (it.0.offset, it.1)).collect();
                let read = records.iter().flatten();
                known
                    .waiting
                    .extend(read.map(|it| (it.offset, it.time, pairs.get(&it.offset).copied())));
                // The rest is behind an open transaction.
                if std::mem::replace(&mut known.next, offsets.end.min(end.offset)) == known.next {
                    break;
                }
            }
            if known.next < end.offset {
                unread.push(known.waiting.iter().map(|it| it.1).max().unwrap_or(i64::MIN));
            }
        }
        Ok(unread.into_iter().min())
    }

    /// When each pair is first unlinked. A record counts as no earlier than those before it in its partition.
    fn unlinked(&self) -> HashMap<Pair, i64> {
        let mut unlinked = HashMap::new();
        for partition in &self.unlinks {
            let mut latest = i64::MIN;
            for &(_, time, pair) in &partition.waiting {
                latest = latest.max(time);
                if let Some(pair) = pair {
                    let first = unlinked.entry(pair).or_insert(latest);
                    *first = latest.min(*first);
                }
            }
        }
        unlinked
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
