//! The topic of changes, read only for as long as it is the one that the rounds speak of.
//!
//! An offset does not identify a record: a topic can be made again, and a broker that loses its last
//! records gives their offsets to others. So reading goes on from an offset only if the topic has
//! the same id, and the record before that offset the same fingerprint.

use std::collections::VecDeque;

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::advice::START_AFRESH;
use super::broker::{Brokers, Partition};
use super::progress::{Round, Span};
use super::record::Record;
use crate::commands::batch::BATCH_ROWS;

/// Each takes a connection.
const FETCHES_AT_ONCE: usize = 16;

/// A round's records, by partition.
pub type Records = Vec<Vec<Record>>;

pub struct Source<'a> {
    brokers: &'a Brokers,
    topic: &'a str,
    id: String,
    readers: Vec<Reader<'a>>,
}

struct Reader<'a> {
    partition: Partition<'a>,
    /// Records that were fetched, and that no round had room for.
    ahead: VecDeque<Record>,
    /// The fingerprint of the record before those.
    behind: Option<u64>,
    /// Whether the partition's last record has been compared since the last refresh.
    is_checked: bool,
}

impl<'a> Source<'a> {
    pub async fn open(brokers: &'a Brokers, topic: &'a str) -> Result<Self> {
        let mut source = Self { brokers, topic, id: String::new(), readers: Vec::new() };
        source.refresh().await?;
        Ok(source)
    }

    /// Finds out the topic's id and partitions anew, and has even the quiet ones checked again.
    pub async fn refresh(&mut self) -> Result<()> {
        let topic = self.brokers.topic(self.topic).await?;
        self.id = topic.id;
        self.find_partitions(topic.partitions);
        self.readers.iter_mut().for_each(|reader| reader.is_checked = false);
        Ok(())
    }

    fn find_partitions(&mut self, count: usize) {
        for index in self.readers.len()..count {
            let partition = self.brokers.partition(self.topic, index);
            let (ahead, behind) = Default::default();
            self.readers.push(Reader { partition, ahead, behind, is_checked: false });
        }
    }

    /// The round that begins a log: no records, and each partition at its earliest. A partition that
    /// is added later is read from offset 0, since none of its records may be skipped.
    pub async fn first_round(&self, cluster: &str) -> Result<Round> {
        let mut spans = Vec::new();
        for reader in &self.readers {
            let earliest = reader.partition.offsets().await?.start;
            spans.push(Span { offsets: earliest..earliest, last: None });
        }
        Ok(Round {
            after: None,
            cluster: cluster.to_owned(),
            membership: 0,
            first_cluster: cluster.to_owned(),
            topic: self.topic.to_owned(),
            topic_id: self.id.clone(),
            sequence: 0,
            spans,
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
        stream::iter(reads).buffered(FETCHES_AT_ONCE).try_collect().await
    }

    /// The records that follow `round`, if there are any yet, and their spans.
    pub async fn read_after(&mut self, round: &Round) -> Result<(Vec<Span>, Records)> {
        self.recognize(round)?;
        let share = (BATCH_ROWS / self.readers.len().max(1)).max(1);
        let reads = self.readers.iter_mut().enumerate().map(|(index, reader)| {
            reader.read_after(round.spans.get(index).cloned().unwrap_or_default(), share)
        });
        stream::iter(reads).buffered(FETCHES_AT_ONCE).try_collect().await
    }
}

impl Reader<'_> {
    async fn reread(&self, span: &Span) -> Result<Vec<Record>> {
        match self.partition.read(span.offsets.clone()).await? {
            Some(records)
                if records.last().is_none_or(|it| Some(it.fingerprint()) == span.last) =>
            {
                Ok(records)
            }
            _ => Err(self.explain_loss(span.offsets.start).await?),
        }
    }

    async fn read_after(&mut self, read: Span, most: usize) -> Result<(Span, Vec<Record>)> {
        let from = read.offsets.end;
        if self.ahead.front().is_none_or(|it| it.offset != from) || self.behind != read.last {
            self.ahead = self.fetch_after(&read).await?.into();
            self.is_checked = true;
        }
        let records = Vec::from_iter(self.ahead.drain(..most.min(self.ahead.len())));
        self.behind = records.last().map(Record::fingerprint).or(read.last);
        Ok((Span { offsets: from..from + records.len() as i64, last: self.behind }, records))
    }

    async fn fetch_after(&self, read: &Span) -> Result<Vec<Record>> {
        let from = read.offsets.end;
        match self.partition.fetch(from).await? {
            // A partition that has lost records, and taken as many others, looks just like a quiet one.
            Some(records) if records.is_empty() && self.is_checked => Ok(records),
            // Checked afterwards, or the partition could have been replaced in between.
            Some(records) if self.still_ends(read).await? => Ok(records),
            _ => Err(self.explain_loss(from).await?),
        }
    }

    /// Whether the last record that was read is still in its place, or has merely expired.
    async fn still_ends(&self, read: &Span) -> Result<bool> {
        let Some(last) = read.last else { return Ok(true) };
        Ok(match self.partition.record_at(read.offsets.end - 1).await? {
            Some(record) => record.fingerprint() == last,
            None => self.partition.offsets().await?.start >= read.offsets.end,
        })
    }

    async fn explain_loss(&self, needed: i64) -> Result<anyhow::Error> {
        let (partition, earliest) = (&self.partition, self.partition.offsets().await?.start);
        let cause = match earliest > needed {
            true => format!(
                "the records at offsets {needed} to {} of {partition} have expired, and are not known to be applied",
                earliest - 1
            ),
            false => format!(
                "{partition} has lost records that were read from it, or the topic was made again, so offset {needed} no longer means what it did"
            ),
        };
        Ok(anyhow!("{cause}; {START_AFRESH}"))
    }
}
