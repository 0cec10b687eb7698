//! The fetches that this node has lately taken, so that a copy of one is not answered too.
//!
//! A small message may come several times, most of all when links are full and it is sent round a
//! relay that was only late. Each answer would be a whole fragment that no window counts. A fetch that
//! is wrongly taken for a copy is found lost by its reader's probe, like any other.

use std::collections::{BTreeSet, VecDeque};

use crate::{BlobId, NodeId};

/// Copies come while links are full, and so while few fetches are answered.
const REMEMBERED: usize = 1024;

type Fetch = (NodeId, u64, BlobId);

#[derive(Default)]
pub(in crate::blobs) struct RecentFetches {
    all: BTreeSet<Fetch>,
    oldest_first: VecDeque<Fetch>,
}

impl RecentFetches {
    /// Returns whether it is new.
    pub fn insert(&mut self, reader: NodeId, blob: BlobId, asked_micros: u64) -> bool {
        let fetch = (reader, asked_micros, blob);
        if !self.all.insert(fetch) {
            return false;
        }
        self.oldest_first.push_back(fetch);
        if let Some(oldest) = self.oldest_first.pop_front_if(|_| self.all.len() > REMEMBERED) {
            self.all.remove(&oldest);
        }
        true
    }
}
