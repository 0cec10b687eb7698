//! Where a segment's accounts were when the last epoch ended, and where this one has put them.
//!
//! The feed is the difference. Each new ring *continues* at most one old ring, which the feed renames
//! if need be, and all its other accounts *move*.

use borsh::{BorshDeserialize, BorshSerialize};

use super::summary::Members;
use crate::change::mix;
use crate::look_up::Ring;

/// It is the same for all of a segment's accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// They were one ring, and all of it.
    WholeRing,
    /// They had no links, and were in no block.
    New,
    PartOf(Membership),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    pub ring: Ring,
    /// One segment of each ring is its *anchor*. Only the ring that the anchor goes to can continue it.
    pub is_anchor: bool,
}

/// A hash of an origin. Two segments that differ in it cannot be merged, so neither is sent to the other.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Provenance(u8);

/// The ring that a segment has been found to be in.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub ring: Ring,
    /// The name of the last epoch's ring that this one continues.
    pub continues: Option<u64>,
    pub is_anchor: bool,
}

impl Answer {
    /// The same ring, for any segment but its anchor.
    pub fn for_the_rest(self) -> Self {
        Self { is_anchor: false, ..self }
    }
}

impl Origin {
    /// The old ring of a segment with these `members`, unless they are new.
    pub fn membership(self, members: Members) -> Option<Membership> {
        let ring = Ring { id: members.least, size: members.count };
        match self {
            // A lone account is no anchor, so the feed never renames a ring that it has not mentioned.
            Self::WholeRing => Some(Membership { ring, is_anchor: ring.size > 1 }),
            Self::New => None,
            Self::PartOf(membership) => Some(membership),
        }
    }

    /// No other segment has the origin of a whole ring.
    pub fn provenance(self) -> Option<Provenance> {
        match self {
            Self::WholeRing => None,
            Self::New => Some(Provenance(0)),
            Self::PartOf(membership) => Some(Provenance(mix(membership.ring.id) as u8 | 1)),
        }
    }

    /// Whether segments with these origins may become one.
    pub fn is_shared_with(self, other: Self) -> bool {
        match (self, other) {
            (Self::PartOf(own), Self::PartOf(other)) => own.ring.id == other.ring.id,
            _ => (self, other) == (Self::New, Self::New),
        }
    }

    pub fn is_anchor(self) -> bool {
        matches!(self, Self::PartOf(Membership { is_anchor: true, .. }))
    }

    /// The origin of a part that is split off.
    pub fn of_part(self) -> Self {
        match self {
            Self::PartOf(old) => Self::PartOf(Membership { is_anchor: false, ..old }),
            other => other,
        }
    }
}
