//! Workload files: CSV with the columns `epoch,from,to,delta`, in epoch order from 0.
//!
//! CSV that is cut off between two rows looks whole. So a file may be *framed*: a line [`BEGIN`]
//! before the header promises a line [`END`] after the last row.

use std::io::Read;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ByteRecord, ReaderBuilder};
use tidewater_workload::Change;

use super::source::{Piece, Source, Yield};
use crate::commands::batch::BATCH_ROWS;

pub const COLUMNS: [&str; 4] = ["epoch", "from", "to", "delta"];
pub const BEGIN: &str = "begin";
pub const END: &str = "end";

/// The rows for some of one epoch's changes.
pub fn format(epoch: u64, changes: &[Change]) -> Vec<u8> {
    let mut text = Vec::with_capacity(changes.len() * 52);
    let mut digits = itoa::Buffer::new();
    for change in changes {
        for number in [epoch, change.from, change.to] {
            text.extend_from_slice(digits.format(number).as_bytes());
            text.push(b',');
        }
        text.extend_from_slice(digits.format(change.delta).as_bytes());
        text.push(b'\n');
    }
    text
}

/// Reads a file as it is needed. An epoch with a bad row is never yielded whole, so never closed, and
/// nor is one in which a framed file breaks off. The flag is raised if the file proves to be whole.
pub fn read(file: impl Read + Send + 'static) -> (Source, Arc<AtomicBool>) {
    let is_whole = Arc::<AtomicBool>::default();
    (
        Source::spawn(None, {
            let is_whole = is_whole.clone();
            move |give| read_pieces(file, give).map(|is_framed| is_whole.store(is_framed, Relaxed))
        }),
        is_whole,
    )
}

/// Returns whether the file was framed.
fn read_pieces(file: impl Read, give: Yield) -> Result<bool> {
    let mut builder = ReaderBuilder::new();
    let mut reader =
        builder.buffer_capacity(1 << 20).flexible(true).has_headers(false).from_reader(file);
    let mut next =
        |row: &mut _| reader.read_byte_record(row).context("cannot read the workload file");
    let mut row = ByteRecord::new();
    let is_framed = next(&mut row)? && row == [BEGIN][..] && next(&mut row)?;
    ensure!(row == COLUMNS[..], "a workload file starts with the line `{}`", COLUMNS.join(","));

    let end_epoch = |epoch, changes| match epoch {
        0 => give(Piece::Initial(changes)).and_then(|()| give(Piece::Loaded)),
        _ => give(Piece::Epoch(changes)),
    };
    let (mut epoch, mut changes) = (0, Vec::new());
    while next(&mut row)? {
        if is_framed && row == [END][..] {
            ensure!(!next(&mut row)?, "the workload goes on after the line `{END}`");
            return end_epoch(epoch, changes).map(|()| true);
        }
        let line = || row.position().map_or(0, csv::Position::line);
        let (its_epoch, change) = parse(&row, epoch).with_context(|| format!("line {}", line()))?;
        while epoch < its_epoch {
            end_epoch(epoch, take(&mut changes))?;
            epoch += 1;
        }
        changes.push(change);
        if epoch == 0 && changes.len() == BATCH_ROWS {
            give(Piece::Initial(take(&mut changes)))?;
        }
    }
    ensure!(
        !is_framed,
        "the workload breaks off with no line `{END}`, so epoch {epoch} stays open; run this again \
         with all of it"
    );
    end_epoch(epoch, changes).map(|()| false)
}

fn parse(row: &ByteRecord, current: u64) -> Result<(u64, Change)> {
    ensure!(row.len() == COLUMNS.len(), "a row has 4 fields, not {}", row.len());
    let text = |column| String::from_utf8_lossy(&row[column]);
    let number = |column: usize| {
        let bad = |_| {
            anyhow!(
                "`{}` must be a whole number below 2^64, not `{}`",
                COLUMNS[column],
                text(column)
            )
        };
        atoi_simd::parse_pos::<u64, true>(&row[column]).map_err(bad)
    };
    let epoch = number(0)?;
    ensure!(epoch >= current, "epoch {epoch} follows epoch {current}; sort the file by epoch");
    let delta = match &row[3] {
        b"1" | b"+1" => 1,
        b"-1" => -1,
        _ => bail!("`delta` must be 1 or -1, not `{}`", text(3)),
    };
    Ok((epoch, Change { from: number(1)?, to: number(2)?, delta }))
}
