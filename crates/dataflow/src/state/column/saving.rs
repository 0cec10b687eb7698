//! Writes a column as it was at a cut, a segment at a time, while the job changes it.
//!
//! Elements are copied a few at a time. Any that the job had changed by then is in the open log, which is
//! read afterwards. The lock is held for nothing else: choosing, comparing and packing are done without it.

use bytemuck::Pod;
use parking_lot::{Mutex, MutexGuard};
use tidewater_progress::{Epoch, SegmentSet};

use super::contents::{Contents, Saving};
use super::item::{self, Item};
use super::pages::{FirstSegment, pages_of, position_of, segment_of};
use super::span::{Old, Span};
use crate::state::Cuts;
use crate::state::chunk::ChunkWriter;

/// See [`Saveable::save_some`](crate::state::Saveable::save_some).
pub(super) fn save_some<T: Pod>(
    (name, first_page): (&str, FirstSegment),
    saver: Saver<T>,
    turn: usize,
    chunk: &mut ChunkWriter,
) -> Option<usize> {
    let taken = saver.briefly(|Contents { saving, open, .. }| {
        let saving = saving.as_mut()?;
        let items = std::mem::take(&mut saving.items);
        Some((Saving { items, changes: saving.changes.clone(), ..*saving }, open.len))
    })?;
    let Some((mut saving, len)) = taken else { return Some(SegmentSet::COUNT) };
    let first = saving.cut.first_segment();
    while saving.next < SegmentSet::COUNT {
        let segment = (first + saving.next) % SegmentSet::COUNT;
        let (is_image, own) = (saving.cut.images().contains(segment), first_page.own(segment));
        if pages_of(own, len).next().is_some() {
            if saving.next > turn || chunk.room() == 0 {
                break;
            }
            if saving.items.is_empty() {
                let nothing = Span::new(None, 0);
                let changes = if is_image { &nothing } else { &*saving.changes };
                saving.items = saver.items(own, len, changes, chunk.may_code_numbers())?;
            }
            while let Some(item) = saving.items.pop_if(|_| chunk.room() > 0) {
                chunk.add(name, segment, is_image, |bytes| bytes.extend(item));
            }
        }
        saving.next += usize::from(saving.items.is_empty());
    }
    let next = saving.next;
    match next {
        // The changes are freed with `saving`, once the lock has been let go.
        SegmentSet::COUNT => saver.briefly(Contents::finish_saving)?,
        _ => saver.briefly(|contents| contents.saving = Some(saving))?,
    }
    Some(next)
}

/// Reads a column as it was at the end of `epoch`.
pub(super) struct Saver<'a, T: Pod> {
    pub contents: &'a Mutex<Contents<T>>,
    pub cuts: &'a Cuts,
    pub epoch: Epoch,
}

impl<T: Pod> Saver<'_, T> {
    /// Takes one step under the lock, unless the cut has been given up.
    fn briefly<R>(&self, step: impl FnOnce(&mut Contents<T>) -> R) -> Option<R> {
        let mut contents = self.contents.lock();
        contents.follow(self.cuts);
        let is_wanted = contents.duties.saves.is_some_and(|cut| cut.epoch == self.epoch);
        let result = is_wanted.then(|| step(&mut contents));
        // Saving comes straight back for the lock, so it is handed to a worker that is waiting.
        MutexGuard::unlock_fair(contents);
        result
    }

    /// What takes one segment from the start of `changes` to the cut, at which the column had `len`
    /// elements. An image is the changes from an empty column.
    fn items(
        &self,
        segment: usize,
        len: usize,
        changes: &Span<T>,
        is_coded: bool,
    ) -> Option<Vec<Vec<u8>>> {
        let chosen = Chosen::new(segment, len, changes);
        let (indexes, news) = (&chosen.indexes, self.at_cut(segment, &chosen)?);
        let mut olds =
            vec![T::zeroed(); indexes.partition_point(|&it| (it as usize) < changes.len)];
        changes.olds(segment, 0).for_each(|old| chosen.put(old, &mut olds));
        if !changes.has_log() {
            // Every word must then seem to have changed.
            let news: &[u8] = bytemuck::cast_slice(&news);
            bytemuck::cast_slice_mut(&mut olds).iter_mut().zip(news).for_each(|it| *it.0 = !it.1);
        }
        // New elements may be all zeros, and then only the length tells of them.
        let mut tells_length = len > changes.len && segment == segment_of(len - 1);
        let (mut items, most) = (Vec::new(), item::most_elements::<T>());
        let mut olds = olds.chunks(most);
        for (indexes, news) in indexes.chunks(most).zip(news.chunks(most)) {
            let item = Item::between(len, indexes, olds.next().unwrap_or_default(), news);
            if std::mem::take(&mut tells_length) || !item.is_empty() {
                items.push(item.write(is_coded));
            }
        }
        items.reverse();
        Some(items)
    }

    /// The chosen elements as they were at the cut.
    fn at_cut(&self, segment: usize, chosen: &Chosen) -> Option<Vec<T>> {
        let most = item::most_elements::<T>();
        let mut values = Vec::with_capacity(chosen.indexes.len());
        // The lock is not held while fresh memory is faulted in.
        let mut copies = vec![T::zeroed(); most.min(chosen.indexes.len())];
        for indexes in chosen.indexes.chunks(most) {
            copies.clear();
            self.briefly(|it| copies.extend(indexes.iter().map(|&at| it.array[at as usize])))?;
            values.extend_from_slice(&copies);
        }
        let (mut read, mut is_done) = (0, values.is_empty());
        while !is_done {
            let start = read;
            self.briefly(|it| {
                for old in it.open.olds(segment, start).take(most) {
                    chosen.put(old, &mut values);
                    read += 1;
                }
            })?;
            is_done = read < start + most;
        }
        Some(values)
    }
}

/// The elements of one segment that may have changed.
struct Chosen {
    /// In order.
    indexes: Vec<u32>,
    /// For each 64 positions, which of them are chosen, and how many before them are.
    words: Vec<(u64, usize)>,
}

impl Chosen {
    fn new<T: Pod>(segment: usize, len: usize, changes: &Span<T>) -> Self {
        let (mut indexes, mut words) = (Vec::new(), Vec::new());
        for start in pages_of(segment, len).flat_map(|page| page.step_by(64)) {
            let mut word =
                changes.changed(start / 64) & u64::MAX >> (start + 64).saturating_sub(len);
            words.push((word, indexes.len()));
            while word != 0 {
                indexes.push(start as u32 + word.trailing_zeros());
                word &= word - 1;
            }
        }
        Self { indexes, words }
    }

    /// Puts an old value in its place among `values`, if its element is chosen.
    #[inline]
    fn put<T: Pod>(&self, Old { index, value }: Old<T>, values: &mut [T]) {
        let ((word, before), bit) =
            (self.words[position_of(index as usize) / 64], 1 << (index % 64));
        if word & bit != 0 {
            values[before + (word & (bit - 1)).count_ones() as usize] = value;
        }
    }
}
