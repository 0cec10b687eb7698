//! `vouch`: takes an operator's word that copied data folders are not old ones.

use std::path::PathBuf;

use anyhow::{Context, Result};

#[derive(clap::Args)]
pub struct Vouch {
    /// Each was copied while its node was stopped, and that node has run on no other folder since.
    /// Vouching for a backup can lose whatever was acknowledged after it was taken
    #[arg(value_name = "FOLDER", required = true)]
    folders: Vec<PathBuf>,
}

impl Vouch {
    pub(super) fn run(self) -> Result<()> {
        for folder in &self.folders {
            let shown = folder.display();
            tidewater_server::vouch(folder).with_context(|| format!("cannot vouch for {shown}"))?;
            println!("{shown} now counts as its node's own folder.");
        }
        Ok(())
    }
}
