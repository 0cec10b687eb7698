//! The topic of changes: all its partitions, read in step.

use std::cell::Cell;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep_until};

use crate::advice::START_AFRESH;
use crate::broker::{Brokers, Mark, Partition};
use crate::formats::FORMAT;
use crate::mapping::Mapping;
use crate::merge;
use crate::order::{Cleared, Seen};
use crate::overrides::Overrides;
use crate::reader::Reader;
use crate::record::Records;
use crate::repeats::Repeats;
use crate::round::{Applied, Follows, Round, Span};
use crate::timings::POLL_EVERY;

/// Each takes a thread.
pub const FETCHES_AT_ONCE: usize = 16;

pub struct Source<'a> {
    brokers: &'a Brokers,
    topic: String,
    id: String,
    pub overrides: &'a Overrides,
    readers: Vec<Reader<'a>>,
    /// How much more of a backlog a round may take, in all, than one fetch of each partition.
    pub extra_bytes: usize,
    /// How many polls have reached every partition.
    polls: u64,
    /// The ends that the last of them found.
    ends: Vec<Mark>,
    /// When to poll again, unless there is a backlog.
    next_poll: Option<Instant>,
    /// Whether the topic has been found not to be compacted, since the last refresh.
    keeps_every_record: Cell<bool>,
}

impl<'a> Source<'a> {
    pub async fn open(brokers: &'a Brokers, topic: &str, overrides: &'a Overrides) -> Result<Self> {
        let (id, readers, polls, ends, next_poll, keeps_every_record) = Default::default();
        let mut source = Self {
            brokers,
            topic: topic.to_owned(),
            id,
            overrides,
            readers,
            extra_bytes: 0,
            polls,
            ends,
            next_poll,
            keeps_every_record,
        };
        source.refresh().await?;
        Ok(source)
    }

    /// Finds out the topic's id and partitions anew, and has even the quiet ones checked again.
    pub async fn refresh(&mut self) -> Result<()> {
        let topic = self.brokers.topic(&self.topic).await?;
        self.id = topic.id;
        self.keeps_every_record.set(false);
        self.find_partitions(topic.partitions.len());
        self.readers.iter_mut().for_each(Reader::doubt);
        Ok(())
    }

    fn find_partitions(&mut self, count: usize) {
        for index in self.readers.len()..count {
            let partition = Partition::new(self.brokers, &self.topic, index);
            self.readers.push(Reader::new(partition, index, &self.overrides.nothing_lost_before));
        }
    }

    /// The round that begins a log: no records, and each partition at its earliest. A partition that
    /// is added later is read from offset 0, since none of its records may be skipped.
    pub async fn first_round(&self, cluster: &str, mapping: Mapping) -> Result<Round> {
        let mut spans = Vec::new();
        for index in 0..self.readers.len() {
            let partition = Partition::new(self.brokers, &self.topic, index);
            let leader_epoch = partition.leader_epoch().await?;
            let earliest = partition.offsets().await?.start;
            let expired_in = (earliest > 0).then_some(leader_epoch);
            spans.push(Span { offsets: earliest..earliest, expired_in, ..Span::default() });
        }
        Ok(Round {
            format: FORMAT,
            after: None,
            cluster: cluster.to_owned(),
            membership: 0,
            first_cluster: cluster.to_owned(),
            lineage: None,
            topic: self.topic.clone(),
            topic_id: self.id.clone(),
            mapping,
            sequence: 0,
            applied: Applied::In(0),
            spans,
            mirror_before: None,
            mirror: None,
            events: None,
            repeats: Repeats::default(),
            follows: Follows::new(),
            seen: Seen::new(),
            cleared: Cleared::default(),
        })
    }

    /// Fails unless `round` was read from this very topic.
    pub fn recognize(&mut self, round: &Round) -> Result<()> {
        ensure!(
            round.topic == self.topic,
            "this connector has read the topic `{}`; to read another, give a new --name",
            round.topic
        );
        ensure!(
            round.topic_id == self.id,
            "the topic `{}` was made again, so its offsets mean other records; if none of those was ever applied, give a new --name, and otherwise {START_AFRESH}",
            self.topic
        );
        self.find_partitions(round.spans.len());
        Ok(())
    }

    /// The very records that `round` was written for.
    pub async fn reread(&self, round: &Round) -> Result<Records> {
        let reads = self.readers.iter().zip(&round.spans).map(|(reader, span)| reader.reread(span));
        let records = stream::iter(reads).buffered(FETCHES_AT_ONCE).try_collect().await?;
        self.explain_gaps(&round.spans, &records).await.map(|()| records)
    }

