//! Sorts a round's records into its batch, and those that are set aside.

use std::collections::HashSet;
use std::fmt::{Display, Write};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde_json::json;
use tidewater::Tally;
use tidewater::rows::{self, Input};
use tidewater_client::Batch;
use tokio::task::spawn_blocking;

use crate::broker::Partition;
use crate::catching_up::Overtaken;
use crate::encoding::{Change, Decoder, Event, Schemas, Sightings, first_format};
use crate::faults::{LeftOut, Unreadable};
use crate::formats::{Dialect, FIRST_FORMAT, FORMAT, HEADER_FORMAT, STRICT_FORMAT, edition};
use crate::input::{self, Rows};
use crate::keys::{self, KeyColumn, Keys};
use crate::mapping::Mapping;
use crate::mirror::{Doubt, EmptyTable, Keyed, Mirror, Setting};
use crate::overrides::Overrides;
use crate::pairs::{Cleared, PairRows};
use crate::record::{Found, Record, Records};
use crate::registry::Registry;
use crate::repeats::Repeats;

/// How much of a record that gives no row is copied. The rest is still at its offset.
const REJECTED_BYTES: usize = 16 << 10;
/// In characters.
const LONGEST_REASON: usize = 600;
/// How many records a thread reads at a time.
const CHUNK_RECORDS: usize = 1024;

pub struct Sieve<'a> {
    pub input: &'a Input,
    pub topic: &'a str,
    pub registry: Option<Registry>,
    pub overrides: &'a Overrides,
}

/// All that a round says of how its records are read.
#[derive(Clone)]
pub struct Rules {
    pub format: u32,
    pub mapping: Mapping,
    pub repeats: Repeats,
    pub cleared: Cleared,
    /// As it was before the round, if the rows are keyed.
    pub mirror: Option<Mirror>,
    /// Whether the floors that were waiting are to be sent.
    pub is_quiet: bool,
    pub empty_tables: Vec<EmptyTable>,
    /// Whether the rows are to join those of other topics, and so go to `pairs`.
    pub gives_pairs: bool,
    /// The records with earlier timestamps are left out.
    pub start_at: Option<i64>,
}

pub struct Sifted {
    pub batch: Batch,
    /// The size of the batch's rows.
    pub bytes: usize,
    /// Those that its rows set, if the input has keys.
    pub keys: Keys,
    /// By partition and offset, also those that are left out.
    pub events: Vec<(Found, Event)>,
    /// Those of a table, if no mirror was given to make rows of them.
    pub changes: Vec<(Found, Change)>,
    /// Whether a keyed row has no version but its place in the topic, so that its repeat would count too.
    pub needs_no_repeats: bool,
    /// Whether there are keyed rows. A floor needs no record.
    pub has_keyed_rows: bool,
    /// The records after which the keyed rows may differ from the table.
    pub doubts: Vec<(Found, Doubt)>,
    pub overtaken: Overtaken,
    /// Those of the rules' that have counted.
    pub empty_tables: Vec<EmptyTable>,
    /// As the rows leave it, if they are keyed.
    pub mirror: Option<Mirror>,
    pub pairs: PairRows,
    /// For each topic, the ends that the last poll had found when the batch was first made.
    pub polled: Vec<Vec<i64>>,
    pub rejects: Vec<Reject>,
    /// What the records gave, if they are a team's events.
    pub tally: Tally,
}

/// What some records of one partition hold, besides their rows.
#[derive(Default)]
struct Notes {
    keys: Vec<(Found, String)>,
    pairs: PairRows,
    events: Vec<(Found, Event)>,
    changes: Vec<(Found, Change)>,
    rejects: Vec<Reject>,
    tally: Tally,
}

pub struct Reject {
    topic: Arc<str>,
    partition: usize,
    record: Record,
    why: anyhow::Error,
}

impl Rules {
    /// Those of a new round, until repeats are found in it.
    pub fn new(mapping: &Mapping) -> Self {
        Self {
            format: FORMAT,
            mapping: mapping.clone(),
            repeats: Repeats::default(),
            cleared: Cleared::default(),
            mirror: None,
            is_quiet: false,
            empty_tables: Vec::new(),
            gives_pairs: false,
            start_at: None,
        }
    }

    fn is_strict(&self) -> bool {
        self.format >= STRICT_FORMAT
    }

