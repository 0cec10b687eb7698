//! `vouch`: gives a released data folder's vote to one copy of it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

#[derive(clap::Args)]
pub struct Vouch {
    /// Copies that were made after `release`. Name a released folder itself to call its move off
    #[arg(value_name = "FOLDER", required = true)]
    folders: Vec<PathBuf>,
    /// The original, if it is on this machine but no longer where it was released
    #[arg(long, value_name = "ORIGINAL", group = "step")]
    from: Option<PathBuf>,
    /// If the original is on another machine: only print what to give `release --to` there
    #[arg(long, group = "step")]
    request: bool,
    /// What `release --to` printed
    #[arg(long, group = "step")]
    ticket: Option<String>,
}

impl Vouch {
    pub(super) fn run(self) -> Result<()> {
        ensure!(
            self.folders.len() == 1 || (self.from.is_none() && self.ticket.is_none()),
            "--from and --ticket are for one folder at a time"
        );
        for folder in &self.folders {
            let shown = folder.display();
            let cannot = || format!("cannot vouch for {shown}");
            if self.request {
                println!("{}", tidewater_server::request_vote(folder).with_context(cannot)?);
                continue;
            }
            match &self.ticket {
                Some(ticket) => tidewater_server::accept_vote(folder, ticket.trim()),
                None => tidewater_server::vouch(folder, self.from.as_deref()),
            }
            .with_context(cannot)?;
            println!("{shown} now counts as its node's own folder.");
        }
        Ok(())
    }
}
