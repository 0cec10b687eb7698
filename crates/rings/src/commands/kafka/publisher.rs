//! Announcements to a topic, in order. The topic's last record says where to resume.

use anyhow::{Context, Result, ensure};
use tidewater::client::{Announcement, Client, Error};

use super::broker::Partition;

pub async fn run(client: &Client, topic: &Partition) -> Result<()> {
    let mut next = Some(first_unpublished(client, topic).await?);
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
            Err(error) => return Err(error.into()),
        }
        announcements = client.announcements(next);
    }
}

async fn first_unpublished(client: &Client, topic: &Partition) -> Result<u64> {
    let Some(offset) = topic.offsets().await?.next_back() else { return Ok(0) };
    let last: Announcement = serde_json::from_slice(&topic.value_at(offset).await?)
        .with_context(|| format!("{} was not written by this connector", topic.name()))?;
    ensure!(
        client.cluster() == Some(&last.cluster),
        "this connector has announced for cluster {}; to feed another, give a new --name",
        last.cluster
    );
    Ok(last.epoch + 1)
}
