//! How the tables that have an entry for nearly every link, account or ring are written into checkpoints.
//!
//! Their keys are hashes, and their values are small or near the one before. A run is packed after a mark of zeros,
//! with which no entry of those tables begins. So plain entries, which earlier releases wrote, are still read.

use std::io;

use borsh::BorshDeserialize;
use tidewater::{Packing, Record, varint};

const MARK: [u8; 16] = [0; 16];
/// A shorter run would not pay for the mark.
const SHORTEST_RUN: usize = 4;
const LONGEST_RUN: usize = 255;

/// A value that takes few bytes, if the one `before` it is known.
pub trait Packed: Record {
    fn pack(&self, before: Option<&Self>, bytes: &mut Vec<u8>);

    fn unpack(before: Option<&Self>, bytes: &mut &[u8]) -> io::Result<Self>;
}

/// Only for a table in which no entry's encoding begins with sixteen zeros.
pub fn packing<K: Record, V: Packed>() -> Packing<K, V> {
    Packing { pack, unpack, longest_run: LONGEST_RUN }
}

fn pack<K: Record, V: Packed>(run: &[&(K, V)], bytes: &mut Vec<u8>) {
    if run.len() < SHORTEST_RUN {
        return (Packing::plain().pack)(run, bytes);
    }
    bytes.extend(MARK);
    varint::put(run.len() as u64, bytes);
    let mut before = None;
    for (key, value) in run {
        key.serialize(bytes).expect("a vector takes any bytes");
        value.pack(before.replace(value), bytes);
    }
}

fn unpack<K: Record, V: Packed>(bytes: &mut &[u8], entries: &mut Vec<(K, V)>) -> io::Result<()> {
    let Some(rest) = bytes.strip_prefix(&MARK) else {
        return BorshDeserialize::deserialize(bytes).map(|entry| entries.push(entry));
    };
    *bytes = rest;
    for place in 0..varint::read::<u8, _>(bytes)? {
        let (key, before) = (K::deserialize(bytes)?, entries.last().filter(|_| place > 0));
        let value = V::unpack(before.map(|it| &it.1), bytes)?;
        entries.push((key, value));
    }
    Ok(())
}

pub fn put_signed(number: i64, bytes: &mut Vec<u8>) {
    varint::put((number << 1 ^ number >> 63) as u64, bytes);
}

pub fn take_signed(bytes: &mut &[u8]) -> io::Result<i64> {
    varint::read(bytes).map(|it: u64| (it >> 1) as i64 ^ -(it as i64 & 1))
}

impl Packed for u64 {
    fn pack(&self, _: Option<&Self>, bytes: &mut Vec<u8>) {
        varint::put(*self, bytes);
    }

    fn unpack(_: Option<&Self>, bytes: &mut &[u8]) -> io::Result<Self> {
        varint::read(bytes)
    }
}

/// Checks that every run of some `entries` is read back, whether it was packed or plain. Returns their packed size.
#[cfg(test)]
pub fn check<K: Record + PartialEq, V: Packed + PartialEq>(entries: &[(K, V)]) -> usize {
    let (all, mut bytes) = (Vec::from_iter(entries), Vec::new());
    for (length, writer) in (1..=all.len()).flat_map(|it| [(it, Packing::plain()), (it, packing())])
    {
        bytes.clear();
        all.chunks(length).for_each(|run| (writer.pack)(run, &mut bytes));
        let (mut rest, mut read) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            unpack(&mut rest, &mut read).unwrap();
        }
        assert!(read == entries, "runs of {length}");
    }
    bytes.len()
}

#[cfg(test)]
mod tests {
    #[test]
    fn counts_are_read_back_from_packed_runs_and_from_plain_ones() {
        let entries = Vec::from_iter(
            (0..200u64).map(|it| (it, if it == 7 { u64::MAX } else { 1 + it % 99 })),
        );
        assert!(super::check(&entries) < 10 * entries.len());
    }
}
