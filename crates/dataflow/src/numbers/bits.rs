//! Numbers of any width, end to end, with the lowest bit first.
//!
//! Nothing here can wrap, and the checks for that would be a third of the work.

use std::io;

/// A wider number could lie in nine bytes, so it goes in two halves.
const WIDEST_AT_ONCE: u32 = 56;

pub(super) struct BitWriter {
    bytes: Vec<u8>,
    /// The first byte that is not full, with the bits that it has and their number.
    at: usize,
    pending: u64,
    filled: u32,
}

impl BitWriter {
    /// With room for `count` numbers of this `width`.
    pub fn new(count: usize, width: u32) -> Self {
        Self { bytes: vec![0; count * width as usize / 8 + 8], at: 0, pending: 0, filled: 0 }
    }

    /// The number must fit its width.
    #[inline(always)]
    pub fn put(&mut self, mut number: u64, mut width: u32) {
        if width > WIDEST_AT_ONCE {
            self.put_at_once(number & u64::from(u32::MAX), 32);
            (number, width) = (number >> 32, width - 32);
        }
        self.put_at_once(number, width);
    }

    #[inline(always)]
    fn put_at_once(&mut self, number: u64, width: u32) {
        let (word, filled) =
            (self.pending | number.wrapping_shl(self.filled), self.filled.wrapping_add(width));
        *self.bytes[self.at..].first_chunk_mut().expect("it has room") = word.to_le_bytes();
        self.at = self.at.wrapping_add(filled as usize / 8);
        (self.pending, self.filled) = (word >> (filled & 56), filled % 8);
    }

    pub fn finish(&self) -> &[u8] {
        &self.bytes[..self.at + usize::from(self.filled > 0)]
    }
}

/// Beyond the end it reads zeros.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    bit: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit: 0 }
    }

    #[inline(always)]
    pub fn take(&mut self, width: u32) -> u64 {
        if width > WIDEST_AT_ONCE {
            return self.take_at_once(32) | self.take_at_once(width - 32) << 32;
        }
        self.take_at_once(width)
    }

    #[inline(always)]
    fn take_at_once(&mut self, width: u32) -> u64 {
        let (bytes, at) = (self.bytes, self.bit / 8);
        let word = match bytes.get(at..at + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("that is a word")),
            None => last_word(bytes, at),
        };
        let number = word >> (self.bit % 8) & !u64::MAX.wrapping_shl(width);
        self.bit = self.bit.wrapping_add(width as usize);
        number
    }

    /// Whether just the bytes that it has were read.
    pub fn has_ended(&self) -> bool {
        self.bit.div_ceil(8) == self.bytes.len()
    }
}

#[cold]
fn last_word(bytes: &[u8], at: usize) -> u64 {
    bytes.iter().skip(at).rfold(0, |word, &byte| word << 8 | u64::from(byte))
}

pub(crate) fn take<'a>(bytes: &mut &'a [u8], count: usize) -> io::Result<&'a [u8]> {
    bytes.split_off(..count).ok_or_else(malformed)
}

pub(crate) fn malformed() -> io::Error {
    io::Error::other("is malformed")
}