    fn sift(
        &self,
        (topic, input): (&Arc<str>, &Input),
        schemas: &Schemas,
        records: &Records,
    ) -> Result<Sifted> {
        let of_events = self.mapping.of_events_in(edition(self.format))?;
        let read =
            |skipped| self.read((topic, input), (schemas, of_events.as_ref()), records, skipped);
        let none = HashSet::new();
        let (mut parts, notes) = read(&none);
        let overruled = keys::overruled(&notes.keys);
        if self.is_strict() && !overruled.is_empty() {
            (parts, _) = read(&overruled);
        }
        let (Notes { keys, pairs, events, changes, rejects, tally }, mut mirror) =
            (notes, self.mirror.clone());
        let (hints, partitions) = (&self.mapping.hints, records.len());
        let setting = Setting {
            hints,
            partitions,
            is_quiet: self.is_quiet,
            empty_tables: &self.empty_tables,
        };
        let mut keyed = mirror.as_mut().map(|it| it.follow(&changes, setting)).transpose()?;
        let has_keyed_rows = keyed.as_ref().is_some_and(Keyed::has_rows);
        let doubts = keyed.as_mut().map(|it| std::mem::take(&mut it.doubts)).unwrap_or_default();
        let overtaken =
            keyed.as_mut().map(|it| std::mem::take(&mut it.overtaken)).unwrap_or_default();
        let empty_tables = keyed.as_ref().map(|it| it.empty_tables.clone()).unwrap_or_default();
        let (bytes, batch) = match keyed {
            Some(keyed) => (keyed.csv.len(), Batch::csv(keyed.csv)),
            None => {
                let (batch, bytes) = input::batch(input, &parts);
                (bytes, batch)
            }
        };
        let needs_no_repeats = changes.iter().any(|it| it.1.is_unplaced());
        let bytes = bytes + pairs.iter().map(|it| it.1.line.len()).sum::<usize>();
        Ok(Sifted {
            batch,
            bytes,
            keys: Keys::of(&keys),
            events,
            changes: if mirror.is_none() { changes } else { Vec::new() },
            needs_no_repeats,
            has_keyed_rows,
            doubts,
            overtaken,
            empty_tables,
            mirror,
            pairs,
            polled: Vec::new(),
            rejects,
            tally,
        })
    }

    fn read<'a>(
        &'a self,
        (topic, input): (&Arc<str>, &'a Input),
        (schemas, of_events): (&'a Schemas, Option<&rows::Mapping>),
        records: &Records,
        skipped: &HashSet<(usize, i64)>,
    ) -> (Vec<Rows<'a>>, Notes) {
        let Mapping { fields, hints, .. } = &self.mapping;
        let dialect = Dialect { format: self.format, hints };
        let key_column = KeyColumn::of(&self.mapping.input, input);
        let vouched = hints.vouched(edition(self.format));
        // A sighting that comes twice does no harm, unless an unlink came in between.
        let may_repeat = input.columns() == rows::SIGHTING && !self.gives_pairs;
        let start_at = self.start_at.filter(|_| !may_repeat);
        let read = |(partition, mut time, records): (usize, i64, &[Record])| {
            let mut rows = Rows::new(input, dialect).with_keys(key_column);
            rows.pairs = self.gives_pairs.then(Vec::new);
            let (mut decoder, mut notes) =
                (Decoder::new(rows, fields, schemas, dialect), Notes::default());
            decoder.is_keyed = self.mapping.is_keyed;
            decoder.sightings = of_events.map(|it| Sightings::new(it, &vouched));
            for record @ &Record { offset, ref key, ref value, .. } in records {
                time = time.max(record.time);
                if skipped.contains(&(partition, offset)) {
                    continue;
                }
                decoder.is_from_debezium = record.is_from_debezium && self.format >= HEADER_FORMAT;
                decoder.rows.cleared.clear();
                decoder.rows.cleared.extend(self.cleared.of(partition, offset));
                let read = match self.format {
                    _ if Some(record.time) < start_at => Err(LeftOut::BeforeStart.into()),
                    FIRST_FORMAT => first_format::read(value, &mut decoder.rows),
                    _ => decoder.read(key, value, self.repeats.contains(partition, offset)),
                };
                let found = Found { partition, offset, time };
                notes.keys.extend(decoder.rows.key.take().map(|it| (found, it)));
                if let Some(pairs) = &mut decoder.rows.pairs {
                    notes.pairs.extend(
                        pairs.drain(..).map(|it| (Found { time: record.time, ..found }, it)),
                    );
                }
                notes.events.extend(decoder.event.take().map(|it| (found, it)));
                notes.changes.extend(decoder.change.take().map(|it| (found, it)));
                notes.rejects.extend(read.err().map(|why| Reject {
                    topic: topic.clone(),
                    partition,
                    record: record.clone(),
                    why,
                }));
            }
            notes.tally = decoder.sightings.map(Sightings::tally).unwrap_or_default();
            (decoder.rows, notes)
        };
        let mut chunks = Vec::new();
        for (partition, records) in records.iter().enumerate() {
            let mut time = i64::MIN;
            for chunk in records.chunks(CHUNK_RECORDS) {
                chunks.push((partition, time, chunk));
                time = chunk.iter().fold(time, |time, it| time.max(it.time));
            }
        }
        let (parts, notes): (Vec<_>, Vec<_>) = chunks.into_par_iter().map(read).unzip();
        let mut all = Notes::default();
        for Notes { keys, pairs, events, changes, rejects, tally } in notes {
            all.tally.add(&tally);
            all.keys.extend(keys);
            all.pairs.extend(pairs);
            all.events.extend(events);
            all.changes.extend(changes);
            all.rejects.extend(rejects);
        }
        (parts, all)
    }
}

impl Sieve<'_> {
    /// The batch depends on the round alone, so that every copy of the connector makes the same one.
    pub async fn sift(&mut self, rules: Rules, records: Arc<Records>) -> Result<Sifted> {
        let (input, schemas) = (self.input.clone(), self.schemas(&rules, &records).await?);
        let topic = self.topic.into();
        spawn_blocking(move || rules.sift((&topic, &input), &schemas, &records)).await?
    }

