//! `tidewater replay`: feeds a workload file to a cluster.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use tidewater::Target;
use tidewater_workload::Part;

use super::load::{Feeder, Pace, ProducerFlags, file, parts};
use super::record::{self, EpochLine};

#[derive(clap::Args)]
pub struct Replay {
    /// CSV with the header `epoch,from,to,delta`, or `-` for standard input. Put a line `begin` before
    /// it and a line `end` after it, and no epoch closes with only some of its rows if it is cut off.
    file: PathBuf,
    #[command(flatten)]
    target: Target,
    /// Close epochs at this pace, such as 1s. By default, send each once the last is announced.
    #[arg(long, value_name = "PERIOD")]
    epoch_every: Option<humantime::Duration>,
    /// Be producer I of K, counted from 0. An epoch closes when all K have sent it, and each runs
    /// until the longest file has ended. None closes after the end of a pipe that is not so framed.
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
        let input = match self.file == Path::new("-") {
            true => std::io::stdin().as_fd().try_clone_to_owned().map(File::from),
            false => File::open(&self.file),
        };
        let input = input.with_context(|| format!("cannot open {}", self.file.display()))?;
        // A pipe ends in the same way whether its writer has finished or died.
        let is_file = input.metadata()?.is_file();
        let (source, is_whole) = file::read(input);
        let pace = self.epoch_every.map(|period| Pace::every(period.into()));
        let clients = self.producers.clients(|| self.target.client())?;
        let (client, feeder) = (clients[0].clone(), Feeder { clients, part: self.part, pace });
        let report = async |timing| record::print(&EpochLine::from(timing), self.json);
        if self.part.count() > 1 {
            parts::begin(&client, self.part).await?;
        }
        let tally = feeder.run(source, report).await?;
        let mut was_needed = false;
        if self.part.count() > 1 && (is_file || is_whole.load(Relaxed)) {
            was_needed = parts::stand_by(&client, self.part).await?;
        } else if self.part.count() > 1 {
            let open = parts::stop(&client, self.part).await?;
            eprintln!(
                "note: the pipe may have been cut off, so any part with rows for epoch {open} will \
                 wait; if this one has no more, replay a file with only the header for it, and next \
                 time put a line `begin` before the header and a line `end` after the last row"
            );
        }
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