    /// The first records that Kafka still holds of these `offsets`, and the offsets that they cover.
    pub async fn some_of(
        &self,
        index: usize,
        offsets: Range<i64>,
    ) -> Result<(Range<i64>, Records)> {
        let partition = Partition::new(self.brokers, &self.topic, index);
        let Some(mut found) = partition.fetch(offsets.clone()).await? else {
            let earliest = partition.offsets().await?.start;
            ensure!(
                earliest > offsets.start,
                "{partition} has lost records that were read from it; {START_AFRESH}"
            );
            return Ok((earliest..earliest, Records::new()));
        };
        if found.is_empty() {
            partition.pause().await?;
        }
        let end = found.last().map_or(offsets.start, |it| it.offset + 1);
        found.retain(|it| !it.is_gap && it.offset < offsets.end);
        let mut records = vec![Vec::new(); index];
        records.push(found);
        Ok((offsets.start..end, records))
    }

    pub async fn ends(&self) -> Result<Vec<Mark>> {
        self.brokers.ends(&self.topic, self.readers.len()).await
    }

    /// In each partition, the offset of the first record that is later than `time`, if one is.
    pub async fn first_after(&self, time: i64) -> Result<Vec<Option<i64>>> {
        self.brokers.first_after(&self.topic, self.readers.len(), time).await
    }

    /// The earliest timestamp among each partition's first record from these `starts`. One that is behind
    /// an open transaction may have any.
    pub async fn first_time(&self, starts: &[i64]) -> Result<Option<i64>> {
        let first = async |(index, end): (usize, Mark)| {
            let mut next = starts.get(index).copied().unwrap_or(0);
            while next < end.offset {
                let (offsets, records) = self.some_of(index, next..end.offset).await?;
                match records.iter().flatten().next() {
                    Some(record) => return anyhow::Ok(Some(record.time)),
                    None if offsets.end == next => return Ok(Some(i64::MIN)),
                    None => next = offsets.end,
                }
            }
            Ok(None)
        };
        let times = stream::iter(self.ends().await?.into_iter().enumerate().map(first));
        let times: Vec<_> = times.buffered(FETCHES_AT_ONCE).try_collect().await?;
        Ok(times.into_iter().flatten().min())
    }

    /// The latest timestamp among each partition's last record up to `round`, of those that Kafka holds.
    pub async fn last_time(&self, round: &Round) -> Result<Option<i64>> {
        let mut latest = None;
        for (index, span) in round.spans.iter().enumerate().filter(|it| it.1.last.is_some()) {
            let partition = Partition::new(self.brokers, &self.topic, index);
            latest = latest.max(partition.record_at(span.last_offset()).await?.map(|it| it.time));
        }
        Ok(latest)
    }

    /// Fails unless offsets without a record are due to transactions. Compaction drops changes, and makes
    /// the same offsets read differently later.
    async fn explain_gaps(&self, spans: &[Span], records: &Records) -> Result<()> {
        let parts = spans.iter().zip(records).enumerate();
        let gapped =
            parts.filter(|(_, (span, records))| span.offsets.clone().count() != records.len());
        let checks =
            Vec::from_iter(gapped.map(|(index, (span, _))| self.rule_out_holes(index, span)));
        if !checks.is_empty() && !self.keeps_every_record.get() {
            self.rule_out_compaction().await?;
        }
        stream::iter(checks).buffered(FETCHES_AT_ONCE).try_collect().await
    }

    /// The topic may have been compacted in the past.
    async fn rule_out_holes(&self, index: usize, span: &Span) -> Result<()> {
        let first = self.overrides.first_unexcused(index, span.offsets.start);
        let partition = Partition::new(self.brokers, &self.topic, index);
        if first < span.offsets.end
            && let Some(hole) = partition.first_hole(first..span.offsets.end).await?
        {
            bail!(
                "{partition} has lost offset {hole} to compaction, and compacted topics cannot be read; to go on without the records that are gone, give --set-aside-before {index}:{}",
                partition.end().await?
            );
        }
        Ok(())
    }

    async fn rule_out_compaction(&self) -> Result<()> {
        let topic = &self.topic;
        let is_compacted = self.brokers.is_compacted(topic).await.with_context(|| {
            format!("`{topic}` skips offsets, so the connector needs DescribeConfigs on it, to see that it is not compacted")
        })?;
        ensure!(!is_compacted, "`{topic}` skips offsets, and compacted topics cannot be read");
        self.keeps_every_record.set(true);
        Ok(())
    }

    /// Fails if the producers' timestamps would order these `records` among other partitions'.
    pub fn rule_out_producers_clocks(&self, records: &Records) -> Result<()> {
        let used = self.ends.iter().filter(|it| it.offset > 0).count();
        ensure!(
            used < 2 || records.iter().flatten().all(|it| it.has_brokers_time),
            "the partitions of `{}` are ordered only by their producers' timestamps, so a wrong clock could give results for a state that never existed; give --clocks-agree if those timestamps are right, or use a topic with message.timestamp.type=LogAppendTime",
            self.topic
        );
        Ok(())
    }

