//! `backup`: has the nodes copy the latest announced epoch to a store, and waits until they have.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use serde::Deserialize;
use serde_json::json;
use tidewater_server::StoreUrl;

use crate::Target;
use crate::client::Client;
use crate::target::{Node, nodes_of};
use crate::timing::BACKUP_POLL;

/// How often a backup is begun again because the node that began it has gone.
const MOST_ATTEMPTS: usize = 10;
/// How many nodes must fail to use the store before it is the store that is blamed.
const MOST_NODES: usize = 3;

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
            back_up_through_any(&self.target, &url).await?;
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

/// The node that is asked writes the manifest, so another is asked if that one cannot use the store.
async fn back_up_through_any(target: &Target, url: &StoreUrl) -> Result<Progress> {
    let first = target.client()?;
    let (mut client, mut failed) = (first.clone(), BTreeSet::new());
    loop {
        let backup = back_up(&client, url).await?;
        if backup.state == "finished" {
            return Ok(backup);
        }
        let reason = backup.reason.unwrap_or_default();
        let failure = format!("the backup failed: {reason}");
        let is_news = node_named_in(&reason).is_some_and(|node| failed.insert(node));
        ensure!(is_news && failed.len() < MOST_NODES, failure);
        let nodes = nodes_of(&first).await.context(failure.clone())?;
        let untried = nodes.into_iter().filter(|it| it.state == "up" && !failed.contains(&it.id));
        // Neighbours are the likeliest to share a fault.
        let next = untried.max_by_key(|node| failed.iter().map(|it| it.abs_diff(node.id)).min());
        let Node { id, address, .. } = next.context(failure)?;
        eprintln!("Asking node {id} instead, after a failure of {reason}");
        let to = [vec![address], target.addresses()].concat();
        client = Target { to, ..target.clone() }.client()?.informed_by(&first);
    }
}

/// A reason that is one node's own opens with its number.
fn node_named_in(reason: &str) -> Option<u32> {
    reason.strip_prefix("node ")?.split_once(':')?.0.parse().ok()
}

/// Returns a backup that has finished or failed.
async fn back_up(client: &Client, url: &StoreUrl) -> Result<Progress> {
    for _ in 0..MOST_ATTEMPTS {
        let begun = client.post("/v1/backups", &json!({ "url": url })).await?;
        let mut backup: Progress = serde_json::from_slice(&begun)?;
        while backup.state == "running" {
            tokio::time::sleep(BACKUP_POLL).await;
            backup = client.get_json(&format!("/v1/backups/{}", backup.id)).await?;
        }
        if backup.state != "lapsed" {
            return Ok(backup);
        }
        eprintln!("The node that began the backup has gone, so it begins again.");
    }
    bail!("the backup was cut short {MOST_ATTEMPTS} times; run it again when the nodes are steady")
}
