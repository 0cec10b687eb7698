//! A topic of changes: all its partitions, read in step.

use std::cell::Cell;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::advice::{self, START_AFRESH};
use crate::broker::{Brokers, Mark, Partition};
use crate::mapping::Mapping;
use crate::merge::Queue;
use crate::overrides::Overrides;
use crate::reader::Reader;
use crate::record::Records;
use crate::round::{Part, Span};
use crate::start;

/// Each takes a thread.
const FETCHES_AT_ONCE: usize = 16;

pub struct Source<'a> {
    brokers: &'a Brokers,
    topic: String,
    id: String,
    pub overrides: &'a Overrides,
    readers: Vec<Reader<'a>>,
    /// How much more of a backlog a round may take, in all, than one fetch of each partition.
    pub extra_bytes: usize,
    /// Whether its records come before other topics' of their millisecond.
    pub leads: bool,
    /// The number of the last poll that reached every partition.
    polls: u64,
    /// The ends that it found.
    ends: Vec<Mark>,
    /// Whether the topic has been found not to be compacted, since the last refresh.
    keeps_every_record: Cell<bool>,
}

impl<'a> Source<'a> {
    pub async fn open(brokers: &'a Brokers, topic: &str, overrides: &'a Overrides) -> Result<Self> {
        let (id, readers, polls, ends, keeps_every_record) = Default::default();
        let mut source = Self {
            brokers,
            topic: topic.to_owned(),
            id,
            overrides,
            readers,
            extra_bytes: 0,
            leads: false,
            polls,
            ends,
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
            self.readers.push(Reader::new(partition, index, self.overrides));
        }
    }

    /// The part with which the topic begins: no records, and each partition at its [`start`]. A partition that
    /// is added later is read from offset 0, since none of its records may be skipped.
    pub async fn first_part(&self, mapping: Mapping, start_at: Option<i64>) -> Result<Part> {
        let mut spans = Vec::new();
        // The ends are found first, so that a record which comes meanwhile is not passed over.
        let ends = self.ends().await?;
        let firsts = match start_at {
            Some(time) => self.first_after(time - 1).await?,
            None => Vec::new(),
        };
        for (index, end) in ends.iter().enumerate().take(self.readers.len()) {
            let partition = Partition::new(self.brokers, &self.topic, index);
            spans.push(match start_at {
                Some(time) => {
                    let first = firsts[index].map_or(end.offset, |it| it.min(end.offset));
                    start::at_time((&partition, index), (time, first), self.overrides).await?
                }
                None => start::at_earliest(&partition).await?,
            });
        }
        Ok(Part {
            topic: self.topic.clone(),
            topic_id: self.id.clone(),
            mapping,
            start_at,
            had_backlog: spans.iter().zip(&ends).any(|(it, end)| it.offsets.end < end.offset),
            spans,
            ..Part::default()
        })
    }

    /// Fails unless `round` was read from this very topic.
    pub fn recognize(&mut self, round: &Part) -> Result<()> {
        ensure!(
            round.topic == self.topic,
            "this connector has read the topic `{}`; to read another, give a new --name",
            round.topic
        );
        ensure!(
            round.topic_id == self.id,
            "the topic `{}` was made again, so its offsets mean other records; {}",
            self.topic,
            advice::with_other_records(round.mapping.is_keyed)
        );
        self.find_partitions(round.spans.len());
        Ok(())
    }

