//! The messages that carry a change to the vertices at its two ends.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId};

use super::slice::{Homes, Slice};
use crate::block::Want;
use crate::change::Change;
use crate::ids::{Address, BlockId};
use crate::phase::{Needs, Routed};

/// A change, as one of its two accounts sees it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct End {
    pub account: u64,
    pub far: u64,
    pub delta: i8,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    ToOwner(End),
    ToHome(BlockId, End),
    ToDeputy(End),
    /// From a deputy to the owner: it has held back an end for this vertex, and many like it.
    Sample(Address),
    /// From the owner to a deputy.
    Homes(Box<(Slice, Homes)>),
}

/// The messages that start a change on its way.
pub fn ends(Change { from, to, delta }: Change) -> impl Iterator<Item = Message> {
    let end = move |(account, far)| Message::ToOwner(End { account, far, delta });
    [(from, to), (to, from)].into_iter().filter(move |_| from != to).map(end)
}

impl End {
    #[inline]
    pub fn address(self) -> Address {
        Address::of_end(self.account, self.far)
    }
}

impl Message {
    #[inline]
    pub fn needs(&self) -> Needs {
        match *self {
            Self::ToOwner(end) => Needs::Place(end.address()),
            Self::ToHome(block, end @ End { delta: ..0, .. }) => {
                Needs::Block(block, Want::Removal(end.account, end.far))
            }
            Self::ToHome(block, end) => Needs::Block(block, Want::Change(end.account, end.far)),
            Self::ToDeputy(_) | Self::Sample(_) | Self::Homes(_) => Needs::Nothing,
        }
    }
}

impl Routed for Message {
    #[inline]
    fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::ToOwner(end) => router.worker_for(&end.account),
            Self::ToHome(block, _) => block.home(router.workers()),
            Self::ToDeputy(end) => Slice::of(end.address()).deputy(router),
            Self::Sample(address) => router.worker_for(&address.account),
            Self::Homes(homes) => homes.0.deputy(router),
        }
    }
}
