//! `tidewater evidence`: one ring as a JSON document.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewater::Target;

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
            Some(path) => {
                save(path, &text).with_context(|| format!("cannot write {}", path.display()))
            }
            None => Ok(io::stdout().write_all(text.as_bytes())?),
        }
    }
}

fn save(path: &Path, text: &str) -> Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(path.parent().context("it is not a file")?)?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    Ok(draft.persist(path).map(drop)?)
}
