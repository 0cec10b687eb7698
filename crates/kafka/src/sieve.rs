//! Sorts a round's records into its batch, and those that are set aside.

use std::fmt::Write;

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use serde_json::json;
use tidewater::rows::Input;
use tidewater_client::Batch;

use crate::broker::Partition;
use crate::encoding::{Decoder, Schemas, Unreadable, first_format};
use crate::input::{self, Mapping, Rows};
use crate::overrides::Place;
use crate::record::{Record, Records};
use crate::registry::Registry;
use crate::round::FIRST_FORMAT;

/// How much of a malformed record is copied. The rest is still at its offset.
const REJECTED_BYTES: usize = 16 << 10;
/// How many records a thread reads at a time.
const CHUNK_RECORDS: usize = 1024;

pub struct Sieve<'a> {
    pub input: &'a Input,
    pub topic: &'a str,
    pub registry: Option<Registry>,
    /// Before these places, an operator lets even records in an unreadable encoding be set aside.
    pub set_aside_before: &'a [Place],
}

pub struct Sifted {
    batch: Batch,
    /// The size of the batch's rows.
    pub bytes: usize,
    rejects: Vec<Reject>,
}

struct Reject {
    partition: usize,
    record: Record,
    why: anyhow::Error,
}

impl Sieve<'_> {
    /// The batch depends on the round alone, so that every copy of the connector makes the same one.
    pub async fn sift(
        &mut self,
        format: u32,
        mapping: &Mapping,
        records: Records,
    ) -> Result<Sifted> {
        let mut schemas = Schemas::new();
        if mapping.registry && records.iter().any(|it| !it.is_empty()) {
            let registry = self.registry.as_mut();
            let registry = registry.context(
                "the last records were read with a --schema-registry, so give that again",
            )?;
            schemas = registry.schemas_of(&records).await?;
        }
        let (input, names) = (self.input.clone(), mapping.fields.clone());
        let sift = move || {
            let read = |(partition, records): (usize, &[Record])| {
                let (mut decoder, mut rejects) =
                    (Decoder::new(Rows::new(&input), &names, &schemas), Vec::new());
                for record in records {
                    let read = match format {
                        FIRST_FORMAT => first_format::read(&record.value, &mut decoder.rows),
                        _ => decoder.read(&record.value),
                    };
                    rejects.extend(read.err().map(|why| Reject {
                        partition,
                        record: record.clone(),
                        why,
                    }));
                }
                (decoder.rows, rejects)
            };
            let chunks = records.par_iter().enumerate().flat_map(|(partition, records)| {
                records.par_chunks(CHUNK_RECORDS).map(move |it| (partition, it))
            });
            let (parts, rejects): (Vec<_>, Vec<_>) = chunks.map(read).unzip();
            rayon::spawn(|| drop(records));
            let (batch, bytes) = input::batch(&input, &parts);
            Sifted { batch, bytes, rejects: rejects.into_iter().flatten().collect() }
        };
        Ok(tokio::task::spawn_blocking(sift).await?)
    }

    /// Fails if a record that probably holds a change would be set aside.
    pub fn refuse_unreadable(&self, sifted: &Sifted) -> Result<()> {
        for Reject { partition, record: Record { offset, .. }, why } in &sifted.rejects {
            let excuses = |it: &Place| it.partition == *partition && it.offset > *offset;
            if why.is::<Unreadable>() && !self.set_aside_before.iter().any(excuses) {
                bail!(
                    "stopped at offset {offset} of `{}` partition {partition}: {why}; docs/kafka.md lists what it reads, and to go on without this record, give --set-aside-before {partition}:{}",
                    self.topic,
                    offset + 1
                );
            }
        }
        Ok(())
    }
}

impl Sifted {
    /// Gives the batch only once each record of `topic` that it leaves out is reported in `rejected`.
    pub async fn report(self, topic: &str, rejected: &Partition<'_>) -> Result<Batch> {
        let (mut lines, mut reports) = (String::new(), Vec::new());
        for Reject { partition, record: Record { offset, value, .. }, why } in self.rejects {
            // A parser's complaint may quote the record, which may be huge.
            let why = format!("{why:#}").chars().take(200).collect::<String>();
            writeln!(lines, "set aside offset {offset} of `{topic}` partition {partition}: {why}")?;
            let value = String::from_utf8_lossy(&value[..value.len().min(REJECTED_BYTES)]);
            let report =
                json!({"partition": partition, "offset": offset, "reason": why, "value": value});
            reports.push((format!("{partition}/{offset}"), report.to_string()));
        }
        eprint!("{lines}");
        rejected.append(reports).await?;
        Ok(self.batch)
    }
}
