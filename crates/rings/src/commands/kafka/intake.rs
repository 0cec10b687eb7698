//! From the topic to the cluster, one round at a time: fetch, write down the round, send it.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rskafka::record::RecordAndOffset;
use serde_json::json;
use tidewater::client::{Client, Error, Producer, SendError};
use tidewater_workload::Change;
use tokio::time::{Instant, sleep};

use super::broker::{Brokers, Partition};
use super::change;
use super::progress::{Progress, Round};
use crate::LINKS;
use crate::commands::batch::encode;

/// Part of what a batch id means: changing it would misread a round that is half sent.
const BATCH_ROWS: usize = 200_000;
/// A batch's sequence is its round's position, and then this many bits for its place in the round.
const BATCH_BITS: u32 = 16;
const IDLE_PAUSE: Duration = Duration::from_millis(20);
/// How often to look for new partitions. An empty round is written as often, so that Kafka's
/// retention never removes the last one.
const REFRESH_EVERY: Duration = Duration::from_secs(30);
/// How much of a malformed record is copied. The rest is still at its offset.
const REJECTED_BYTES: usize = 16 << 10;

/// A round's records, by partition.
type Records = Vec<Vec<RecordAndOffset>>;

pub struct Intake<'a> {
    brokers: &'a Brokers,
    topic: &'a str,
    cluster: &'a str,
    producer: Producer,
    progress: Progress,
    rejected: Partition,
    partitions: Vec<Partition>,
    /// For each partition, the first offset that no round holds.
    unread: Vec<i64>,
}

impl<'a> Intake<'a> {
    pub async fn open(
        brokers: &'a Brokers,
        client: &'a Client,
        topic: &'a str,
        name: &str,
    ) -> Result<Self> {
        brokers.partition_count(topic).await?;
        Ok(Self {
            brokers,
            topic,
            cluster: client.cluster().context("the cluster did not give its id")?,
            producer: client.producer(LINKS, &format!("kafka-{name}")),
            progress: Progress::new(brokers.own_topic(&format!("{name}.progress")).await?),
            rejected: brokers.own_topic(&format!("{name}.rejected")).await?,
            partitions: Vec::new(),
            unread: Vec::new(),
        })
    }

    pub async fn run(mut self) -> Result<()> {
        self.resume().await?;
        let mut refreshed = Instant::now();
        loop {
            let refresh = refreshed.elapsed() > REFRESH_EVERY;
            if refresh {
                self.find_partitions().await?;
                refreshed = Instant::now();
            }
            let fetches =
                self.partitions.iter().zip(&self.unread).map(|(it, &from)| it.fetch_new(from));
            let records = try_join_all(fetches).await?;
            if !refresh && records.iter().all(Vec::is_empty) {
                sleep(IDLE_PAUSE).await;
                continue;
            }
            let round = self.round_of(&records);
            if self.progress.propose(&round).await? {
                self.send(&round, records).await?;
            } else {
                self.resume().await?;
            }
        }
    }

    /// Sends the latest round again, since whoever wrote it may have died before sending it.
    async fn resume(&mut self) -> Result<()> {
        let latest = self.progress.latest().await?;
        self.find_partitions().await?;
        let Some(round) = latest else { return Ok(()) };
        ensure!(
            round.cluster == self.cluster
                && round.topic == self.topic
                && round.offsets.len() <= self.partitions.len(),
            "this connector has fed `{}` to cluster {}; to feed another from the start, give a new --name",
            round.topic,
            round.cluster
        );
        let reads =
            self.partitions.iter().zip(&round.offsets).map(|(it, offsets)| read(it, offsets));
        self.send(&round, try_join_all(reads).await?).await
    }

    async fn find_partitions(&mut self) -> Result<()> {
        for index in self.partitions.len()..self.brokers.partition_count(self.topic).await? {
            let partition = self.brokers.partition(self.topic, index).await?;
            self.unread.push(partition.offsets().await?.start);
            self.partitions.push(partition);
        }
        Ok(())
    }

    fn round_of(&self, records: &Records) -> Round {
        let offsets =
            self.unread.iter().zip(records).map(|(&from, it)| from..from + it.len() as i64);
        Round {
            position: self.progress.next_position(),
            cluster: self.cluster.to_owned(),
            topic: self.topic.to_owned(),
            offsets: offsets.collect(),
        }
    }

    async fn send(&mut self, round: &Round, records: Records) -> Result<()> {
        let changes = self.sift(records).await?;
        for (rows, sequence) in
            changes.chunks(BATCH_ROWS).zip((round.position as u64) << BATCH_BITS..)
        {
            self.send_batch(sequence, rows).await?;
        }
        self.unread.iter_mut().zip(&round.offsets).for_each(|(unread, sent)| *unread = sent.end);
        Ok(())
    }

    /// Keeps the changes, and sets everything else aside.
    async fn sift(&self, records: Records) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        for (partition, records) in records.into_iter().enumerate() {
            for RecordAndOffset { record, offset } in records {
                let value = record.value.unwrap_or_default();
                match change::parse(&value) {
                    Ok(change) => changes.push(change),
                    Err(why) => self.reject(partition, offset, &value, why).await?,
                }
            }
        }
        Ok(changes)
    }

    async fn reject(
        &self,
        partition: usize,
        offset: i64,
        value: &[u8],
        why: anyhow::Error,
    ) -> Result<()> {
        // A parser's complaint may quote the record, which may be huge.
        let why = format!("{:.200}", why.to_string());
        eprintln!("set aside offset {offset} of {}: {why}", self.partitions[partition].name());
        let value = String::from_utf8_lossy(&value[..value.len().min(REJECTED_BYTES)]);
        let report =
            json!({"partition": partition, "offset": offset, "reason": why, "value": value});
        self.rejected
            .append(format!("{partition}/{offset}"), report.to_string().into())
            .await
            .map(drop)
    }

    async fn send_batch(&self, sequence: u64, rows: &[Change]) -> Result<()> {
        let batch = encode(rows)?;
        loop {
            match self.producer.send(sequence, None, &batch).await {
                Ok(_) => return Ok(()),
                // The cluster has forgotten this sequence or a later one, so it had applied that
                // one. We send a batch only once those before it are applied, so this one was too.
                Err(SendError::Unknown(error)) if error.code() == Some("gone") => return Ok(()),
                Err(SendError::Unknown(error) | SendError::Refused(error)) => match error {
                    Error::Unavailable { .. } => eprintln!("still trying: {error}"),
                    error => return Err(error.into()),
                },
            }
        }
    }
}

/// Exactly the records at `offsets`.
async fn read(partition: &Partition, offsets: &Range<i64>) -> Result<Vec<RecordAndOffset>> {
    let (mut records, wanted) = (Vec::new(), offsets.clone().count());
    while records.len() < wanted {
        let more = partition.fetch(offsets.start + records.len() as i64).await?;
        ensure!(
            !more.is_empty(),
            "{} has lost records before offset {}",
            partition.name(),
            offsets.end
        );
        records.extend(more);
    }
    records.truncate(wanted);
    Ok(records)
}
