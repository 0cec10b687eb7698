//! Announcements to a topic, in order. The topic's last record says where to resume, and its
//! chain which history of the cluster the connector has fed.

use anyhow::{Context, Result};
use serde::Serialize;
use tidewater_client::{Announcement, Announcements, Client, Error};

use crate::advice::START_AFRESH;
use crate::broker::Partition;
use crate::offsets::Offsets;

#[derive(Serialize)]
struct Published {
    #[serde(flatten)]
    announcement: Announcement,
    offsets: Option<Vec<i64>>,
    /// In the same record as the announcement after it, so that no crash can publish that alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    gap: Option<Gap>,
}

/// Epochs that the cluster had stopped keeping before they could be published.
#[derive(Serialize)]
struct Gap {
    first: u64,
    last: u64,
}

/// Publishes every announcement from epoch `next` that the cluster keeps.
pub async fn run(
    client: &Client,
    topic: &Partition<'_>,
    mut offsets: Offsets<'_>,
    mut next: u64,
) -> Result<()> {
    let mut announcements = client.announcements(Some(next));
    loop {
        let heard = match announcements.next().await {
            Err(error) if error.code() == Some("gone") => oldest_kept(client, next).await,
            heard => heard.map(|it| (it, announcements)),
        };
        announcements = match heard {
            Ok((announcement, rest)) => {
                let epoch = announcement.epoch;
                let gap = (epoch > next).then(|| Gap { first: next, last: epoch - 1 });
                if let Some(Gap { first, last }) = gap {
                    eprintln!(
                        "warning: the cluster no longer keeps epochs {first} to {last}, so {topic} records a gap"
                    );
                }
                let published = Published { announcement, offsets: offsets.of(epoch).await?, gap };
                topic.append([(epoch.to_string(), serde_json::to_string(&published)?)]).await?;
                next = epoch + 1;
                rest
            }
            Err(error @ Error::Unavailable { .. }) => {
                eprintln!("still trying: {error}");
                client.announcements(Some(next))
            }
            Err(error) => return Err(explain(error)),
        };
    }
}

/// The oldest announcement from epoch `from` that the cluster keeps, and those after it. The search keeps
/// its subscription open, since that epoch is the next to be dropped.
async fn oldest_kept(
    client: &Client,
    mut from: u64,
) -> Result<(Announcement, Announcements), Error> {
    let subscribe = async |from| {
        let mut announcements = client.announcements(from);
        announcements.next().await.map(|first| (first, announcements))
    };
    let mut oldest = subscribe(None).await?;
    while from < oldest.0.epoch {
        let middle = from.midpoint(oldest.0.epoch);
        match subscribe(Some(middle)).await {
            Err(error) if error.code() == Some("gone") => from = middle + 1,
            older => oldest = older?,
        }
    }
    Ok(oldest)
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
