//! What is summed over a set of segments to tell whether it is a whole ring, and which.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::varint;

use crate::block::{Answer, Members, Summary};
use crate::look_up::Ring;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    members: Members,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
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

    pub fn add(&mut self, other: &Self) {
        self.members.add(other.members);
        self.weight += other.weight;
        self.boundary ^= other.boundary;
        self.anchored = self.anchored.into_iter().chain(other.anchored).max_by_key(|it| it.size);
    }

    /// What a whole ring with these totals adds to the digest.
    pub fn digest_term(&self) -> u64 {
        self.members.digest_term(self.members.least)
    }

    /// If no link leads out, the answer for the segment that is to be the ring's anchor.
    pub fn answer(&self) -> Option<Answer> {
        let ring = Ring { id: self.members.least, size: self.members.count };
        let continues = self.anchored.map(|old| old.id);
        (self.boundary == 0).then_some(Answer { ring, continues, is_anchor: true })
    }
}