    /// Fails if any of these `records`, which were just read, may belong to a transaction.
    pub async fn rule_out_transactions(&mut self, spans: &[Span], records: &Records) -> Result<()> {
        let (ends, overrides) = (&self.ends().await?, self.overrides);
        let readers = self.readers.iter_mut().enumerate().filter(|it| !records[it.0].is_empty());
        let searches = readers.map(async |(index, reader)| {
            let from = overrides.first_unexcused(index, spans[index].offsets.start);
            let gap = reader.first_gap(from, &records[index], ends[index]).await?;
            anyhow::Ok(gap.map(|it| (index, it)))
        });
        let gaps: Vec<_> = stream::iter(searches).buffered(FETCHES_AT_ONCE).try_collect().await?;
        let Some((index, gap)) = gaps.into_iter().flatten().next() else { return Ok(()) };
        self.rule_out_compaction().await?;
        self.rule_out_holes(index, &Span { offsets: gap..gap + 1, ..Span::default() }).await?;
        bail!(
            "`{}` is written with transactions, as offset {gap} of partition {index} shows, and an epoch may hold only a part of one; give --split-transactions if each record is true by itself, as when removals come before additions",
            self.topic
        )
    }

    /// Fetches more of what the last poll found, so that the next has less to wait for.
    pub async fn fetch_ahead(&mut self, most: usize) {
        let (poll, share) = (self.polls, most.div_ceil(self.readers.len()));
        let readers = self.readers.iter_mut().zip(&self.ends);
        let fetches = readers.map(|(it, end)| it.top_up(end.offset, end.leader_epoch, poll, share));
        // One that fails leaves its queue as it was, and the next poll finds out why.
        stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE).count().await;
    }

    /// Fetches ahead until the partitions that have a backlog have used up the extra room.
    async fn fill_extra_room(&mut self, most: usize) {
        let nexts =
            |it: &mut Self| Vec::from_iter(it.readers.iter_mut().map(|it| it.queue().next()));
        let behind =
            nexts(self).iter().zip(&self.ends).filter(|(next, end)| **next < end.offset).count();
        let Some(each) = self.extra_bytes.checked_div(behind).filter(|&it| it > 0) else { return };
        self.readers.iter_mut().for_each(|it| it.queue().extra_bytes = each);
        loop {
            let before = nexts(self);
            self.fetch_ahead(most * self.readers.len() / behind).await;
            if nexts(self) == before {
                return;
            }
        }
    }

    /// Takes back the `records` that were just read after `round`. If they were fetched again, the first
    /// fetch might end too soon for any to be taken.
    pub fn put_back(&mut self, round: &Round, records: Records) {
        for (index, (reader, records)) in self.readers.iter_mut().zip(records).enumerate() {
            reader.put_back(
                &round.spans.get(index).cloned().unwrap_or_default(),
                records,
                self.polls,
            );
        }
    }

    /// Polls the topic, and gives up to `most` records that may follow `round`, and their spans. None has
    /// a timestamp after `until`.
    pub async fn read_after(
        &mut self,
        round: &Round,
        most: usize,
        until: i64,
    ) -> Result<(Vec<Span>, Records)> {
        if let Some(due) = self.next_poll {
            sleep_until(due).await;
        }
        let (poll, began) = (self.polls + 1, Instant::now());
        let ends = self.ends().await?;
        self.find_partitions(ends.len());
        let share = most.div_ceil(ends.len());
        let fills = self.readers.iter_mut().enumerate().map(|(index, reader)| {
            reader.fill(
                round.spans.get(index).cloned().unwrap_or_default(),
                ends[index],
                poll,
                share,
            )
        });
        let spans: Vec<Span> = stream::iter(fills).buffered(FETCHES_AT_ONCE).try_collect().await?;
        (self.polls, self.ends) = (poll, ends);
        self.fill_extra_room(most).await;

        let mut queues = Vec::from_iter(self.readers.iter_mut().map(Reader::queue));
        let counts = merge::cut(&mut queues, poll, most);
        let counts = merge::up_to(&queues, &counts, until);
        let taken: usize = counts.iter().sum();
        let has_unfetched =
            queues.iter().zip(&self.ends).any(|(queue, end)| queue.next() < end.offset);
        let has_backlog = taken > most / 2 || taken > 0 && has_unfetched;
        self.next_poll = (!has_backlog).then_some(began + POLL_EVERY);
        let parts = self.readers.iter_mut().zip(spans).zip(counts);
        let (spans, records): (Vec<_>, _) =
            parts.map(|((reader, span), count)| reader.take(span, count)).collect();
        self.explain_gaps(&spans, &records).await.map(|()| (spans, records))
    }
}
