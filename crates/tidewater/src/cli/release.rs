//! `release`: takes the vote away from data folders that are about to be copied.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

#[derive(clap::Args)]
pub struct Release {
    /// The folders that stopped nodes last ran on
    #[arg(value_name = "FOLDER", required = true)]
    folders: Vec<PathBuf>,
    /// Give a released folder's vote to the copy whose `vouch --request` printed this, and print its ticket
    #[arg(long, value_name = "REQUEST")]
    to: Option<String>,
}

impl Release {
    pub(super) fn run(self) -> Result<()> {
        ensure!(self.to.is_none() || self.folders.len() == 1, "--to is for one folder at a time");
        for folder in &self.folders {
            let shown = folder.display();
            let cannot = || format!("cannot release {shown}");
            if let Some(request) = &self.to {
                println!(
                    "{}",
                    tidewater_server::grant_vote(folder, request.trim()).with_context(cannot)?
                );
            } else {
                tidewater_server::release(folder).with_context(cannot)?;
                println!(
                    "{shown} is released. Copy it, and keep it until `vouch` has accepted the copy."
                );
            }
        }
        Ok(())
    }
}
