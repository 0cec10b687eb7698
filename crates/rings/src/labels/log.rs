//! Rows filed by epoch, in keyed state, a few kilobytes to a key.

use std::hash::Hash;

use tidewater::{Epoch, Keyed, Record};

const ROWS_A_CHUNK: usize = 1024;

/// Each epoch's chunks are numbered from 0, without gaps.
pub type Chunks<T, E> = Keyed<(E, u32), Vec<T>>;

/// A log that is being added to. Only the newest epoch grows. `E` may also be a part of an epoch.
pub struct Log<'a, T, E = Epoch> {
    chunks: &'a mut Chunks<T, E>,
    /// The chunk that last took a row, which saves looking for it.
    last: Option<(E, u32)>,
}

impl<'a, T: Record, E: Record + Copy + Eq + Hash> Log<'a, T, E> {
    pub fn new(chunks: &'a mut Chunks<T, E>) -> Self {
        Self { chunks, last: None }
    }

    pub fn push(&mut self, epoch: E, row: T) {
        self.room_for(epoch, 1).push(row);
    }

    /// A chunk to add so many rows to, which must stay together.
    pub fn room_for(&mut self, epoch: E, rows: usize) -> &mut Vec<T> {
        let last = self.last.filter(|last| last.0 == epoch);
        let mut key = last.unwrap_or_else(|| (epoch, self.last_chunk(epoch)));
        key.1 +=
            u32::from(self.chunks.get(&key).is_some_and(|chunk| chunk.len() + rows > ROWS_A_CHUNK));
        self.last = Some(key);
        self.chunks.get_or_insert_with(key, Vec::new)
    }

    /// The rows of one epoch, in the order in which they were added.
    pub fn rows(&self, epoch: E) -> impl Iterator<Item = &T> {
        self.chunks(epoch, 0).flatten()
    }

    /// The chunks of one epoch, from the one numbered `first`.
    pub fn chunks(&self, epoch: E, first: u32) -> impl Iterator<Item = &Vec<T>> {
        (first..).map_while(move |number| self.chunks.get(&(epoch, number)))
    }

    /// Drops the rows of one epoch.
    pub fn forget(&mut self, epoch: E) {
        let mut number = 0;
        while self.chunks.remove(&(epoch, number)).is_some() {
            number += 1;
        }
    }

    fn last_chunk(&self, epoch: E) -> u32 {
        self.chunks(epoch, 1).count() as u32
    }
}
