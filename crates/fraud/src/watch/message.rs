//! The messages that find an epoch's alerts.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId};
use tidewater_rings::{Ring, Routed, Trail};

use super::ring_sums::Term;
use crate::alerts::{Remains, Share};
use crate::code::registrar;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// To the account's home.
    Flag(WorkerId, Flag),
    /// About the ring with this id, in the last epoch or in this one.
    ToKeeper(u64, ToKeeper),
    ToHolder(WorkerId, u64, ToHolder),
    /// On its way to the workers that have some of a ring's rest.
    Rest(Trail, Rest),
    Kinds(u64, Term),
    /// This account's text id may be unused.
    Unused(u64, Check),
}

/// What has yet to be checked before an id is released.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Check {
    /// Its marks, on its owner, and whether it is already known to have no link ends.
    Marks(bool),
    /// Its link ends, on its home.
    Ends(WorkerId),
    Passed,
}

/// What a keeper asks about a ring's *rest*: its accounts that are in no part, and so were in a ring of the same name
/// and size. It is always asked for their flags.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Rest {
    pub ring: Ring,
    pub list: List,
}

/// The list of an alert in which the smallest of those accounts belong.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum List {
    None,
    Joined,
    Remains,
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
    /// This holder has so many accounts of the old ring in parts, and that is what has become of them.
    Had(WorkerId, u64, Fate),
    /// Some small accounts of the old ring that are in the ring which continues it.
    Stayed(Box<[u64]>),
    /// This holder has so many of the ring's accounts in parts, and says whether any were in another ring.
    Has(WorkerId, u64, bool),
    /// The ring, of this size, has an alert if it has changed. The holder says whether a flag has.
    IsWatched(u64, bool),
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
            Self::Flag(home, _) | Self::Unused(_, Check::Ends(home)) => *home,
            Self::Rest(trail, _) => trail.worker(router),
            Self::Unused(account, Check::Marks(_)) => router.worker_for(account),
            Self::Unused(code, Check::Passed) => registrar(router, code),
            Self::ToKeeper(ring, _) | Self::Kinds(ring, _) => router.worker_for(ring),
            Self::ToHolder(holder, ..) => *holder,
        }
    }
}
