//! How far the alerts have been delivered, and the file that keeps that.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tidewater::client::{Announcement, Position};

use super::super::saving::save;

#[derive(Serialize, Deserialize)]
pub struct Progress {
    pub cluster: String,
    /// The first epoch that is not done with.
    pub epoch: u64,
    /// Where its next page begins, if some have been delivered.
    pub next_page: Option<String>,
    /// Whether any message of this epoch may have been taken.
    #[serde(default)]
    pub is_begun: bool,
    /// That of this epoch if it is begun or has a `next_page`, and else that of the one before, if it was heard.
    pub chain: Option<String>,
    /// Whether the epoch before closed during a load, so that this one may have the load's last rows.
    pub was_loading: bool,
    pub gap: Option<Gap>,
}

/// The epochs just before the present one whose alerts were not all sent. The receiver has yet to be told.
#[derive(Serialize, Deserialize)]
pub struct Gap {
    pub first: u64,
    /// Whether the cluster had forgotten any of them. The others were those of a load.
    pub expired: bool,
}

pub struct ProgressFile {
    path: PathBuf,
    /// Two senders would each keep the order, but not between them.
    _lock: File,
}

impl Progress {
    pub fn new(cluster: String, epoch: u64) -> Self {
        Self {
            cluster,
            epoch,
            next_page: None,
            is_begun: false,
            chain: None,
            was_loading: false,
            gap: None,
        }
    }

    /// The last announcement that was acted on.
    pub fn position(&self) -> Option<Position> {
        let is_begun = self.is_begun || self.next_page.is_some();
        let epoch = self.epoch.checked_sub((!is_begun).into())?;
        Some(Position { epoch, chain: self.chain.clone()? })
    }

    /// Gives up what is left of the present epoch.
    pub fn leave_out(&mut self, has_expired: bool) {
        self.gap.get_or_insert(Gap { first: self.epoch, expired: false }).expired |= has_expired;
    }

    /// The epochs before this one have expired.
    pub fn pass_over_to(&mut self, epoch: u64) {
        self.leave_out(true);
        (self.epoch, self.next_page, self.chain, self.was_loading) = (epoch, None, None, false);
        self.is_begun = false;
    }

    pub fn begin(&mut self, announcement: &Announcement) {
        (self.is_begun, self.chain) = (true, Some(announcement.chain.clone()));
    }

    pub fn finish(&mut self, announcement: &Announcement) {
        let Announcement { epoch, chain, .. } = announcement;
        (self.epoch, self.next_page, self.is_begun) = (epoch + 1, None, false);
        (self.chain, self.was_loading) = (Some(chain.clone()), is_of_load(announcement));
    }
}

/// A token that may not send to every input could say that it is loading only to silence the others' alerts.
pub fn is_of_load(announcement: &Announcement) -> bool {
    announcement.loading && !announcement.narrow_load
}

impl ProgressFile {
    /// Also gives what it holds, if it exists.
    pub fn open(path: &Path) -> Result<(Self, Option<Progress>)> {
        let (name, lock) = (path.display(), path.with_added_extension("lock"));
        let lock =
            File::create(&lock).with_context(|| format!("cannot write {}", lock.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `alerts --post` is using {name}"),
            locked => locked.with_context(|| format!("cannot lock {name}"))?,
        }
        let progress = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            read => {
                let json = read.with_context(|| format!("cannot read {name}"))?;
                let why =
                    || format!("{name} was not written by `alerts --post`; name another file");
                Some(serde_json::from_slice(&json).with_context(why)?)
            }
        };
        Ok((Self { path: path.into(), _lock: lock }, progress))
    }

    pub fn save(&self, progress: &Progress) -> Result<()> {
        save(&self.path, &(serde_json::to_string(progress)? + "\n"))
    }
}
