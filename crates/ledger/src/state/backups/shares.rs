//! Blobs that wait to be copied, in groups that each keep one node busy for a moment.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::BlobId;
use crate::state::catalog::Catalog;
use crate::state::changes::Changes;

/// Each share costs one command in the log, and a segment's is held in memory whole.
const SHARE_BYTES: u64 = 16 << 20;
const SHARE_BLOBS: usize = 256;

/// Keeps blobs from being trimmed, and lets them go again.
pub(in crate::state) struct Pins<'a> {
    pub catalog: &'a mut Catalog,
    pub changes: &'a mut Changes,
}

impl Pins<'_> {
    pub(super) fn pin<'a>(&mut self, blobs: impl IntoIterator<Item = &'a BlobId>) {
        blobs.into_iter().for_each(|&blob| self.catalog.refer_again(blob));
    }

    pub(super) fn unpin(&mut self, blobs: impl IntoIterator<Item = BlobId>) {
        blobs.into_iter().for_each(|blob| self.catalog.let_go_of(blob, self.changes));
    }

    pub(super) fn is_any_unreadable(&self, mut blobs: impl Iterator<Item = BlobId>) -> bool {
        let listed = self.catalog.unreadable();
        !listed.is_empty() && blobs.any(|blob| listed.contains(&self.catalog.in_use(blob)))
    }
}

/// The blobs of one backup or segment. Those of a share stay pinned until it has been copied.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shares {
    all: Vec<Vec<BlobId>>,
    uncopied: BTreeSet<u32>,
    bytes: u64,
    new_bytes: u64,
}

impl Shares {
    /// Takes over the pins of `blobs`. One node wrote all of a share, and may still have it in memory.
    pub(super) fn of(blobs: BTreeSet<BlobId>, pins: &Pins) -> Shares {
        let (mut shares, mut in_last) = (Shares::default(), 0);
        for blob in blobs {
            let len = pins.catalog.locate(blob).map_or(0, |(_, coding)| coding.len);
            let fits = |last: &&mut Vec<BlobId>| {
                last[0].node == blob.node
                    && last.len() < SHARE_BLOBS
                    && in_last + len <= SHARE_BYTES
            };
            if let Some(last) = shares.all.last_mut().filter(fits) {
                last.push(blob);
                in_last += len;
            } else {
                shares.all.push(vec![blob]);
                in_last = len;
            }
            shares.bytes += len;
        }
        shares.uncopied = (0..shares.all.len() as u32).collect();
        shares
    }

    /// Each share's blobs, by its number.
    pub fn all(&self) -> &[Vec<BlobId>] {
        &self.all
    }

    /// The shares that have yet to be copied, with their numbers.
    pub fn uncopied(&self) -> impl ExactSizeIterator<Item = (u32, &[BlobId])> {
        self.uncopied.iter().map(|&share| (share, &self.all[share as usize][..]))
    }

    /// The length of all the blobs.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How much has been copied that was not in the store before.
    pub fn new_bytes(&self) -> u64 {
        self.new_bytes
    }

    pub(super) fn pinned(&self) -> impl Iterator<Item = BlobId> {
        self.uncopied().flat_map(|(_, blobs)| blobs).copied()
    }

    pub(super) fn note_copied(&mut self, share: u32, new_bytes: u64, pins: &mut Pins) {
        if self.uncopied.remove(&share) {
            self.new_bytes += new_bytes;
            pins.unpin(self.all[share as usize].iter().copied());
        }
    }
}
