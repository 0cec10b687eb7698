//! What has happened to a map since a cut.
//!
//! That takes two bits for each entry, and a copy of each key that existed at the cut and was removed.
//! So it stays smaller than the map was, however long the next cut is in coming.
//!
//! In a large map each of those bits would be a cache miss. So events are first only appended to a
//! list, and the bits are set for many of them at once.

use tidewater_progress::SegmentSet;

use super::positions::Positions;

/// Something that has happened at a position in a segment.
pub(super) enum Event<K> {
    /// The entry was lent out to be changed.
    Changed,
    /// The entry was added, with a key that has this [`tag`].
    Added { tag: u8 },
    /// The entry was removed, and the one at `last` has taken its place.
    Removed { key: K, tag: u8, last: u32 },
}

/// Seven bits of a key's hash.
#[inline]
pub(super) fn tag(hash: u64) -> u8 {
    hash as u8 % 128
}

pub(super) struct Changes<K> {
    /// Each with its segment and position, oldest first.
    waiting: Vec<(u8, u32, Event<K>)>,
    most_waiting: usize,
    /// Empty until it is first needed.
    segments: Vec<SegmentChanges<K>>,
}

pub(super) struct SegmentChanges<K> {
    /// The entries that were added or changed.
    changed: Positions,
    added: Positions,
    /// One bit for each tag. It spares looking most removed keys up, to see whether they are back.
    added_tags: u128,
    removed: Vec<(K, u8)>,
}

impl<K> Changes<K> {
    pub fn new(most_waiting: usize) -> Self {
        Self { waiting: Vec::new(), most_waiting, segments: Vec::new() }
    }

    /// Returns whether this may be the entry's first event since the cut. That is exact if no event may
    /// wait.
    #[inline]
    pub fn note(&mut self, segment: usize, position: usize, event: Event<K>) -> bool {
        if self.waiting.len() < self.most_waiting {
            let position = u32::try_from(position).expect("a segment has fewer than 2^32 entries");
            self.waiting.push((segment as u8, position, event));
            return true;
        }
        if !self.waiting.is_empty() || self.segments.is_empty() {
            self.catch_up();
        }
        self.segments[segment].note(position, event)
    }

    /// Lets no more events wait.
    #[inline]
    pub fn be_exact(&mut self) {
        self.most_waiting = 0;
    }

    /// The changes of each segment in turn.
    pub fn by_segment(mut self) -> impl Iterator<Item = SegmentChanges<K>> {
        self.catch_up();
        self.segments.into_iter()
    }

    #[cold]
    fn catch_up(&mut self) {
        self.segments.resize_with(SegmentSet::COUNT, || {
            let (changed, added, added_tags, removed) = Default::default();
            SegmentChanges { changed, added, added_tags, removed }
        });
        for (segment, position, event) in self.waiting.drain(..) {
            self.segments[usize::from(segment)].note(position as usize, event);
        }
    }
}

impl<K> SegmentChanges<K> {
    #[inline]
    fn note(&mut self, position: usize, event: Event<K>) -> bool {
        match event {
            Event::Changed => self.changed.insert(position),
            Event::Added { tag } => {
                self.added.insert(position);
                self.changed.insert(position);
                self.added_tags |= 1 << tag;
                true
            }
            Event::Removed { key, tag, last } => {
                if !self.added.swap_remove(position, last as usize) {
                    self.removed.push((key, tag));
                }
                !self.changed.swap_remove(position, last as usize)
            }
        }
    }

    /// The entries to save, and the keys to save as removed. No key is in both.
    pub fn finish(self, is_present: impl Fn(&K) -> bool) -> (Positions, Vec<K>) {
        let is_back = |key: &K, tag: u8| self.added_tags >> tag & 1 == 1 && is_present(key);
        let gone = self.removed.into_iter().filter(|(key, tag)| !is_back(key, *tag));
        (self.changed, gone.map(|(key, _)| key).collect())
    }
}
