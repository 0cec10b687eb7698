//! How [edges and labels](super::edges) are sent. All of them pass through the labeller's node while every worker
//! waits, so they are packed bit by bit: about 20 bits for an edge, 19 for a set, and 4 for a giant ring's label.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::WorkerId;

use super::edges::{Edges, Labels, Number};
use crate::block::bits::{Reader, Writer};

/// How many bits the worker and the index of any of some numbers need.
#[derive(Clone, Copy)]
struct Widths(u32, u32);

impl Widths {
    fn write<'a>(numbers: impl Iterator<Item = &'a (u16, Number)>, bits: &mut Writer) -> Self {
        let all = numbers.fold(0, |all, it| all | it.1.key());
        let [worker, index] = [all >> 16, all & 0xFFFF].map(|it| u32::BITS - it.leading_zeros());
        bits.put_small(worker);
        bits.put_small(index);
        Self(worker, index)
    }

    fn read(bits: &mut Reader) -> Self {
        Self(bits.get_small().min(16), bits.get_small().min(16))
    }

    #[inline]
    fn put(self, number: Number, bits: &mut Writer) {
        bits.put(u64::from(number.worker().0) << self.1 | u64::from(number.index), self.0 + self.1);
    }

    #[inline]
    fn get(self, bits: &mut Reader) -> Number {
        let both = bits.get(self.0 + self.1) as u32;
        Number::new(WorkerId(both >> self.1), (both & ((1 << self.1) - 1)) as u16)
    }
}

/// Writes a list that is in the order of its indexes. Each is given by its distance from the last.
fn put_list<T>(
    list: &[T],
    index_of: impl Fn(&T) -> u16,
    bits: &mut Writer,
    mut put_the_rest: impl FnMut(&T, &mut Writer),
) {
    bits.put_small(list.len() as u32);
    let mut last = 0;
    for item in list {
        let index = index_of(item);
        let gap = index.checked_sub(std::mem::replace(&mut last, index));
        bits.put_small(gap.expect("the list is in order").into());
        put_the_rest(item, bits);
    }
}

fn get_list<T>(bits: &mut Reader, mut get: impl FnMut(u16, &mut Reader) -> T) -> Vec<T> {
    let (count, mut index) = (bits.get_small() as usize, 0u16);
    let mut list = Vec::with_capacity(count.min(u16::MAX.into()));
    while list.len() < count && !bits.is_overrun() {
        index = index.wrapping_add(bits.get_small() as u16);
        list.push(get(index, bits));
    }
    list
}

fn unpack<T>(reader: &mut impl io::Read, get: impl FnOnce(&mut Reader) -> T) -> io::Result<T> {
    let bytes = Vec::<u8>::deserialize_reader(reader)?;
    let mut bits = Reader::new(&bytes);
    let value = get(&mut bits);
    if bits.is_overrun() { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(value) }
}

impl BorshSerialize for Edges {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bits = Writer::default();
        bits.put(self.checks.len() as u64, 16);
        self.checks.iter().for_each(|&check| bits.put(check.into(), 16));
        put_list(&self.coordinated, |&it| it, &mut bits, |_, _| {});
        let widths = Widths::write(self.pairs.iter(), &mut bits);
        put_list(&self.pairs, |it| it.0, &mut bits, |it, bits| widths.put(it.1, bits));
        bits.finish().serialize(writer)
    }
}

impl BorshDeserialize for Edges {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        unpack(reader, |bits| {
            let checks = (0..bits.get(16)).map(|_| bits.get(16) as u16).collect();
            let (coordinated, widths) = (get_list(bits, |index, _| index), Widths::read(bits));
            let pairs = get_list(bits, |index, bits| (index, widths.get(bits)));
            Self { checks, coordinated, pairs }
        })
    }
}

impl BorshSerialize for Labels {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bits = Writer::default();
        let widths = Widths::write(self.large.iter().chain(&self.small), &mut bits);
        for list in [&self.large, &self.small] {
            let mut last = None;
            put_list(
                list,
                |it| it.0,
                &mut bits,
                |&(_, label), bits| {
                    if bits.put_flag(last.replace(label) != Some(label)) {
                        widths.put(label, bits);
                    }
                },
            );
        }
        put_list(&self.doubted, |&it| it, &mut bits, |_, _| {});
        bits.finish().serialize(writer)
    }
}

impl BorshDeserialize for Labels {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        unpack(reader, |bits| {
            let (widths, mut label) = (Widths::read(bits), Number::new(WorkerId(0), 0));
            let [large, small] = [(); 2].map(|()| {
                get_list(bits, |index, bits| {
                    if bits.get_flag() {
                        label = widths.get(bits);
                    }
                    (index, label)
                })
            });
            Self { large, small, doubted: get_list(bits, |index, _| index) }
        })
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    /// So many indexes in order, each with a number.
    fn list(count: usize, (workers, sets): (u32, u16), random: &mut Rng) -> Vec<(u16, Number)> {
        let number = |it: &mut Rng| Number::new(WorkerId(it.u32(..workers)), it.u16(..=sets));
        let mut list = Vec::from_iter((0..count).map(|_| (random.u16(..=sets), number(random))));
        list.sort_by_key(|it| it.0);
        list
    }

    fn length_of<T>(value: &T) -> usize
    where
        T: BorshSerialize + BorshDeserialize + PartialEq + std::fmt::Debug,
    {
        let bytes = borsh::to_vec(value).unwrap();
        assert_eq!(&T::try_from_slice(&bytes).unwrap(), value);
        bytes.len()
    }

    #[test]
    fn edges_and_labels_of_any_size_read_as_they_were_written() {
        for seed in 0..300 {
            let random = &mut Rng::with_seed(seed);
            let sizes = (1 << random.u32(..=16), u16::MAX >> random.u32(..16));
            let [pairs, large, small, some] =
                [(); 4].map(|()| list(random.usize(..40), sizes, random));
            let checks = Vec::from_iter(pairs.iter().map(|it| it.1.index));
            let doubted = Vec::from_iter(some.iter().map(|it| it.0));
            length_of(&Edges { checks, coordinated: doubted.clone(), pairs });
            length_of(&Labels { large, small, doubted });
        }
    }

    #[test]
    fn an_edge_takes_three_bytes_and_a_giant_rings_label_half_of_one() {
        let pairs = list(3000, (512, 1500), &mut Rng::with_seed(1));
        let large = Vec::from_iter((0..1500).map(|index| (index, pairs[0].1)));
        assert!(length_of(&Edges { pairs, ..Edges::default() }) < 3 * 3000);
        assert!(length_of(&Labels { large, ..Labels::default() }) < 1500 / 2 + 20);
    }
}
