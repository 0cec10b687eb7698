//! How a column's elements are written into a checkpoint.
//!
//! An element is taken as *words* of four bytes, and only those that have changed are written. Each word of all the
//! elements makes a *field*. See `journal/columns.md`.
//!
//! ```text
//! item  = the size of an element, the column's length, the number of elements (varints), gaps, group...
//! gaps  = for each element, how many positions of the segment were skipped before it
//! group = for each element, a byte that says which of eight words have changed; then a field for each word
//! ```
//!
//! In a *coded* item the gaps and the fields are lists of [`numbers`], and those bytes are [`symbols`]. A field that
//! has any words begins with a byte that says where their [hints](Item::hints) are.
//!
//! Up to format 19 the gaps are varints. A field is a width from 0 to 4, and then byte 0 of each word, byte 1 of each,
//! and so on up to the width.
//!
//! An element of one word needs no byte to say which has changed.

use std::io;

use bytemuck::{Pod, bytes_of, bytes_of_mut};
use tidewater_progress::varint;

use super::array::Array;
use super::pages::{index_at, position_of};
use crate::numbers::{self, malformed, symbols, take};

/// It is added to the size of a coded item's elements, so that earlier releases refuse it.
const CODED: usize = 1 << 20;
/// Where a field's hints are: nowhere, in the elements' indexes, or so many words back as a greater number exceeds that.
const NO_HINTS: usize = 0;
const BY_INDEX: usize = 1;
/// The writer looks for hints among so many of the words before a field's.
const FURTHEST_HINT: usize = 4;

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

    /// If it `is_coded`, no release before that of [`numbers`] can read it.
    pub fn write(&self, is_coded: bool) -> Vec<u8> {
        let (count, mut next) = (self.indexes.len(), 0);
        let mut bytes = Vec::with_capacity(count * (size_of::<T>() + 2) + 32);
        let size = size_of::<T>() + if is_coded { CODED } else { 0 };
        [size, self.len, count].iter().for_each(|&it| varint::put(it as u64, &mut bytes));
        let positions = self.indexes.iter().map(|&it| position_of(it as usize) as u64);
        let gaps = Vec::from_iter(positions.map(|it| it - std::mem::replace(&mut next, it + 1)));
        match is_coded {
            true => numbers::write(&gaps, &[], &mut bytes),
            false => gaps.iter().for_each(|&it| varint::put(it, &mut bytes)),
        }
        for (group, masks) in self.masks.iter().enumerate() {
            match (Self::WORDS, is_coded) {
                (1, _) => {}
                (_, true) => symbols::write(masks, &mut bytes),
                (_, false) => bytes.extend(masks),
            }
            for it in Self::words_of(group) {
                let changed = self.changed(it);
                let field =
                    changed.iter().map(|&at| word(&self.values[usize::from(at)], it).into());
                let field = Vec::from_iter(field);
                if !is_coded {
                    write_planes(&field, &mut bytes);
                } else if !field.is_empty() {
                    let source = self.best_hints(it, &changed);
                    bytes.push(source as u8);
                    numbers::write(&field, &self.hints(it, source, &changed), &mut bytes);
                }
            }
        }
        bytes
    }

    /// Takes one item of `segment` from the front of `bytes`.
    pub fn read(segment: usize, bytes: &mut &[u8]) -> io::Result<Self> {
        let (size, wanted) = (number(bytes, usize::MAX)?, size_of::<T>());
        let is_coded = size == wanted + CODED;
        if size != wanted && !is_coded {
            let size = size % CODED;
            return Err(io::Error::other(format!(
                "has elements of {size} bytes, and not {wanted}"
            )));
        }
        let (len, count) =
            (number(bytes, u32::MAX as usize)?, number(bytes, most_elements::<T>())?);
        let indexes = read_indexes(segment, (len, count), is_coded, bytes)?;
        let mut item = Self { len, indexes, masks: Vec::new(), values: vec![T::zeroed(); count] };
        for group in 0..Self::WORDS.div_ceil(8) {
            item.masks.push(match (Self::WORDS, is_coded) {
                (1, _) => vec![1; count],
                (_, true) => symbols::read(bytes, count)?,
                (_, false) => take(bytes, count)?.into(),
            });
            for it in Self::words_of(group) {
                let (changed, mut field) = (item.changed(it), Vec::new());
                if !is_coded {
                    field = read_planes(changed.len(), bytes)?;
                } else if !changed.is_empty() {
                    let hints = item.hints(it, number(bytes, BY_INDEX + it)?, &changed);
                    field = numbers::read(bytes, changed.len(), &hints)?;
                }
                for (at, word) in changed.into_iter().zip(field) {
                    set_word(&mut item.values[usize::from(at)], it, word as u32);
                }
            }
        }
        Ok(item)
    }

    /// The elements in which one word has changed.
    fn changed(&self, number: usize) -> Vec<u16> {
        let (masks, mut count) = (&self.masks[number / 8], 0);
        if masks.iter().fold(u8::MAX, |all, mask| all & mask) >> (number % 8) & 1 == 1 {
            return (0..masks.len() as u16).collect();
        } else if masks.iter().fold(0, |any, mask| any | mask) >> (number % 8) & 1 == 0 {
            return Vec::new();
        }
        let mut changed = vec![0; masks.len()];
        for (at, mask) in masks.iter().enumerate() {
            changed[count] = at as u16;
            count += usize::from(mask >> (number % 8) & 1);
        }
        changed.truncate(count);
        changed
    }

    /// For one word of some elements. An earlier word that has not changed counts as zero.
    fn hints(&self, number: usize, source: usize, elements: &[u16]) -> Vec<u64> {
        let elements = elements.iter().map(|&it| usize::from(it));
        match source {
            NO_HINTS => Vec::new(),
            BY_INDEX => elements.map(|at| self.indexes[at].into()).collect(),
            _ => {
                let earlier = number + BY_INDEX - source;
                let masks = &self.masks[earlier / 8];
                let taken = |at: usize| u32::from(masks[at] >> (earlier % 8) & 1).wrapping_neg();
                elements.map(|at| (word(&self.values[at], earlier) & taken(at)).into()).collect()
            }
        }
    }

    /// Where the best hints for one word are, going by a few of the elements in which it has `changed`.
    fn best_hints(&self, number: usize, changed: &[u16]) -> usize {
        let samples = Vec::from_iter(numbers::samples(changed.len()).map(|it| changed[it]));
        let words = samples.iter().map(|&at| word(&self.values[usize::from(at)], number).into());
        let cost = |&source: &usize| -> u32 {
            let mut hints = self.hints(number, source, &samples).into_iter();
            words.clone().map(|word| numbers::cost(word, hints.next())).sum()
        };
        (NO_HINTS..=BY_INDEX + number.min(FURTHEST_HINT)).min_by_key(cost).unwrap_or(NO_HINTS)
    }

    #[inline]
    fn words_of(group: usize) -> std::ops::Range<usize> {
        8 * group..Self::WORDS.min(8 * group + 8)
    }
}

