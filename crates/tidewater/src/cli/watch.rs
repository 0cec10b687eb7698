//! `watch`: announcements as they are made.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;

use crate::Target;
use crate::client::Announcement;

#[derive(clap::Args)]
pub struct Watch {
    #[command(flatten)]
    target: Target,
    /// The first epoch to print [default: the latest announced]
    #[arg(long, value_name = "EPOCH")]
    from: Option<u64>,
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
        // Following is patient, which would hide a mistyped address for minutes.
        client.clone().with_patience(Duration::from_secs(3)).get("/healthz").await?;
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

fn words(
    Announcement { epoch, digest, batches, changes, iterations, .. }: &Announcement,
) -> String {
    format!(
        "epoch {epoch} is final: digest {digest}, {changes} changes in {batches} batches, \
         {iterations} iterations"
    )
}
