//! A checkpoint's manifest: which chunks hold each worker's saved state.
//!
//! A *full* save has an *image* of every segment of the state, which is all its entries. An *increment*
//! has images of a few segments, and for the others only what has changed since the save before. A sealed
//! checkpoint lists what is still needed of such a *chain* of saves, by one rule:
//!
//! **A chunk is needed while some segment that it has data for has no later image.**
//!
//! Chunks never change, and each holds one reference to its blob. So a copy of a manifest keeps its
//! checkpoint readable for as long as it holds references of its own.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::{Epoch, SegmentSet, WorkerId};

use super::command::SavedChunk;
use crate::{BlobId, Build, Cut};

/// A piece of one worker's saved state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The epoch of the save that wrote it.
    pub epoch: Epoch,
    /// Its place among its worker's chunks of that save.
    pub index: u32,
    /// The blob that holds it, perhaps among others.
    pub blob: BlobId,
    /// Its offset there, and its length. In format 15 a chunk was a whole blob.
    part: Option<(u64, u64)>,
    /// The segments for which its data is still needed.
    pub segments: SegmentSet,
}

impl Chunk {
    /// Its bytes, given those of its blob.
    pub fn within(&self, blob: &Bytes) -> Bytes {
        let (offset, len) = self.part.unwrap_or((0, blob.len() as u64));
        blob.slice(offset as usize..(offset + len) as usize)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct WorkerChunks {
    /// By epoch and index.
    chunks: Vec<Chunk>,
    /// The last index of the latest save, once it is known.
    last: Option<u32>,
}

impl WorkerChunks {
    fn is_whole(&self) -> bool {
        let highest = self.chunks.last().map(|chunk| chunk.index);
        self.last.is_some_and(|last| highest == Some(last) && self.chunks.len() > last as usize)
    }
}

/// Every worker's saved state at one cut. Until it is sealed, it has only the chunks of its own save.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    cut: Cut,
    /// How many workers there are, and the summary.
    summary: Option<(u32, Bytes)>,
    workers: BTreeMap<WorkerId, WorkerChunks>,
    bytes: u64,
    images: SegmentSet,
    /// The segment that has gone longest without an image.
    next_segment: u32,
    image_bytes: u64,
    change_bytes: u64,
    /// The build that saved it, once it is summarized. Format 15 did not record that.
    build: Option<Build>,
}

/// Reading it.
impl Checkpoint {
    /// Its name.
    pub fn cut(&self) -> Cut {
        self.cut
    }

    /// What was given to [`Ledger::summarize_checkpoint`](crate::Ledger::summarize_checkpoint).
    pub fn summary(&self) -> Option<&Bytes> {
        self.summary.as_ref().map(|(_, summary)| summary)
    }

    /// One worker's chunks, oldest first.
    pub fn chunks(&self, worker: WorkerId) -> &[Chunk] {
        self.workers.get(&worker).map_or(&[], |of| &of.chunks)
    }

    /// Whether one that is pending has all of this worker's chunks.
    pub fn has_all_of(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(WorkerChunks::is_whole)
    }

    /// The sum of its chunks' lengths, before coding.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The segments that its latest save has images of.
    pub fn images(&self) -> SegmentSet {
        self.images
    }

    /// Whether its latest save builds on earlier ones.
    pub fn is_increment(&self) -> bool {
        self.images != SegmentSet::ALL
    }

    /// Once it is sealed, about what a full save at its cut would have taken. After increments, this lags
    /// behind a state that grows.
    pub fn image_bytes(&self) -> u64 {
        self.image_bytes.min(self.bytes)
    }

    /// At most what the images of its latest save take: the length of those of its chunks that have any.
    pub fn most_in_new_images(&self) -> u64 {
        let new = self.all_chunks().filter(|it| it.epoch == self.cut.epoch);
        let with_images = new.filter(|it| it.segments.without(self.images) != it.segments);
        with_images.map(|it| Some(it.part?.1)).sum::<Option<u64>>().unwrap_or(self.bytes)
    }

    /// Once it is sealed, an estimate of the bytes that the next increment's changes will take.
    pub fn change_bytes(&self) -> u64 {
        self.change_bytes
    }

    /// How many workers it has, once it is summarized.
    pub(crate) fn workers(&self) -> Option<u32> {
        self.summary.as_ref().map(|&(workers, _)| workers)
    }

    /// The blob of each chunk.
    pub(crate) fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.all_chunks().map(|chunk| chunk.blob)
    }

    /// The build that saved it, if that is known.
    pub fn build(&self) -> Option<Build> {
        self.build
    }

    /// Whether one that is pending has all that it needs to be sealed.
    pub(super) fn is_whole(&self) -> bool {
        let has = |worker| self.has_all_of(WorkerId(worker));
        self.summary.as_ref().is_some_and(|&(workers, _)| (0..workers).all(has))
    }

