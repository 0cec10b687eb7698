//! Everything that goes round the loop. Within a stage, messages may arrive in any order.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId, varint};

use super::account::{Handle, Hold, Piece, Place, Weight};
use super::bulk::{Attachment, Attachments, Losses};
use super::shortcuts::THIN;
use super::small_ring::SmallRing;
use super::uproot::Side;
use crate::Change;

/// A message. `to` and `from` are accounts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    // Loosening.
    /// The epoch has closed. It wakes any worker that has had no changes to begin it for.
    Close,
    /// A change, on whichever worker its batch was given to.
    Input(Change),
    /// A message about a link, for the deputy of the hub that it is addressed to.
    ForDeputy(Box<Message>),
    /// A change, for the end that keeps the link's sum.
    Change { to: u64, from: u64, delta: i8 },
    /// The keeper's word that the link has come to exist.
    Linked { to: u64, from: u64, standing: Standing },
    /// The keeper's word that the link has ceased to exist, and whether the keeper is small.
    Unlinked { to: u64, from: u64, small: bool },
    /// News of a neighbour.
    Meet { to: u64, from: u64, standing: Standing },
    /// A neighbour's rank, after a new link or a new place.
    Rank { to: u64, from: u64, ring: Handle, rank: u32 },
    /// Asks a ring's home to dissolve it, or else to see that a flood crosses `bridge`.
    Uproot { ring: Handle, most: u64, bridge: Option<(u64, u64)> },
    /// The ring is to be gathered whole.
    Dissolve { worker: WorkerId, ring: Handle, piece: Piece },
    /// An account higher up the same chain has been lost into this piece.
    Fall { to: u64, piece: Piece },
    /// An account in the stem of this branch has been lost into this piece.
    Lop { worker: WorkerId, branch: Handle, piece: Piece },
    /// Something that a piece needs to know.
    Gather { piece: Piece, fact: Fact },
    /// Two pieces touch. `low` comes before `high`, and is the one to give way.
    Unite { low: Piece, high: Piece },
    /// This piece is part of a region too large to gather.
    Spill { piece: Piece },
    /// The account's piece has spilled.
    Release { to: u64 },

    // Solving.
    /// The account's small ring, or none if it is now alone.
    Settle { to: u64, name: Option<u64> },
    /// The account's place in a large ring.
    Attach { ring: Handle, weight: Weight, place: Attachment },
    /// The same, for many accounts of one worker.
    AttachAll { worker: WorkerId, all: Box<Attachments> },
    /// Most of this branch hangs from the account.
    Stem { to: u64, branch: Handle, weight: Weight },
    /// The accounts further down this one's chain that should fall when it does.
    Shortcuts { to: u64, posts: Box<[u64]> },
    /// A post of the initial graph, of this rank, makes itself known up its chain.
    Survey { to: u64, post: u64, rank: u32 },
    /// What the small ring of this name now is, if it still exists.
    Keep { name: u64, ring: Option<SmallRing> },

    // Flooding.
    /// This link joins two large rings, so a flood must cross it.
    Bridge { to: u64, from: u64 },
    /// A neighbour's label.
    Label { to: u64, from: u64, ring: Handle, weight: Weight, rank: u32 },

    // Counting and naming.
    /// How one worker's share of a large ring has changed.
    Tally(Box<Tally>),
    /// A large ring's weight has changed.
    Reweigh { worker: WorkerId, ring: Handle, anchor: u64, weight: Weight },

    // Hubs.
    /// A hub that is spread is now adrift, or has taken a label.
    Follow { worker: WorkerId, hub: u64, place: Place },
    /// From now on this anchor is spread.
    Spread { worker: WorkerId, hub: u64, hold: Hold, weight: Weight },
    /// From now on this hub is not.
    Recall { worker: WorkerId, hub: u64 },
    /// One of a hub's links, for the worker that is now to keep it.
    HandOver { worker: WorkerId, hub: u64, neighbour: u64, sum: i64 },
}

/// What an account tells its neighbours about itself. Within a stage it never goes back up
/// this list, which is why stale news is harmless.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    Dormant,
    Held {
        ring: Handle,
        weight: Weight,
        rank: u32,
    },
    /// Alone or in a small ring.
    Small(Piece),
    /// Lost, `depth` hops from where the loss began.
    Lost {
        piece: Piece,
        depth: u8,
    },
    /// Woken from the initial graph. `spread` estimates how many are at this distance from the first.
    Woken {
        piece: Piece,
        spread: u32,
    },
    /// Lost, and so is every other member of `ring`.
    Dissolved {
        piece: Piece,
        ring: Handle,
    },
    Adrift,
}

/// A part of a piece.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// A member that was alone.
    Alone(u64),
    /// Members, and the links that they had when their piece began.
    SmallRing(SmallRing),
    /// Members that were lost.
    Lost(Losses),
    /// A link of a member has since come (1) or gone (-1).
    Link { account: u64, neighbour: u64, delta: i8 },
    /// A member's neighbour was held.
    Offer(Offer),
}

