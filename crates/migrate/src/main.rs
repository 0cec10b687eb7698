//! `tidewater-migrate`: converts data folders of format 11 to format 15, the oldest that a node opens.
//!
//! Only the old program knows what its commands did. So its `salvage` first replays them, and leaves
//! folders whose logs are one snapshot. This program rewrites that snapshot, and leaves the fragments.
//! Both formats are fixed for good, so their layouts are spelt out here. `docs/migration.md` has the steps.

mod batch_ids;
mod log;
mod snapshot;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use tidewater_server::{read_log, replace_log};

use self::batch_ids::Producers;

/// Converts the data folders that release 0.1's `salvage` has written. It is safe to repeat.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Every folder that the salvage wrote
    #[arg(value_name = "FOLDER", required = true)]
    folders: Vec<PathBuf>,
    /// One of the folders that the salvage read. The cluster gets its id back from that
    #[arg(long, value_name = "OLD_FOLDER")]
    from: PathBuf,
    #[command(flatten)]
    producers: Producers,
}

fn main() -> ExitCode {
    let outcome = migrate(Arguments::parse()).inspect_err(|error| eprintln!("error: {error:#}"));
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn migrate(Arguments { folders, from, producers }: Arguments) -> Result<()> {
    let cluster = read_log(&from)
        .and_then(|old| log::cluster_of(&old))
        .with_context(|| format!("cannot read {}", from.display()))?;
    let cannot = |folder: &PathBuf| format!("cannot migrate {}", folder.display());
    let convert = |folder| {
        let old = read_log(folder as &PathBuf);
        old.and_then(|old| log::convert(old, cluster, &producers)).with_context(|| cannot(folder))
    };
    let logs: Vec<_> = folders.iter().map(convert).collect::<Result<_>>()?;
    log::check_are_one_cluster(&logs)?;
    for (folder, log) in folders.iter().zip(logs) {
        replace_log(folder, &log, 15).with_context(|| cannot(folder))?;
    }
    println!("Migrated cluster {cluster}. Start its nodes with `tidewater node --upgrade`.");
    Ok(())
}
