//! What one map has yet to write for a cut.
//!
//! An entry that the cut still needs is written aside before its first change, as a pre-image. The
//! invariant: each entry that the cut needs is written exactly once, as it was at the cut.
//!
//! In a save with many images, pre-images can come to a copy of the whole map. So a value whose undo log leads
//! back to the cut is *deferred* instead: it changes freely, and at its turn a copy of it is undone and written.
//!
//! To encode a [cold](crate::Cold) value may wait for the disk, and to code a large one's [numbers](crate::numbers)
//! takes long. So such *slow* values are only cloned while the map is locked.
//!
//! Segments take *turns*, in the order in which they will next get images. So the first chunks of a save
//! are the first that later images make needless.

use tidewater_progress::{Epoch, SegmentSet};

use super::chunk::{ChunkWriter, Edit};
use super::cuts::Cut;
use super::operations::{Log, Logging};
use super::packing::Pack;
use super::positions::Positions;
use super::segment::Segment;
use crate::cold::saved_length;
use crate::{ColdStorage, Packing, Record};

/// About how much is written before the map's lock is let go.
const SAVE_BYTES: usize = 64 << 10;

/// About how many bytes of cold values are read side by side.
const COLD_BYTES: usize = 256 << 10;

/// With fewer images than this, pre-images take little memory, and less CPU than deferring does.
const FEWEST_IMAGES_TO_DEFER: usize = SegmentSet::COUNT / 8;

pub(super) struct Saving<K, V> {
    cut: Cut,
    encoder: Encoder<K, V>,
    /// By segment.
    unsaved: Vec<Unsaved<K, V>>,
    /// The segment that has the first turn.
    first: usize,
    /// Every segment whose turn is before this one has been written.
    next: usize,
    /// How many more of the changes are to count as images, if the values are large and coded. A map of those, such as a
    /// history that is filling, can grow by half of all that is saved. No image could free that, and none is needed to show it.
    gained: usize,
    /// While entries may be deferred, what undoes them.
    undoing: Option<Logging<V>>,
}

/// Copies of some entries, which are written once the map is no longer locked.
pub(super) struct Deferred<K, V> {
    entries: Vec<(K, V)>,
    segment: usize,
    is_image: bool,
    /// What takes them back to the cut, unless they are as they were then.
    undoing: Option<Logging<V>>,
    coded_pack: Option<Pack<K, V>>,
}

impl<K: Record, V: Record> Deferred<K, V> {
    pub fn write(
        self,
        name: &str,
        (packing, storage): (Packing<K, V>, &ColdStorage),
        chunk: &mut ChunkWriter,
    ) {
        let Self { mut entries, segment, is_image, undoing, coded_pack } = self;
        let pack = coded_pack.filter(|_| chunk.may_code_numbers()).unwrap_or(packing.pack);
        let packing = Packing { pack, ..packing };
        let mut write = |entries: &[(K, V)]| {
            chunk.add(name, segment, is_image, |bytes| {
                entries.iter().for_each(|entry| packing.write_run(&[entry], bytes));
            });
        };
        match undoing {
            Some(undoing) => entries.drain(..).for_each(|it| write(&[undoing.undo(it)])),
            None if coded_pack.is_some() => write(&entries),
            None => storage.reading_ahead(&entries, || write(&entries)),
        }
    }
}

pub(super) struct Encoder<K, V> {
    pub packing: Packing<K, V>,
    pub coded_pack: Option<Pack<K, V>>,
    /// As it was before the cut.
    pub logging: Option<Logging<V>>,
    pub is_slow: bool,
}

struct Unsaved<K, V> {
    positions: Positions,
    removed: Vec<K>,
    deferred: Positions,
    /// In blocks, so that no change ever has to copy them all.
    pre_images: Vec<Vec<u8>>,
    /// The pre-images of slow values.
    clones: Vec<(K, V)>,
}

impl<K: Record + Eq, V: Record> Saving<K, V> {
    /// `needs` gives each segment's entries to write, and its keys to write as removed. The map has `gained` so many keys.
    pub fn new(
        cut: Cut,
        encoder: Encoder<K, V>,
        needs: impl IntoIterator<Item = (Positions, Vec<K>)>,
        gained: usize,
    ) -> Self {
        let without_images =
            (SegmentSet::COUNT - cut.images().len()) as f64 / SegmentSet::COUNT as f64;
        let unsaved = |(positions, removed)| Unsaved {
            positions,
            removed,
            deferred: Positions::default(),
            pre_images: Vec::new(),
            clones: Vec::new(),
        };
        Self {
            cut,
            encoder,
            unsaved: needs.into_iter().map(unsaved).collect(),
            first: cut.first_segment(),
            next: 0,
            gained: (gained as f64 * without_images).round() as usize,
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
        if self.encoder.is_slow {
            return self.unsaved[segment].clones.push(entry.clone());
        }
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
                let entries = vec![undoing.copy(segments[segment].entry_mut(position))];
                let (undoing, coded_pack) = (Some(undoing), None);
                return (
                    self.next,
                    Some(Deferred { entries, segment, is_image, undoing, coded_pack }),
                );
            }
            if self.encoder.is_slow && unsaved.removed.is_empty() {
                let (undoing, coded_pack) = (None, self.encoder.coded_pack);
                let is_gain = !is_image && coded_pack.is_some() && self.gained > 0;
                self.gained -= usize::from(is_gain);
                let is_image = is_image || is_gain;
                let entries = match coded_pack {
                    Some(_) => Vec::from_iter(unsaved.take_clone(&segments[segment])),
                    None => unsaved.take_clones(&segments[segment], chunk.room().min(COLD_BYTES)),
                };
                return (
                    self.next,
                    Some(Deferred { entries, segment, is_image, undoing, coded_pack }),
                );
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

impl<K: Record + Eq, V: Record> Unsaved<K, V> {
    fn take_clone(&mut self, segment: &Segment<K, V>) -> Option<(K, V)> {
        self.clones.pop().or_else(|| self.positions.pop().map(|it| segment.entries()[it].clone()))
    }

    /// At least one entry, and more until they have `enough` bytes.
    fn take_clones(&mut self, segment: &Segment<K, V>, enough: usize) -> Vec<(K, V)> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while bytes < enough
            && let Some(entry) = self.take_clone(segment)
        {
            bytes += 1 + saved_length(entries.push_mut(entry));
        }
        entries
    }

    fn is_empty(&self) -> bool {
        self.pre_images.is_empty()
            && self.clones.is_empty()
            && self.removed.is_empty()
            && self.positions.is_empty()
            && self.deferred.is_empty()
    }

    /// Writes until nothing is left, or `bytes` has `enough`.
    fn write(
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
        if encoder.is_slow {
            return;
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
