//! Announcements to a topic, in order. The topic's last record says where to resume, and its
//! chain which history of the cluster the connector has fed.

use anyhow::{Context, Result};
use tidewater_client::{Announcement, Client, Error};

use crate::advice::START_AFRESH;
use crate::broker::Partition;

pub async fn run(client: &Client, topic: &Partition<'_>, first: u64) -> Result<()> {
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
pub async fn resume(client: &Client, topic: &Partition<'_>) -> Result<u64> {
    let Some(offset) = topic.offsets().await?.next_back() else { return Ok(0) };
    let record =
        topic.record_at(offset).await?.with_context(|| format!("{topic} has lost its end"))?;
    let last: Announcement = serde_json::from_slice(&record.value)
        .with_context(|| format!("{topic} was not written by this connector"))?;
    if client.cluster() != Some(&last.cluster) {
        // The intake goes on only if this one was salvaged from that, and so has its epochs.
        return Ok(client.status().await?.open_epoch.min(last.epoch + 1));
    }
    client.remember(&last.position())?;
    match client.check_history().await {
        Ok(()) => {}
        // Whether the cluster still has every record is for the intake to prove.
        Err(error) if error.code() == Some("gone") => {
            eprintln!("warning: the last published announcement is too old to compare: {error}");
        }
        Err(error) => return Err(explain(error)),
    }
    Ok(last.epoch + 1)
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::HistoryChanged { .. } => anyhow::Error::from(error).context(format!(
            "the cluster may lack records that this connector has sent it, so put its latest disks back, or {START_AFRESH}"
        )),
        other => other.into(),
    }
}
