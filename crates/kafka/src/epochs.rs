//! Follows the cluster's announcements from the last one in a topic. That record says where to resume, and
//! its chain which history of the cluster the connector has fed.

use anyhow::{Context, Result};
use tidewater_client::{Announcement, Announcements, Client, Error};

use crate::advice::START_AFRESH;
use crate::broker::Partition;

const RECORDS_AT_A_TIME: i64 = 4096;

pub struct Epochs<'a> {
    client: &'a Client,
    first: u64,
    announcements: Option<Announcements>,
}

impl<'a> Epochs<'a> {
    /// Those after the last announcement in `topic`, once the cluster has confirmed that one.
    pub async fn resume(client: &'a Client, topic: &Partition<'_>) -> Result<Self> {
        let from = |first| Self { client, first, announcements: None };
        let Some(record) = topic.last().await? else { return Ok(from(0)) };
        let last = parse(&record.value, topic)?;
        if client.cluster() != Some(&last.cluster) {
            return first_not_inherited(client, topic).await.map(from);
        }
        loop {
            match first_after(client, &last).await {
                Err(error @ Error::Unavailable { .. }) => eprintln!("still trying: {error}"),
                first => return first.map(from).map_err(explain),
            }
        }
    }

    /// The first epoch that has not been given.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// The announcement of that epoch, or else the oldest that the cluster still keeps.
    pub async fn next(&mut self) -> Result<Announcement> {
        loop {
            let kept = self.announcements.take();
            let mut announcements =
                kept.unwrap_or_else(|| self.client.announcements(Some(self.first)));
            let heard = match announcements.next().await {
                Err(error) if error.code() == Some("gone") => {
                    oldest_kept(self.client, self.first).await
                }
                heard => heard.map(|it| (it, announcements)),
            };
            match heard {
                Ok((announcement, rest)) => {
                    (self.first, self.announcements) = (announcement.epoch + 1, Some(rest));
                    return Ok(announcement);
                }
                Err(error @ Error::Unavailable { .. }) => eprintln!("still trying: {error}"),
                Err(error) => return Err(explain(error)),
            }
        }
    }
}

fn parse(record: &[u8], topic: &Partition<'_>) -> Result<Announcement> {
    serde_json::from_slice(record)
        .with_context(|| format!("{topic} was not written by this connector"))
}

/// A cluster that was salvaged or restored shares the topic's history only up to some epoch, and has closed
/// the later ones afresh. Returns the epoch after the last in `topic` that has the same chain in both.
async fn first_not_inherited(client: &Client, topic: &Partition<'_>) -> Result<u64> {
    let open = loop {
        match client.status().await {
            Err(error @ Error::Unavailable { .. }) => eprintln!("still trying: {error}"),
            status => break status?.open_epoch,
        }
    };
    let mut unread = topic.offsets().await?;
    while !unread.is_empty() {
        let first = unread.start.max(unread.end - RECORDS_AT_A_TIME);
        for record in topic.read(first..unread.end).await?.iter().flatten().rev() {
            let written = parse(&record.value, topic)?;
            if written.epoch >= open {
                continue;
            }
            loop {
                match client.announcements(Some(written.epoch)).next().await {
                    Ok(heard) if heard.chain == written.chain => return Ok(written.epoch + 1),
                    Ok(_) => break,
                    // Nobody can tell now where the two parted, so a gap is recorded from here.
                    Err(error) if error.code() == Some("gone") => return Ok(written.epoch),
                    Err(error @ Error::Unavailable { .. }) => eprintln!("still trying: {error}"),
                    Err(error) => return Err(explain(error)),
                }
            }
        }
        unread.end = first;
    }
    Ok(0)
}

async fn first_after(client: &Client, last: &Announcement) -> Result<u64, Error> {
    client.remember(&last.position())?;
    match client.check_history().await {
        // Whether the cluster still has every record is for the intake to prove.
        Err(error) if error.code() == Some("gone") => {
            eprintln!("warning: the last published announcement is too old to compare: {error}");
        }
        checked => checked?,
    }
    Ok(last.epoch + 1)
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

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::HistoryChanged { .. } => anyhow::Error::from(error).context(format!(
            "the cluster may lack records that this connector has sent it, so put its latest disks back, or {START_AFRESH}"
        )),
        other => other.into(),
    }
}
