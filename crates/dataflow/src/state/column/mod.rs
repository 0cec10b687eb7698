//! Columns: state that is one flat array of plain values, for jobs that number their own records.
//!
//! A read is an index into a slice. The first write to an element after a cut sets its bit in the open
//! [`Span`](span::Span), and logs its old value. That one log serves three ends:
//!
//! - A rollback writes the old values back.
//! - A save copies elements as they are now, and patches the copies from the log. So the job never waits.
//! - The next increment leaves out each word that ended as it began.
//!
//! The invariant: a segment's last image and the changes after it give every element exactly as it was at
//! the last cut, and so does a rollback.

mod array;
mod contents;
mod item;
mod log;
mod pages;
mod saving;
mod span;
#[cfg(test)]
mod tests;

use std::any::Any;
use std::ops::{Deref, Range};
use std::sync::Arc;

use bytemuck::Pod;
use parking_lot::{Mutex, MutexGuard};
use tidewater_progress::{Epoch, SegmentSet};

pub use self::array::Array;
use self::contents::Contents;
use self::item::Item;
use self::pages::FirstSegment;
use self::saving::Saver;
use super::chunk::{ChunkWriter, Section};
use super::{Cuts, Entries, RestoreError, RollbackError, Saveable};
use crate::WorkerId;

/// A handle on one worker's array that the engine saves and restores; see
/// [`Scope::column`](crate::Scope::column). Clones share the array.
///
/// It holds up to `u32::MAX` elements, and never gets shorter. Checkpoints have the bytes of the elements,
/// so another layout of `T` needs a column of another name. Zeros cost least to save.
#[derive(Clone)]
pub struct Column<T: Pod> {
    name: Arc<str>,
    contents: Arc<Mutex<Contents<T>>>,
    cuts: Arc<Cuts>,
    first: FirstSegment,
}

/// The elements of a [`Column`], for as long as it is locked. It is read as a slice.
pub struct Cells<'a, T: Pod>(MutexGuard<'a, Contents<T>>);

impl<T: Pod> Column<T> {
    pub(crate) fn new(name: &str, worker: WorkerId, cuts: Arc<Cuts>) -> Self {
        let first = FirstSegment::of(name, worker);
        Self { name: name.into(), contents: Arc::new(Mutex::new(Contents::new())), cuts, first }
    }

    /// An empty column that belongs to no engine and is never saved, for tests and benchmarks.
    pub fn detached() -> Self {
        Self::new("", WorkerId(0), Arc::new(Cuts::new(Epoch(0))))
    }

    /// The elements. Lock them once for a batch, and do not keep them locked from one run to the next.
    pub fn lock(&self) -> Cells<'_, T> {
        let mut contents = self.contents.lock();
        contents.follow(&self.cuts);
        Cells(contents)
    }
}

