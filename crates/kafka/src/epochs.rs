//! Follows the cluster's announcements from the last one in a topic. That record says where to resume, and
//! its chain which history of the cluster the connector has fed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_client::{Announcement, Client, Error, KeptAnnouncements, Status, insist};
use tokio::time::sleep;

use crate::advice::START_AFRESH;
use crate::broker::Partition;
use crate::timings::{LONGEST_WATCH, SHORTEST_WATCH};

const RECORDS_AT_A_TIME: i64 = 4096;

/// An announcement as a topic holds it.
#[derive(Serialize, Deserialize)]
pub struct Noted {
    #[serde(flatten)]
    pub announcement: Announcement,
    /// Where the next page of its alerts begins, if only some are written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_page: Option<String>,
}

/// Epochs that were published for an earlier cluster, and are not in this one's history.
#[derive(Clone, Copy, Serialize)]
pub struct Withdrawn {
    /// The first of them.
    pub from: u64,
    /// Whether the epochs before it are too old to compare.
    pub perhaps_earlier: bool,
}

pub struct Epochs {
    /// That of the epoch at which these began, if it is written in part.
    pub next_page: Option<String>,
    /// What readers must be told with the first of these.
    pub withdrawn: Option<Withdrawn>,
    announcements: KeptAnnouncements,
}

impl Epochs {
    pub fn from(client: &Client, first: u64) -> Self {
        Self { next_page: None, withdrawn: None, announcements: client.kept_from(first) }
    }

    fn after(client: &Client, Noted { announcement, next_page }: Noted) -> Self {
        let first = announcement.epoch + u64::from(next_page.is_none());
        Self { next_page, ..Self::from(client, first) }
    }

    /// Those after the last announcement in `topic`, once the cluster has confirmed that one.
    pub async fn resume(client: &Client, topic: &Partition<'_>) -> Result<Self> {
        let Some(record) = topic.last().await? else { return Ok(Self::from(client, 0)) };
        let last = parse(&record.value, topic)?;
        if client.cluster() != Some(&last.announcement.cluster) {
            return not_inherited(client, topic).await;
        }
        insist(async || confirm(client, &last.announcement).await).await.map_err(explain)?;
        Ok(Self::after(client, last))
    }

    /// The first epoch that has not been given.
    pub fn first(&self) -> u64 {
        self.announcements.wanted()
    }

    /// The announcement of that epoch, or else the oldest that the cluster still keeps.
    pub async fn next(&mut self) -> Result<Announcement> {
        insist(async || self.announcements.next().await).await.map_err(explain)
    }
}

/// Fails if a copy of the connector is still publishing another cluster's announcements to `topic`.
pub async fn rule_out_live_cluster(
    ours: &str,
    status: &Status,
    topic: &Partition<'_>,
) -> Result<()> {
    let two_epochs = Duration::from_millis(status.epoch_every_ms.unwrap_or(0)) * 2;
    let before = topic.end().await?;
    sleep((SHORTEST_WATCH + two_epochs).min(LONGEST_WATCH)).await;
    for record in topic.read(before..topic.end().await?).await?.iter().flatten() {
        let cluster = parse(&record.value, topic)?.announcement.cluster;
        ensure!(
            cluster == ours,
            "a connector of this name is still feeding cluster {cluster}, and one --name cannot serve two clusters; stop that one first, if this cluster is to replace it"
        );
    }
    Ok(())
}

fn parse(record: &[u8], topic: &Partition<'_>) -> Result<Noted> {
    serde_json::from_slice(record)
        .with_context(|| format!("{topic} was not written by this connector"))
}

/// A cluster that was salvaged or restored shares the topic's history only up to some epoch, and has closed
/// the later ones afresh. Returns those after the last in `topic` that is in both histories, and that
/// no cluster in between has withdrawn.
async fn not_inherited(client: &Client, topic: &Partition<'_>) -> Result<Epochs> {
    let open = insist(async || client.status().await).await?.open_epoch;
    let mut unread = topic.offsets().await?;
    let mut first_lost = None;
    while !unread.is_empty() {
        let first = unread.start.max(unread.end - RECORDS_AT_A_TIME);
        for record in topic.read(first..unread.end).await?.iter().flatten().rev() {
            let written = parse(&record.value, topic)?;
            let position = written.announcement.position();
            if position.epoch >= first_lost.map_or(open, |it| open.min(it)) {
                first_lost = Some(position.epoch.min(first_lost.unwrap_or(u64::MAX)));
                continue;
            }
            let is_inherited = async || {
                let heard = client.announcements(Some(position.epoch)).next().await?;
                // A chain differs with the rights of the token that heard it.
                Ok(heard.chain == position.chain || client.has_in_history(&position).await?)
            };
            let from = position.epoch + 1;
            match insist(is_inherited).await {
                Ok(true) => {
                    let withdrawn = first_lost.map(|_| Withdrawn { from, perhaps_earlier: false });
                    return Ok(Epochs { withdrawn, ..Epochs::after(client, written) });
                }
                Ok(false) => first_lost = Some(position.epoch),
                // Nobody can tell now where the two parted, so a gap is recorded from here.
                Err(error) if error.code() == Some("gone") => {
                    let withdrawn = Some(Withdrawn { from, perhaps_earlier: true });
                    return Ok(Epochs { withdrawn, ..Epochs::from(client, position.epoch) });
                }
                Err(error) => return Err(explain(error)),
            }
        }
        unread.end = first;
    }
    let withdrawn = first_lost.map(|from| Withdrawn { from, perhaps_earlier: unread.start > 0 });
    Ok(Epochs { withdrawn, ..Epochs::from(client, 0) })
}

async fn confirm(client: &Client, last: &Announcement) -> Result<(), Error> {
    client.remember(&last.position())?;
    match client.check_history().await {
        // Whether the cluster still has every record is for the intake to prove.
        Err(error) if error.code() == Some("gone") => {
            eprintln!("warning: the last published announcement is too old to compare: {error}");
            Ok(())
        }
        checked => checked,
    }
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::HistoryChanged { .. } => anyhow::Error::from(error).context(format!(
            "the cluster may lack records that this connector has sent it, so put its latest disks back, or {START_AFRESH}"
        )),
        other => other.into(),
    }
}
