//! Closing epochs for a load, but none that another producer is still filling.

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};

use crate::client::{Announcement, Bookmark, Client};
use crate::timing::{LOAD_POLL, WAIT_FOR_OTHERS_CLOSE};

const VOTE_WAITS: &str = "another producer's vote to close it waits for other votes or for batches";

pub struct Closer {
    pub client: Client,
    /// The time at which the epochs close.
    pub at: Option<String>,
}

impl Closer {
    /// Closes `epoch`, or says why it is left to others.
    pub async fn try_close(&self, epoch: u64) -> Result<Option<&'static str>> {
        if !Self::replays(&self.client).await?.is_empty() {
            return Ok(Some(
                "a `replay` is unfinished; finish it, or end it with `load --abandon-replay`",
            ));
        }
        let outcome = match self.client.close_unless_voted(epoch, self.at.as_deref()).await {
            Err(error) if error.code() == Some("conflict") => {
                let checked = self.client.check_close_at(self.at.as_deref()).await;
                checked.map(|()| Some(VOTE_WAITS))
            }
            closed => closed.map(|()| None),
        };
        outcome.with_context(|| format!("cannot close epoch {epoch}"))
    }

    /// Returns once `epoch` has closed, whoever closed it.
    pub async fn see_closed(&self, epoch: u64) -> Result<()> {
        let (since, mut said) = (Instant::now(), None);
        while self.client.status().await?.open_epoch <= epoch
            && let Some(why) = self.try_close(epoch).await?
        {
            ensure!(
                since.elapsed() < WAIT_FOR_OTHERS_CLOSE,
                "every row is saved, but epoch {epoch} stays open, since {why}"
            );
            if said.replace(why) != Some(why) {
                eprintln!("note: waiting for epoch {epoch} to close, since {why}");
            }
            sleep(LOAD_POLL).await;
        }
        Ok(())
    }

    /// A mark for each part of a `replay` that is running, or was interrupted.
    pub async fn replays(client: &Client) -> Result<Vec<Bookmark>> {
        let mut marks = client.bookmarks(Bookmark::REPLAYING).await?;
        marks.retain(|it| it.name.ends_with("@links"));
        Ok(marks)
    }
}

/// That of `epoch`, or the latest if that is no longer kept.
pub async fn announcement_from(client: &Client, epoch: u64) -> Result<Announcement> {
    Ok(match client.announcements(Some(epoch)).next().await {
        Err(error) if error.code() == Some("gone") => client.announcements(None).next().await,
        other => other,
    }?)
}
