//! The messages that find an epoch's alerts.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId};
use tidewater_rings::{BlockId, Routed};

use super::ring_sums::Term;
use crate::alerts::{Remains, Share};
use crate::code::registrar;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Flag(BlockId, Flag),
    /// About the ring with this id, in the last epoch or in this one.
    ToKeeper(u64, ToKeeper),
    ToHolder(WorkerId, u64, ToHolder),
    Kinds(u64, Term),
    /// This account's text id may be unused.
    Unused(u64, Check),
}

/// What has yet to be checked before an id is released.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Check {
    /// Its marks, and then all its blocks, but for one that has none of its ends.
    Marks(Option<BlockId>),
    /// This block, and then those.
    Ends(BlockId, Box<[BlockId]>),
    Passed,
}

/// An account that is flagged, or was in the last epoch.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Flag {
    pub account: u64,
    pub was: bool,
    pub is: bool,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum ToKeeper {
    /// This holder has accounts of the old ring, and that is what has become of them.
    Had(WorkerId, Fate),
    /// Some small accounts of the old ring that are in the ring which continues it.
    Stayed(Box<[u64]>),
    /// This holder has some of the ring's accounts, and says whether any were in another ring.
    Has(WorkerId, bool),
    /// The ring has an alert if it has changed. The holder says whether a flag has.
    IsWatched(bool),
    Share(Box<Share>),
    Remains(Remains),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum ToHolder {
    WasFlagged,
    SendShare,
    /// Of the accounts in the ring that continues it, none above this one is needed.
    SendRemains(u64),
}

/// Where some accounts of an old ring are now.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    /// In a ring of the same name and size.
    Same,
    /// In any other one ring.
    In(u64),
    Scattered,
}

impl Fate {
    /// That of both groups together.
    pub fn and(self, other: Self) -> Self {
        if self == other { self } else { Self::Scattered }
    }
}

impl Routed for Message {
    fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::Flag(block, _) | Self::Unused(_, Check::Ends(block, _)) => {
                block.home(router.workers())
            }
            Self::Unused(account, Check::Marks(_)) => router.worker_for(account),
            Self::Unused(code, Check::Passed) => registrar(router, code),
            Self::ToKeeper(ring, _) | Self::Kinds(ring, _) => router.worker_for(ring),
            Self::ToHolder(holder, ..) => *holder,
        }
    }
}
