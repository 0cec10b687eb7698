//! How a whole block is written into a checkpoint.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::block::{Block, End, Vertex, mix};
use crate::values::Short;

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (settings, journal, bytes) = <(_, _, Vec<u8>)>::deserialize_reader(reader)?;
        let (bytes, mut large_sums) = (&mut &bytes[..], BTreeMap::new());
        let (origins, slots) = <(_, u32)>::deserialize(bytes)?;
        let mut vertices = Vec::with_capacity(bytes.len().min(slots as usize));
        for _ in 0..slots {
            let label = Short::<u32>::deserialize(bytes)?.0.checked_sub(1);
            vertices.push(label.map(|it| read_vertex(it, bytes, &mut large_sums)).transpose()?);
        }
        Ok(Self { settings, journal, vertices, origins, large_sums })
    }
}

fn read_vertex(
    label: u32,
    bytes: &mut &[u8],
    large_sums: &mut BTreeMap<(u64, u64), i64>,
) -> io::Result<Vertex> {
    let (account, Short(head), outer) = <(u64, Short<u16>, u8)>::deserialize(bytes)?;
    let range = (head % 2 == 1).then(|| Box::deserialize(bytes)).transpose()?;
    let mut ends = SmallVec::with_capacity(usize::from(head / 2) + usize::from(outer));
    for _ in 0..head / 2 {
        let Short::<u64>(number) = Short::deserialize(bytes)?;
        let sum = if number % 2 == 1 { i8::deserialize(bytes)? } else { 1 };
        let end = End { far: number / 2, is_inner: true, sum };
        if end.is_large() {
            let (exact, far) = BorshDeserialize::deserialize(bytes)?;
            large_sums.insert((account, mix(far)), exact);
        }
        ends.push(end);
    }
    for _ in 0..outer {
        let mut end = End { far: 0, is_inner: false, sum: i8::deserialize(bytes)? };
        let exact = end.is_large().then(|| i64::deserialize(bytes)).transpose()?;
        end.far = u64::deserialize(bytes)?;
        large_sums.extend(exact.map(|it| ((account, mix(end.far)), it)));
        ends.push(end);
    }
    Ok(Vertex { account, label, range, ends })
}

/// Every state must be able to save what it has restored.
impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = borsh::to_vec(&(&self.origins, self.vertices.len() as u32))?;
        for vertex in &self.vertices {
            Short(vertex.as_ref().map_or(0, |it| it.label + 1)).serialize(&mut bytes)?;
            vertex.iter().try_for_each(|it| write_vertex(self, it, &mut bytes))?;
        }
        (self.settings, &self.journal, bytes).serialize(writer)
    }
}

fn write_vertex(block: &Block, vertex: &Vertex, bytes: &mut Vec<u8>) -> io::Result<()> {
    let (inner, outer): (Vec<End>, Vec<End>) = vertex.ends.iter().partition(|it| it.is_inner);
    let head = Short(inner.len() as u64 * 2 + u64::from(vertex.is_part()));
    (vertex.account, head, outer.len() as u8).serialize(bytes)?;
    vertex.range.iter().try_for_each(|it| it.serialize(bytes))?;
    for end in inner.iter().chain(&outer) {
        if end.is_inner {
            Short(end.far * 2 + u64::from(end.sum != 1)).serialize(bytes)?;
        }
        if !end.is_inner || end.sum != 1 {
            end.sum.serialize(bytes)?;
        }
        if end.is_large() {
            block.exact_sum(vertex, end).serialize(bytes)?;
        }
        if !end.is_inner || end.is_large() {
            block.far_account(end).serialize(bytes)?;
        }
    }
    Ok(())
}
