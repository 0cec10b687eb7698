//! How a column's elements are written into a checkpoint.
//!
//! An element is taken as *words* of four bytes, and only those that have changed are written. Like bytes are
//! kept together, for the compression that follows. See `journal/columns.md`.
//!
//! ```text
//! item  = the size of an element, the column's length, the number of elements (varints), gaps, group...
//! gaps  = for each element, how many positions of the segment were skipped before it (varint)
//! group = for each element, a byte that says which of eight words have changed; then a field for each word
//! field = a width, from 0 to 4; then byte 0 of each changed word, byte 1 of each, and so on up to the width
//! ```
//!
//! An element of one word needs no byte to say which has changed.

use std::io;

use bytemuck::{Pod, bytes_of, bytes_of_mut};
use tidewater_progress::varint;

use super::array::Array;
use super::pages::{index_at, position_of};

/// So many elements make an item of under 64 KiB, and are quickly copied. Stored checkpoints depend on it.
pub(super) fn most_elements<T>() -> usize {
    ((56 << 10) / (size_of::<T>() + 4)).max(1)
}

/// Changes to some elements of one segment.
pub(super) struct Item<T> {
    len: usize,
    indexes: Vec<u32>,
    /// For each eight words, and then for each element, which of them have changed.
    masks: Vec<Vec<u8>>,
    /// The other words of these mean nothing.
    values: Vec<T>,
}

impl<T: Pod> Item<T> {
    const WORDS: usize = size_of::<T>().div_ceil(4);

    /// What makes `news` of `olds`, which count as zeros where they run out.
    pub fn between(len: usize, indexes: &[u32], olds: &[T], news: &[T]) -> Self {
        let (zero, mut count) = (T::zeroed(), 0);
        let masks = vec![vec![0; news.len()]; Self::WORDS.div_ceil(8)];
        let mut item = Self { len, indexes: indexes.into(), masks, values: news.into() };
        for (at, new) in news.iter().enumerate() {
            let (old, mut any) = (olds.get(at).unwrap_or(&zero), 0);
            for group in 0..Self::WORDS.div_ceil(8) {
                let differs = |it| u8::from(word(old, it) != word(new, it)) << (it % 8);
                let mask = Self::words_of(group).map(differs).fold(0, |mask, bit| mask | bit);
                item.masks[group][count] = mask;
                any |= mask;
            }
            (item.indexes[count], item.values[count]) = (indexes[at], *new);
            count += usize::from(any != 0);
        }
        item.indexes.truncate(count);
        item.values.truncate(count);
        item.masks.iter_mut().for_each(|masks| masks.truncate(count));
        item
    }

    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    pub fn apply(&self, array: &mut Array<T>) {
        array.grow_to(self.len);
        for (at, (&index, new)) in self.indexes.iter().zip(&self.values).enumerate() {
            let element = &mut array[index as usize];
            for group in 0..Self::WORDS.div_ceil(8) {
                let mask = u32::from(self.masks[group][at]);
                for it in Self::words_of(group) {
                    let taken = (mask >> (it % 8) & 1).wrapping_neg();
                    set_word(element, it, word(new, it) & taken | word(element, it) & !taken);
                }
            }
        }
    }

    pub fn write(&self) -> Vec<u8> {
        let count = self.indexes.len();
        let (mut bytes, mut next) = (Vec::with_capacity(count * (size_of::<T>() + 2) + 32), 0);
        [size_of::<T>(), self.len, count].iter().for_each(|&it| varint::put(it as u64, &mut bytes));
        for position in self.indexes.iter().map(|&it| position_of(it as usize)) {
            varint::put((position - std::mem::replace(&mut next, position + 1)) as u64, &mut bytes);
        }
        let mut field = vec![0; count];
        for (group, masks) in self.masks.iter().enumerate() {
            if Self::WORDS > 1 {
                bytes.extend(masks);
            }
            for it in Self::words_of(group) {
                let mut changed = 0;
                for (value, mask) in self.values.iter().zip(masks) {
                    field[changed] = word(value, it);
                    changed += usize::from(mask >> (it % 8) & 1);
                }
                write_field(&field[..changed], &mut bytes);
            }
        }
        bytes
    }

