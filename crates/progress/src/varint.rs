//! Encodes a number in as few bytes as it needs, seven bits to each.
//!
//! Progress is made of little else, and a job may use it for the small numbers in its own records.

use std::io;

use borsh::BorshDeserialize;

/// For `#[borsh(serialize_with)]`.
#[inline]
pub fn write<N: Copy + Into<u64>, W: io::Write>(number: &N, writer: &mut W) -> io::Result<()> {
    let mut rest: u64 = (*number).into();
    while rest >= 0x80 {
        writer.write_all(&[rest as u8 | 0x80])?;
        rest >>= 7;
    }
    writer.write_all(&[rest as u8])
}

/// For `#[borsh(deserialize_with)]`.
#[inline]
pub fn read<N: TryFrom<u64>, R: io::Read>(reader: &mut R) -> io::Result<N> {
    decode(|| u8::deserialize_reader(reader))?.ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// Appends `number` to `bytes`.
#[inline]
pub fn put(number: u64, bytes: &mut Vec<u8>) {
    write(&number, bytes).expect("memory takes any bytes");
}

/// Takes a number off the front of `bytes`, unless they hold none that fits an `N`.
#[inline(always)]
pub fn take<N: TryFrom<u64>>(bytes: &mut &[u8]) -> Option<N> {
    decode(|| bytes.split_off_first().copied().ok_or(())).ok()?
}

#[inline(always)]
fn decode<N: TryFrom<u64>, E>(mut next: impl FnMut() -> Result<u8, E>) -> Result<Option<N>, E> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = next()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(N::try_from(number).ok());
        }
    }
    Ok(None)
}

/// The sign goes in the lowest bit, so that -1 is as short as 1.
pub(crate) fn write_signed(number: i64, writer: &mut impl io::Write) -> io::Result<()> {
    write(&(((number << 1) ^ (number >> 63)) as u64), writer)
}

pub(crate) fn read_signed(reader: &mut impl io::Read) -> io::Result<i64> {
    let folded: u64 = read(reader)?;
    Ok((folded >> 1) as i64 ^ -((folded & 1) as i64))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_number_of_any_length_reads_as_it_was_written(number: u64, shift in 0..64u32) {
            let (number, mut bytes) = (number >> shift, Vec::new());
            write(&number, &mut bytes).unwrap();
            prop_assert_eq!(read::<u64, _>(&mut &bytes[..]).unwrap(), number);
            prop_assert_eq!(take::<u64>(&mut &bytes[..]), Some(number));
            prop_assert_eq!(read::<u32, _>(&mut &bytes[..]).ok(), u32::try_from(number).ok());
        }
    }
}
