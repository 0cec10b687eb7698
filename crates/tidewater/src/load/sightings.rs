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
use crate::rows::{Edition, Input, JsonRow, Mapper, Mapping, SIGHTING, Value, Vouched};

/// So many events of a chunk show how much room its rows will need.
const SAMPLED: usize = 256;

/// One reading of a file of events.
pub struct Sightings<'a> {
    pub mapping: &'a Mapping,
    /// What checks each row. A second reading needs it only to skip the same ids, since its batches are compared.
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
        tally.remarks.refuse_lacking(self.mapping)?;
        cutter.end_batch().map(|()| (tally, ending))
    }

    fn map(&self, chunk: Chunk, of_folders: &[Option<Value>]) -> Result<(Rows, Tally)> {
        let mut mapper = Mapper::new(self.mapping, self.vouched);
        if self.survey.is_some() {
            mapper = mapper.in_dry_run();
        }
        let of_folder = |field: usize| of_folders[field].unwrap_or(Value::Null);
        let (taken, mut rows) = (Vouched::everything(), Rows::default());
        let add = |rows: &mut Rows, row: &[Value; 3]| {
            if let Some(input) = self.input {
                rows.record.clear();
                // The mapper has judged its ids already.
                input.read(row, &taken, &mut rows.record)?;
            }
            self.survey.inspect(|it| it.add(row));
            rows.write(row);
            Ok(())
        };
        let judge_folders = || self.folders.judge(self.mapping.fields(), self.vouched);
        let is_in_doubt = judge_folders().is_err();
        match chunk {
            Chunk::Lines(first, run) => {
                let mut row = JsonRow::new(self.mapping.fields(), Edition::Current);
                for (number, line) in (first..).zip(run.split(|&it| it == b'\n')) {
                    if row.read(line).map_err(|it| it.in_line(number))? {
                        let given = |field: usize| of_folders[field].filter(|_| !row.has(field));
                        let judge =
                            || if is_in_doubt { judge_folders() } else { row.judge(self.vouched) };
                        let mapped = mapper.map_json(&row, given, judge, |it| add(&mut rows, it));
                        mapped.map_err(|it| it.in_line(number))?;
                    }
                }
            }
            Chunk::Columns(chunks::Columns { first, rows: count, wanted, judged, separator }) => {
                if let Some(separator) = separator {
                    mapper.expect_csv(separator);
                }
                let cells = wanted.iter().zip(self.mapping.fields()).map(|(column, name)| {
                    column
                        .as_ref()
                        .map(Cells::of)
                        .transpose()
                        .with_context(|| format!("column `{name}`"))
                });
                let cells = cells.collect::<Result<Vec<_>>>()?;
                let judged = judged.iter().map(|(other, it)| Ok((other, Cells::to_judge(it)?)));
                let judged = judged.collect::<Result<Vec<_>>>()?;
                for row in 0..count {
                    if row == SAMPLED {
                        rows.reserve(count / SAMPLED);
                    }
                    let event = |field: usize| {
                        cells[field].as_ref().map_or(of_folder(field), |it| it.get(row))
                    };
                    let judge = || match is_in_doubt {
                        true => judge_folders(),
                        false => judged.iter().try_for_each(|(other, it)| other.judge(it.get(row))),
                    };
                    let mapped = mapper.map(event, judge, |it| add(&mut rows, it));
                    mapped.map_err(|it| it.in_row(first + row as u64))?;
                }
            }
        }
        let tally = Tally { latest: rows.latest, ..Tally::of(mapper) };
        Ok((rows, tally))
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