    /// Takes one item of `segment` from the front of `bytes`.
    pub fn read(segment: usize, bytes: &mut &[u8]) -> io::Result<Self> {
        let size = number(bytes, usize::MAX)?;
        if size != size_of::<T>() {
            let wanted = size_of::<T>();
            return Err(io::Error::other(format!(
                "has elements of {size} bytes, and not {wanted}"
            )));
        }
        let (len, count) =
            (number(bytes, u32::MAX as usize)?, number(bytes, most_elements::<T>())?);
        let (mut indexes, mut next) = (Vec::with_capacity(count), 0);
        for _ in 0..count {
            next += number(bytes, len)? + 1;
            let index = Some(index_at(segment, next - 1)).filter(|&it| it < len);
            indexes.push(index.ok_or_else(malformed)? as u32);
        }
        let mut item = Self { len, indexes, masks: Vec::new(), values: vec![T::zeroed(); count] };
        for group in 0..Self::WORDS.div_ceil(8) {
            let masks = if Self::WORDS > 1 { take(bytes, count)?.into() } else { vec![1; count] };
            for it in Self::words_of(group) {
                let is_changed = |mask: &u8| usize::from(mask >> (it % 8) & 1);
                let (mut field, mut at) =
                    (read_field(masks.iter().map(is_changed).sum(), bytes)?, 0);
                field.push(0);
                for (value, mask) in item.values.iter_mut().zip(&masks) {
                    set_word(value, it, field[at]);
                    at += is_changed(mask);
                }
            }
            item.masks.push(masks);
        }
        Ok(item)
    }

    #[inline]
    fn words_of(group: usize) -> std::ops::Range<usize> {
        8 * group..Self::WORDS.min(8 * group + 8)
    }
}

fn write_field(words: &[u32], bytes: &mut Vec<u8>) {
    let width = 4 - words.iter().fold(0, |all, word| all | word).leading_zeros() / 8;
    bytes.push(width as u8);
    (0..width).for_each(|plane| bytes.extend(words.iter().map(|word| (word >> (8 * plane)) as u8)));
}

fn read_field(count: usize, bytes: &mut &[u8]) -> io::Result<Vec<u32>> {
    let mut words = Vec::with_capacity(count + 1);
    words.resize(count, 0);
    for plane in 0..number(bytes, 4)? {
        let plane_bytes = take(bytes, count)?.iter().map(|&byte| u32::from(byte) << (8 * plane));
        words.iter_mut().zip(plane_bytes).for_each(|(word, byte)| *word |= byte);
    }
    Ok(words)
}

/// The last word of an element may be short.
#[inline]
fn word<T: Pod>(element: &T, number: usize) -> u32 {
    let (words, rest) = bytes_of(element).as_chunks();
    let short = || rest.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte));
    words.get(number).map_or_else(short, |&it| u32::from_le_bytes(it))
}

#[inline]
fn set_word<T: Pod>(element: &mut T, number: usize, word: u32) {
    let (words, rest) = bytes_of_mut(element).as_chunks_mut();
    match words.get_mut(number) {
        Some(whole) => *whole = word.to_le_bytes(),
        None => rest.copy_from_slice(&word.to_le_bytes()[..rest.len()]),
    }
}

#[inline]
fn number(bytes: &mut &[u8], most: usize) -> io::Result<usize> {
    varint::take(bytes)
        .filter(|&it| it <= most as u64)
        .map(|it: u64| it as usize)
        .ok_or_else(malformed)
}

fn take<'a>(bytes: &mut &'a [u8], count: usize) -> io::Result<&'a [u8]> {
    bytes.split_off(..count).ok_or_else(malformed)
}

fn malformed() -> io::Error {
    io::Error::other("is malformed")
}
