//! Workload files: CSV with the columns `epoch,from,to,delta`, in epoch order from 0.

use std::io::Read;
use std::mem::take;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ByteRecord, ReaderBuilder};
use tidewater_workload::Change;

use super::source::{Piece, Source, Yield};
use crate::commands::batch::BATCH_ROWS;

pub const COLUMNS: [&str; 4] = ["epoch", "from", "to", "delta"];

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

/// Reads a file as it is needed. An epoch with a bad row is never yielded whole, so never closed.
pub fn read(file: impl Read + Send + 'static) -> Source {
    Source::spawn(None, |give| read_pieces(file, give))
}

fn read_pieces(file: impl Read, give: Yield) -> Result<()> {
    let mut reader = ReaderBuilder::new().buffer_capacity(1 << 20).flexible(true).from_reader(file);
    let header = reader.byte_headers().context("cannot read the workload file")?;
    ensure!(*header == COLUMNS[..], "a workload file starts with the line `{}`", COLUMNS.join(","));

    let end_epoch = |epoch, changes| match epoch {
        0 => give(Piece::Initial(changes)).and_then(|()| give(Piece::Loaded)),
        _ => give(Piece::Epoch(changes)),
    };
    let (mut epoch, mut changes, mut row) = (0, Vec::new(), ByteRecord::new());
    while reader.read_byte_record(&mut row)? {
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
    end_epoch(epoch, changes)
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
