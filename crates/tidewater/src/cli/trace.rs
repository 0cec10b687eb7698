//! `trace`: where recent epochs' time went.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tidewater_trace::{self as trace, Event, Merged, Report, Summary};

use crate::Target;
use crate::timing::FIRST_CONTACT_TIMEOUT;

/// Packing a trace takes a node some milliseconds, so only a few are asked at a time.
const NODES_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Trace {
    /// Files of saved traces, to read in place of a cluster
    files: Vec<PathBuf>,
    #[command(flatten)]
    target: Target,
    /// Show only this epoch [default: a summary of all, and the slowest]
    #[arg(long)]
    epoch: Option<u64>,
    /// How many of a cluster's latest epochs to read
    #[arg(long, value_name = "N", default_value_t = 10, conflicts_with_all = ["files", "epoch"])]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1000))]
    last: u64,
    /// Also write the cluster's traces to this file
    #[arg(long, value_name = "FILE", conflicts_with = "files")]
    save: Option<PathBuf>,
    /// Print every event as a line of JSON, with the clocks corrected
    #[arg(long)]
    events: bool,
}

#[derive(Deserialize)]
struct Status {
    announced_epoch: Option<u64>,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    id: u32,
    address: String,
}

impl Trace {
    pub(super) async fn run(self) -> Result<()> {
        let traces = self.read().await?;
        let mut epochs = BTreeSet::from_iter(traces.iter().map(|it| it.epoch));
        let found = format!("{epochs:?}");
        epochs.retain(|&it| self.epoch.is_none_or(|wanted| wanted == it));
        ensure!(!epochs.is_empty(), "there is no such trace; the epochs that have one are {found}");

        // A path is lost at the first node whose trace is missing.
        let nodes_of = |epoch: u64| traces.iter().filter(|it| it.epoch == epoch).count();
        let most = epochs.iter().map(|&it| nodes_of(it)).max().unwrap_or(0);
        let partial = Vec::from_iter(epochs.extract_if(.., |&it| nodes_of(it) < most));
        if !partial.is_empty() {
            eprintln!(
                "warning: leaving out epochs {partial:?}, of which some nodes' traces are missing"
            );
        }
        let mut out = BufWriter::new(io::stdout().lock());
        let (mut summary, mut slowest) = (Summary::default(), (0, String::new()));
        for merged in epochs.iter().map(|&epoch| Merged::new(epoch, &traces)) {
            if self.events {
                write_events(&mut out, &merged)?;
            } else {
                let report = Report::new(&merged);
                if !report.is_whole() {
                    eprintln!(
                        "warning: the traces show only the end of epoch {}'s path",
                        merged.epoch
                    );
                    if epochs.len() > 1 {
                        continue;
                    }
                }
                summary.add(&merged, &report);
                slowest = slowest.max((report.length(), report.to_string()));
            }
        }
        if !self.events {
            write!(out, "{}\n{summary}", slowest.1)?;
        }
        Ok(out.flush()?)
    }

    async fn read(&self) -> Result<Vec<trace::Trace>> {
        let mut traces = Vec::new();
        for path in &self.files {
            let more = fs::read(path).and_then(|file| trace::Trace::decode(&file));
            traces.extend(
                more.with_context(|| format!("cannot read {} as a trace", path.display()))?,
            );
        }
        if self.files.is_empty() {
            let files = self.fetch().await?;
            if let Some(path) = &self.save {
                fs::write(path, files.concat())
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            for file in files {
                traces.extend(trace::Trace::decode(&file)?);
            }
        }
        Ok(traces)
    }

    /// Each node is asked for its newest trace first, and for no more once it lacks one.
    async fn fetch(&self) -> Result<Vec<Vec<u8>>> {
        let client = |target: &Target| {
            target.client().map(|it| it.with_stall_timeout(FIRST_CONTACT_TIMEOUT))
        };
        let status: Status = client(&self.target)?.get_json("/v1/status").await?;
        let latest = status.announced_epoch.context("no epoch has been announced yet")?;
        let epochs =
            &self.epoch.map_or(latest.saturating_sub(self.last - 1)..=latest, |it| it..=it);
        let ask = async |Node { id, address }| {
            let client = client(&Target { to: vec![address], ..self.target.clone() })?;
            let mut files = Vec::new();
            for epoch in epochs.clone().rev() {
                match client.get(&format!("/v1/epochs/{epoch}/trace")).await {
                    Ok(file) => files.push(Vec::from(file)),
                    Err(error) => {
                        eprintln!("warning: node {id} gave no trace of epoch {epoch}: {error}");
                        break;
                    }
                }
            }
            anyhow::Ok(files)
        };
        let replies = stream::iter(status.nodes).map(ask).buffer_unordered(NODES_AT_ONCE);
        let replies: Result<Vec<_>> = replies.collect::<Vec<_>>().await.into_iter().collect();
        Ok(replies?.concat())
    }
}

fn write_events(out: &mut impl Write, merged: &Merged) -> io::Result<()> {
    merged.all().try_for_each(|(node, event)| {
        let mut line = json!({
            "trace": merged.epoch, "node": node, "root": merged.roots.get(&node),
            "at": event.at, "kind": format!("{:?}", event.kind), "label": event.label,
        });
        let sent_at = merged.sending_of(node, event).map(|it| ("sent_at", it.at));
        let values = Event::FIELDS.into_iter().zip(event.values()).chain(sent_at);
        values.filter(|it| it.1 != 0).for_each(|(name, it)| line[name] = it.into());
        writeln!(out, "{line}")
    })
}
