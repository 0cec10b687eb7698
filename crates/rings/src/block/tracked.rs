//! A list that only grows, and so can say what an increment must hold of it.
//!
//! A new list that takes another's place has tracked nothing, so it is written whole. One that has been
//! tracked must never take another's place: have the other [absorb](Tracked::absorb) it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::operation::{Short, append, misfit};

/// It is encoded as a vector is.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Tracked<T> {
    items: Vec<T>,
    /// How many there were when tracking began.
    #[borsh(skip)]
    saved: usize,
}

/// A [`Tracked`] list of any type.
pub trait Part {
    fn track_changes(&mut self);

    /// Appends how many of the old items to keep, and the new ones.
    fn write_changes(&self, bytes: &mut Vec<u8>);

    fn redo(&mut self, bytes: &mut &[u8]) -> io::Result<()>;

    fn shrink_to_fit(&mut self);
}

impl<T> Tracked<T> {
    #[inline]
    pub fn push(&mut self, item: T) {
        self.items.push(item);
    }

    pub fn absorb(&mut self, later: Self) {
        if self.items.is_empty() {
            self.items = later.items;
        } else {
            self.items.reserve_exact(later.items.len());
            self.items.extend(later.items);
        }
    }
}

impl Tracked<u8> {
    #[inline]
    pub fn append(&mut self, value: &impl BorshSerialize) {
        append(value, &mut self.items);
    }
}

impl<T: BorshSerialize + BorshDeserialize> Part for Tracked<T> {
    fn track_changes(&mut self) {
        self.saved = self.items.len();
    }

    fn write_changes(&self, bytes: &mut Vec<u8>) {
        append(&(Short(self.saved as u64), &self.items[self.saved..]), bytes);
    }

    fn redo(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        match <(Short<usize>, Vec<T>)>::deserialize(bytes)? {
            (Short(0), items) => *self = Self { items, saved: 0 },
            (Short(kept), more) if kept == self.items.len() => self.items.extend(more),
            _ => return Err(misfit()),
        }
        Ok(())
    }

    fn shrink_to_fit(&mut self) {
        // The allocator never moves what still fills half of its place, so a vector cannot shrink itself.
        if self.items.capacity() > self.items.len() {
            let mut exact = Vec::with_capacity(self.items.len());
            exact.append(&mut self.items);
            self.items = exact;
        }
    }
}

impl<T> Default for Tracked<T> {
    fn default() -> Self {
        Self { items: Vec::new(), saved: 0 }
    }
}

impl<T> From<Vec<T>> for Tracked<T> {
    fn from(items: Vec<T>) -> Self {
        Self { items, saved: 0 }
    }
}

impl<T> std::ops::Deref for Tracked<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<'a, T> IntoIterator for &'a Tracked<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.items.iter()
    }
}
