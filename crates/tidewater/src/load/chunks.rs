//! A file of events, in *chunks* that threads can map side by side.
//!
//! ```text
//! Parquet ─ a reader for each column, all at once ─┐
//! Arrow ── each record batch ──────────────────────┼─▶ columns ─┐
//! CSV ──── one reader ─────────────────────────────┘            ├─▶ chunks, in the file's order
//! JSON ─── runs of lines, not yet parsed ───────────────────────┘
//! ```
//!
//! Columns share the work, and not row groups, since a file may have only one, of any size.

use std::fs::File;
use std::io::BufRead;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow_array::builder::BinaryBuilder;
use arrow_array::{Array, ArrayRef, RecordBatch, RecordBatchReader};
use indicatif::ProgressBar;
use rayon::prelude::*;

use super::columnar::{ROWS_AT_ONCE, flatten, is_judged};
use super::lines::Lines;
use super::table::{self, Ending, Opened};
use super::{arrow, parquet};
use crate::rows::{CsvReader, Header, Malformed, OtherColumn, Vouched, Wanted};

/// So many are read before any is mapped.
const CHUNKS_AT_ONCE: usize = 32;
const LINES_BYTES: usize = 1 << 19;
/// Fewer rows of Parquet are decoded at once if they are long.
const PARQUET_BYTES: usize = 32 << 20;
/// A chunk of CSV ends early if its rows are long.
const CSV_BYTES: usize = 1 << 20;

pub enum Chunk {
    /// JSON, with the number of its first line.
    Lines(u64, Vec<u8>),
    Columns(Columns),
}

pub struct Columns {
    /// The number of its first row.
    pub first: u64,
    pub rows: usize,
    /// Those that are wanted, if the file has them.
    pub wanted: Vec<Option<ArrayRef>>,
    /// Those of the others that could put a row in doubt.
    pub judged: Vec<(OtherColumn, ArrayRef)>,
    /// If they are of CSV.
    pub separator: Option<u8>,
}

pub struct Reader<'a, F> {
    pub wanted: &'a Wanted,
    pub vouched: &'a Vouched,
    /// Counts the file's bytes.
    pub progress: &'a ProgressBar,
    /// Takes some chunks at a time.
    pub each: F,
}

/// Which of a file's columns are read.
struct Choice {
    wanted: Vec<Option<usize>>,
    judged: Vec<(usize, OtherColumn)>,
    separator: Option<u8>,
}

