//! Announcements for a reader that may fall behind by more than the cluster keeps.

use crate::announcements::{Announcement, Announcements};
use crate::error::Error;
use crate::history::History;
use crate::nodes::Nodes;

/// Every announcement that the cluster still keeps: see [`Client::kept_from`](crate::Client::kept_from).
pub struct KeptAnnouncements {
    nodes: Nodes,
    history: History,
    wanted: u64,
    announcements: Option<Announcements>,
}

impl KeptAnnouncements {
    pub(crate) fn new(nodes: Nodes, history: History, from: u64) -> Self {
        Self { nodes, history, wanted: from, announcements: None }
    }

    /// The first epoch that has been neither given nor passed over.
    pub fn wanted(&self) -> u64 {
        self.wanted
    }

    /// The announcement of that epoch, or else the oldest that is kept. It may be called again after an error.
    pub async fn next(&mut self) -> Result<Announcement, Error> {
        let open = self.announcements.take();
        let mut rest = open.unwrap_or_else(|| self.follow(Some(self.wanted)));
        let (announcement, rest) = match rest.next().await {
            Err(error) if error.code() == Some("gone") => self.oldest().await?,
            heard => (heard?, rest),
        };
        (self.wanted, self.announcements) = (announcement.epoch + 1, Some(rest));
        Ok(announcement)
    }

    /// The oldest that is wanted and kept, and those after it. The search keeps its subscription open, since that
    /// epoch is the next to be dropped.
    async fn oldest(&self) -> Result<(Announcement, Announcements), Error> {
        let subscribe = async |from| {
            let mut announcements = self.follow(from);
            announcements.next().await.map(|first| (first, announcements))
        };
        let (mut from, mut oldest) = (self.wanted, subscribe(None).await?);
        while from < oldest.0.epoch {
            let middle = from.midpoint(oldest.0.epoch);
            match subscribe(Some(middle)).await {
                Err(error) if error.code() == Some("gone") => from = middle + 1,
                older => oldest = older?,
            }
        }
        Ok(oldest)
    }

    fn follow(&self, from: Option<u64>) -> Announcements {
        Announcements::follow(&self.nodes, &self.history, from)
    }
}
