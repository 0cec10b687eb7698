//! The ledger's log: a small map in `fjall`, written atomically and synced.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use tidewater_ledger::{DiskError, LogKey};

use super::folder::{Folder, sync_dir};
use super::tally::Tally;

/// Space held back for the day when something else fills the disk. With it the node goes on
/// voting, and so learns which fragments it may delete.
const BALLAST_BYTES: u64 = 8 << 20;
/// A write that fails half way poisons the store, so none is tried with less room than this.
const MARGIN_BYTES: u64 = 1 << 20;
/// Holds the number of writes so far, for comparing with the [`Tally`]. The ledger never sees it.
const WRITES: LogKey = LogKey(u64::MAX);

pub(super) struct Log {
    database: Database,
    entries: Keyspace,
    writes: u64,
    tally: Tally,
    has_ballast: bool,
    /// Last, so that the folder stays locked until the database has closed.
    folder: Arc<Folder>,
}

impl Log {
    /// Opens the log and reads all of it. One that is corrupt is replaced by an empty one.
    pub(super) fn open(folder: Arc<Folder>) -> Result<(Log, BTreeMap<LogKey, Bytes>)> {
        let opened = match Log::read(&folder) {
            Err(error) if is_corruption(&error) => {
                tracing::warn!(%error, "cannot read the log");
                folder.set_log_aside()?;
                Log::read(&folder)
            }
            other => other,
        };
        let (mut log, contents) =
            opened.with_context(|| format!("cannot open {}", folder.log().display()))?;
        sync_dir(&folder.path)?;
        log.make_room(0);
        Ok((log, contents))
    }

    fn read(folder: &Arc<Folder>) -> fjall::Result<(Log, BTreeMap<LogKey, Bytes>)> {
        let (database, entries, mut contents) = read_store(&folder.log())?;
        let writes = contents.remove(&WRITES).map_or(Ok(0), |it| borsh::from_slice(&it))?;
        let tally = Tally::open(&folder.log().join("tally"))?;
        if writes < tally.writes() {
            let why = format!("it has only {writes} of the {} writes synced", tally.writes());
            return Err(io::Error::new(io::ErrorKind::InvalidData, why).into());
        }
        let has_ballast = folder.path.join("ballast").exists();
        Ok((
            Log { database, entries, writes, tally, has_ballast, folder: folder.clone() },
            contents,
        ))
    }

    /// Applies all of `changes` or none, and returns once they are durable.
    pub(super) fn write(&mut self, changes: Vec<(LogKey, Option<Bytes>)>) -> Result<(), DiskError> {
        // Changes in one batch share a sequence number, so only the last for each key may go in.
        let changes: BTreeMap<LogKey, Option<Bytes>> = changes.into_iter().collect();
        if !self.make_room(changes.values().flatten().map(|value| value.len() as u64).sum()) {
            return Err(DiskError::Full);
        }
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (LogKey(key), value) in changes {
            match value {
                Some(value) => batch.insert(&self.entries, key.to_be_bytes(), &value[..]),
                None => batch.remove(&self.entries, key.to_be_bytes()),
            }
        }
        self.writes += 1;
        batch.insert(&self.entries, WRITES.0.to_be_bytes(), self.writes.to_le_bytes());
        batch.commit().map_err(|error| DiskError::Failed(error.to_string()))?;
        self.tally.note(self.writes);
        Ok(())
    }

    /// Whether `bytes` will fit, after dropping or restoring the ballast as the free space allows.
    fn make_room(&mut self, bytes: u64) -> bool {
        let (path, free) = (self.folder.path.join("ballast"), self.folder.free_bytes());
        if free >= bytes + MARGIN_BYTES {
            if !self.has_ballast && free > super::RESERVE_BYTES {
                self.has_ballast = write_ballast(&path).is_ok();
            }
            return true;
        }
        if std::mem::take(&mut self.has_ballast) {
            tracing::warn!("the disk is full; using the space held back for the log");
            fs::remove_file(path).and_then(|()| sync_dir(&self.folder.path)).ok();
        }
        self.folder.free_bytes() >= bytes + MARGIN_BYTES
    }
}

fn read_store(path: &Path) -> fjall::Result<(Database, Keyspace, BTreeMap<LogKey, Bytes>)> {
    // The log is read only here and stays small, so it needs no cache to speak of.
    let database = Database::builder(path).worker_threads(1).cache_size(1 << 20).open()?;
    let options = || KeyspaceCreateOptions::default().max_memtable_size(8 << 20);
    let entries = database.keyspace("log", options)?;
    // A killed process may have left writes that only the page cache holds.
    database.persist(PersistMode::SyncAll)?;
    let mut contents = BTreeMap::new();
    for entry in entries.iter() {
        let (key, value) = entry.into_inner()?;
        let key = key[..].try_into().map_err(|_| io::Error::from(io::ErrorKind::InvalidData))?;
        contents.insert(LogKey(u64::from_be_bytes(key)), Bytes::copy_from_slice(&value));
    }
    Ok((database, entries, contents))
}

/// Whether the log itself is bad. A full disk or a lack of permission is no reason to give it up.
fn is_corruption(error: &fjall::Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    let from_the_system = |cause: &io::Error| {
        let missing = [io::ErrorKind::NotFound, io::ErrorKind::AlreadyExists];
        cause.raw_os_error().is_some() && !missing.contains(&cause.kind())
    };
    !matches!(error, fjall::Error::Locked)
        && !causes.filter_map(|cause| cause.downcast_ref()).any(from_the_system)
}

fn write_ballast(path: &Path) -> io::Result<()> {
    let mut file = File::create(path)?;
    rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, BALLAST_BYTES)
        .or_else(|_| file.write_all(&vec![1; BALLAST_BYTES as usize]))
}