/// A place in a large ring, good as long as the link lasts and `parent` is not lost too.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub account: u64,
    pub parent: u64,
    pub ring: Handle,
    pub weight: Weight,
    /// The parent's rank.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub rank: u32,
}

/// The change in one worker's share of a large ring.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub ring: Handle,
    pub worker: WorkerId,
    /// Puts the tallies of one worker in order.
    pub sequence: u32,
    pub weight: Weight,
    pub size_change: i64,
    /// Of the wrapping sum of the members' mixed ids.
    pub sum_change: u64,
    /// The smallest member left on this worker.
    pub smallest: Option<u64>,
    /// The anchor, if the ring is new and this worker has it.
    pub anchor: Option<u64>,
    /// Whether the feed will need the ring's name.
    pub has_arrivals: bool,
}

impl Message {
    /// The worker that must handle this message.
    pub fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::Gather { piece, .. } | Self::Unite { low: piece, .. } | Self::Spill { piece } => {
                router.worker_for(&piece.id)
            }
            Self::Keep { name, .. } => router.worker_for(name),
            Self::Uproot { ring, .. } => ring.home(router.workers()),
            Self::Tally(tally) => tally.ring.home(router.workers()),
            Self::Reweigh { worker, .. }
            | Self::AttachAll { worker, .. }
            | Self::Lop { worker, .. }
            | Self::Dissolve { worker, .. }
            | Self::Follow { worker, .. }
            | Self::Spread { worker, .. }
            | Self::Recall { worker, .. }
            | Self::HandOver { worker, .. } => *worker,
            Self::ForDeputy(message) => {
                router.worker_for(&message.neighbour().expect("it is about a link"))
            }
            _ => router.worker_for(&self.account().expect("the rest are sent to accounts")),
        }
    }

    /// The other end of the link that this message is about, if it is about one.
    pub fn neighbour(&self) -> Option<u64> {
        match *self {
            Self::Change { from, .. }
            | Self::Linked { from, .. }
            | Self::Unlinked { from, .. }
            | Self::Rank { from, .. }
            | Self::Meet { from, .. }
            | Self::Bridge { from, .. }
            | Self::Label { from, .. } => Some(from),
            _ => None,
        }
    }

    /// The account that this message is for, if it is for one.
    pub fn account(&self) -> Option<u64> {
        match *self {
            Self::Change { to, .. }
            | Self::Linked { to, .. }
            | Self::Unlinked { to, .. }
            | Self::Meet { to, .. }
            | Self::Rank { to, .. }
            | Self::Bridge { to, .. }
            | Self::Release { to }
            | Self::Fall { to, .. }
            | Self::Shortcuts { to, .. }
            | Self::Stem { to, .. }
            | Self::Survey { to, .. }
            | Self::Settle { to, .. }
            | Self::Attach { place: Attachment { to, .. }, .. }
            | Self::Label { to, .. } => Some(to),
            _ => None,
        }
    }
}

impl Standing {
    /// Whether the account has stopped being held in this epoch, or may have.
    pub fn has_fallen(&self) -> bool {
        matches!(self, Self::Lost { .. } | Self::Dissolved { .. } | Self::Adrift)
    }

    /// The piece that the account belongs to, if it is loose.
    pub fn piece(&self) -> Option<Piece> {
        match *self {
            Self::Small(piece)
            | Self::Lost { piece, .. }
            | Self::Woken { piece, .. }
            | Self::Dissolved { piece, .. } => Some(piece),
            Self::Dormant | Self::Held { .. } | Self::Adrift => None,
        }
    }
}

impl Tally {
    /// No change yet.
    pub fn none(ring: Handle, worker: WorkerId) -> Self {
        let (weight, smallest, anchor) = (Weight::default(), None, None);
        Self {
            ring,
            worker,
            weight,
            sequence: 0,
            size_change: 0,
            sum_change: 0,
            smallest,
            anchor,
            has_arrivals: false,
        }
    }
}

impl Fact {
    /// How much this counts towards the limit on a piece.
    pub fn size(&self) -> usize {
        match self {
            Self::SmallRing(ring) => ring.members.len() + ring.links.len(),
            Self::Lost(losses) => losses.iter().map(|(_, links)| 1 + links.len()).sum(),
            Self::Alone(_) | Self::Link { .. } | Self::Offer(_) => 1,
        }
    }

    /// The ring that made this offer, if it is one.
    pub fn side(&self) -> Option<Side> {
        let &Self::Offer(Offer { ring, weight, rank, .. }) = self else { return None };
        Some(Side { ring, weight, rank })
    }

    /// How many of the accounts that this brings into its piece were lost from chains.
    pub fn chained(&self) -> usize {
        let Self::Lost(losses) = self else { return 0 };
        losses.iter().filter(|(_, links)| links.len() == THIN).count()
    }
}
