//! `backup`: has the nodes copy the latest announced epoch to a store, and waits until they have.

use anyhow::{Result, anyhow, bail};
use bytesize::ByteSize;
use serde::Deserialize;
use serde_json::json;
use tidewater_server::StoreUrl;

use crate::Target;
use crate::client::Client;
use crate::timing::BACKUP_POLL;

/// How often a backup is begun again because the node that began it has gone.
const MOST_ATTEMPTS: usize = 10;

#[derive(clap::Args)]
pub struct Backup {
    /// file:///FOLDER, which every node must share, or s3://BUCKET/PREFIX. The nodes do the copying,
    /// with the credentials in their own environment
    url: String,
    #[command(flatten)]
    target: Target,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Progress {
    id: u64,
    state: String,
    reason: Option<String>,
    epoch: Option<u64>,
    digest: Option<String>,
    bytes: u64,
    new_bytes: u64,
}

impl Backup {
    pub(super) async fn run(self) -> Result<()> {
        // Not by `clap`, which would repeat a URL that holds a secret.
        let url: StoreUrl = self.url.parse().map_err(|why: String| anyhow!(why))?;
        let Progress { epoch, digest, bytes, new_bytes, .. } =
            back_up(&self.target.client()?, &url).await?;
        let (epoch, digest) = (epoch.unwrap_or_default(), digest.unwrap_or_default());
        if self.json {
            let line = json!({ "url": url, "epoch": epoch, "digest": digest, "bytes": bytes, "new_bytes": new_bytes });
            println!("{line}");
        } else {
            let (bytes, new_bytes) = (ByteSize(bytes), ByteSize(new_bytes));
            println!("Backed up epoch {epoch}, with digest {digest}, to {url}.");
            println!("It has {bytes}, of which {new_bytes} had to be copied.");
        }
        Ok(())
    }
}

async fn back_up(client: &Client, url: &StoreUrl) -> Result<Progress> {
    for _ in 0..MOST_ATTEMPTS {
        let begun = client.post("/v1/backups", &json!({ "url": url })).await?;
        let mut backup: Progress = serde_json::from_slice(&begun)?;
        while backup.state == "running" {
            tokio::time::sleep(BACKUP_POLL).await;
            backup = client.get_json(&format!("/v1/backups/{}", backup.id)).await?;
        }
        match backup.state.as_str() {
            "finished" => return Ok(backup),
            "lapsed" => eprintln!("The node that began the backup has gone, so it begins again."),
            _ => bail!("the backup failed: {}", backup.reason.unwrap_or_default()),
        }
    }
    bail!("the backup was cut short {MOST_ATTEMPTS} times; run it again when the nodes are steady")
}