impl<F: FnMut(Vec<Chunk>) -> Result<()>> Reader<'_, F> {
    pub fn read(mut self, file: File) -> Result<Ending> {
        let len = file.metadata()?.len();
        table::catching_panics(|| match table::open(file, self.progress)? {
            Opened::Parquet(file) => self.parquet(&file, len).map(|()| Ending::Marked),
            Opened::ArrowFile(file) => {
                self.arrow(&mut arrow::open_file(&file)?)?;
                self.progress.inc(len);
                Ok(Ending::Marked)
            }
            Opened::ArrowStream(file) => {
                let ((), is_marked) = arrow::with_stream(&file, |it| self.arrow(it))?;
                self.progress.inc(len);
                Ok(if is_marked { Ending::Marked } else { Ending::MarkMissing })
            }
            Opened::Json(text) => self.json(text),
            Opened::Csv(text) => self.csv(text),
        })
    }

    fn parquet(&mut self, file: &File, len: u64) -> Result<()> {
        let leaves = parquet::Leaves::of(file)?;
        let header = self.wanted.find(leaves.names().map(str::as_bytes))?;
        let choice = self.choose(&header, |at, column| is_judged(column, leaves.kind(at)));
        let step =
            (PARQUET_BYTES / leaves.bytes_per_row()).clamp(1, ROWS_AT_ONCE * CHUNKS_AT_ONCE / 2);
        let reader = |at| anyhow::Ok((at, leaves.reader(at, step)?));
        let mut readers = choice.places().map(reader).collect::<Result<Vec<_>>>()?;
        let (mut rows, mut counted) = (0, 0);
        loop {
            let mut columns = vec![None; header.names.len()];
            let next = readers
                .par_iter_mut()
                .map(|(at, it)| table::catching_panics(|| Ok((*at, it.next().transpose()?))));
            for (at, batch) in next.collect::<Result<Vec<_>>>()? {
                columns[at] = batch.and_then(|it| flatten(&it).pop()).map(|it| it.1);
            }
            let Some(count) = columns.iter().flatten().map(|it| it.len()).max() else { break };
            let is_even =
                choice.places().all(|at| columns[at].as_ref().is_some_and(|it| it.len() == count));
            ensure!(is_even, "its columns differ in length; write it again");
            (self.each)(choice.cut(&columns, rows, count))?;
            rows += count as u64;
            let done = (len as f64 * rows.min(leaves.rows) as f64 / leaves.rows as f64) as u64;
            self.progress.inc(done - std::mem::replace(&mut counted, done));
        }
        self.progress.inc(len.saturating_sub(counted));
        parquet::refuse_miscount(leaves.rows, rows)
    }

    fn arrow(&mut self, batches: &mut dyn RecordBatchReader) -> Result<()> {
        let empty = flatten(&RecordBatch::new_empty(batches.schema()));
        let header = self.wanted.find(empty.iter().map(|it| it.0.as_bytes()))?;
        let choice = self.choose(&header, |at, column| is_judged(column, empty[at].1.data_type()));
        let (mut rows, mut chunks) = (0, Vec::new());
        for batch in batches {
            let batch = batch?;
            let columns = Vec::from_iter(flatten(&batch).into_iter().map(|it| Some(it.1)));
            for chunk in choice.cut(&columns, rows, batch.num_rows()) {
                self.add(&mut chunks, chunk)?;
            }
            rows += batch.num_rows() as u64;
        }
        (self.each)(chunks)
    }

    fn json(&mut self, text: impl BufRead) -> Result<Ending> {
        let (mut lines, mut chunks) = (Lines::new(text), Vec::new());
        while let Some((first, run)) = lines.next(LINES_BYTES)? {
            self.add(&mut chunks, Chunk::Lines(first, run))?;
        }
        (self.each)(chunks)?;
        Ok(if lines.is_marked { Ending::Marked } else { Ending::AfterRow })
    }

    fn csv(&mut self, text: impl BufRead) -> Result<Ending> {
        let mut reader = CsvReader::new(text, self.wanted, None)?;
        let header = reader.row().header().clone();
        let choice = Choice {
            separator: Some(reader.row().separator()),
            ..self.choose(&header, |_, _| true)
        };
        let mut builders = Vec::from_iter(choice.places().map(|at| (at, BinaryBuilder::new())));
        let (mut chunks, mut rows, mut ending, mut has_more) =
            (Vec::new(), 0, Ending::AfterRow, true);
        while has_more {
            let (mut count, mut bytes) = (0, 0);
            while count < ROWS_AT_ONCE && bytes < CSV_BYTES {
                has_more = reader.advance()?;
                if !has_more {
                    break;
                } else if reader.take_end()? {
                    (has_more, ending) = (false, Ending::Marked);
                    break;
                }
                let taken = reader.take(|row| {
                    row.refuse_second_header()?;
                    if row.is_blank() {
                        return Err(Malformed::new("is blank"));
                    } else if let Some(at) = row.padded_fields().next() {
                        return Err(Malformed::new(table::padding(row.field(at))));
                    }
                    for (at, builder) in &mut builders {
                        bytes += row.field(*at).len();
                        builder.append_value(row.field(*at));
                    }
                    if row.is_unended() && header.positions.contains(&Some(row.fields() - 1)) {
                        ending = Ending::InRow;
                    }
                    Ok(())
                });
                count += usize::from(taken?.is_some());
            }
            let mut columns = vec![None; header.names.len()];
            builders
                .iter_mut()
                .for_each(|(at, it)| columns[*at] = Some(Arc::new(it.finish()) as ArrayRef));
            for chunk in choice.cut(&columns, rows, count) {
                self.add(&mut chunks, chunk)?;
            }
            rows += count as u64;
        }
        (self.each)(chunks).map(|()| ending)
    }

    fn add(&mut self, chunks: &mut Vec<Chunk>, chunk: Chunk) -> Result<()> {
        chunks.push(chunk);
        if chunks.len() < CHUNKS_AT_ONCE { Ok(()) } else { (self.each)(std::mem::take(chunks)) }
    }

    fn choose(&self, header: &Header, is_judged: impl Fn(usize, &OtherColumn) -> bool) -> Choice {
        let mut judged = header.others(self.vouched);
        judged.retain(|(at, column)| is_judged(*at, column));
        Choice { wanted: header.positions.clone(), judged, separator: None }
    }
}

impl Choice {
    fn places(&self) -> impl Iterator<Item = usize> {
        self.wanted.iter().flatten().copied().chain(self.judged.iter().map(|it| it.0))
    }

    /// These `columns` have so many `rows`, and come after so many `before`.
    fn cut(&self, columns: &[Option<ArrayRef>], before: u64, rows: usize) -> Vec<Chunk> {
        let chunk = |start: usize| {
            let rows = ROWS_AT_ONCE.min(rows - start);
            let slice = |at: usize| columns[at].as_ref().expect("it is read").slice(start, rows);
            Chunk::Columns(Columns {
                first: before + start as u64 + 1,
                rows,
                wanted: self.wanted.iter().map(|it| it.map(slice)).collect(),
                judged: self.judged.iter().map(|(at, it)| (it.clone(), slice(*at))).collect(),
                separator: self.separator,
            })
        };
        (0..rows).step_by(ROWS_AT_ONCE).map(chunk).collect()
    }
}
