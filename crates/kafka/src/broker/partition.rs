//! One partition of a topic, read and written at any offset.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rdkafka::Offset;
use rdkafka::error::RDKafkaErrorCode as Code;
use tokio::time::sleep;

use super::brokers::Brokers;
use super::native::{self, Mark, Wanted};
use super::session::{READERS, Role, Session};
use super::witnesses::Witness;
use crate::record::Record;
use crate::timings::POLL_EVERY;

/// What one fetch holds, but for the broker's last reply.
const FETCHED_BYTES: usize = 1 << 20;
/// What one write holds, but for its last record. A broker takes about 1 MiB by default.
const WRITTEN_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub struct Partition<'a> {
    brokers: &'a Brokers,
    topic: String,
    index: i32,
    reader: Role,
}

impl<'a> Partition<'a> {
    pub fn new(brokers: &'a Brokers, topic: &str, index: usize) -> Self {
        Self {
            brokers,
            topic: topic.to_owned(),
            index: index as i32,
            reader: Role::Reader(1 + index % (READERS - 1)),
        }
    }

    /// The first partition of a topic that the connector writes, which is made if need be.
    pub async fn own(brokers: &'a Brokers, topic: &str) -> Result<Self> {
        brokers.create(topic, &[]).await?;
        // This reader waits behind no backlog.
        Ok(Self { reader: Role::Reader(0), ..Self::new(brokers, topic, 0) })
    }

    pub fn topic(&self) -> &str {
        &self.topic
    }

    /// The offsets that Kafka holds.
    pub async fn offsets(&self) -> Result<Range<i64>> {
        Ok(self.mark(Offset::Beginning).await?.offset..self.end().await?)
    }

    /// The offset that the next record will take.
    pub async fn end(&self) -> Result<i64> {
        Ok(self.mark(Offset::End).await?.offset)
    }

    /// How many elections the partition has had, by its leader's word.
    pub async fn leader_epoch(&self) -> Result<i32> {
        Ok(self.mark(Offset::End).await?.leader_epoch)
    }

    /// The replicas that are in sync in that leader `epoch`, and so have all that has been read.
    pub async fn witnesses(&self, epoch: i32) -> Result<Vec<Witness>> {
        let Self { brokers, topic, index, .. } = self;
        let found = brokers.witnesses.in_sync(&brokers.properties(), topic, *index).await?;
        Ok(if self.leader_epoch().await? == epoch { found } else { Vec::new() })
    }

    /// Whether one of these `witnesses` leads the partition, in that leader `epoch`.
    pub async fn is_led_by_one_of(&self, witnesses: &[Witness], epoch: i32) -> Result<bool> {
        let Self { brokers, topic, index, .. } = self;
        let leader = brokers.witnesses.leader(&brokers.properties(), topic, *index, epoch).await?;
        Ok(leader.is_some_and(|it| witnesses.contains(&it)))
    }

    async fn mark(&self, which: Offset) -> Result<Mark> {
        let index = self.index;
        let marks = self.ask(Role::Control, async |session, patience| {
            let marks = session.call(Role::Control, &self.topic, move |client, topic| {
                native::marks(client, topic, index..index + 1, which, patience)
            });
            marks.await
        });
        Ok(marks.await.with_context(|| format!("cannot read {self}"))?[0])
    }

    /// Committed records from the first of these `offsets`, which may end before the last or after it, and
    /// may end with a [gap](Record::gap). There are none if there are none yet. `None` if the first offset
    /// has expired, or is beyond the partition's end.
    pub async fn fetch(&self, offsets: Range<i64>) -> Result<Option<Vec<Record>>> {
        let fetched = self.fetch_once(offsets.clone()).await?;
        if fetched.is_some() || offsets.start < self.mark(Offset::Beginning).await?.offset {
            return Ok(fetched);
        }
        // A leader that does not know that it was replaced lacks the latest records.
        self.brokers.forget_leaders();
        self.fetch_once(offsets).await
    }

    /// Whether the partition goes on to `end`, by the word of a leader that has not been replaced.
    async fn reaches(&self, end: i64) -> Result<bool> {
        if self.end().await? >= end {
            return Ok(true);
        }
        self.brokers.forget_leaders();
        Ok(self.end().await? >= end)
    }

