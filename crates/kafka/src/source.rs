//! The topic of changes, read only for as long as it is the one that the rounds speak of.
//!
//! An offset does not identify a record: a topic can be made again, and a broker that loses its last
//! records gives their offsets to others. So reading goes on from an offset only if the topic has
//! the same id, and the record before that offset the same fingerprint. If that record has expired,
//! there must have been no election since it was last seen, as only an election loses records. That
//! holds even once it was seen to expire, since the replica that is elected may have missed that too.
//! The one exception is the election of a *witness*: a replica that had it all just before, and has
//! not restarted since.

use std::collections::VecDeque;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::advice::START_AFRESH;
use crate::broker::{Brokers, Partition};
use crate::connection::Line;
use crate::progress::{Round, Span};
use crate::record::Record;

/// Each takes a connection.
const FETCHES_AT_ONCE: usize = 16;

/// A round's records, by partition.
pub type Records = Vec<Vec<Record>>;

/// An offset of one partition, written `PARTITION:OFFSET`.
#[derive(Clone, Copy)]
pub struct Place {
    partition: usize,
    offset: i64,
}

impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (partition, offset) = text.split_once(':').context("write it as PARTITION:OFFSET")?;
        Ok(Self { partition: partition.parse()?, offset: offset.parse()? })
    }
}

pub struct Source<'a> {
    brokers: &'a Brokers,
    topic: &'a str,
    id: String,
    vouched: &'a [Place],
    readers: Vec<Reader<'a>>,
}

struct Reader<'a> {
    partition: Partition<'a>,
    index: usize,
    vouched: &'a [Place],
    /// Records that were fetched, and that no round had room for.
    ahead: VecDeque<Record>,
    /// The fingerprint of the record before those.
    behind: Option<u64>,
    /// The partition's leader epoch when they were fetched, or an earlier one.
    fetched_in: i32,
    /// Whether the partition's last record has been compared since the last refresh.
    is_checked: bool,
    /// The latest span whose last record was found to have merely expired, and its witnesses then.
    expired: (Span, Vec<Line>),
}

impl<'a> Source<'a> {
    /// An operator says that what has expired before each place that is `vouched` for is what was read.
    pub async fn open(brokers: &'a Brokers, topic: &'a str, vouched: &'a [Place]) -> Result<Self> {
        let mut source = Self { brokers, topic, id: String::new(), vouched, readers: Vec::new() };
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
            let (vouched, (ahead, behind, fetched_in, is_checked, expired)) =
                (self.vouched, Default::default());
            self.readers.push(Reader {
                partition,
                index,
                vouched,
                ahead,
                behind,
                fetched_in,
                is_checked,
                expired,
            });
        }
    }

    /// The round that begins a log: no records, and each partition at its earliest. A partition that
    /// is added later is read from offset 0, since none of its records may be skipped.
    pub async fn first_round(&self, cluster: &str) -> Result<Round> {
        let mut spans = Vec::new();
        for reader in &self.readers {
            let leader_epoch = reader.partition.leader_epoch().await?;
            let earliest = reader.partition.offsets().await?.start;
            let expired_in = (earliest > 0).then_some(leader_epoch);
            spans.push(Span { offsets: earliest..earliest, expired_in, ..Span::default() });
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
    pub async fn read_after(&mut self, round: &Round, most: usize) -> Result<(Vec<Span>, Records)> {
        self.recognize(round)?;
        let share = (most / self.readers.len().max(1)).max(1);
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

    async fn read_after(&mut self, mut read: Span, most: usize) -> Result<(Span, Vec<Record>)> {
        let from = read.offsets.end;
        if self.ahead.front().is_none_or(|it| it.offset != from) || self.behind != read.last {
            self.ahead.clear();
            self.fetched_in = self.partition.known_leader_epoch().await?;
            let Some(records) = self.partition.fetch(from).await? else {
                return Err(self.explain_loss(from).await?);
            };
            // A partition that has lost records, and taken as many others, looks just like a quiet one.
            let has_had_election = read.checked_in() < self.fetched_in;
            if from > 0 && (!records.is_empty() || !self.is_checked || has_had_election) {
                // Checked afterwards, or the partition could have been replaced in between.
                read = self.check_last(read, records.first()).await?;
            }
            (self.ahead, self.is_checked) = (records.into(), true);
        }
        let records = Vec::from_iter(self.ahead.drain(..most.min(self.ahead.len())));
        if let Some(record) = records.last() {
            let seen_in = Some(record.leader_epoch.max(self.fetched_in));
            read = Span { last: Some(record.fingerprint()), seen_in, ..Span::default() };
        }
        self.behind = read.last;
        Ok((Span { offsets: from..from + records.len() as i64, ..read }, records))
    }

    /// Fails unless the record before the span's end is still in its place, or has merely expired.
    /// Returns the span with what was seen. `next` is the record after it.
    async fn check_last(&mut self, read: Span, next: Option<&Record>) -> Result<Span> {
        let (end, checked_in) = (read.offsets.end, read.checked_in());
        let is_in_place = |record: &Record| match read.last {
            Some(last) => record.fingerprint() == last,
            // It had expired when the connector began, so it will do if it is as old as that.
            None => record.leader_epoch <= checked_in,
        };
        match self.partition.record_at(end - 1).await? {
            Some(record) if is_in_place(&record) => Ok(Span {
                seen_in: Some(checked_in.max(self.fetched_in)),
                expired_in: None,
                ..read
            }),
            None if self.partition.offsets().await?.start >= end => {
                let epoch = self.rule_out_replacement(&read, next).await?;
                let span = Span { seen_in: None, expired_in: Some(epoch), ..read };
                let witnesses = self.partition.witnesses(end, epoch).await;
                // An election at this very moment hides them, just when they are needed.
                let earlier = self.expired.1.iter().filter(|it| !it.is_broken());
                if span != self.expired.0 || witnesses.len() >= earlier.count() {
                    self.expired = (span.clone(), witnesses);
                }
                Ok(span)
            }
            _ => Err(self.explain_loss(end).await?),
        }
    }

    /// Kafka drops the leader epochs of expired records, so it cannot say what an election cut off.
    /// Returns what [`Span::expired_in`] now is.
    async fn rule_out_replacement(&self, read: &Span, next: Option<&Record>) -> Result<i32> {
        let Self { partition, index, vouched, expired: (known, witnesses), .. } = self;
        let end = read.offsets.end;
        // What this process has found may not have reached the progress log.
        let known_in =
            known.expired_in.filter(|_| (known.offsets.end, known.last) == (end, read.last));
        let checked_in = read.checked_in().max(known_in.unwrap_or(0));
        let leader_epoch = partition.leader_epoch().await?;
        ensure!(
            leader_epoch <= checked_in
                || next.is_some_and(|it| it.leader_epoch == checked_in)
                || vouched.iter().any(|it| (it.partition, it.offset) == (*index, end))
                // Any leader in between could have had a witness cut its log.
                || known_in == Some(leader_epoch - 1)
                    && partition.is_led_by_one_of(witnesses, leader_epoch).await,
            "{partition} has had an election, and has expired up to offset {end}, so unread records may have replaced the last that were read; if it lost none, give --nothing-lost-before {index}:{end}, and otherwise {START_AFRESH}"
        );
        Ok(leader_epoch.max(checked_in))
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