impl<T: Pod> Cells<'_, T> {
    /// One element, to change.
    #[inline(always)]
    pub fn at_mut(&mut self, index: u32) -> &mut T {
        let Contents { array, open, .. } = &mut *self.0;
        let element = &mut array[index as usize];
        open.before_change(index, element);
        element
    }

    /// Several elements, to change. Each costs as much as if it were changed.
    #[inline]
    pub fn range_mut(&mut self, range: Range<u32>) -> &mut [T] {
        let Contents { array, open, .. } = &mut *self.0;
        let elements = &mut array[range.start as usize..range.end as usize];
        range.zip(&*elements).for_each(|(index, element)| open.before_change(index, element));
        elements
    }

    /// Makes all bytes of some elements zero. Those that are so already cost nothing.
    pub fn zero(&mut self, range: Range<u32>) {
        for index in range {
            if bytemuck::bytes_of(&self[index as usize]).iter().fold(0, |any, it| any | it) != 0 {
                *self.at_mut(index) = T::zeroed();
            }
        }
    }

    /// Gives back the memory of long runs of [zeros](Self::zero), until they are next written. No element changes.
    pub fn release_zeros(&mut self) {
        self.0.array.release_zeros();
    }

    /// Appends an element, and returns its index.
    #[inline]
    pub fn push(&mut self, value: T) -> u32 {
        let index = self.push_zeros(1);
        self.0.array[index as usize] = value;
        index
    }

    /// Appends so many elements whose bytes are all zero, and returns the index of the first.
    #[inline]
    pub fn push_zeros(&mut self, count: u32) -> u32 {
        let first = self.len() as u32;
        let len = first.checked_add(count).expect("a column holds fewer than 2^32 elements");
        self.0.array.grow_to(len as usize);
        first
    }

    /// Appends such elements until there are at least `len`.
    #[inline]
    pub fn grow_to(&mut self, len: u32) {
        self.0.array.grow_to(len as usize);
    }

    /// Starts to fetch all of an element, which need not exist.
    #[inline(always)]
    pub fn prefetch_to_write(&self, index: u32) {
        let first = self.as_ptr().wrapping_add(index as usize).cast::<u8>();
        branches::prefetch_read_data::<u8, 0>(first);
        if !size_of::<T>().is_power_of_two() {
            branches::prefetch_read_data::<u8, 0>(first.wrapping_add(size_of::<T>() - 1));
        }
    }

    /// A number that is 0 at first, and changes whenever the engine has restored the column or rolled it
    /// back. Whatever was derived from the elements must then be built again.
    pub fn generation(&self) -> u64 {
        self.0.generation
    }

    /// About how much memory the column takes, with its logs.
    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }
}

impl<T: Pod> Drop for Cells<'_, T> {
    fn drop(&mut self) {
        if self.0.open.has_unfiled() {
            self.0.open.file();
        }
    }
}

impl<T: Pod> Deref for Cells<'_, T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.0.array
    }
}

impl<T: Pod + Send + Sync> Saveable for Column<T> {
    fn save_some(&self, epoch: Epoch, turn: usize, chunk: &mut ChunkWriter) -> Option<usize> {
        let saver = Saver { contents: &self.contents, cuts: &self.cuts, epoch };
        saving::save_some((&self.name, self.first), saver, turn, chunk)
    }

    fn restore(&self, Section { segment, mut items }: Section) -> Result<(), RestoreError> {
        let unreadable = |why| std::io::Error::other(format!("column `{}` {why}", self.name));
        let segment = segment.ok_or_else(|| unreadable("was saved as a map".into()))?;
        while !items.is_empty() {
            // Most of the work is unpacking, which needs no lock, so several threads can load one column.
            let item = Item::read(self.first.own(segment), &mut items)
                .map_err(|it| unreadable(it.to_string()))?;
            let mut contents = self.contents.lock();
            assert!(
                contents.generation > 0 || contents.array.is_empty(),
                "column `{}` was written while the dataflow was built: write to it in an operator",
                self.name,
            );
            item.apply(&mut contents.array);
            contents.generation += 1;
        }
        Ok(())
    }

    fn roll_back(&self, cut: Epoch) -> Result<(), RollbackError> {
        let is_back = self.contents.lock().roll_back(cut);
        is_back.then_some(()).ok_or_else(|| RollbackError::LostLog(self.name.to_string()))
    }

    fn clear(&self, segments: SegmentSet) -> Result<(), RollbackError> {
        let mut own = SegmentSet::NONE;
        (0..SegmentSet::COUNT)
            .filter(|&it| segments.contains(it))
            .for_each(|it| own.insert(self.first.own(it)));
        self.contents.lock().clear(own);
        Ok(())
    }

    fn swap(&self, other: &dyn Saveable) {
        let other = (other as &dyn Any).downcast_ref::<Self>().expect("both are of one dataflow");
        let (own, other) = (&mut *self.contents.lock(), &mut *other.contents.lock());
        std::mem::swap(own, other);
        own.generation = own.generation.max(other.generation) + 1;
    }

    fn entries(&self) -> Entries {
        let contents = self.contents.lock();
        let pages = (0u32..).zip(contents.array.chunks(pages::PAGE));
        pages
            .map(|(page, it)| (page.to_be_bytes().into(), bytemuck::cast_slice(it).into()))
            .collect()
    }

    fn image(&self) -> Entries {
        self.entries()
    }
}
