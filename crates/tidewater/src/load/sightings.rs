//! The sightings that a file of events gives, as batches of plain CSV.
//!
//! Threads map its chunks side by side, and the rows are then cut into batches in their order. So the batches,
//! and with them the file's id, depend neither on the threads nor on the file's format.

use std::fs::File;
use std::io::Write;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use rayon::prelude::*;

use super::batches::{BATCH, write_field};
use super::cells::Cells;
use super::chunks::{self, Chunk, Reader};
use super::folders::Folders;
use super::survey::Survey;
use super::table::{Ending, catching_panics};
use super::tally::Tally;
use crate::Timestamp;
use crate::rows::{Input, JsonRow, Malformed, Mapper, Mapping, SIGHTING, Value, Vouched};

/// So many events of a chunk show how much room its rows will need.
const SAMPLED: usize = 256;

/// One reading of a file of events.
pub struct Sightings<'a> {
    pub mapping: &'a Mapping,
    /// What checks each row. A second reading needs nothing, since its batches must equal those that were checked.
    pub input: Option<&'a Input>,
    pub vouched: &'a Vouched,
    pub folders: &'a Folders,
    /// What stands before a quote in CSV, besides another.
    pub escape: Option<u8>,
    /// Is shown every sighting.
    pub survey: Option<&'a Survey>,
}

/// The rows of one chunk.
#[derive(Default)]
struct Rows {
    text: Vec<u8>,
    /// Where each ends.
    ends: Vec<usize>,
    latest: Option<Timestamp>,
    /// The last row's `until`, and its text. Writing a time costs more than the rest of a row.
    until: (Option<Timestamp>, Vec<u8>),
    record: Vec<u8>,
}

/// Cuts rows into batches.
struct Cutter<F> {
    give: F,
    batch: Vec<u8>,
    rows: u64,
}

impl Sightings<'_> {
    /// Gives each batch to `give`, with its number of rows. `progress` counts the file's bytes.
    pub fn read(
        &self,
        file: File,
        progress: &ProgressBar,
        give: impl FnMut(Vec<u8>, u64) -> Result<()>,
    ) -> Result<(Tally, Ending)> {
        let of_folders = self.mapping.fields().iter().map(|it| self.folders.value_of(it));
        let of_folders = of_folders.collect::<Result<Vec<_>>>()?;
        let mut wanted = self.mapping.wanted();
        wanted.escape = self.escape;
        wanted
            .columns
            .iter_mut()
            .zip(&of_folders)
            .for_each(|(it, value)| it.is_optional = value.is_some());
        let (mut tally, mut cutter) =
            (Tally::default(), Cutter { give, batch: Vec::new(), rows: 0 });
        let each = |chunks: Vec<Chunk>| {
            let mapped: Vec<_> = chunks
                .into_par_iter()
                .map(|it| catching_panics(|| self.map(it, &of_folders)))
                .collect();
            for chunk in mapped {
                let (rows, its_tally) = chunk?;
                tally.add(&its_tally);
                cutter.add(&rows)?;
            }
            Ok(())
        };
        let ending =
            Reader { wanted: &wanted, vouched: self.vouched, progress, each }.read(file)?;
        cutter.end_batch().map(|()| (tally, ending))
    }

    fn map(&self, chunk: Chunk, of_folders: &[Option<Value>]) -> Result<(Rows, Tally)> {
        let mut mapping = Chunked {
            sightings: self,
            mapper: self.mapping.mapper(self.vouched),
            taken: Vouched::everything(),
            is_in_doubt: self.folders.judge(self.mapping.fields(), self.vouched).is_err(),
            rows: Rows::default(),
        };
        let mut has_field = Vec::from_iter(of_folders.iter().map(Option::is_some));
        let of_folder = |field: usize| of_folders[field].unwrap_or(Value::Null);
        match chunk {
            Chunk::Lines(first, run) => {
                let mut row = JsonRow::new(self.mapping.fields());
                for (number, line) in (first..).zip(run.split(|&it| it == b'\n')) {
                    if row.read(line).map_err(|it| it.in_line(number))? {
                        has_field
                            .iter_mut()
                            .enumerate()
                            .for_each(|(field, it)| *it |= row.has(field));
                        let event = |field| {
                            if row.has(field) { row.value(field) } else { of_folder(field) }
                        };
                        mapping
                            .add(event, || row.judge(self.vouched))
                            .map_err(|it| it.in_line(number))?;
                    }
                }
            }
            Chunk::Columns(chunks::Columns { first, rows, wanted, judged }) => {
                has_field.fill(true);
                let cells = wanted.iter().zip(self.mapping.fields()).map(|(column, name)| {
                    column
                        .as_ref()
                        .map(Cells::of)
                        .transpose()
                        .with_context(|| format!("column `{name}`"))
                });
                let cells = cells.collect::<Result<Vec<_>>>()?;
                let judged =
                    judged.iter().filter_map(|(other, it)| Some((other, Cells::of(it).ok()?)));
                let judged = Vec::from_iter(judged);
                for row in 0..rows {
                    if row == SAMPLED {
                        mapping.rows.reserve(rows / SAMPLED);
                    }
                    let event = |field: usize| {
                        cells[field].as_ref().map_or(of_folder(field), |it| it.get(row))
                    };
                    let judge =
                        || judged.iter().try_for_each(|(other, it)| other.judge(it.get(row)));
                    mapping.add(event, judge).map_err(|it| it.in_row(first + row as u64))?;
                }
            }
        }
        let tally =
            Tally { counts: mapping.mapper.counts(), has_field, latest: mapping.rows.latest };
        Ok((mapping.rows, tally))
    }
}

