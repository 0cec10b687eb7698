//! Debezium's notifications, which count the rows of each snapshot.
//!
//! Nothing else shows that all of those have reached the topic, or that a snapshot has found a table empty.

use anyhow::{Context, Result};
use serde_json::Value;

use crate::broker::{Brokers, Partition};
use crate::encoding::{Schema, Schemas, TableName, schema_id};
use crate::mapping::Mapping;
use crate::mirror::{EmptyTable, Ending};
use crate::record::Record;
use crate::sieve::{Rules, Sieve};

/// In JSON and in Avro alike, the notification of a table's snapshot has this text.
const SCANNED: &str = "TABLE_SCAN_COMPLETED";

#[derive(Default)]
pub struct Notifications<'a> {
    /// Each with the first offset that has not been read, and the end of the last that had expired unread.
    partitions: Vec<(Partition<'a>, i64, i64)>,
    /// The earliest is first.
    scans: Vec<Scan>,
}

/// One table's part of a whole snapshot.
struct Scan {
    /// The hashes that the table's name can have.
    names: [u64; 4],
    /// When it ended, by Debezium's clock.
    at: i64,
    rows: u64,
    /// Whether the table's topic has been polled since this was read.
    is_old: bool,
}

impl<'a> Notifications<'a> {
    /// Debezium may have written none yet, so a topic is made if need be.
    pub async fn open(brokers: &'a Brokers, topics: &[String]) -> Result<Self> {
        let mut partitions = Vec::new();
        for topic in topics {
            brokers.create(topic, &[("retention.ms", "-1")]).await?;
            let count = brokers.topic(topic).await?.partitions.len();
            partitions.extend((0..count).map(|it| (Partition::new(brokers, topic, it), 0, 0)));
        }
        Ok(Self { partitions, scans: Vec::new() })
    }

    /// All the snapshots of empty tables so far. The old ones are due if the topic `is_read` as far as it was polled.
    pub fn empty_tables(&self, is_read: bool) -> Vec<EmptyTable> {
        let table =
            |it: &Scan| EmptyTable { names: it.names, at: it.at, is_due: it.is_old && is_read };
        self.scans.iter().filter(|it| it.rows == 0).map(table).collect()
    }

    /// Whether a snapshot has all its rows. If Debezium has never counted that table's, only later changes show it.
    pub fn is_whole(&self, &Ending { table, read_at, rows, is_passed, .. }: &Ending) -> bool {
        let mut scans = self.scans.iter().filter(|it| it.names.contains(&table));
        match scans.clone().next().and(rows) {
            Some(rows) => scans.find(|it| it.at >= read_at).is_some_and(|it| it.rows <= rows),
            None => is_passed,
        }
    }

    /// How far each partition has been read.
    pub fn ends(&self) -> Vec<i64> {
        self.partitions.iter().map(|it| it.1).collect()
    }

    /// Whether any that lay beyond these `ends` have expired.
    pub fn has_lost_any_after(&self, ends: &[i64]) -> bool {
        self.partitions.iter().enumerate().any(|(at, it)| it.2 > *ends.get(at).unwrap_or(&0))
    }

    /// Reads those that have come. It follows each poll of the table's topic.
    pub async fn catch_up(&mut self, sieve: &mut Sieve<'_>, mapping: &Mapping) -> Result<()> {
        self.scans.iter_mut().for_each(|it| it.is_old = true);
        for (partition, next, expired) in &mut self.partitions {
            while let end = partition.end().await?
                && *next != end
            {
                let Some(mut records) = partition.fetch(*next..end.max(*next + 1)).await? else {
                    // Some have expired, or the topic was made again.
                    *next = partition.offsets().await?.start;
                    *expired = *next;
                    continue;
                };
                let Some(after) = records.last().map(|it| it.offset + 1) else { break };
                records.retain(|it| memchr::memmem::find(&it.value, SCANNED.as_bytes()).is_some());
                let records = vec![records];
                let schemas = sieve.schemas(&Rules::new(mapping), &records).await?;
                let read = |it: &Record| {
                    scan_in(&it.value, &schemas).with_context(|| {
                        format!("cannot read Debezium's notification at offset {} of {partition}, which must be JSON, or Avro with --schema-registry", it.offset)
                    })
                };
                let found = records[0].iter().map(read).collect::<Result<Vec<_>>>()?;
                for scan in found.into_iter().flatten() {
                    self.scans.insert(self.scans.partition_point(|it| it.at <= scan.at), scan);
                }
                *next = after;
            }
        }
        Ok(())
    }
}

/// `None` if the notification is about anything else.
fn scan_in(value: &[u8], schemas: &Schemas) -> Result<Option<Scan>> {
    let whole: Value = match schema_id(value).map(|id| schemas.get(&id).map(|it| &**it)) {
        Some(Some(Schema::Avro(avro))) => serde_json::from_str(&avro.to_text(&value[5..])?)?,
        Some(_) => serde_json::from_slice(&value[5..])?,
        None => serde_json::from_slice(value)?,
    };
    let note = whole.get("payload").unwrap_or(&whole);
    let field = |name| note["additional_data"][name].as_str().unwrap_or_default();
    // A blocking snapshot goes by this name too.
    let is_scan = note["aggregate_type"] == "Initial Snapshot"
        && note["type"] == SCANNED
        && field("status") == "SUCCEEDED";
    if !is_scan {
        return Ok(None);
    }
    let name = format!("{}.{}", field("connector_name"), field("scanned_collection"));
    let at = note["timestamp"].as_i64().context("it has no `timestamp`")?;
    let rows = field("total_rows_scanned").parse().context("it has no `total_rows_scanned`")?;
    Ok(Some(Scan { names: TableName::hashes_of(&name), at, rows, is_old: false }))
}
