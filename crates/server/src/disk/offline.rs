//! Data folders that no node is running on: the ones that a salvage reads, and the ones that it writes.
//!
//! An old folder may be the last copy of something, so **a salvage never writes to one.** A node's own
//! way of opening a folder would: it quarantines a damaged log, and deletes segments that it has no
//! use for.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use tidewater_ledger::{BlobId, LogKey};

use super::files::{FRAGMENTS, LOG, LOG_FILE, names_in};
use super::folder::{Folder, Lock, Owner};
use super::fragments::{Fragments, Tail};
use super::log::Log;
use super::log_file::{Scan, is_corruption};
use super::segment::{HEADER_BYTES, Segment};
use crate::durable::private;

/// Keeps any node from starting on a data folder, until this is dropped.
pub(super) fn lock(path: &Path) -> Result<Lock> {
    let lock = File::open(path)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("a node is using it; stop every node first"),
        other => other?,
    }
    let lock = Lock(lock);
    ensure!(path.join(LOG).exists() || path.join(FRAGMENTS).exists(), "it is no data folder");
    Ok(lock)
}

/// A surviving folder, locked so that no node starts on it meanwhile.
pub(crate) struct OldFolder {
    /// Every copy of each fragment: its segment, where it begins, and its length.
    fragments: BTreeMap<BlobId, Vec<(Arc<Segment>, u64, usize)>>,
    _lock: Lock,
}

impl OldFolder {
    /// Also returns its log, which is empty if it is missing or damaged.
    pub(crate) fn open(path: &Path) -> Result<(OldFolder, BTreeMap<LogKey, Bytes>)> {
        let lock = lock(path)?;
        let mut fragments = BTreeMap::<_, Vec<_>>::new();
        for name in names_in(&path.join(FRAGMENTS))? {
            let segment = Segment::at(path.join(FRAGMENTS).join(name));
            // A file that cannot be read is so many more fragments that are missing.
            let mut headers = Vec::new();
            segment.read_headers(&mut headers).ok();
            for (at, header) in headers {
                let Some(blob) = BlobId::from_bytes(&header.blob) else { continue };
                let place = (segment.clone(), at + HEADER_BYTES as u64, header.len as usize);
                fragments.entry(blob).or_default().push(place);
            }
        }
        let log =
            match File::open(path.join(LOG).join(LOG_FILE)).and_then(|mut it| Scan::of(&mut it)) {
                Ok(scan) => scan.contents,
                Err(error) if is_corruption(&error) => BTreeMap::new(),
                Err(error) => return Err(error).context("cannot read its log"),
            };
        Ok((OldFolder { fragments, _lock: lock }, log))
    }

    /// Every readable copy of that fragment.
    pub(crate) fn read(&self, blob: BlobId) -> impl Iterator<Item = Bytes> {
        let places = self.fragments.get(&blob).into_iter().flatten();
        places.filter_map(|(segment, at, len)| segment.read(*at, *len).ok().map(Bytes::from))
    }
}

/// A new node's folder, while it is being filled.
pub(crate) struct NewFolder {
    folder: Arc<Folder>,
    fragments: Fragments,
    tail: Tail,
    unwritten: Vec<(BlobId, Bytes)>,
}

impl NewFolder {
    pub(crate) fn create(path: &Path, owner: &Owner) -> Result<NewFolder> {
        private::create_dir(path)?;
        let folder = Arc::new(Folder::open(path, owner)?);
        // First, as a node does: fragments without a log would be a sign of damage.
        drop(Log::open(folder.clone())?);
        let fragments = Fragments::open(folder.fragments())?;
        Ok(NewFolder { folder, fragments, tail: Tail::default(), unwritten: Vec::new() })
    }

    /// Keeps a fragment in memory until the next [`flush`](NewFolder::flush).
    pub(crate) fn add(&mut self, blob: BlobId, fragment: Bytes) {
        self.unwritten.push((blob, fragment));
    }

    pub(crate) fn flush(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.unwritten) {
            group if group.is_empty() => Ok(()),
            group => self.fragments.put(&mut self.tail, &group, &|| {}),
        }
    }

    /// Returns once the fragments and this log are durable.
    pub(crate) fn finish(mut self, log: BTreeMap<LogKey, Bytes>) -> Result<()> {
        self.flush()?;
        let changes = log.into_iter().map(|(key, value)| (key, Some(value)));
        Log::open(self.folder)?.0.write(changes.collect()).map_err(|error| anyhow!(error))
    }
}
