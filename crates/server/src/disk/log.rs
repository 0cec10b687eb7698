//! The ledger's log: a small map, written atomically and synced, that outlasts a full disk.
//!
//! Writes are appended to [one file](super::log_file). The ledger deletes most of the map at each of
//! its snapshots, and that write replaces the file.
//!
//! The map is also kept in memory, and a new file is always made from that. So damage to the file
//! costs nothing if it is [found](super::log_scrub) while the node runs.

use std::fs;
use std::io;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use tidewater_ledger::{DiskError, LogKey};

use super::files::{LOG_DRAFT, LOG_FILE, RESERVE_BYTES, is_full, sync_dir};
use super::folder::Folder;
use super::log_file::{Changes, Contents, LogFile, Records, apply, is_corruption};
use super::witness::Witness;
use crate::durable::private;

/// No write is tried that would leave less room than this, and no smaller file is worth replacing.
const MARGIN_BYTES: u64 = 1 << 20;

pub(super) struct Log {
    file: LogFile,
    /// What it should hold. A write that failed is included, since the disk may hold that too.
    contents: Contents,
    /// Last, so that the folder stays locked until the file has closed.
    folder: Arc<Folder>,
}

impl Log {
    /// Opens the log and reads all of it. One that is corrupt is quarantined, and an empty one made.
    pub(super) fn open(folder: Arc<Folder>) -> Result<(Log, Contents)> {
        let path = folder.log().join(LOG_FILE);
        let create = || {
            private::create_dir(&folder.log())?;
            sync_dir(&folder.path)?;
            let witness = Witness::create(&folder.log())?;
            Ok((LogFile::create(&path, witness, &Contents::new())?, Contents::new()))
        };
        // A crash may have left a replacement half written.
        fs::remove_file(path.with_file_name(LOG_DRAFT)).ok();
        // Even to rename the witness can take room.
        let opened = match LogFile::open(&path) {
            Err(error) if is_full(&error) => folder.ballast.spend_on(|| LogFile::open(&path)),
            other => other,
        };
        let opened = match opened {
            // The folder has already seen to a log that is missing.
            Err(error) if error.kind() == io::ErrorKind::NotFound => create(),
            Err(error) if is_corruption(&error) => folder
                .quarantine(&format!("the log cannot be read: {error}"))
                .and_then(|()| create()),
            other => other,
        };
        let (file, contents) = opened.with_context(|| format!("cannot open {}", path.display()))?;
        folder.ballast.cover(file.len());
        let log = Log { file, contents: contents.clone(), folder };
        log.make_room(0);
        Ok((log, contents))
    }

    /// Applies all of `changes` or none, and returns once they are durable.
    pub(super) fn write(&mut self, changes: Vec<(LogKey, Option<Bytes>)>) -> Result<(), DiskError> {
        if !self.folder.is_claimed() {
            return Err(DiskError::Failed("its folder has been deleted or damaged".into()));
        }
        let changes: Changes = changes.into_iter().map(|(key, value)| (key.0, value)).collect();
        let bytes =
            match self.file.is_damaged {
                true => self.bytes_held(),
                false => 0,
            } + changes.iter().flat_map(|(_, value)| value).map(|it| it.len() as u64).sum::<u64>();
        // Everything is written twice.
        if !self.make_room(2 * bytes) {
            return Err(DiskError::Full);
        }
        apply(&mut self.contents, changes.clone());
        let written = self.with_ballast_if_needed(|log| log.write_to_file(changes.clone()));
        self.folder.ballast.cover(self.file.len());
        written.map_err(|error| {
            if !is_full(&error) {
                return DiskError::Failed(error.to_string());
            }
            tracing::warn!(%error, "the log ran out of space; waiting for room");
            DiskError::Full
        })
    }

    /// Room that counts as free may be in the ballast, or beyond a quota, or just have been taken.
    fn with_ballast_if_needed(
        &mut self,
        write: impl Fn(&mut Log) -> io::Result<()>,
    ) -> io::Result<()> {
        let folder = self.folder.clone();
        match folder.despite_probes(|| write(self)) {
            Err(error) if is_full(&error) => folder.ballast.spend_on(|| write(self)),
            other => other,
        }
    }

    fn write_to_file(&mut self, changes: Changes) -> io::Result<()> {
        let format = changes.iter().find(|(key, _)| *key == LogKey::FORMAT.0);
        let format = format.and_then(|(_, value)| value.as_ref()?.first_chunk().copied());
        // A folder must never name a format that the build which wrote it cannot open.
        if let Some(format) =
            format.map(u32::from_le_bytes).filter(|&it| it <= tidewater_ledger::latest_format())
        {
            self.folder.raise_format(format)?;
        }
        let deletes = changes.iter().any(|(_, value)| value.is_none());
        if self.file.is_damaged || (deletes && self.is_worth_rewriting()) {
            self.file.check_is_intact().and_then(|()| self.file.rewrite(&self.contents))
        } else {
            self.file.append(changes)
        }
    }

    pub(super) fn records(&self) -> Records {
        self.file.records()
    }

    /// Whether the file is known to be damaged, and is yet to be replaced.
    pub(super) fn is_damaged(&self) -> bool {
        self.file.is_damaged
    }

    /// Reads the file back, and replaces it if it is damaged. If something else is seen to have
    /// changed it, the node is to stop at its next write, and so that waits until it `is_stopping`.
    pub(super) fn mend(&mut self, is_stopping: bool) {
        let is_altered = self.file.check_is_intact().is_err();
        self.file.is_damaged =
            self.file.is_damaged || is_altered || self.records().are_damaged(|| {});
        if self.file.is_damaged
            && (is_stopping || !is_altered)
            && self.folder.is_claimed()
            && self.make_room(2 * self.bytes_held())
        {
            match self.with_ballast_if_needed(|log| log.file.rewrite(&log.contents)) {
                Ok(()) => tracing::warn!("the log's file was damaged, and has been written afresh"),
                Err(error) => tracing::error!(%error, "cannot replace the log's damaged file"),
            }
        }
    }

    fn bytes_held(&self) -> u64 {
        self.contents.values().map(|value| value.len() as u64).sum()
    }

    /// Whether a new file would be much smaller, and there is room for it beside the old one.
    fn is_worth_rewriting(&self) -> bool {
        let needed = 2 * self.bytes_held() + MARGIN_BYTES;
        needed < self.file.len() && needed + MARGIN_BYTES < self.folder.free_bytes()
    }

    /// Whether `bytes` will fit, after dropping or restoring the ballast as the free space allows.
    fn make_room(&self, bytes: u64) -> bool {
        let (free, needed) = (self.folder.free_bytes(), bytes + MARGIN_BYTES);
        if free < needed {
            return self.folder.ballast.spend_on(|| self.folder.free_bytes() >= needed);
        }
        if free > RESERVE_BYTES {
            self.folder.ballast.restore();
        }
        true
    }
}
