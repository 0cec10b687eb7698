//! How two accounts are sent: each in as many bytes as it needs, since ids often count up.
//!
//! One byte comes first. It has three bits for each length, and two that the message may use as it likes.

use std::io;

use borsh::BorshDeserialize;

/// `spare` must be under 4.
#[inline]
pub fn write(ids: [u64; 2], spare: u8, writer: &mut impl io::Write) -> io::Result<()> {
    let [first, second] = ids.map(|id| (id | 1).ilog2() as u8 / 8);
    writer.write_all(&[spare << 6 | second << 3 | first])?;
    write_id(ids[0], first, writer)?;
    write_id(ids[1], second, writer)
}

/// A copy of a fixed length needs no call.
#[inline(always)]
fn write_id(id: u64, length_less_one: u8, writer: &mut impl io::Write) -> io::Result<()> {
    let bytes = id.to_le_bytes();
    match length_less_one {
        7 => writer.write_all(&bytes),
        6 => writer.write_all(&bytes[..7]),
        5 => writer.write_all(&bytes[..6]),
        4 => writer.write_all(&bytes[..5]),
        3 => writer.write_all(&bytes[..4]),
        2 => writer.write_all(&bytes[..3]),
        1 => writer.write_all(&bytes[..2]),
        _ => writer.write_all(&bytes[..1]),
    }
}

#[inline(always)]
pub fn read(reader: &mut impl io::Read) -> io::Result<([u64; 2], u8)> {
    let head = u8::deserialize_reader(reader)?;
    Ok(([read_id(head & 7, reader)?, read_id(head >> 3 & 7, reader)?], head >> 6))
}

/// Each length has a read of its own, since the processor would wait for a word that was copied in parts.
#[inline(always)]
fn read_id(length_less_one: u8, reader: &mut impl io::Read) -> io::Result<u64> {
    #[inline(always)]
    fn of_length<const N: usize>(reader: &mut impl io::Read) -> io::Result<u64> {
        let mut bytes = [0; 8];
        reader.read_exact(&mut bytes[..N]).map(|()| u64::from_le_bytes(bytes))
    }
    match length_less_one {
        7 => of_length::<8>(reader),
        6 => of_length::<7>(reader),
        5 => of_length::<6>(reader),
        4 => of_length::<5>(reader),
        3 => of_length::<4>(reader),
        2 => of_length::<3>(reader),
        1 => of_length::<2>(reader),
        _ => of_length::<1>(reader),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_of_every_length_read_as_they_were_written() {
        let ids = || (0..64).flat_map(|shift| [u64::MAX >> shift, 1 << shift]).chain([0]);
        for (pair, spare) in ids().flat_map(|a| ids().map(move |b| [a, b])).zip((0..4).cycle()) {
            let mut bytes = Vec::new();
            write(pair, spare, &mut bytes).unwrap();
            let mut rest = &bytes[..];
            assert_eq!((read(&mut rest).unwrap(), rest.len()), ((pair, spare), 0));
            assert!(bytes.len() <= if pair[0] | pair[1] < 1 << 32 { 9 } else { 17 });
        }
    }
}