    /// The very records that `round` was written for.
    pub async fn reread(&self, round: &Part) -> Result<Records> {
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

    /// The latest timestamp among the last records that `round` has read, unless they have all expired.
    pub async fn time_of_last(&self, round: &Part) -> Result<Option<i64>> {
        let mut latest = None;
        for (index, span) in round.spans.iter().enumerate().filter(|it| it.1.last_offset() >= 0) {
            let partition = Partition::new(self.brokers, &self.topic, index);
            latest = latest.max(partition.record_at(span.last_offset()).await?.map(|it| it.time));
        }
        Ok(latest)
    }

    async fn ends(&self) -> Result<Vec<Mark>> {
        self.brokers.ends(&self.topic, self.readers.len()).await
    }

    /// In each partition, the offset of the first record that is later than `time`, if one is.
    pub async fn first_after(&self, time: i64) -> Result<Vec<Option<i64>>> {
        self.brokers.first_after(&self.topic, self.readers.len(), time).await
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
                "{partition} has lost offset {hole} to compaction, and compacted topics cannot be read; to go on without the records that are gone, give --set-aside-before {}{index}:{}",
                self.overrides.prefix,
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

    /// How many partitions have had a record.
    pub fn used_partitions(&self) -> usize {
        self.ends.iter().filter(|it| it.offset > 0).count()
    }

    /// Fails if the producers' timestamps would order these `records` among those of all the `used` partitions.
    pub fn rule_out_producers_clocks(&self, records: &Records, used: usize) -> Result<()> {
        ensure!(
            used < 2 || records.iter().flatten().all(|it| it.has_brokers_time),
            "the records of `{}` are ordered among other partitions' only by their producers' timestamps, so a wrong clock could give results for a state that never existed; give --clocks-agree if those timestamps are right, or use a topic with message.timestamp.type=LogAppendTime",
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

    /// Changes its extra room.
    pub fn lend(&mut self, extra_bytes: usize) {
        self.extra_bytes = extra_bytes;
        self.queues().for_each(|it| it.extra_bytes = 0);
    }

    /// Takes back the `records` that were just read after `round`. If they were fetched again, the first
    /// fetch might end too soon for any to be taken.
    pub fn put_back(&mut self, round: &Part, records: Records) {
        for (index, (reader, records)) in self.readers.iter_mut().zip(records).enumerate() {
            reader.put_back(
                &round.spans.get(index).cloned().unwrap_or_default(),
                records,
                self.polls,
            );
        }
    }

    /// Finds the partitions' ends, and queues about `most` of the records after those that were `read`. Returns an
    /// empty span for each partition.
    pub async fn poll(&mut self, read: &Part, poll: u64, most: usize) -> Result<Vec<Span>> {
        let ends = self.ends().await?;
        self.find_partitions(ends.len());
        self.readers.iter_mut().for_each(|it| it.queue().leads = self.leads);
        let share = most.div_ceil(ends.len());
        let fills = self.readers.iter_mut().enumerate().map(|(index, reader)| {
            reader.fill(
                read.spans.get(index).cloned().unwrap_or_default(),
                ends[index],
                poll,
                share,
            )
        });
        let spans = stream::iter(fills).buffered(FETCHES_AT_ONCE).try_collect().await?;
        (self.polls, self.ends) = (poll, ends);
        self.fill_extra_room(most).await;
        Ok(spans)
    }

    /// By partition.
    pub fn queues(&mut self) -> impl Iterator<Item = &mut Queue> {
        self.readers.iter_mut().map(Reader::queue)
    }

    /// The ends that the last poll found.
    pub fn polled(&self) -> Vec<i64> {
        self.ends.iter().map(|it| it.offset).collect()
    }

    pub fn has_unfetched(&mut self) -> bool {
        self.readers.iter_mut().zip(&self.ends).any(|(it, end)| it.queue().next() < end.offset)
    }

    /// Takes the next of these `counts` from each queue, and extends the `empty` spans over those records.
    pub async fn take(
        &mut self,
        empty: Vec<Span>,
        counts: &mut impl Iterator<Item = usize>,
    ) -> Result<(Vec<Span>, Records)> {
        let parts = self.readers.iter_mut().zip(empty).zip(counts);
        let (spans, records): (Vec<_>, _) =
            parts.map(|((reader, span), count)| reader.take(span, count)).collect();
        self.explain_gaps(&spans, &records).await.map(|()| (spans, records))
    }
}
