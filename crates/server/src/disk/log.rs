//! The ledger's log: a small map, written atomically and synced, that outlasts a full disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use tidewater_ledger::{DiskError, LogKey};

use super::census::Census;
use super::files::sync_dir;
use super::folder::Folder;
use super::log_store::LogStore;

/// Space held back for the day when something else fills the disk. With it the node goes on
/// voting, and so learns which fragments it may delete.
const BALLAST_BYTES: u64 = 8 << 20;
/// A write that fails half way costs a reopening, so none is tried with less room than this.
const MARGIN_BYTES: u64 = 1 << 20;

pub(super) struct Log {
    /// `None` from a write that ran out of space until there is room again, and when it is to
    /// be read back.
    store: Option<LogStore>,
    /// The store must have at least so many when it is opened again.
    writes: u64,
    census: Census,
    has_ballast: bool,
    /// Last, so that the folder stays locked until the store has closed.
    folder: Arc<Folder>,
}

impl Log {
    /// Opens the log and reads all of it. One that is corrupt is quarantined, and an empty one made.
    pub(super) fn open(folder: Arc<Folder>) -> Result<(Log, BTreeMap<LogKey, Bytes>)> {
        let opened = match LogStore::open(&folder.log()) {
            Err(error) if is_corruption(&error) => {
                folder.quarantine(&format!("the log cannot be read: {error}"))?;
                LogStore::open(&folder.log())
            }
            other => other,
        };
        let (store, contents) =
            opened.with_context(|| format!("cannot open {}", folder.log().display()))?;
        sync_dir(&folder.path)?;
        let has_ballast = folder.path.join("ballast").exists();
        let census = Census::of(folder.log());
        let mut log =
            Log { census, writes: store.writes(), store: Some(store), has_ballast, folder };
        log.make_room(0);
        Ok((log, contents))
    }

    /// Applies all of `changes` or none, and returns once they are durable.
    pub(super) fn write(&mut self, changes: Vec<(LogKey, Option<Bytes>)>) -> Result<(), DiskError> {
        if !self.folder.is_claimed() {
            return Err(DiskError::Failed("its folder has been deleted or damaged".into()));
        }
        if self.census.finds_trouble() {
            tracing::warn!("something has changed the log's files; reading it back");
            self.store = None;
        }
        // Changes in one batch share a sequence number, so only the last for each key may go in.
        let changes: BTreeMap<LogKey, Option<Bytes>> = changes.into_iter().collect();
        if !self.make_room(changes.values().flatten().map(|value| value.len() as u64).sum()) {
            return Err(DiskError::Full);
        }
        // Another program can take the room between our looking and our writing.
        self.write_to_store(changes).map_err(|error| {
            if !is_lack_of_space(&error) {
                return DiskError::Failed(error.to_string());
            }
            tracing::warn!(%error, "the log ran out of space; waiting for room");
            self.drop_ballast();
            DiskError::Full
        })
    }

    fn write_to_store(&mut self, changes: BTreeMap<LogKey, Option<Bytes>>) -> fjall::Result<()> {
        let mut store = self.store.take().map_or_else(|| self.reopen(), Ok)?;
        store.write(changes)?;
        self.writes = store.writes();
        self.store = Some(store);
        Ok(())
    }

    fn reopen(&mut self) -> fjall::Result<LogStore> {
        let (store, _) = LogStore::open(&self.folder.log())?;
        if store.writes() < self.writes {
            return Err(io::Error::other("it lost writes while it was closed").into());
        }
        self.census = Census::of(self.folder.log());
        Ok(store)
    }

    /// Whether `bytes` will fit, after dropping or restoring the ballast as the free space allows.
    fn make_room(&mut self, bytes: u64) -> bool {
        let free = self.folder.free_bytes();
        if free >= bytes + MARGIN_BYTES {
            if !self.has_ballast && free > super::RESERVE_BYTES {
                self.has_ballast = write_ballast(&self.folder.path.join("ballast")).is_ok();
            }
            return true;
        }
        self.drop_ballast();
        self.folder.free_bytes() >= bytes + MARGIN_BYTES
    }

    fn drop_ballast(&mut self) {
        if std::mem::take(&mut self.has_ballast) {
            tracing::warn!("the disk is full; using the space held back for the log");
            let path = &self.folder.path;
            fs::remove_file(path.join("ballast")).and_then(|()| sync_dir(path)).ok();
        }
    }
}

/// Whether the log itself is bad. A full disk or a lack of permission is no reason to give it up.
pub(super) fn is_corruption(error: &fjall::Error) -> bool {
    let from_the_system = |cause: &io::Error| {
        // The last is what a seek or a read at a damaged offset gives.
        let from_the_files =
            [io::ErrorKind::NotFound, io::ErrorKind::AlreadyExists, io::ErrorKind::InvalidInput];
        cause.raw_os_error().is_some() && !from_the_files.contains(&cause.kind())
    };
    !matches!(error, fjall::Error::Locked) && !causes(error).any(from_the_system)
}

/// `Poisoned` gives no cause. It means that tidying in the background failed, which loses nothing
/// and most often wanted space. Any other trouble will show in our own next write.
fn is_lack_of_space(error: &fjall::Error) -> bool {
    matches!(error, fjall::Error::Poisoned) || causes(error).any(super::is_full)
}

fn causes(error: &fjall::Error) -> impl Iterator<Item = &io::Error> {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    causes.filter_map(|cause| cause.downcast_ref())
}

fn write_ballast(path: &Path) -> io::Result<()> {
    let mut file = File::create(path)?;
    rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, BALLAST_BYTES)
        .or_else(|_| file.write_all(&vec![1; BALLAST_BYTES as usize]))
}
