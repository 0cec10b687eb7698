//! `tidewater replay`: feeds a workload file to a cluster.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater::Target;
use tidewater_workload::Part;

use super::feed::file::{self, EndFlags};
use super::feed::{Feeder, Pace, ProducerFlags, has_unrecorded_input};
use super::record::{self, EpochLine};

#[derive(clap::Args)]
pub struct Replay {
    /// CSV with the header `epoch,from,to,delta`, or `-` for standard input. Its last epoch closes
    /// only if `generate` wrote it, if its last line is `end`, or with --complete.
    file: PathBuf,
    #[command(flatten)]
    end: EndFlags,
    #[command(flatten)]
    target: Target,
    /// Close epochs at this pace, such as 1s. By default, send each once the last is announced.
    #[arg(long, value_name = "PERIOD")]
    epoch_every: Option<humantime::Duration>,
    /// Be producer I of K, counted from 0. An epoch closes when all K have sent it, and each runs
    /// until the longest file has ended.
    #[arg(long, value_name = "I/K", default_value_t = Part::WHOLE)]
    part: Part,
    #[command(flatten)]
    producers: ProducerFlags,
    /// Begin even though the cluster has input already. That input holds none of this workload's rows,
    /// or an earlier release's `replay` sent it, from the same file and with the same flags.
    #[arg(long)]
    beside_other_input: bool,
    /// Print JSON lines.
    #[arg(long)]
    json: bool,
}

impl Replay {
    pub async fn run(self) -> Result<()> {
        let input = match self.file == Path::new("-") {
            true => std::io::stdin().as_fd().try_clone_to_owned().map(File::from),
            false => File::open(&self.file),
        };
        let input = input.with_context(|| format!("cannot open {}", self.file.display()))?;
        let clients = self.producers.clients(|| self.target.client())?;
        let source = file::read(input, self.end).await?;
        ensure!(
            self.beside_other_input || !has_unrecorded_input(&clients[0]).await?,
            "the cluster has input that no `replay` has recorded, so this one could apply rows \
             twice; if that input is not from this workload, or if an earlier release sent it from \
             the same file with the same flags, add `--beside-other-input`"
        );
        let pace = self.epoch_every.map(|period| Pace::every(period.into()));
        let report = async |timing| record::print(&EpochLine::from(timing), self.json);
        Feeder { clients, part: self.part, pace }.run(source, report).await
    }
}
