//! Numbers of any width, end to end, with the lowest bit first.
//!
//! Reading never fails on the spot, which keeps its loops short. A reader that meets nonsense gives
//! harmless numbers from then on, and says so when it is finished.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Appends bits to some bytes. It must be finished.
pub struct Writer<'a> {
    bytes: &'a mut Vec<u8>,
    /// The bits that do not yet fill a word, and how many they are.
    rest: u64,
    rest_width: u32,
}

/// Has a method for each of a [`Writer`]'s.
pub struct Reader<'a> {
    bytes: &'a [u8],
    /// In bits. It is past the end if anything was wrong.
    position: usize,
}

/// How many bits the largest of `numbers` needs.
#[inline]
pub fn width_of(numbers: impl IntoIterator<Item = u64>) -> u32 {
    u64::BITS - numbers.into_iter().fold(0, |all, number| all | number).leading_zeros()
}

#[inline]
fn low_bits(number: u128, width: u32) -> u64 {
    (number & ((1 << width) - 1)) as u64
}

impl<'a> Writer<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { bytes, rest: 0, rest_width: 0 }
    }

    /// A number that fits `width`, which is at most 64.
    #[inline]
    pub fn bits(&mut self, number: u64, width: u32) {
        debug_assert!(width_of([number]) <= width);
        let room = u64::BITS - self.rest_width;
        self.rest |= number << self.rest_width;
        if width >= room {
            self.bytes.extend_from_slice(&self.rest.to_le_bytes());
            self.rest = number.unbounded_shr(room);
        }
        self.rest_width = (self.rest_width + width) % u64::BITS;
    }

    /// Elias's gamma code: one bit for 0, three for 1 and 2, five up to 6, and so on.
    #[inline]
    pub fn small(&mut self, number: u32) {
        let number = u64::from(number) + 1;
        let width = number.ilog2();
        if width < u32::BITS {
            self.bits(((number ^ 1 << width) << 1 | 1) << width, 2 * width + 1);
        } else {
            self.bits(1 << width, 2 * width);
            self.bits(0, 1);
        }
    }

    /// The width of some ids, which is usually near 64.
    #[inline]
    pub fn width(&mut self, width: u32) {
        self.small(u64::BITS - width);
    }

    /// An id, without the high bits that it shares with one that the reader has.
    #[inline]
    pub fn near(&mut self, id: u64, known: u64) {
        let width = width_of([id ^ known]);
        self.width(width);
        self.bits(id ^ known, width);
    }

    /// Anything that is too rare to be worth packing.
    pub fn record(&mut self, record: &impl BorshSerialize) {
        let bytes = borsh::to_vec(record).expect("a record can be encoded");
        bytes.into_iter().for_each(|byte| self.bits(byte.into(), 8));
    }

    pub fn finish(self) {
        self.bytes
            .extend_from_slice(&self.rest.to_le_bytes()[..self.rest_width.div_ceil(8) as usize]);
    }
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    #[inline]
    pub fn bits(&mut self, width: u32) -> u64 {
        let number = low_bits(self.peek(), width);
        self.position += width as usize;
        number
    }

    #[inline]
    pub fn small(&mut self) -> u32 {
        let next = self.peek();
        let width = (next as u64).trailing_zeros();
        if width > u32::BITS {
            return self.fail();
        }
        self.position += 2 * width as usize + 1;
        ((low_bits(next >> (width + 1), width) | 1 << width) - 1) as u32
    }

    /// A small number that room is to be made for, and so is believed only as far as is harmless.
    #[inline]
    pub fn count(&mut self) -> usize {
        let count = self.small() as usize;
        if count > 8 * self.bytes.len() + 1024 { self.fail() } else { count }
    }

    #[inline]
    pub fn width(&mut self) -> u32 {
        u64::BITS.checked_sub(self.small()).unwrap_or_else(|| self.fail())
    }

    #[inline]
    pub fn near(&mut self, known: u64) -> u64 {
        let width = self.width();
        self.bits(width) ^ known
    }

    pub fn record<T: BorshDeserialize>(&mut self) -> Option<T> {
        T::deserialize_reader(self).ok().or_else(|| self.fail())
    }

    /// Notes that the bits make no sense.
    #[cold]
    pub fn fail<T: Default>(&mut self) -> T {
        self.position = 8 * self.bytes.len() + 1;
        T::default()
    }

    /// Returns the bytes that have not been read.
    pub fn finish(self) -> io::Result<&'a [u8]> {
        self.bytes.get(self.position.div_ceil(8)..).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// At least 120 bits. Those past the end are zeros.
    #[inline]
    fn peek(&self) -> u128 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&bytes) => u128::from_le_bytes(bytes),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u128::from(byte)),
        };
        word >> (self.position % 8)
    }
}

impl io::Read for Reader<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let count = bytes.len().min((8 * self.bytes.len()).saturating_sub(self.position) / 8);
        bytes[..count].fill_with(|| self.bits(8) as u8);
        Ok(count)
    }
}
