//! The `[archive]` table of `cluster.toml`.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::keep::Keep;
use super::store_url::StoreUrl;
use crate::timings::{USUAL_ARCHIVE_KEEP, USUAL_BACKUP_EVERY};

/// Where the cluster copies its input and announcements, and for how long they are kept there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveSettings {
    /// The store.
    pub url: StoreUrl,
    /// How far back a restore can go.
    #[serde(default = "usual_keep")]
    pub keep: Keep,
    /// How often a backup is made. A restore replays the input since the last one.
    #[serde(default = "usual_backup_every")]
    pub backup_every: Keep,
}

impl ArchiveSettings {
    /// With the usual times in place of those that are not given.
    pub fn new(url: StoreUrl, keep: Option<Keep>, backup_every: Option<Keep>) -> ArchiveSettings {
        let backup_every = backup_every.unwrap_or_else(usual_backup_every);
        ArchiveSettings { url, keep: keep.unwrap_or_else(usual_keep), backup_every }
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!(self.backup_every.0.as_secs() > 0, "`backup_every` must be at least 1s");
        Ok(())
    }
}

fn usual_keep() -> Keep {
    Keep(USUAL_ARCHIVE_KEEP)
}

fn usual_backup_every() -> Keep {
    Keep(USUAL_BACKUP_EVERY)
}
