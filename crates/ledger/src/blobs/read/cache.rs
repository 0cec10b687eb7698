//! The payloads of recent batches, so that the node that took one can feed it without a fetch.
//!
//! A batch is first read once its descriptor has committed. When the log is slow, more than a cache
//! full can be stored meanwhile. So a payload that is still unread may borrow room.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::BlobId;

const MAX_BLOBS: usize = 4096;

struct Entry {
    payload: Bytes,
    is_read: bool,
}

#[derive(Default)]
pub(in crate::blobs) struct Cache {
    entries: BTreeMap<BlobId, Entry>,
    oldest_first: VecDeque<BlobId>,
    bytes: usize,
    max_bytes: usize,
}

impl Cache {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    pub fn get(&mut self, blob: BlobId) -> Option<&Bytes> {
        let entry = self.entries.get_mut(&blob)?;
        entry.is_read = true;
        Some(&entry.payload)
    }

    pub fn insert(&mut self, blob: BlobId, payload: Bytes, is_read: bool) {
        self.remove(blob);
        self.bytes += payload.len();
        self.entries.insert(blob, Entry { payload, is_read });
        self.oldest_first.push_back(blob);
    }

    /// Drops the oldest payloads that do not fit. One that is unread has `borrowed` more bytes, and
    /// fits whatever its size, as it did while it was being stored.
    pub fn trim(&mut self, borrowed: usize) {
        while let Some(&oldest) = self.oldest_first.front() {
            let unread = self.entries.get(&oldest).filter(|entry| !entry.is_read);
            let limit =
                self.max_bytes + unread.map_or(0, |entry| borrowed.max(entry.payload.len()));
            if self.bytes <= limit && self.oldest_first.len() <= MAX_BLOBS {
                break;
            }
            self.oldest_first.pop_front();
            self.remove(oldest);
        }
    }

    pub fn remove(&mut self, blob: BlobId) {
        self.bytes -= self.entries.remove(&blob).map_or(0, |entry| entry.payload.len());
    }
}
