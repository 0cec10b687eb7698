//! What one map has yet to write for a cut.
//!
//! An entry that the cut still needs is written aside before its first change, as a pre-image. The
//! invariant: each entry that the cut needs is written exactly once, as it was at the cut.
//!
//! In a save with many images, pre-images can come to a copy of the whole map. So a value whose undo log leads
//! back to the cut is *deferred* instead: it changes freely, and at its turn a copy of it is undone and written.
//!
//! Segments take *turns*, in the order in which they will next get images. So the first chunks of a save
//! are the first that later images make needless.

use tidewater_progress::{Epoch, SegmentSet};

use super::chunk::{ChunkWriter, Edit};
use super::cuts::Cut;
use super::operations::{Log, Logging};
use super::positions::Positions;
use super::segment::Segment;
use crate::{Packing, Record};

/// About how much is written before the map's lock is let go.
const SAVE_BYTES: usize = 64 << 10;

/// With fewer images than this, pre-images take little memory, and less CPU than deferring does.
const FEWEST_IMAGES_TO_DEFER: usize = SegmentSet::COUNT / 8;

pub(super) struct Saving<K, V> {
    cut: Cut,
    encoder: Encoder<K, V>,
    /// By segment.
    unsaved: Vec<Unsaved<K>>,
    /// The segment that has the first turn.
    first: usize,
    /// Every segment whose turn is before this one has been written.
    next: usize,
    /// While entries may be deferred, what undoes them.
    undoing: Option<Logging<V>>,
}

/// A copy of a deferred entry, which is written once the map is no longer locked.
pub(super) struct Deferred<K, V> {
    entry: (K, V),
    segment: usize,
    undoing: Logging<V>,
}

impl<K: Record, V> Deferred<K, V> {
    pub fn write(self, name: &str, packing: Packing<K, V>, chunk: &mut ChunkWriter) {
        let entry = self.undoing.undo(self.entry);
        chunk.add(name, self.segment, true, |bytes| packing.write_run(&[&entry], bytes));
    }
}

pub(super) struct Encoder<K, V> {
    pub packing: Packing<K, V>,
    /// As it was before the cut.
    pub logging: Option<Logging<V>>,
}

struct Unsaved<K> {
    positions: Positions,
    removed: Vec<K>,
    deferred: Positions,
    /// In blocks, so that no change ever has to copy them all.
    pre_images: Vec<Vec<u8>>,
}

impl<K: Record + Eq, V: Clone> Saving<K, V> {
    /// `needs` gives each segment's entries to write, and its keys to write as removed.
    pub fn new(
        cut: Cut,
        encoder: Encoder<K, V>,
        needs: impl IntoIterator<Item = (Positions, Vec<K>)>,
    ) -> Self {
        let unsaved = |(positions, removed)| Unsaved {
            positions,
            removed,
            deferred: Positions::default(),
            pre_images: Vec::new(),
        };
        Self {
            cut,
            encoder,
            unsaved: needs.into_iter().map(unsaved).collect(),
            first: cut.first_segment(),
            next: 0,
            undoing: None,
        }
    }

    #[inline]
    fn is_unwritten(&self, segment: usize) -> bool {
        (segment + SegmentSet::COUNT - self.first) % SegmentSet::COUNT >= self.next
    }

    pub fn epoch(&self) -> Epoch {
        self.cut.epoch
    }

    /// Lets a save with many images defer entries, none of which may have changed yet.
    pub fn defer_with(&mut self, undoing: Logging<V>) {
        self.undoing = (self.cut.images().len() >= FEWEST_IMAGES_TO_DEFER).then_some(undoing);
    }

    pub fn is_deferring(&self) -> bool {
        self.undoing.is_some()
    }

    /// Keeps the pre-images of all deferred entries, and defers no more. That must come before an entry is
    /// removed or replaced, or its undo log ends.
    pub fn stop_deferring(&mut self, segments: &mut [Segment<K, V>]) {
        let Some(undoing) = self.undoing.take() else { return };
        for (number, segment) in segments.iter_mut().enumerate() {
            while let Some(position) = self.unsaved[number].deferred.pop() {
                self.keep_pre_image(
                    number,
                    &mut undoing.undo(undoing.copy(segment.entry_mut(position))),
                );
            }
        }
    }

