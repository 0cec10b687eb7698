//! What the rows of the rings job's inputs do to pairs, and the order that a log of them needs.
//!
//! Within an epoch an unlink comes before the other rows, and a load cuts its epochs by the clock. So **a file sends no
//! row that a later unlink of its own clears,** and one that clears an earlier file's rows begins in a later epoch.

use anyhow::{Context, Result};
use foldhash::HashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::batches::write_field;
use super::columns::{Columns, LOG};
use crate::Timestamp;
use crate::rows::{CsvReader, CsvRow, Value, Wanted};

pub struct Change<'a> {
    /// As the job spells them, in the order of their bytes.
    pub ids: [&'a [u8]; 2],
    /// A hash of those.
    pub pair: u128,
    pub op: Op,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Op {
    Add(i64),
    Sight(Timestamp),
    Unlink,
}

/// Where a log's unlinks are.
#[derive(Default)]
pub struct Unlinks {
    /// For each pair, the batch and the row of its last.
    last: HashMap<u128, (usize, usize)>,
}

/// Shows `each` row of a `batch` that was written for this input.
pub fn each_row(
    batch: &[u8],
    columns: &Columns,
    mut each: impl FnMut(&CsvRow) -> Result<()>,
) -> Result<()> {
    let mut reader = CsvReader::new(batch, &Wanted::named(columns.input.columns()), None)?;
    while reader.advance()? {
        each(reader.row())?;
    }
    Ok(())
}

/// That `batch` with only the rows for whose changes `is_kept` holds.
pub fn keep_rows(
    batch: &[u8],
    columns: &Columns,
    mut is_kept: impl FnMut(Change) -> bool,
) -> Result<Vec<u8>> {
    let mut kept = (columns.input.columns().join(",") + "\n").into_bytes();
    each_row(batch, columns, |row| {
        if is_kept(Change::of(row, columns)?) {
            for at in 0..row.fields() {
                write_field(&mut kept, Value::Text(row.field(at)));
                kept.push(if at + 1 < row.fields() { b',' } else { b'\n' });
            }
        }
        Ok(())
    })?;
    Ok(kept)
}

impl<'a> Change<'a> {
    pub fn of(row: &'a CsvRow, columns: &Columns) -> Result<Self> {
        let field = |name| {
            let place = columns.input.columns().iter().position(|it| *it == name);
            place.map(|it| row.field(it))
        };
        let op = match (field("op").map(<[u8]>::trim_ascii), field("delta"), field("until")) {
            (Some(b"add"), ..) => Op::Add(1),
            (Some(b"remove"), ..) => Op::Add(-1),
            (Some(b"unlink"), ..) | (_, None, None) => Op::Unlink,
            (_, Some(delta), _) => Op::Add(str::from_utf8(delta)?.trim().parse()?),
            (_, _, Some(until)) => Op::Sight(Value::Text(until).time().context("it has no time")?),
        };
        let mut ids = ["from", "to"].map(|it| field(it).unwrap_or_default());
        if columns.has_numeric_ids {
            ids = ids.map(|id| {
                let id = id.trim_ascii();
                let zeros = id.iter().take_while(|it| b"+0".contains(it)).count();
                &id[zeros.min(id.len().saturating_sub(1))..]
            });
        }
        ids.sort_unstable();
        Ok(Self { ids, pair: xxh3_128_with_seed(ids[0], xxh3_64(ids[1])), op })
    }
}

impl Unlinks {
    pub fn is_empty(&self) -> bool {
        self.last.is_empty()
    }

    /// Takes the file's batch of this `number`.
    pub fn add(&mut self, number: usize, batch: &[u8], columns: &Columns) -> Result<()> {
        let is_log = columns.input_name == LOG && columns.changes_pairs();
        if !is_log || memchr::memmem::find(batch, b"unlink").is_none() {
            return Ok(());
        }
        let mut place = 0;
        each_row(batch, columns, |row| {
            let Change { pair, op, .. } = Change::of(row, columns)?;
            self.last.extend((op == Op::Unlink).then_some((pair, (number, place))));
            place += 1;
            Ok(())
        })
    }

    /// That batch without the rows that a later unlink clears.
    pub fn fold(&self, number: usize, batch: Vec<u8>, columns: &Columns) -> Result<Vec<u8>> {
        if self.is_empty() {
            return Ok(batch);
        }
        let mut place = 0;
        keep_rows(&batch, columns, |Change { pair, op, .. }| {
            place += 1;
            op == Op::Unlink || self.last.get(&pair).is_none_or(|&it| it < (number, place - 1))
        })
    }

    pub fn pairs(&self) -> impl Iterator<Item = u128> {
        self.last.keys().copied()
    }
}
