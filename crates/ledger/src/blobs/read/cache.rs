//! The payloads of recent batches, so that the node that took one can feed it without a fetch.
//!
//! A batch is first read once its descriptor has committed. When the log is slow, more than a cache
//! full can be stored meanwhile. So a payload that is still unread may borrow room.
//!
//! A reader's part of a payload keeps all of it in memory. So the cache *lends* payloads, and can find
//! one that it has dropped for as long as a reader holds on to it. That may be the last copy.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use bytes::Bytes;

use crate::BlobId;

const MAX_BLOBS: usize = 4096;

struct Entry {
    payload: Bytes,
    is_read: bool,
}

struct Loan(Arc<Bytes>);

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Default)]
pub(in crate::blobs) struct Cache {
    entries: BTreeMap<BlobId, Entry>,
    oldest_first: VecDeque<BlobId>,
    lent: BTreeMap<BlobId, Weak<Bytes>>,
    bytes: usize,
    max_bytes: usize,
}

impl Cache {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    pub fn get(&mut self, blob: BlobId) -> Option<Bytes> {
        let entry = self.entries.get_mut(&blob)?;
        entry.is_read = true;
        let payload = entry.payload.clone();
        Some(self.lend(blob, payload))
    }

    /// The same bytes, to be given to a reader.
    pub fn lend(&mut self, blob: BlobId, payload: Bytes) -> Bytes {
        let lent = self.lent.entry(blob).or_default();
        let shared = lent.upgrade().unwrap_or_else(|| Arc::new(payload));
        *lent = Arc::downgrade(&shared);
        Bytes::from_owner(Loan(shared))
    }

    /// The payload, if it is here or a reader still has it.
    pub fn find(&self, blob: BlobId) -> Option<Bytes> {
        let lent = || Some(Bytes::clone(&*self.lent.get(&blob)?.upgrade()?));
        self.entries.get(&blob).map(|entry| entry.payload.clone()).or_else(lent)
    }

    /// Takes back what readers hold, as unread, since they are about to drop it unused.
    pub fn take_back(&mut self) {
        for (blob, lent) in std::mem::take(&mut self.lent) {
            if let Some(payload) = lent.upgrade() {
                self.insert(blob, Bytes::clone(&payload), false);
            }
        }
    }

    pub fn forget_ended_loans(&mut self) {
        self.lent.retain(|_, lent| lent.strong_count() > 0);
    }

    /// Forgets a blob that the ledger has let go of.
    pub fn release(&mut self, blob: BlobId) {
        self.lent.remove(&blob);
        self.remove(blob);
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

    fn remove(&mut self, blob: BlobId) {
        self.bytes -= self.entries.remove(&blob).map_or(0, |entry| entry.payload.len());
    }
}
