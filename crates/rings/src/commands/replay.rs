//! `tidewater replay`: feeds a workload file to a cluster.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use tidewater::Target;
use tidewater_workload::Part;

use super::load::{Feeder, Pace, ProducerFlags, file, stand_by};
use super::record::{self, EpochLine};

#[derive(clap::Args)]
pub struct Replay {
    /// CSV with the header `epoch,from,to,delta`, or `-` for standard input.
    file: PathBuf,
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
    /// Print JSON lines.
    #[arg(long)]
    json: bool,
}

impl Replay {
    pub async fn run(self) -> Result<()> {
        let source = if self.file == Path::new("-") {
            file::read(std::io::stdin())
        } else {
            let opened = File::open(&self.file);
            file::read(opened.with_context(|| format!("cannot open {}", self.file.display()))?)
        };
        let pace = self.epoch_every.map(|period| Pace::every(period.into()));
        let clients = self.producers.clients(|| self.target.client())?;
        let (client, feeder) = (clients[0].clone(), Feeder { clients, part: self.part, pace });
        let report = async |timing| record::print(&EpochLine::from(timing), self.json);
        let tally = feeder.run(source, report).await?;
        let was_needed = self.part.count() > 1 && stand_by(&client, self.part).await?;
        let forgotten = tally.forgotten.load(Relaxed);
        if forgotten > 0 {
            let doubt = format!(
                "{forgotten} batches are for epochs that closed too long ago to tell whether they \
                 hold these rows"
            );
            let has_done_any = was_needed || tally.acknowledged.load(Relaxed) > 0;
            ensure!(has_done_any, "all {doubt}; nothing was applied");
            eprintln!("warning: {doubt}");
        }
        Ok(())
    }
}
