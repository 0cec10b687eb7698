//! Rows of numbers that are written once. Each column takes as many bits as its largest number needs.

use borsh::{BorshDeserialize, BorshSerialize};

/// A wider number could lie in nine bytes, so its column takes whole words.
const WIDEST_UNALIGNED: u32 = 57;

/// It is the same in memory as in a checkpoint, and any row can be read by itself.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Table<const N: usize> {
    rows: u64,
    columns: [Column; N],
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Column {
    bits: u8,
    /// A word can be read from the first byte of any number.
    bytes: Vec<u8>,
}

impl<const N: usize> Table<N> {
    pub fn new(rows: impl Iterator<Item = [u64; N]> + Clone) -> Self {
        let (mut count, mut ones) = (0, [0; N]);
        for row in rows.clone() {
            count += 1;
            (0..N).for_each(|at| ones[at] |= row[at]);
        }
        let mut writers = ones.map(|it| Writer::new(count, it));
        for row in rows {
            (0..N).for_each(|at| writers[at].push(row[at]));
        }
        Self { rows: count as u64, columns: writers.map(Writer::finish) }
    }

    pub fn len(&self) -> usize {
        self.rows as usize
    }

    pub fn byte_len(&self) -> usize {
        size_of::<Self>() + self.columns.iter().map(|it| it.bytes.len()).sum::<usize>()
    }

    #[inline]
    pub fn get(&self, row: usize, column: usize) -> u64 {
        let Column { bits, ref bytes } = self.columns[column];
        read(bytes, bits, row)
    }

    #[inline]
    pub fn column(&self, column: usize) -> impl Iterator<Item = u64> {
        let (bytes, bits) = (&self.columns[column].bytes[..], self.columns[column].bits);
        (0..self.len()).map(move |row| read(bytes, bits, row))
    }

    #[inline]
    pub fn row(&self, row: usize) -> [u64; N] {
        std::array::from_fn(|column| self.get(row, column))
    }

    pub fn rows(&self) -> impl Iterator<Item = [u64; N]> {
        (0..self.len()).map(|row| self.row(row))
    }
}

#[inline]
fn read(bytes: &[u8], bits: u8, row: usize) -> u64 {
    let first = row * usize::from(bits);
    let word = bytes[first / 8..first / 8 + 8].try_into().expect("that is a word");
    u64::from_le_bytes(word) >> (first % 8) & u64::MAX >> (64 - bits)
}

struct Writer {
    column: Column,
    word: u64,
    filled: u32,
}

impl Writer {
    fn new(rows: usize, ones: u64) -> Self {
        let bits = (ones | 1).ilog2() + 1;
        let bits = if bits > WIDEST_UNALIGNED { 64 } else { bits as u8 };
        let room = if rows == 0 { 0 } else { 8 * (rows * usize::from(bits) / 64 + 2) };
        Self { column: Column { bits, bytes: Vec::with_capacity(room) }, word: 0, filled: 0 }
    }

    #[inline]
    fn push(&mut self, number: u64) {
        let filled = self.filled % 64;
        self.word |= number << filled;
        self.filled = filled + u32::from(self.column.bits);
        if self.filled >= 64 {
            self.column.bytes.extend_from_slice(&self.word.to_le_bytes());
            (self.word, self.filled) = (number >> 1 >> (63 - filled), self.filled - 64);
        }
    }

    fn finish(mut self) -> Column {
        if self.filled > 0 || !self.column.bytes.is_empty() {
            self.column.bytes.extend_from_slice(&self.word.to_le_bytes());
        }
        self.column
    }
}

/// A signed number as one that is small if that is near zero.
#[inline]
pub fn fold_sign(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

#[inline]
pub fn unfold_sign(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_gives_back_numbers_of_every_width() {
        let mut random = fastrand::Rng::with_seed(0);
        for (bits, count) in (0..=64).flat_map(|bits| [0, 1, 64, 131].map(|it| (bits, it))) {
            let most = u64::MAX.checked_shr(64 - bits).unwrap_or(0);
            let mut rows = Vec::from_iter((0..count).map(|_| [random.u64(..=most), most]));
            rows.sort_unstable();
            let bytes = borsh::to_vec(&Table::new(rows.iter().copied())).unwrap();
            let table = Table::<2>::try_from_slice(&bytes).unwrap();
            assert_eq!(Vec::from_iter(table.rows()), rows);
            let key = random.u64(..=most);
            assert_eq!(unfold_sign(fold_sign(key as i64)), key as i64);
        }
    }
}