    fn all_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.workers.values().flat_map(|worker| &worker.chunks)
    }
}

/// Building it.
impl Checkpoint {
    pub(super) fn full(cut: Cut) -> Self {
        let (summary, workers, bytes, next_segment, image_bytes, change_bytes, build) =
            Default::default();
        let images = SegmentSet::ALL;
        Self {
            cut,
            summary,
            workers,
            bytes,
            images,
            next_segment,
            image_bytes,
            change_bytes,
            build,
        }
    }

    /// The increment that follows this checkpoint, with images of so many `segments`.
    pub(super) fn increment(&self, cut: Cut, segments: u32) -> Self {
        let images = SegmentSet::wrapping(self.next_segment as usize, segments as usize);
        let next_segment = ((self.next_segment as usize + images.len()) % SegmentSet::COUNT) as u32;
        Self { images, next_segment, ..Self::full(cut) }
    }

    /// Turns an increment that no worker has cut yet into a full save.
    pub(super) fn make_full(&mut self) {
        *self = Self::full(self.cut);
    }

    /// Adds a chunk that lies in `blob` from `offset` on, or else is all of it. Returns whether it is new.
    pub(super) fn add_chunk(
        &mut self,
        saved: SavedChunk,
        (blob, offset): (BlobId, Option<u64>),
    ) -> bool {
        let SavedChunk { worker, index, last, len, segments, change_bytes } = saved;
        let worker = self.workers.entry(worker).or_default();
        let Err(place) = worker.chunks.binary_search_by_key(&index, |chunk| chunk.index) else {
            return false;
        };
        let (epoch, part) = (self.cut.epoch, offset.map(|offset| (offset, len)));
        worker.chunks.insert(place, Chunk { epoch, index, blob, part, segments });
        worker.last = worker.last.or(last.then_some(index));
        self.bytes += len;
        self.image_bytes += len.saturating_sub(change_bytes);
        self.change_bytes += change_bytes;
        true
    }

    pub(super) fn summarize(&mut self, workers: u32, summary: Bytes, build: Option<Build>) {
        if self.summary.is_none() {
            (self.summary, self.build) = (Some((workers, summary)), build);
        }
    }

    /// Takes over the chunks of the `previous` checkpoint that are still needed. Returns the blob of
    /// each chunk of either that is not.
    pub(super) fn succeed(&mut self, previous: Option<Checkpoint>) -> Vec<BlobId> {
        let (all, others) =
            (SegmentSet::COUNT as u64, (SegmentSet::COUNT - self.images.len()) as u64);
        self.image_bytes += previous.as_ref().map_or(0, |it| it.image_bytes * others / all);
        self.change_bytes = match others {
            // A full save shows no changes. The estimate fades, so that increments are tried again.
            0 => previous.as_ref().map_or(0, |it| it.change_bytes / 2),
            _ => self.change_bytes * all / others,
        };
        let mut needless = Vec::new();
        let mut prune = |chunks: &mut Vec<Chunk>| {
            needless.extend(chunks.extract_if(.., |it| it.segments.is_empty()).map(|it| it.blob));
        };
        self.workers.values_mut().for_each(|worker| prune(&mut worker.chunks));
        for (worker, mut older) in previous.into_iter().flat_map(|it| it.workers) {
            older.chunks.iter_mut().for_each(|it| it.segments = it.segments.without(self.images));
            prune(&mut older.chunks);
            if !older.chunks.is_empty() {
                self.workers.entry(worker).or_default().chunks.splice(..0, older.chunks);
            }
        }
        // Format 15 has no lengths, but its saves are full, and so keep just their own chunks.
        let bytes: Option<u64> = self.all_chunks().map(|chunk| Some(chunk.part?.1)).sum();
        self.bytes = bytes.unwrap_or(self.bytes);
        needless
    }
}

/// A checkpoint as format 15 stored it: a full save, with a blob for each chunk.
#[derive(BorshDeserialize)]
pub(super) struct Checkpoint15 {
    cut: Cut,
    summary: Option<(u32, Bytes)>,
    workers: BTreeMap<WorkerId, (BTreeMap<u32, BlobId>, Option<u32>)>,
    bytes: u64,
}

impl From<Checkpoint15> for Checkpoint {
    fn from(Checkpoint15 { cut, summary, workers, bytes }: Checkpoint15) -> Self {
        let (epoch, segments) = (cut.epoch, SegmentSet::ALL);
        let chunk = |(index, blob)| Chunk { epoch, index, blob, part: None, segments };
        let workers = workers.into_iter().map(|(worker, (blobs, last))| {
            (worker, WorkerChunks { chunks: blobs.into_iter().map(chunk).collect(), last })
        });
        Checkpoint {
            summary,
            workers: workers.collect(),
            bytes,
            image_bytes: bytes,
            ..Checkpoint::full(cut)
        }
    }
}
