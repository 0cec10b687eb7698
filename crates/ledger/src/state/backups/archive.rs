//! The entries that have been applied and are not yet in the archive, with their batches.
//!
//! They are part of the state, so every node has them, whenever it started and however its log has been
//! compacted. The invariant is that they follow on from the last entry in the archive, with no gap.

use std::collections::{BTreeSet, VecDeque};
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::Epoch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::shares::{Pins, Shares};
use crate::BlobId;
use crate::position::Position;
use crate::state::changes::StateEvent;

/// The entries that wait are in every node's memory and snapshots, so the archive ends at this many bytes.
const MOST_WAITING_BYTES: u64 = 16 << 20;

/// Each node may write a file of each segment, and log that it has. So large clusters cut fewer segments.
const FILES_A_TICK: u32 = 32;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoggedEntry {
    pub(crate) at: Position,
    pub(crate) data: Bytes,
    /// A hash of the entries before it. Disks that are all put back in time begin a second history.
    follows: u64,
}

impl LoggedEntry {
    /// Its place in the log.
    pub fn index(&self) -> u64 {
        self.at.index
    }

    fn bytes(&self) -> u64 {
        64 + self.data.len() as u64
    }
}

/// The oldest of the waiting entries, which are being copied together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    /// The blobs of their batches.
    pub shares: Shares,
    entries: u32,
    unannounced: Epoch,
}

/// An unbroken run of the log that goes to one place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Archive {
    /// Where it goes.
    pub url: String,
    /// The index of the entry that began it, and its first backup.
    pub since: u64,
    /// The index of the first entry that is not in the store.
    pub next: u64,
    /// The latest epoch that can be restored. There is none until the first backup has finished.
    restorable: Option<Epoch>,
    has_backup: bool,
    waiting: VecDeque<LoggedEntry>,
    waiting_bytes: u64,
    /// Of all its entries so far.
    hash: u64,
    segment: Option<Segment>,
    /// The tick at which the latest segment was cut.
    cut_at: u64,
    /// The blobs of the batches after the segment.
    blobs: BTreeSet<BlobId>,
}

impl Archive {
    pub(super) fn new(url: String, since: u64, clock: u64) -> Archive {
        let (restorable, has_backup, waiting, waiting_bytes, segment, blobs) = Default::default();
        let (next, cut_at) = (since + 1, clock);
        Archive {
            url,
            since,
            next,
            restorable,
            has_backup,
            waiting,
            waiting_bytes,
            hash: 0,
            segment,
            cut_at,
            blobs,
        }
    }

    /// The segment that is being copied. It begins at [`Archive::next`].
    pub fn segment(&self) -> Option<&Segment> {
        self.segment.as_ref()
    }

    /// That segment's entries.
    pub fn entries(&self) -> impl Iterator<Item = &LoggedEntry> {
        self.waiting.iter().take(self.segment().map_or(0, |it| it.entries as usize))
    }

    /// The latest epoch that can be restored from what is in the store.
    pub fn restorable(&self) -> Option<Epoch> {
        self.restorable.filter(|_| self.has_backup)
    }

    /// Whether a backup that it follows on from has finished.
    pub fn has_backup(&self) -> bool {
        self.has_backup
    }

    /// Whether `entry` comes next in this very history.
    pub(crate) fn goes_on_with(&self, entry: &LoggedEntry) -> bool {
        entry.follows == self.hash
    }

    /// For how many ticks the segment has been waiting.
    pub(super) fn lag(&self, clock: u64) -> u64 {
        self.segment().map_or(0, |_| clock - self.cut_at)
    }

    pub(super) fn is_overfull(&self) -> bool {
        self.waiting_bytes > MOST_WAITING_BYTES
    }

    pub(super) fn pinned(&self) -> impl Iterator<Item = BlobId> {
        self.segment.iter().flat_map(|it| it.shares.pinned()).chain(self.blobs.iter().copied())
    }

    /// Takes the entry that has just been applied, and cuts a segment if one is due.
    pub(super) fn append(
        &mut self,
        (at, data): (Position, &[u8]),
        (clock, voters, unannounced): (u64, u32, Epoch),
        pins: &mut Pins,
    ) {
        let entry = LoggedEntry { at, data: Bytes::copy_from_slice(data), follows: self.hash };
        self.hash = xxh3_64_with_seed(data, self.hash);
        self.waiting_bytes += entry.bytes();
        self.waiting.push_back(entry);
        // A blob's batches all commit in one entry, and only a later entry can seal their epoch.
        let blobs = BTreeSet::from_iter(pins.changes.events.iter().filter_map(|it| match it {
            StateEvent::Batch(batch) => Some(batch.blob),
            _ => None,
        }));
        pins.pin(&blobs);
        self.blobs.extend(blobs);
        if self.segment.is_none() && clock >= self.cut_at + u64::from(voters.div_ceil(FILES_A_TICK))
        {
            let shares = Shares::of(mem::take(&mut self.blobs), pins);
            self.segment =
                Some(Segment { shares, entries: self.waiting.len() as u32, unannounced });
            self.cut_at = clock;
        }
    }

    pub(super) fn shares_mut(&mut self, first: u64) -> Option<&mut Shares> {
        self.segment.as_mut().filter(|_| first == self.next).map(|it| &mut it.shares)
    }

    /// Returns whether the segment that begins at `first` was waiting for just this.
    pub(super) fn finish_segment(&mut self, first: u64) -> bool {
        let is_done = |it: &mut Segment| first == self.next && it.shares.uncopied().len() == 0;
        let Some(Segment { entries, unannounced, .. }) = self.segment.take_if(is_done) else {
            return false;
        };
        let written = self.waiting.drain(..entries as usize);
        self.waiting_bytes -= written.map(|entry| entry.bytes()).sum::<u64>();
        self.next += u64::from(entries);
        self.restorable = self.restorable.max(unannounced.0.checked_sub(1).map(Epoch));
        true
    }

    /// A later backup may be ahead of the segments, and the epochs between cannot be restored yet.
    pub(super) fn note_backup(&mut self, epoch: Option<Epoch>) {
        if !mem::replace(&mut self.has_backup, true) {
            self.restorable = self.restorable.max(epoch);
        }
    }
}