/// Those of `count` elements of a column of `len`.
fn read_indexes(
    segment: usize,
    (len, count): (usize, usize),
    is_coded: bool,
    bytes: &mut &[u8],
) -> io::Result<Vec<u32>> {
    let gaps = match is_coded {
        true => numbers::read(bytes, count, &[]),
        false => (0..count).map(|_| varint::take(bytes).ok_or_else(malformed)).collect(),
    }?;
    let mut next = 0;
    let index = |gap: u64| {
        next += gap.min(len as u64) as usize + 1;
        index_at(segment, next - 1) as u32
    };
    let indexes = gaps.into_iter().map(index).collect();
    // They ascend, so the last is the largest.
    (next == 0 || index_at(segment, next - 1) < len).then_some(indexes).ok_or_else(malformed)
}

fn write_planes(words: &[u64], bytes: &mut Vec<u8>) {
    let width = 8 - words.iter().fold(0, |all, word| all | word).leading_zeros() / 8;
    bytes.push(width as u8);
    (0..width).for_each(|plane| bytes.extend(words.iter().map(|word| (word >> (8 * plane)) as u8)));
}

fn read_planes(count: usize, bytes: &mut &[u8]) -> io::Result<Vec<u64>> {
    let mut words = vec![0; count];
    for plane in 0..number(bytes, 4)? {
        let plane_bytes = take(bytes, count)?.iter().map(|&byte| u64::from(byte) << (8 * plane));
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
