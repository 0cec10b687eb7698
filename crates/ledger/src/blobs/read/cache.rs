//! The payloads of recent batches, so that the node that took one can feed it without a fetch.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::BlobId;

const MAX_BLOBS: usize = 4096;

#[derive(Default)]
pub(in crate::blobs) struct Cache {
    payloads: BTreeMap<BlobId, Bytes>,
    oldest_first: VecDeque<BlobId>,
    bytes: usize,
    max_bytes: usize,
}

impl Cache {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    pub fn get(&self, blob: BlobId) -> Option<&Bytes> {
        self.payloads.get(&blob)
    }

    pub fn insert(&mut self, blob: BlobId, payload: Bytes) {
        self.remove(blob);
        self.bytes += payload.len();
        self.payloads.insert(blob, payload);
        self.oldest_first.push_back(blob);
        while (self.bytes > self.max_bytes || self.oldest_first.len() > MAX_BLOBS)
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.remove(oldest);
        }
    }

    pub fn remove(&mut self, blob: BlobId) {
        self.bytes -= self.payloads.remove(&blob).map_or(0, |payload| payload.len());
    }
}
