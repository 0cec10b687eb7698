//! The few things that the connector asks of Kafka.

use std::cell::Cell;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rskafka::BackoffConfig;
use rskafka::client::error::{Error, ProtocolError};
use rskafka::client::partition::{Compression, OffsetAt, PartitionClient, UnknownTopicHandling};
use rskafka::client::{Client, ClientBuilder};
use rskafka::record::{Record, RecordAndOffset};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// Asks for the broker's own default.
const DEFAULT_REPLICATION: i16 = -1;
const FETCH_BYTES: i32 = 1 << 20;

pub struct Brokers(Client);

/// One partition of a topic. Its calls wait out a broker that is down.
pub struct Partition {
    client: PartitionClient,
    /// How far [`Partition::fetch_new`] has read ahead.
    gapless_until: Cell<i64>,
}

impl Brokers {
    pub async fn connect(addresses: Vec<String>) -> Result<Self> {
        let unreachable = format!("cannot reach a Kafka broker at {}", addresses.join(","));
        let backoff =
            BackoffConfig { max_backoff: Duration::from_secs(2), ..BackoffConfig::default() };
        let connecting = ClientBuilder::new(addresses).backoff_config(backoff).build();
        Ok(Self(timeout(CONNECT_TIMEOUT, connecting).await.context(unreachable)??))
    }

    pub async fn partition_count(&self, topic: &str) -> Result<usize> {
        let found = self.0.list_topics().await?.into_iter().find(|other| other.name == topic);
        Ok(found
            .with_context(|| format!("there is no topic `{topic}`; create it first"))?
            .partitions
            .len())
    }

    pub async fn partition(&self, topic: &str, index: usize) -> Result<Partition> {
        let client = self.0.partition_client(topic, index as i32, UnknownTopicHandling::Retry);
        Ok(Partition { client: client.await?, gapless_until: Cell::new(0) })
    }

    /// The first partition of a topic that the connector writes, which is made if need be.
    pub async fn own_topic(&self, topic: &str) -> Result<Partition> {
        match self.0.controller_client()?.create_topic(topic, 1, DEFAULT_REPLICATION, 30_000).await
        {
            Ok(())
            | Err(Error::ServerError {
                protocol_error: ProtocolError::TopicAlreadyExists, ..
            }) => self.partition(topic, 0).await,
            Err(error) => Err(error).with_context(|| format!("cannot create the topic `{topic}`")),
        }
    }
}

impl Partition {
    pub fn name(&self) -> String {
        format!("`{}` partition {}", self.client.topic(), self.client.partition())
    }

    /// The offsets of the records that Kafka still holds.
    pub async fn offsets(&self) -> Result<Range<i64>> {
        Ok(self.client.get_offset(OffsetAt::Earliest).await?
            ..self.client.get_offset(OffsetAt::Latest).await?)
    }

    /// Consecutive records from `offset`, or none if there are none yet.
    pub async fn fetch(&self, offset: i64) -> Result<Vec<RecordAndOffset>> {
        Ok(self.fetch_with_end(offset).await?.0)
    }

    /// Like [`fetch`](Self::fetch), but fails rather than return a record of a transaction.
    ///
    /// Such a record looks like any other, even if it was aborted. But Kafka shows it only once
    /// the transaction's marker is in the log, and a marker reads as a gap. So this reads on to
    /// the log's end before it trusts what it has fetched.
    pub async fn fetch_new(&self, offset: i64) -> Result<Vec<RecordAndOffset>> {
        let records = self.fetch(offset).await?;
        if let Some(last) = records.last() {
            let mut next = self.gapless_until.get().max(last.offset + 1);
            // The end must come from a later fetch: a broker notes it before it reads.
            let (more, end) = self.fetch_with_end(next).await?;
            next += more.len() as i64;
            while next < end {
                next += self.fetch(next).await?.len() as i64;
            }
            self.gapless_until.set(next);
        }
        Ok(records)
    }

    async fn fetch_with_end(&self, offset: i64) -> Result<(Vec<RecordAndOffset>, i64)> {
        let (records, end) = match self.client.fetch_records(offset, 1..FETCH_BYTES, 0).await {
            // The library cannot decode the markers that newer brokers write.
            Err(error @ Error::Request(_)) => Err(error).with_context(|| {
                format!("cannot decode {} at {offset}; is the topic transactional?", self.name())
            }),
            other => other.with_context(|| format!("cannot read {} at {offset}", self.name())),
        }?;
        // With gaps, the same offsets might read differently later, or hold an aborted transaction.
        let is_gapless = records.iter().zip(offset..).all(|(it, expected)| it.offset == expected);
        ensure!(
            is_gapless && (!records.is_empty() || end <= offset),
            "{} skips offsets after {offset}; compacted and transactional topics cannot be read",
            self.name()
        );
        Ok((records, end))
    }

    /// The value of the record at `offset`.
    pub async fn value_at(&self, offset: i64) -> Result<Vec<u8>> {
        let first = self.fetch(offset).await?.into_iter().next();
        first
            .and_then(|it| it.record.value)
            .with_context(|| format!("{} has nothing at {offset}", self.name()))
    }

    /// Appends a record, perhaps more than once, and returns the offset of its last copy.
    pub async fn append(&self, key: String, value: Vec<u8>) -> Result<i64> {
        let (key, value) = (Some(key.into_bytes()), Some(value));
        let record = Record { key, value, headers: [].into(), timestamp: SystemTime::now().into() };
        let offsets = self.client.produce(vec![record], Compression::NoCompression).await;
        Ok(offsets.with_context(|| format!("cannot write to {}", self.name()))?[0])
    }
}
