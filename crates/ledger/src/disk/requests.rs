//! What the ledger asks of a disk: a small map for the log, and one value for each fragment.
//!
//! The ledger checksums everything that it stores, so a disk may return damaged values. It must
//! never report a write as done before it is synced.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{BlobId, Urgency};

/// Pairs a [`DiskRequest`] with its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DiskId(pub u64);

/// A key of the log store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogKey(pub u64);

impl LogKey {
    /// The one key that a disk sets by itself, to any value: when it finds that its log is a copy,
    /// and so of any age. The ledger deletes it once it has caught up. `release` sets it too, and
    /// `vouch` deletes it from one copy.
    pub const COPIED: LogKey = LogKey(4);

    /// Comes with the first write of a later format, and its value begins with that
    /// number. A disk must first see to it that builds of earlier formats will refuse it.
    pub const FORMAT: LogKey = LogKey(9);
}

/// Work for the disk. Two requests in flight never concern the same blob.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskRequest {
    /// Apply these changes atomically (`None` deletes) and sync. At most one is in flight. Every
    /// commit waits for it, so it should never queue behind fragments.
    WriteLog(Vec<(LogKey, Option<Bytes>)>),
    /// Store or replace a fragment, and sync. Answer [`DiskError::Full`] while there is still some
    /// space left, so that the log, whose progress frees fragments, always has room.
    PutFragment {
        /// Whose fragment it is.
        blob: BlobId,
        /// The value.
        bytes: Bytes,
        /// Whether a client is waiting.
        urgency: Urgency,
        /// Room that is kept for a checkpoint. Answer [`DiskError::Full`] if there is less.
        reserve: u64,
        /// Whether it replaces one that was lost. It then outlives what is written beside it, such as the chunks of a
        /// checkpoint that fails, and must not keep their room from being freed.
        is_repair: bool,
    },
    /// Read a fragment. Answer `Ok(None)` if it is absent or unreadable.
    GetFragment {
        /// Whose fragment it is.
        blob: BlobId,
        /// Whether it is read only to check it, and so from the device itself and not from a cache.
        is_check: bool,
    },
    /// Remove fragments. No sync is needed.
    DeleteFragments(Vec<BlobId>),
}

/// The value that was read, or `None` after a write.
pub type DiskResult = Result<Option<Bytes>, DiskError>;

/// Why a write did not happen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// The same request may be tried again. A fragment was not written; changes to the log may
    /// have been, all or none.
    #[error("the disk is full")]
    Full,
    /// What the disk now holds is unknown.
    #[error("{0}")]
    Failed(String),
}

/// What a disk holds when a node starts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stored {
    /// The whole log store. If it cannot be opened, leave this empty: it counts as a lost disk.
    pub log: BTreeMap<LogKey, Bytes>,
    /// The keys of the fragment store.
    pub fragments: Vec<BlobId>,
}

/// A disk that never fails, for tests and for clusters that live in one process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryDisk {
    /// The log store.
    pub log: BTreeMap<LogKey, Bytes>,
    /// The fragment store.
    pub fragments: BTreeMap<BlobId, Bytes>,
}

impl MemoryDisk {
    /// Carries out a request.
    pub fn apply(&mut self, request: DiskRequest) -> DiskResult {
        match request {
            DiskRequest::WriteLog(changes) => {
                for (key, value) in changes {
                    match value {
                        Some(value) => self.log.insert(key, value),
                        None => self.log.remove(&key),
                    };
                }
            }
            DiskRequest::PutFragment { blob, bytes, .. } => {
                self.fragments.insert(blob, bytes);
            }
            DiskRequest::GetFragment { blob, .. } => return Ok(self.fragments.get(&blob).cloned()),
            DiskRequest::DeleteFragments(blobs) => {
                for blob in blobs {
                    self.fragments.remove(&blob);
                }
            }
        }
        Ok(None)
    }

    /// A copy of this disk that can tell that it is one, as a clone cannot.
    pub fn copied(&self) -> MemoryDisk {
        let mut copy = self.clone();
        copy.log.extend((!self.log.is_empty()).then_some((LogKey::COPIED, Bytes::from("copied"))));
        copy
    }

    /// What a node starting on this disk would find.
    pub fn stored(&self) -> Stored {
        Stored { log: self.log.clone(), fragments: self.fragments.keys().copied().collect() }
    }
}
