//! Numbers in as few bytes as they need. Progress is made of little else, and nearly all are small.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Seven bits a byte, the lowest first. The eighth says that more follow.
pub(crate) fn write(number: impl Into<u64>, writer: &mut impl io::Write) -> io::Result<()> {
    let mut rest = number.into();
    while rest >= 0x80 {
        (rest as u8 | 0x80).serialize(writer)?;
        rest >>= 7;
    }
    (rest as u8).serialize(writer)
}

pub(crate) fn read<N: TryFrom<u64>>(reader: &mut impl io::Read) -> io::Result<N> {
    let too_large = || io::Error::new(io::ErrorKind::InvalidData, "a number is too large");
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        number |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return N::try_from(number).map_err(|_| too_large());
        }
    }
    Err(too_large())
}

/// The sign goes in the lowest bit, so that -1 is as short as 1.
pub(crate) fn write_signed(number: i64, writer: &mut impl io::Write) -> io::Result<()> {
    write(((number << 1) ^ (number >> 63)) as u64, writer)
}

pub(crate) fn read_signed(reader: &mut impl io::Read) -> io::Result<i64> {
    let folded: u64 = read(reader)?;
    Ok((folded >> 1) as i64 ^ -((folded & 1) as i64))
}
