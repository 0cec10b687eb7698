//! Announcements to a topic, in order. The topic's last record says where to resume, and its
//! chain which history of the cluster the connector has fed.

use anyhow::{Context, Result, ensure};
use tidewater::client::{Announcement, Client, Error};

use super::broker::Partition;

pub async fn run(client: &Client, topic: &Partition, first: u64) -> Result<()> {
    let mut next = Some(first);
    let mut announcements = client.announcements(next);
    loop {
        match announcements.next().await {
            Ok(announcement) => {
                topic
                    .append(announcement.epoch.to_string(), serde_json::to_vec(&announcement)?)
                    .await?;
                next = Some(announcement.epoch + 1);
                continue;
            }
            Err(error @ Error::Unavailable { .. }) => eprintln!("still trying: {error}"),
            Err(error) if error.code() == Some("gone") => {
                eprintln!("warning: skipping to the latest announcement: {error}");
                next = None;
            }
            Err(error) => return Err(explain(error)),
        }
        announcements = client.announcements(next);
    }
}

/// The first epoch that is not published, once the cluster has confirmed the last one that is.
pub async fn resume(client: &Client, topic: &Partition) -> Result<u64> {
    let Some(offset) = topic.offsets().await?.next_back() else { return Ok(0) };
    let last: Announcement = serde_json::from_slice(&topic.value_at(offset).await?)
        .with_context(|| format!("{} was not written by this connector", topic.name()))?;
    ensure!(
        client.cluster() == Some(&last.cluster),
        "this connector has announced for cluster {}; to feed another, give a new --name",
        last.cluster
    );
    client.remember(&last.position())?;
    match client.check_history().await {
        Ok(()) => {}
        Err(error) if error.code() == Some("gone") => {
            eprintln!("warning: cannot tell whether the cluster was restored from a copy: {error}");
        }
        Err(error) => return Err(explain(error)),
    }
    Ok(last.epoch + 1)
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::HistoryChanged { .. } => anyhow::Error::from(error).context(
            "the cluster may lack records that this connector has sent it; see docs/kafka.md",
        ),
        other => other.into(),
    }
}
