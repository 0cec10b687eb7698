//! Workload files: CSV with the columns `epoch,from,to,delta`, in epoch order from 0.
//!
//! CSV that is cut off between two rows looks whole, so the end of the input closes no epoch. A row of
//! a later epoch does, and the last epoch closes only if the file says that it ends there: by
//! [`END_ROW`], or by the line [`END`].

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::mem::take;

use anyhow::{Context, Error, Result, ensure};
use tidewater::progress_bar;
use tidewater::rows::{CsvReader, CsvRow, END, Wanted, text_of};
use tidewater::{Fields, Invalid, Row};
use tidewater_workload::Change;

use super::source::{PIECE_BATCHES, Piece, Source, Yield};
use crate::commands::batch::BATCH_ROWS;

pub const COLUMNS: [&str; 4] = ["epoch", "from", "to", "delta"];
/// As the line before the header, this promises that the last line is [`END`].
pub const BEGIN: &str = "begin";
/// As the last row, this says that the workload ends with that row's epoch. It links an account to
/// itself, so a program that knows nothing of it reads plain CSV, and gets the same answers.
pub const END_ROW: Change = Change { from: END_ACCOUNT, to: END_ACCOUNT, delta: 1 };
const END_ACCOUNT: u64 = u64::from_be_bytes(*b"the end.");
/// More empty epochs in a row than this are taken for a mistake, such as a time in the column `epoch`.
const MAX_EMPTY_EPOCHS: u64 = 1000;

/// What the user says of a workload's end.
#[derive(Clone, Copy, clap::Args)]
pub struct EndFlags {
    /// The input is whole, so close its last epoch even if no line `end` follows it. What `generate`
    /// writes needs neither.
    #[arg(long)]
    complete: bool,
    /// Go on with empty epochs through this one. To make a workload of several parts longer after it
    /// has ended, give this to every part.
    #[arg(long, value_name = "EPOCH")]
    last_epoch: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
enum Unfinished {
    #[error(
        "the workload breaks off with no line `{END}`, so epoch {0} stays open; run this again with \
         all of it"
    )]
    Framed(u64),
    #[error(
        "the workload may have been cut off, so epoch {0} stays open; if it is whole, run this again \
         with `--complete`, or with a line `{END}` after the last row"
    )]
    Plain(u64),
}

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

/// Checks all of a regular file, or the beginning of a pipe, and then reads it as it is needed. An epoch
/// with a bad row, or one that may have been cut off, is never yielded whole, and so never closed.
pub async fn read(mut file: File, end: EndFlags) -> Result<Source> {
    // The epochs before a cut are whole, and may as well be sent.
    let is_fatal = |error: &Error| !error.is::<Unfinished>();
    let metadata = file.metadata()?;
    if metadata.is_file() {
        let start = file.stream_position()?;
        let progress = progress_bar("checking the file", Some(metadata.len()));
        match read_pieces(progress.wrap_read(&file), end, &|_| Ok(())) {
            Err(error) if is_fatal(&error) => return Err(error),
            _ => file.seek(SeekFrom::Start(start))?,
        };
    }
    let mut source = Source::spawn(None, end.last_epoch, move |give| {
        let last = read_pieces(file, end, give)?;
        let mut empty = last + 1..=end.last_epoch.unwrap_or(last);
        empty.try_for_each(|epoch| give(Piece::whole(epoch, Vec::new())))
    });
    if !metadata.is_file() {
        source.look_ahead(is_fatal).await?;
    }
    Ok(source)
}

/// Returns the file's last epoch.
fn read_pieces(file: impl Read, end: EndFlags, give: Yield) -> Result<u64> {
    let (mut is_framed, text) = (false, text_of(file).context("cannot read the workload")?);
    let mut reader = CsvReader::new(text, &Wanted::named(&COLUMNS), Some((BEGIN, &mut is_framed)))?;
    let mut pieces = Pieces { give, epoch: 0, batches: Vec::new(), changes: Vec::new(), size: 1 };
    let mut is_at_end_row = false;
    while reader.advance()? {
        // In an ignored column, the word may be all that is left of a longer one.
        let row = reader.row();
        let may_be_cut = row.is_unended() && !row.header().positions.contains(&Some(0));
        if reader.take_end()? {
            ensure!(!may_be_cut || end.complete, Unfinished::Plain(pieces.epoch));
            return pieces.end_epoch();
        }
        let Some(WorkloadRow(epoch, tidewater_fraud::NumberChange(link))) =
            reader.take(CsvRow::read)?
        else {
            continue;
        };
        let change = Change { from: link.from, to: link.to, delta: link.delta };
        let line = || format!("line {}", reader.row().line());
        if epoch != pieces.epoch {
            check_step(pieces.epoch, epoch, end).with_context(line)?;
            while pieces.end_epoch()? + 1 < epoch {}
        }
        is_at_end_row = change == END_ROW;
        if !is_at_end_row {
            pieces.push(change)?;
        }
    }
    ensure!(!is_framed, Unfinished::Framed(pieces.epoch));
    ensure!(is_at_end_row || end.complete, Unfinished::Plain(pieces.epoch));
    pieces.end_epoch()
}

fn check_step(from: u64, to: u64, end: EndFlags) -> Result<()> {
    ensure!(to > from, "epoch {to} follows epoch {from}; sort the file by epoch, as a number");
    match end.last_epoch {
        Some(last) => ensure!(to <= last, "epoch {to} is beyond `--last-epoch {last}`"),
        None => ensure!(
            to - from - 1 <= MAX_EMPTY_EPOCHS,
            "epoch {to} would follow over {MAX_EMPTY_EPOCHS} empty ones; `epoch` counts 0, 1, 2 and \
             so on, and is not a time; if you mean this, give `--last-epoch`"
        ),
    }
    Ok(())
}

/// Gathers rows into pieces, whose edges depend on the rows alone.
struct Pieces<'a> {
    give: Yield<'a>,
    epoch: u64,
    /// Full batches of epoch 0.
    batches: Vec<Vec<Change>>,
    changes: Vec<Change>,
    /// How many of those make the next piece. Each piece costs a commit, so they grow.
    size: usize,
}

impl Pieces<'_> {
    /// A row leaves only after another has come, since the last may have been cut off in a number.
    fn push(&mut self, change: Change) -> Result<()> {
        if self.epoch == 0 && self.changes.len() == BATCH_ROWS {
            self.batches.push(take(&mut self.changes));
            if self.batches.len() == self.size {
                self.size = PIECE_BATCHES.min(2 * self.size);
                (self.give)(Piece::new(0, false, take(&mut self.batches)))?;
            }
        }
        self.changes.push(change);
        Ok(())
    }

    /// Returns the epoch that it has ended.
    fn end_epoch(&mut self) -> Result<u64> {
        self.batches.push(take(&mut self.changes));
        (self.give)(Piece::new(self.epoch, true, take(&mut self.batches)))?;
        self.epoch += 1;
        Ok(self.epoch - 1)
    }
}

/// An epoch, and what a batch of that epoch would hold.
#[derive(borsh::BorshSerialize)]
struct WorkloadRow(u64, tidewater_fraud::NumberChange);

impl Row for WorkloadRow {
    const COLUMNS: &[&str] = &COLUMNS;

    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        Ok(Self(row.u64()?, Row::read(row)?))
    }
}