    pub async fn schemas(&mut self, rules: &Rules, records: &Records) -> Result<Schemas> {
        if !rules.mapping.registry || records.iter().all(Vec::is_empty) {
            return Ok(Schemas::new());
        }
        let registry = self.registry.as_mut();
        let registry = registry
            .context("the last records were read with a --schema-registry, so give that again")?;
        registry.schemas_of(records, rules.format, rules.mapping.is_keyed).await
    }

    /// Fails at a record that may hold a change, and gives no row. A tombstone holds none if it is `of_debezium`.
    pub fn refuse_unreadable(&self, sifted: &Sifted, of_debezium: bool) -> Result<()> {
        for Reject { partition, record, why, .. } in &sifted.rejects {
            let is_harmless = why
                .downcast_ref()
                .is_some_and(|it: &LeftOut| of_debezium || *it != LeftOut::Tombstone);
            if !is_harmless && !self.overrides.set_aside_unreadable {
                self.refuse(*partition, record.offset, why)?;
            }
        }
        Ok(())
    }

    /// Fails if this may be another registry, which lacks a schema that the records were first read with.
    pub fn refuse_other_registry(&self, sifted: &Sifted) -> Result<()> {
        for Reject { partition, record, why, .. } in &sifted.rejects {
            if why.downcast_ref().is_some_and(Unreadable::is_due_to_registry)
                && !self.overrides.set_aside_unreadable
            {
                self.refuse(*partition, record.offset, why)?;
            }
        }
        Ok(())
    }

    /// Whether an operator lets this record be set aside, though it may hold a change.
    pub fn may_set_aside(&self, partition: usize, offset: i64) -> bool {
        self.overrides.set_aside_before.iter().any(|it| it.is_after(partition, offset))
    }

    /// Fails unless an operator lets this record be set aside.
    pub fn refuse(&self, partition: usize, offset: i64, why: &impl Display) -> Result<()> {
        ensure!(
            self.may_set_aside(partition, offset),
            "stopped at offset {offset} of `{}` partition {partition}: {}; docs/kafka.md says what the connector reads, and to go on without this record, give --set-aside-before {}{partition}:{}",
            self.topic,
            shortened(why),
            self.overrides.prefix,
            offset + 1
        );
        Ok(())
    }
}

impl Sifted {
    /// Gives the batch only once each record that it leaves out is reported in `rejected`.
    pub async fn report(self, rejected: &Partition<'_>) -> Result<Batch> {
        let (mut lines, mut reports) = (String::new(), Vec::new());
        for Reject { topic, partition, record: Record { offset, value, .. }, why } in self.rejects {
            let why = shortened(&why);
            writeln!(lines, "set aside offset {offset} of `{topic}` partition {partition}: {why}")?;
            let value = String::from_utf8_lossy(&value[..value.len().min(REJECTED_BYTES)]);
            let report = json!({"topic": *topic, "partition": partition, "offset": offset, "reason": why, "value": value});
            reports.push((format!("{partition}/{offset}"), report.to_string()));
        }
        eprint!("{lines}");
        rejected.append(reports).await?;
        Ok(self.batch)
    }
}

/// A parser's complaint may quote the record, which may be huge.
fn shortened(why: &impl Display) -> String {
    format!("{why:#}").chars().take(LONGEST_REASON).collect()
}
