//! `trace`: where an epoch's time went.

use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_trace::Event;

#[derive(clap::Args)]
pub struct Trace {
    /// Traces that were saved from the nodes' /v1/epochs/EPOCH/trace
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Only this epoch
    #[arg(long)]
    epoch: Option<u64>,
}

impl Trace {
    pub(super) fn run(self) -> Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        for path in &self.files {
            let traces = fs::read(path).and_then(|file| tidewater_trace::Trace::decode(&file));
            let traces = traces.with_context(|| format!("cannot read {}", path.display()))?;
            for trace in traces.iter().filter(|it| self.epoch.is_none_or(|e| e == it.epoch)) {
                for event in trace.events() {
                    let mut line = json!({
                        "trace": trace.epoch, "node": trace.node, "root": trace.members.first(),
                        "at": event.at, "kind": format!("{:?}", event.kind), "label": event.label,
                    });
                    let values = Event::FIELDS.into_iter().zip(event.values());
                    values.filter(|it| it.1 != 0).for_each(|(name, it)| line[name] = it.into());
                    writeln!(out, "{line}")?;
                }
            }
        }
        Ok(out.flush()?)
    }
}
