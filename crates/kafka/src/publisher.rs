//! Announcements to a topic, in order.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;
use tidewater_client::Announcement;

use crate::broker::Partition;
use crate::epochs::{Epochs, Withdrawn};
use crate::offsets::Offsets;

#[derive(Serialize)]
struct Published {
    #[serde(flatten)]
    announcement: Announcement,
    offsets: Option<Vec<i64>>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    other_offsets: BTreeMap<String, Vec<i64>>,
    /// In the same record as the announcement after it, so that no crash can publish that alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    gap: Option<Gap>,
    #[serde(skip_serializing_if = "Option::is_none")]
    withdrawn: Option<Withdrawn>,
}

/// Epochs that the cluster had stopped keeping before they could be published.
#[derive(Serialize)]
struct Gap {
    first: u64,
    last: u64,
}

/// Publishes every announcement that the cluster keeps.
pub async fn run(
    mut epochs: Epochs,
    topic: &Partition<'_>,
    mut offsets: Offsets<'_>,
) -> Result<()> {
    loop {
        let (first, announcement) = (epochs.first(), epochs.next().await?);
        let epoch = announcement.epoch;
        let gap = (epoch > first).then(|| Gap { first, last: epoch - 1 });
        if let Some(Gap { first, last }) = gap {
            eprintln!(
                "warning: the cluster no longer keeps epochs {first} to {last}, so {topic} records a gap"
            );
        }
        let (mut topics, withdrawn) =
            (offsets.of(epoch).await?.into_iter().flatten(), epochs.withdrawn.take());
        let (offsets, other_offsets) = (topics.next().map(|it| it.1), topics.collect());
        let published = Published { announcement, offsets, other_offsets, gap, withdrawn };
        topic.append([(epoch.to_string(), serde_json::to_string(&published)?)]).await?;
    }
}
