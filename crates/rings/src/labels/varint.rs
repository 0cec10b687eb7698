//! Encodes a number in as few bytes as it needs, seven bits to each.
//!
//! Handles, ranks and lengths are nearly always small, and every account and most messages have some.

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
