//! Keeping a copy of an output: a snapshot, and then each epoch's changes, with no gap.

use std::fs::File;
use std::io::Seek;

use bytes::Bytes;

use crate::announcements::{Announcement, Announcements};
use crate::call::Call;
use crate::error::Error;
use crate::export::{Exported, Format, export, path_of};
use crate::failover::fetch;
use crate::history::{History, Position};
use crate::nodes::Nodes;

/// What brings a copy of an output up to one epoch.
#[derive(Debug)]
pub enum Update {
    /// Replace the copy with this. It is CSV in a temporary file, which goes when it is dropped.
    Snapshot(Exported<File>),
    /// Apply this feed, which is that of the epoch after the last update's.
    Changes(Announcement, Bytes),
}

/// The updates of one output: see [`Client::follow`](crate::Client::follow).
pub struct Follower {
    pub(crate) nodes: Nodes,
    pub(crate) history: History,
    pub(crate) output: String,
    /// The epoch that the caller's copy is of.
    pub(crate) position: Option<Position>,
    /// Those that follow it.
    pub(crate) announcements: Option<Announcements>,
}

impl Follower {
    /// Waits for the next update. It is a snapshot if there has been none, or if the changes that would
    /// come next are no longer kept. Safe to cancel, and to call again after an error.
    pub async fn next(&mut self) -> Result<Update, Error> {
        if let Some(last) = self.position.clone() {
            match self.changes_after(&last).await {
                Err(error) if error.code() == Some("gone") => {}
                result => return result,
            }
        }
        let wanted = (self.output.as_str(), None, Format::Csv);
        let mut snapshot = export(&self.nodes, wanted, tempfile::tempfile).await?;
        snapshot.output.rewind()?;
        self.position = Some(snapshot.position.clone());
        Ok(Update::Snapshot(snapshot))
    }

    async fn changes_after(&mut self, last: &Position) -> Result<Update, Error> {
        if self.announcements.is_none() {
            self.history.advance(last)?;
        }
        let follow = || Announcements::follow(&self.nodes, &self.history, Some(last.epoch + 1));
        let mut announcements = self.announcements.take().unwrap_or_else(follow);
        let announcement = announcements.next().await?;
        let path = format!("{}/changes/{}", path_of(&self.nodes, &self.output), announcement.epoch);
        let feed = fetch(&self.nodes, Call::read(&path)).await?;
        (self.position, self.announcements) = (Some(announcement.position()), Some(announcements));
        Ok(Update::Changes(announcement, feed))
    }
}
