//! What is summed over a set of segments to tell whether it is a whole ring, and which.

use std::cmp::Reverse;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::varint;

use crate::block::{Answer, Members, Summary};
use crate::look_up::Ring;

#[derive(Clone, Copy, Debug)]
pub struct Totals {
    pub members: Members,
    pub weight: u64,
    /// The XOR of the hashes of the links out.
    pub boundary: u128,
    /// The largest ring of the last epoch whose anchor is here.
    anchored: Option<Ring>,
}

impl Totals {
    pub const NONE: Self = Self { members: Members::NONE, weight: 0, boundary: 0, anchored: None };

    pub fn of(Summary { members, boundary }: Summary, weight: u32, anchored: Option<Ring>) -> Self {
        Self { members, weight: weight.into(), boundary, anchored }
    }

    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::NONE)
    }

    pub fn add(&mut self, other: &Self) {
        self.members.add(other.members);
        self.weight += other.weight;
        self.boundary ^= other.boundary;
        // Two leaves add each other's totals, and must choose alike.
        let both = self.anchored.into_iter().chain(other.anchored);
        self.anchored = both.max_by_key(|it| (it.size, Reverse(it.id)));
    }

    /// What a whole ring with these totals adds to the digest.
    pub fn digest_term(&self) -> u64 {
        self.members.digest_term(self.members.least)
    }

    /// If no link leads out, the answer for the segment that is to be the ring's anchor.
    pub fn answer(&self) -> Option<Answer> {
        let (ring, continues) = (ring_of(self.members), self.anchored.map(|old| old.id));
        (self.boundary == 0).then_some(Answer { ring, continues, is_anchor: true })
    }
}

fn ring_of(members: Members) -> Ring {
    Ring { id: members.least, size: members.count }
}

/// Most open segments were whole rings in the last epoch, and that ring is not written twice.
impl BorshSerialize for Totals {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let other = self.anchored.filter(|&old| old != ring_of(self.members));
        varint::write(&self.weight, writer)?;
        (self.members, self.boundary, self.anchored.map(|_| other)).serialize(writer)
    }
}

impl BorshDeserialize for Totals {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let weight = varint::read(reader)?;
        let (members, boundary, old) = <(_, _, Option<Option<_>>)>::deserialize_reader(reader)?;
        let anchored = old.map(|other| other.unwrap_or(ring_of(members)));
        Ok(Self { members, weight, boundary, anchored })
    }
}