    async fn fetch_once(&self, offsets: Range<i64>) -> Result<Option<Vec<Record>>> {
        let wanted = Wanted { offsets, bytes: FETCHED_BYTES };
        let fetched = self.ask(self.reader, async |session, patience| {
            match session
                .fetch(self.reader, &self.topic, self.index, wanted.clone(), patience)
                .await
            {
                Err(Code::AutoOffsetReset | Code::OffsetOutOfRange) => Ok(None),
                fetched => fetched.map(Some),
            }
        });
        let from = wanted.offsets.start;
        fetched.await.with_context(|| format!("cannot read {self} from offset {from}"))
    }

    /// The record at `offset`, unless Kafka does not hold one.
    pub async fn record_at(&self, offset: i64) -> Result<Option<Record>> {
        Ok(self.read(offset..offset + 1).await?.and_then(|mut it| it.pop()))
    }

    /// The last committed record, if Kafka holds any.
    pub async fn last(&self) -> Result<Option<Record>> {
        self.last_before(i64::MAX).await
    }

    /// The same, among those before an offset.
    pub async fn last_before(&self, end: i64) -> Result<Option<Record>> {
        let (mut held, mut count) = (self.offsets().await?, 2);
        held.end = held.end.min(end);
        loop {
            let first = held.start.max(held.end - count);
            let found = self.read(first..held.end).await?;
            let last = found.with_context(|| format!("{self} has lost its end"))?.pop();
            if last.is_some() || first == held.start {
                return Ok(last);
            }
            count *= 8;
        }
    }

    /// Exactly the committed records at `offsets`, unless Kafka does not hold all those offsets.
    pub async fn read(&self, offsets: Range<i64>) -> Result<Option<Vec<Record>>> {
        let (mut records, mut next) = (Vec::new(), offsets.start);
        while next < offsets.end {
            let Some(more) = self.fetch(next..offsets.end).await? else { return Ok(None) };
            match more.last() {
                Some(last) => next = last.offset + 1,
                // A new leader holds back its last records for a moment, but then gives no end.
                None if self.reaches(offsets.end).await? => self.pause().await?,
                None => return Ok(None),
            }
            records.extend(more.into_iter().filter(|it| !it.is_gap && it.offset < offsets.end));
        }
        Ok(Some(records))
    }

    /// Waits after a fetch that gave nothing, though there is more. A replaced leader may have answered it.
    pub async fn pause(&self) -> Result<()> {
        sleep(POLL_EVERY).await;
        self.brokers.survey_again()
    }

    /// The first of these `offsets` that holds neither a record, even an aborted one, nor the end of a
    /// transaction. Only compaction leaves such a hole. Those that have expired do not count.
    pub async fn first_hole(&self, offsets: Range<i64>) -> Result<Option<i64>> {
        let found = self.ask(Role::Auditor, async |session, patience| {
            session.first_hole(&self.topic, self.index, offsets.clone(), patience).await
        });
        found.await.with_context(|| format!("cannot read {self}"))
    }

    /// Appends a record for each key and value, perhaps more than once.
    pub async fn append(&self, entries: impl IntoIterator<Item = (String, String)>) -> Result<()> {
        let mut entries = entries.into_iter().peekable();
        while entries.peek().is_some() {
            let (mut some, mut bytes) = (Vec::new(), 0);
            while let Some(entry) = entries.next_if(|_| bytes < WRITTEN_BYTES) {
                bytes += entry.0.len() + entry.1.len();
                some.push(entry);
            }
            let role = if some.len() > 1 { Role::Control } else { Role::Writer };
            let written = self.ask(role, async |session, patience| {
                session.produce(role, &self.topic, self.index, &some, patience).await
            });
            written.await.with_context(|| format!("cannot write to {self}"))?;
        }
        Ok(())
    }

    async fn ask<T>(
        &self,
        role: Role,
        attempt: impl AsyncFn(&Arc<Session>, Duration) -> Result<T, Code>,
    ) -> Result<T> {
        let surveyed = async |session: &Arc<Session>, patience| {
            session.survey(role, &self.topic, patience).await?;
            attempt(session, patience).await
        };
        self.brokers.persist(surveyed).await
    }
}

impl fmt::Display for Partition<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "`{}` partition {}", self.topic, self.index)
    }
}
