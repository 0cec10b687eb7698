//! What is summed over a set of segments to tell whether it is a whole ring, and which.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::varint;

use crate::block::{Answer, Summary};
use crate::look_up::Ring;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// The smallest account and the number of accounts.
    ring: Ring,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub weight: u64,
    /// The XOR of the hashes of the links out.
    pub boundary: u128,
    /// The largest ring of the last epoch whose anchor is here.
    anchored: Option<Ring>,
}

impl Totals {
    pub const NONE: Self =
        Self { ring: Ring { id: u64::MAX, size: 0 }, weight: 0, boundary: 0, anchored: None };

    pub fn of(Summary { members, boundary }: Summary, weight: u32, anchored: Option<Ring>) -> Self {
        let ring = Ring { id: members.least, size: members.count };
        Self { ring, weight: weight.into(), boundary, anchored }
    }

    pub fn add(&mut self, other: &Self) {
        self.ring =
            Ring { id: self.ring.id.min(other.ring.id), size: self.ring.size + other.ring.size };
        self.weight += other.weight;
        self.boundary ^= other.boundary;
        self.anchored = self.anchored.into_iter().chain(other.anchored).max_by_key(|it| it.size);
    }

    /// If no link leads out, the answer for the segment that is to be the ring's anchor.
    pub fn answer(&self) -> Option<Answer> {
        let (ring, continues) = (self.ring, self.anchored.map(|old| old.id));
        (self.boundary == 0).then_some(Answer { ring, continues, is_anchor: true })
    }
}
