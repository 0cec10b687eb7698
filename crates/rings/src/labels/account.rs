//! What a worker knows about one of its accounts.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{WorkerId, varint};

use super::id_map::IdMap;
use crate::change::mix;

/// An account with no record is [`Place::Alone`], and has no links.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub place: Place,
    pub links: IdMap<Link>,
}

// There are 400 million of them.
const _: () = assert!(size_of::<Account>() <= 40);

/// One end of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// The sum of its deltas, as far as that fits.
    pub sum: i8,
    /// One more than the neighbour's rank, or 0 if that is unknown or does not fit.
    rank: u8,
}

/// Where an account stands. Between epochs it is `Alone`, `Small`, or `Held` and not flooding.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub enum Place {
    /// It is a ring by itself.
    #[default]
    Alone,
    /// It is in the small ring of this name.
    Small(u64),
    /// It is in the tree of a large ring.
    Held(Hold),
    /// It fell out of a large ring, or was woken, and has been gathered into the piece of this
    /// origin and id. The id is in bytes, or padding would make every account larger.
    Lost(Origin, [u8; 8]),
    /// It is in a region too large to gather, and will take its label from a flood.
    Adrift,
    /// It is in the initial graph, and nothing has reached it yet.
    Dormant,
}

/// An account's position in the tree of a large ring.
///
/// Every account but the anchor has a link to its parent, which is in the same ring and has a
/// lower rank. So parents lead to the anchor, and that is the proof that the ring is connected.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    pub ring: Handle,
    /// It means nothing for the anchor.
    pub parent: Mark,
    /// Only the anchor's is 0.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub rank: u32,
    /// The ring's weight, from when the account takes its label in a flood until it is counted.
    pub flooding: Option<Weight>,
}

/// Sixteen bits of an account's id. They are enough to remember a parent by: a neighbour that is
/// mistaken for it only makes its would-be child choose a parent again, which is always safe.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Mark(pub u16);

/// Identifies a large ring whatever its members, so that a new name need not reach them.
/// No handle is ever used twice.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Handle(
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")] pub u64,
);

/// A large ring's size on a logarithmic scale. When two rings meet, the heavier keeps its label.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Weight(u8);

/// Which ring an account is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Label {
    /// The name of a small ring, or the account's own id if it is alone.
    Name(u64),
    /// The handle of a large ring.
    Handle(Handle),
}

/// Loose accounts that are to be solved together, on the worker of the account `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub origin: Origin,
    pub id: u64,
}

/// What a piece starts from. When two pieces unite, the earlier kind sends its facts to the later.
/// So they are in order of how many they are likely to have, and a large piece seldom moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// An account that was alone.
    Alone,
    /// The small ring of that name.
    SmallRing,
    /// The account at which a loss began, and roughly how high in its tree it stood.
    Loss { height: u8 },
    /// The anchor of a ring that was dissolved, or the account that took a branch with it.
    Group(Weight),
}

impl Origin {
    /// A loss that begins at this rank. It meets the losses that began below it, and should outrank
    /// them. There are few heights, because facts may be forwarded once for each.
    pub fn loss(rank: u32) -> Self {
        Self::Loss { height: 31u32.saturating_sub(rank / 4) as u8 }
    }
}

impl Link {
    /// A rank is noted only on a link that exists.
    pub fn new(sum: i8, rank: Option<u32>) -> Self {
        let rank =
            rank.filter(|_| sum > 0).and_then(|rank| u8::try_from(rank).ok()?.checked_add(1));
        Self { sum, rank: rank.unwrap_or(0) }
    }

    pub fn exists(self) -> bool {
        self.sum > 0
    }

    pub fn rank(self) -> Option<u32> {
        u32::from(self.rank).checked_sub(1)
    }
}

impl Hold {
    pub fn is_anchor(&self) -> bool {
        self.rank == 0
    }

    /// Whether `neighbour` may be the parent.
    pub fn hangs_from(&self, neighbour: u64) -> bool {
        !self.is_anchor() && self.parent == Mark::of(neighbour)
    }
}

impl Mark {
    pub fn of(id: u64) -> Self {
        // The unit tests' graphs are so small that they would never see a mistake otherwise.
        Self(mix(id) as u16 & if cfg!(test) { 15 } else { u16::MAX })
    }
}

impl Place {
    /// The label of the account `id`, unless it is between rings.
    pub fn label(&self, id: u64) -> Option<Label> {
        match *self {
            Self::Alone | Self::Dormant => Some(Label::Name(id)),
            Self::Small(name) => Some(Label::Name(name)),
            Self::Held(hold) => Some(Label::Handle(hold.ring)),
            Self::Lost(..) | Self::Adrift => None,
        }
    }

    /// The piece that the account `id` belongs to, if it is loose.
    pub fn piece(&self, id: u64) -> Option<Piece> {
        match *self {
            Self::Alone => Some(Piece { origin: Origin::Alone, id }),
            Self::Small(name) => Some(Piece { origin: Origin::SmallRing, id: name }),
            Self::Lost(origin, id) => Some(Piece { origin, id: u64::from_le_bytes(id) }),
            Self::Held(_) | Self::Adrift | Self::Dormant => None,
        }
    }

    /// Whether the account has been loose since the epoch began.
    pub fn is_small(&self) -> bool {
        matches!(self, Self::Alone | Self::Small(_))
    }
}

impl Handle {
    /// The worker that made this handle, and keeps its ring's name and size.
    pub fn home(self, workers: u32) -> WorkerId {
        WorkerId((self.0 % u64::from(workers)) as u32)
    }

    /// A total order on large rings. Ties between weights are broken as if at random, so that a
    /// flood relabels an account only a logarithmic number of times, even along a chain.
    pub fn priority(self, weight: Weight) -> (Weight, u64) {
        (weight, mix(self.0))
    }
}

impl Weight {
    /// Two steps for each doubling.
    pub fn of(size: u64) -> Self {
        Self(u128::from(size.max(1)).pow(2).ilog2() as u8)
    }

    /// This weight, or that of `size` if it is well out. The slack keeps a ring that hovers at a
    /// boundary from telling every worker in every epoch.
    pub fn revised(self, size: u64) -> Self {
        let exact = Self::of(size);
        if exact.0.abs_diff(self.0) > 1 { exact } else { self }
    }
}
