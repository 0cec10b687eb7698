//! `watch`: announcements as they are made.

use std::io::{self, Write};

use anyhow::{Context, Result};

use crate::Target;
use crate::client::{Announcement, Position};
use crate::timing::FIRST_CONTACT_TIMEOUT;

#[derive(clap::Args)]
pub struct Watch {
    #[command(flatten)]
    target: Target,
    /// The first epoch to print [default: the latest announced]
    #[arg(long, value_name = "EPOCH")]
    from: Option<u64>,
    /// The chain of the epoch before --from: fail if the cluster's is another
    #[arg(long, value_name = "CHAIN", requires = "from")]
    after: Option<String>,
    /// Stop after this many announcements
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Print each announcement as a line of JSON
    #[arg(long)]
    json: bool,
}

impl Watch {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.target.client()?;
        // Following retries for a long time, which would hide a mistyped address for minutes.
        client.clone().with_stall_timeout(FIRST_CONTACT_TIMEOUT).get("/healthz").await?;
        if let Some(chain) = self.after {
            let epoch = self.from.and_then(|from| from.checked_sub(1));
            let epoch = epoch.context("epoch 0 comes after no chain; leave out --after")?;
            client.remember(&Position { epoch, chain })?;
        }
        let mut announcements = client.announcements(self.from);
        for _ in 0..self.count.unwrap_or(u64::MAX) {
            let announcement = announcements.next().await?;
            let line = if self.json {
                serde_json::to_string(&announcement)?
            } else {
                words(&announcement)
            };
            writeln!(io::stdout(), "{line}")?;
        }
        Ok(())
    }
}

fn words(announcement: &Announcement) -> String {
    let Announcement { epoch, digest, chain, batches, changes, iterations, loading, .. } =
        announcement;
    let closed =
        announcement.closed_at.as_ref().map_or(String::new(), |at| format!(", closed at {at}"));
    let loading = if *loading { "; a load is unfinished" } else { "" };
    format!(
        "epoch {epoch} is final: digest {digest}, {changes} changes in {batches} batches, \
         {iterations} iterations{closed}, chain {chain}{loading}"
    )
}
