//! Rows of numbers that are written once. Each column takes as many bits as its largest number needs.

use std::io::{Error, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::numbers;

/// A wider number could lie in nine bytes, so its column takes whole words.
const WIDEST_UNALIGNED: u32 = 57;

/// It is added to the number of rows of a table that is saved [`Coded`].
const CODED: u64 = 1 << 63;
/// So many rows are coded together. Stored checkpoints depend on it.
const CODED_ROWS: usize = 1 << 12;

/// Any row can be read by itself. It is saved as it is in memory, or [`Coded`].
#[derive(Clone, BorshSerialize)]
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

/// Saves a table with its columns as lists of [`numbers`]. The first gives the hints for the others.
pub struct Coded<'a, const N: usize>(pub &'a Table<N>);

/// A value with tables, which a checkpoint may have [`Coded`].
pub trait HasTables {
    /// What is read back as this value, and has its tables coded.
    fn coded(&self) -> impl BorshSerialize;
}

impl<const N: usize> BorshSerialize for Coded<'_, N> {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        let (table, mut bytes) = (self.0, Vec::new());
        (table.rows | CODED, table.columns.each_ref().map(|it| it.bits)).serialize(writer)?;
        for start in (0..table.len()).step_by(CODED_ROWS) {
            let rows = start..table.len().min(start + CODED_ROWS);
            let mut hints = Vec::new();
            bytes.clear();
            for (at, Column { bits, bytes: column }) in table.columns.iter().enumerate() {
                let list = Vec::from_iter(rows.clone().map(|row| read(column, *bits, row)));
                numbers::write(&list, &hints, &mut bytes);
                hints = if at == 0 { list } else { hints };
            }
            bytes.serialize(writer)?;
        }
        Ok(())
    }
}

impl<const N: usize> BorshDeserialize for Table<N> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let rows = u64::deserialize_reader(reader)?;
        if rows & CODED == 0 {
            return Ok(Self { rows, columns: BorshDeserialize::deserialize_reader(reader)? });
        }
        let (rows, widths) = ((rows - CODED) as usize, <[u8; N]>::deserialize_reader(reader)?);
        if widths.iter().any(|it| !(1..=64).contains(it)) {
            return Err(Error::other("a table is malformed"));
        }
        // A wrong number of rows fails here, before any memory is taken for them.
        let starts = (0..rows).step_by(CODED_ROWS);
        let parts = starts.clone().map(|_| Vec::<u8>::deserialize_reader(reader));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        let mut writers = widths.map(|it| Writer::new(rows, u64::MAX >> (64 - it)));
        for (start, bytes) in starts.zip(parts) {
            let (mut bytes, mut hints) = (&bytes[..], Vec::new());
            for (at, writer) in writers.iter_mut().enumerate() {
                let list = numbers::read(&mut bytes, CODED_ROWS.min(rows - start), &hints)?;
                list.iter().for_each(|&it| writer.push(it));
                hints = if at == 0 { list } else { hints };
            }
        }
        Ok(Self { rows: rows as u64, columns: writers.map(Writer::finish) })
    }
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
            // The second word lets the last number be read.
            self.column.bytes.extend_from_slice(&u128::from(self.word).to_le_bytes());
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
        for (bits, count) in
            (0..=64).flat_map(|bits| [0, 1, 64, 131, CODED_ROWS + 1].map(|it| (bits, it)))
        {
            let most = u64::MAX.checked_shr(64 - bits).unwrap_or(0);
            let mut rows = Vec::from_iter((0..count).map(|_| [random.u64(..=most), most]));
            rows.sort_unstable();
            let table = Table::new(rows.iter().copied());
            let bytes = borsh::to_vec(&table).unwrap();
            let coded = Table::<2>::try_from_slice(&borsh::to_vec(&Coded(&table)).unwrap());
            assert!(borsh::to_vec(&coded.unwrap()).unwrap() == bytes);
            let table = Table::<2>::try_from_slice(&bytes).unwrap();
            assert_eq!(Vec::from_iter(table.rows()), rows);
            let key = random.u64(..=most);
            assert_eq!(unfold_sign(fold_sign(key as i64)), key as i64);
        }
    }

    fn pinned() -> Table<3> {
        Table::new((0..4100).map(|row| [3 * row, 3 * row + row % 2, u64::from(row == 4099) << 63]))
    }

    const FORMAT_20: &[u8] = include_bytes!("table-of-format-20.bin");

    #[test]
    fn a_table_that_format_20_has_saved_is_read() {
        assert!(Table::<3>::try_from_slice(FORMAT_20).unwrap().rows().eq(pinned().rows()));
    }

    #[test]
    fn no_damage_to_a_coded_table_causes_a_panic() {
        let mut random = fastrand::Rng::with_seed(0);
        for at in 0..FORMAT_20.len() {
            assert!(Table::<3>::try_from_slice(&FORMAT_20[..at]).is_err());
            let mut bytes = FORMAT_20.to_vec();
            bytes[at] ^= random.u8(1..);
            _ = Table::<3>::try_from_slice(&bytes);
        }
    }
}
