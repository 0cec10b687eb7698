//! `tidewater evidence`: one ring as a JSON document.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use tidewater::Target;

use super::saving::save;

#[derive(clap::Args)]
pub struct Evidence {
    /// The ring, or any account in it.
    account: String,
    /// As of this announced epoch. By default, the latest.
    #[arg(long)]
    epoch: Option<u64>,
    /// Write it to this file, which appears only when it is complete. By default, to standard output.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
    /// Write it as one line.
    #[arg(long)]
    json: bool,
}

impl Evidence {
    pub async fn run(self) -> Result<()> {
        let rings = self.target.client()?.rings(self.epoch).with_text_ids();
        let evidence = rings.evidence(self.account).await?;
        let write = if self.json { serde_json::to_string } else { serde_json::to_string_pretty };
        let text = write(&evidence)? + "\n";
        match &self.out {
            Some(path) => save(path, &text),
            None => Ok(io::stdout().write_all(text.as_bytes())?),
        }
    }
}