    /// Keeps an entry's pre-image or defers it, if the cut still needs it.
    #[inline]
    pub fn before_change(&mut self, segment: usize, position: usize, entry: &mut (K, V)) {
        if self.is_unwritten(segment) && self.unsaved[segment].positions.take(position) {
            if self.is_deferring() && self.cut.images().contains(segment) {
                self.unsaved[segment].deferred.insert(position);
            } else {
                self.keep_pre_image(segment, entry);
            }
        }
    }

    /// The entry at `last` has taken the place of one that was removed.
    pub fn follow_removal(&mut self, segment: usize, position: usize, last: usize) {
        if self.is_unwritten(segment) {
            self.unsaved[segment].positions.swap_remove(position, last);
        }
    }

    #[cold]
    fn keep_pre_image(&mut self, segment: usize, entry: &mut (K, V)) {
        let is_image = self.cut.images().contains(segment);
        let blocks = &mut self.unsaved[segment].pre_images;
        match blocks.last_mut().filter(|block| block.len() < SAVE_BYTES) {
            Some(block) => self.encoder.write(entry, is_image, block),
            None => self.encoder.write(entry, is_image, blocks.push_mut(Vec::new())),
        }
    }

    /// See [`Saveable::save_some`](super::Saveable::save_some).
    pub fn save_some(
        &mut self,
        name: &str,
        segments: &mut [Segment<K, V>],
        turn: usize,
        chunk: &mut ChunkWriter,
    ) -> (usize, Option<Deferred<K, V>>) {
        let spared = chunk.room().saturating_sub(SAVE_BYTES);
        while self.next < SegmentSet::COUNT {
            let segment = (self.first + self.next) % SegmentSet::COUNT;
            let unsaved = &mut self.unsaved[segment];
            if unsaved.is_empty() {
                self.next += 1;
                continue;
            }
            let is_image = self.cut.images().contains(segment);
            let room = chunk.room().saturating_sub(spared);
            if room == 0 || self.next > turn {
                return (self.next, None);
            }
            if let Some(undoing) = self.undoing.clone()
                && let Some(position) = unsaved.deferred.pop()
            {
                let entry = undoing.copy(segments[segment].entry_mut(position));
                return (self.next, Some(Deferred { entry, segment, undoing }));
            }
            chunk.add(name, segment, is_image, |bytes| {
                let enough = bytes.len() + room;
                unsaved.write(&self.encoder, &mut segments[segment], is_image, bytes, enough);
            });
        }
        (self.unsaved, self.undoing) = (Vec::new(), None);
        (SegmentSet::COUNT, None)
    }
}

impl<K: Record + Eq> Unsaved<K> {
    fn is_empty(&self) -> bool {
        self.pre_images.is_empty()
            && self.removed.is_empty()
            && self.positions.is_empty()
            && self.deferred.is_empty()
    }

    /// Writes until nothing is left, or `bytes` has `enough`.
    fn write<V>(
        &mut self,
        encoder: &Encoder<K, V>,
        segment: &mut Segment<K, V>,
        is_image: bool,
        bytes: &mut Vec<u8>,
        enough: usize,
    ) {
        while let Some(block) = self.pre_images.pop_if(|_| bytes.len() < enough) {
            bytes.extend_from_slice(&block);
        }
        while let Some(key) = self.removed.pop_if(|_| bytes.len() < enough) {
            Edit::Removal.write(&key, bytes);
        }
        while encoder.logging.is_some()
            && bytes.len() < enough
            && let Some(position) = self.positions.pop()
        {
            encoder.write(segment.entry_mut(position), is_image, bytes);
        }
        let mut run = Vec::new();
        while bytes.len() < enough && !self.positions.is_empty() {
            let positions = std::iter::from_fn(|| self.positions.pop());
            let entries = positions.map(|position| &segment.entries()[position]);
            run.extend(entries.take(encoder.packing.longest_run.max(1)));
            encoder.packing.write_run(&run, bytes);
            run.clear();
        }
    }
}

impl<K: Record, V> Encoder<K, V> {
    /// Writes one entry: as its log if that will do, and otherwise whole. Either way the log ends.
    fn write(&self, entry: &mut (K, V), is_image: bool, bytes: &mut Vec<u8>) {
        let log = self.logging.as_ref().and_then(|logging| logging.end(entry, !is_image));
        match &log {
            Some(Log { operations, after, .. }) => {
                Edit::Log { operations, fingerprint: *after }.write(&entry.0, bytes);
            }
            None => self.packing.write_run(&[entry], bytes),
        }
    }
}
