//! Debezium's notifications, which are all that it writes of a snapshot that finds a table empty.

use anyhow::{Context, Result};
use serde_json::Value;

use crate::broker::{Brokers, Partition};
use crate::encoding::{Schema, Schemas, TableName, schema_id};
use crate::mapping::Mapping;
use crate::mirror::EmptyTable;
use crate::record::Record;
use crate::sieve::{Rules, Sieve};

/// In JSON and in Avro alike, the notification of a table's snapshot has this text.
const SCANNED: &str = "TABLE_SCAN_COMPLETED";

#[derive(Default)]
pub struct Notifications<'a> {
    /// Each with the first offset that has not been read.
    partitions: Vec<(Partition<'a>, i64)>,
    /// The earliest is first.
    empty: Vec<EmptyTable>,
}

impl<'a> Notifications<'a> {
    /// Debezium may have written none yet, so a topic is made if need be.
    pub async fn open(brokers: &'a Brokers, topics: &[String]) -> Result<Self> {
        let mut partitions = Vec::new();
        for topic in topics {
            brokers.create(topic, &[]).await?;
            let count = brokers.topic(topic).await?.partitions.len();
            partitions.extend((0..count).map(|it| (Partition::new(brokers, topic, it), 0)));
        }
        Ok(Self { partitions, empty: Vec::new() })
    }

    /// All the snapshots of empty tables so far. Those that were known before the table's topic was last polled are
    /// due, if it `is_read` as far as that poll found.
    pub async fn empty_tables(
        &mut self,
        is_read: bool,
        (sieve, mapping): (&mut Sieve<'_>, &Mapping),
    ) -> Result<Vec<EmptyTable>> {
        let mut all =
            Vec::from_iter(self.empty.iter().map(|it| EmptyTable { is_due: is_read, ..*it }));
        for (partition, next) in &mut self.partitions {
            while let end = partition.end().await?
                && *next != end
            {
                let Some(mut records) = partition.fetch(*next..end.max(*next + 1)).await? else {
                    // Some have expired, or the topic was made again.
                    *next = partition.offsets().await?.start;
                    continue;
                };
                let Some(after) = records.last().map(|it| it.offset + 1) else { break };
                records.retain(|it| memchr::memmem::find(&it.value, SCANNED.as_bytes()).is_some());
                let records = vec![records];
                let schemas = sieve.schemas(&Rules::new(mapping), &records).await?;
                let read = |it: &Record| {
                    empty_table(&it.value, &schemas).with_context(|| {
                        format!("cannot read Debezium's notification at offset {} of {partition}, which must be JSON, or Avro with --schema-registry", it.offset)
                    })
                };
                let found = records[0].iter().map(read).collect::<Result<Vec<_>>>()?;
                all.extend(found.iter().flatten());
                self.empty.extend(found.iter().flatten());
                *next = after;
            }
        }
        self.empty.sort_by_key(|it| it.at);
        all.sort_by_key(|it| it.at);
        Ok(all)
    }
}

/// The table that a notification is about, if a whole snapshot has found it empty.
fn empty_table(value: &[u8], schemas: &Schemas) -> Result<Option<EmptyTable>> {
    let whole: Value = match schema_id(value).map(|id| schemas.get(&id).map(|it| &**it)) {
        Some(Some(Schema::Avro(avro))) => serde_json::from_str(&avro.to_text(&value[5..])?)?,
        Some(_) => serde_json::from_slice(&value[5..])?,
        None => serde_json::from_slice(value)?,
    };
    let note = whole.get("payload").unwrap_or(&whole);
    let field = |name| note["additional_data"][name].as_str().unwrap_or_default();
    // A blocking snapshot goes by this name too.
    let is_empty = note["aggregate_type"] == "Initial Snapshot"
        && note["type"] == SCANNED
        && (field("status"), field("total_rows_scanned")) == ("SUCCEEDED", "0");
    if !is_empty {
        return Ok(None);
    }
    let name = format!("{}.{}", field("connector_name"), field("scanned_collection"));
    let at = note["timestamp"].as_i64().context("it has no `timestamp`")?;
    Ok(Some(EmptyTable { names: TableName::hashes_of(&name), at, is_due: false }))
}
