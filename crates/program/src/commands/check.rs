//! `tidewater check`: compares recorded digests with the oracle's, on any machine, at any time.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater::progress_bar;
use tidewater_workload::{Workload, oracle};

use super::record::{self, EpochLine, Heading, Summary};

#[derive(clap::Args)]
pub struct Check {
    /// What `bench --json` printed: one file from each producer of the run.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Print JSON lines: the run as one record, with each epoch as its slowest producer saw it.
    #[arg(long)]
    json: bool,
}

/// What one producer printed.
struct Record {
    heading: Heading,
    /// Epochs from 0, without gaps.
    lines: Vec<EpochLine>,
}

impl Check {
    pub fn run(self) -> Result<()> {
        let read = |file: &PathBuf| Record::read(file).with_context(|| file.display().to_string());
        let mut records = self.files.iter().map(read).collect::<Result<Vec<_>>>()?;
        let parts = BTreeSet::from_iter(records.iter().map(|it| it.heading.part));
        ensure!(parts.len() == records.len(), "two of these records are of the same part");
        let recorded = records.iter().map(|it| it.lines.len() as u64).min().unwrap_or(0);
        let mut run = records.swap_remove(0);
        if self.files.len() as u64 != run.heading.parts {
            let (given, parts) = (self.files.len(), run.heading.parts);
            eprintln!(
                "warning: latencies come from {given} records, but the run had {parts} producers"
            );
        }
        records.into_iter().try_for_each(|other| run.merge(other))?;
        if self.json {
            record::print(&Heading { part: 0, parts: 1, ..run.heading }, true)?;
            run.lines.iter().try_for_each(|line| record::print(line, true))?;
        }
        conclude(&Workload::new(run.heading.recipe)?, &run.lines, self.json)?;
        let last = run.heading.last_epoch;
        ensure!(
            recorded > last,
            "a producer stopped early: its record lacks epochs {recorded} to {last}"
        );
        Ok(())
    }
}

/// Checks every epoch from 0, and prints the summary. Fails if any is wrong.
pub fn conclude(workload: &Workload, lines: &[EpochLine], json: bool) -> Result<()> {
    let progress = progress_bar("checking the answers", Some(lines.len() as u64));
    let expected =
        oracle::digests_with_progress(workload, 0..lines.len() as u64, &|| progress.inc(1))?;
    progress.finish_and_clear();

    let compared = lines.iter().zip(expected.iter().map(|digest| format!("{digest:016x}")));
    let wrong: Vec<_> = compared.filter(|(line, expected)| line.digest != *expected).collect();
    let summary = Summary::of(lines);
    record::print(&Summary { checked: summary.epochs, wrong: wrong.len(), ..summary }, json)?;
    match wrong.first() {
        None => Ok(()),
        Some((EpochLine { epoch, digest, .. }, expected)) => {
            anyhow::bail!(
                "epoch {epoch} is the first that is wrong: {digest}, but the oracle says {expected}"
            )
        }
    }
}

impl Record {
    fn read(file: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(file)?;
        let mut rows = text.lines();
        let heading: Heading = serde_json::from_str(rows.next().unwrap_or_default())
            .context("this is not the output of `tidewater bench --json`")?;
        // The epochs end at the summary, or at a line that a crash cut short.
        let lines: Vec<EpochLine> = rows.map_while(|row| serde_json::from_str(row).ok()).collect();
        let in_order = lines.iter().zip(0..).all(|(line, epoch)| line.epoch == epoch);
        ensure!(in_order, "its epochs do not run from 0 without gaps");
        Ok(Self { heading, lines })
    }

    /// Keeps the worse latency for each epoch, so that skew between producers never flatters a run.
    fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(
            self.heading == Heading { part: self.heading.part, ..other.heading },
            "these records are of different runs"
        );
        for theirs in other.lines {
            let Some(ours) = self.lines.get_mut(theirs.epoch as usize) else {
                self.lines.push(theirs);
                continue;
            };
            ensure!(
                ours.digest == theirs.digest,
                "two producers heard different digests for epoch {}",
                ours.epoch
            );
            ours.latency_ms = ours.latency_ms.max(theirs.latency_ms);
            ours.acknowledged_ms = ours.acknowledged_ms.max(theirs.acknowledged_ms);
            ours.closed_ms = ours.closed_ms.max(theirs.closed_ms);
        }
        Ok(())
    }
}
