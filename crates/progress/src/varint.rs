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
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return N::try_from(number).map_err(|_| io::ErrorKind::InvalidData.into());
        }
    }
    Err(io::ErrorKind::InvalidData.into())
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
            prop_assert_eq!(read::<u32, _>(&mut &bytes[..]).ok(), u32::try_from(number).ok());
        }
    }
}