/// The mapping of one chunk.
struct Chunked<'a> {
    sightings: &'a Sightings<'a>,
    mapper: Mapper<'a>,
    /// For ids that the mapper has judged already.
    taken: Vouched,
    /// Whether a folder marks every event as deleted.
    is_in_doubt: bool,
    rows: Rows,
}

impl Chunked<'_> {
    #[inline]
    fn add<'v>(
        &mut self,
        event: impl Fn(usize) -> Value<'v>,
        judge: impl FnOnce() -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let Self { sightings, mapper, taken, is_in_doubt, rows } = self;
        let judge = || match is_in_doubt {
            true => sightings.folders.judge(sightings.mapping.fields(), sightings.vouched),
            false => judge(),
        };
        mapper.map(event, judge, |row| {
            if let Some(input) = sightings.input {
                rows.record.clear();
                input.read(row, taken, &mut rows.record)?;
            }
            sightings.survey.inspect(|it| it.add(row));
            rows.write(row);
            Ok(())
        })
    }
}

impl Rows {
    /// Makes room for so many `times` what it holds.
    fn reserve(&mut self, times: usize) {
        self.text.reserve_exact(self.text.len() * times);
        self.ends.reserve_exact(self.ends.len() * times);
    }

    #[inline]
    fn write(&mut self, &[from, to, until]: &[Value; 3]) {
        if self.until.0 != until.time() {
            self.until.1.clear();
            write!(self.until.1, "{until}").expect("a vector takes any bytes");
            self.until.0 = until.time();
            self.latest = self.latest.max(self.until.0);
        }
        for id in [from, to] {
            write_field(&mut self.text, id);
            self.text.push(b',');
        }
        self.text.extend_from_slice(&self.until.1);
        self.text.push(b'\n');
        self.ends.push(self.text.len());
    }
}

impl<F: FnMut(Vec<u8>, u64) -> Result<()>> Cutter<F> {
    fn add(&mut self, rows: &Rows) -> Result<()> {
        let (mut ends, mut start) = (&rows.ends[..], 0);
        while !ends.is_empty() {
            if self.rows == 0 {
                self.batch.reserve(BATCH.1 + 1024);
                writeln!(self.batch, "{}", SIGHTING.join(","))?;
            }
            let fitting = ends.partition_point(|end| self.batch.len() + end - start < BATCH.1);
            let count = (fitting + 1).min(ends.len()).min((BATCH.0 - self.rows) as usize);
            self.batch.extend_from_slice(&rows.text[start..ends[count - 1]]);
            (start, ends, self.rows) = (ends[count - 1], &ends[count..], self.rows + count as u64);
            if self.rows == BATCH.0 || self.batch.len() >= BATCH.1 {
                self.end_batch()?;
            }
        }
        Ok(())
    }

    fn end_batch(&mut self) -> Result<()> {
        match std::mem::take(&mut self.rows) {
            0 => Ok(()),
            rows => (self.give)(std::mem::take(&mut self.batch), rows),
        }
    }
}
