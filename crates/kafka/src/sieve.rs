//! Sorts a round's records into its batch, and reports of those that are set aside.

use std::fmt::Write;

use anyhow::{Result, bail};
use serde_json::json;
use tidewater_client::Batch;

use crate::broker::Partition;
use crate::encoding::{self, Unreadable, first_format};
use crate::input::Input;
use crate::overrides::Place;
use crate::record::{Record, Records};
use crate::round::{FIRST_FORMAT, Round};

/// How much of a malformed record is copied. The rest is still at its offset.
const REJECTED_BYTES: usize = 16 << 10;

pub struct Sieve<'a> {
    pub input: &'a dyn Input,
    pub topic: &'a str,
    pub rejected: Partition<'a>,
    /// Before these places, an operator lets even records in an unreadable encoding be set aside.
    pub set_aside_before: &'a [Place],
}

pub struct Sifted {
    batch: Batch,
    rejects: Vec<Reject>,
}

struct Reject {
    partition: usize,
    record: Record,
    why: anyhow::Error,
}

impl Sieve<'_> {
    /// The batch depends on the round alone, so that every copy of the connector makes the same one.
    pub fn sift(&self, round: &Round, records: Records) -> Result<Sifted> {
        let read = if round.format == FIRST_FORMAT { first_format::read } else { encoding::read };
        let (mut rows, mut rejects) = (self.input.rows(), Vec::new());
        for (partition, records) in records.into_iter().enumerate() {
            for record in records {
                if let Err(why) = read(&record.value, self.input.columns(), &mut *rows) {
                    rejects.push(Reject { partition, record, why });
                }
            }
        }
        Ok(Sifted { batch: rows.batch()?, rejects })
    }

    /// Fails if a record that probably holds a change would be set aside. No round may then be written.
    pub fn refuse_unreadable(&self, sifted: &Sifted) -> Result<()> {
        for Reject { partition, record: Record { offset, .. }, why } in &sifted.rejects {
            let excuses = |it: &Place| it.partition == *partition && it.offset > *offset;
            if why.is::<Unreadable>() && !self.set_aside_before.iter().any(excuses) {
                bail!(
                    "stopped at offset {offset} of `{}` partition {partition}: {why}; have its producer write JSON or CSV, and to go on without this record, give --set-aside-before {partition}:{}",
                    self.topic,
                    offset + 1
                );
            }
        }
        Ok(())
    }

    /// Gives the batch only once everything that it leaves out is reported.
    pub async fn report(&self, Sifted { batch, rejects }: Sifted) -> Result<Batch> {
        let (topic, mut lines, mut reports) = (self.topic, String::new(), Vec::new());
        for Reject { partition, record: Record { offset, value, .. }, why } in rejects {
            // A parser's complaint may quote the record, which may be huge.
            let why = format!("{why:#}").chars().take(200).collect::<String>();
            writeln!(lines, "set aside offset {offset} of `{topic}` partition {partition}: {why}")?;
            let value = String::from_utf8_lossy(&value[..value.len().min(REJECTED_BYTES)]);
            let report =
                json!({"partition": partition, "offset": offset, "reason": why, "value": value});
            reports.push((format!("{partition}/{offset}"), report.to_string()));
        }
        eprint!("{lines}");
        self.rejected.append(reports).await?;
        Ok(batch)
    }
}
