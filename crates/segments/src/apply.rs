//! The phase that applies an epoch's changes, as they arrive.
//!
//! Each end of a change goes to its account's owner, and from there to the block that has its vertex.
//! No vertex moves meanwhile, and no segments merge, so the order of changes does not matter.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId};
use tidewater_rings::Change;

use crate::block::Block;
use crate::ids::{Address, BlockId};
use crate::phase::{Context, Needs, Phase, Routed, handle_by_block};

/// A change, as one of its two accounts sees it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct End {
    account: u64,
    far: u64,
    delta: i8,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Message {
    ToOwner(End),
    ToHome(BlockId, End),
}

#[derive(Default)]
pub struct Apply {
    /// The block that new accounts are being put in.
    filling: Option<BlockId>,
    new_accounts: usize,
}

/// The messages that start a change on its way.
pub fn ends(Change { from, to, delta }: Change) -> impl Iterator<Item = Message> {
    let end = move |(account, far)| Message::ToOwner(End { account, far, delta });
    [(from, to), (to, from)].into_iter().filter(move |_| from != to).map(end)
}

impl Message {
    #[inline]
    fn needs(&self) -> Needs {
        match *self {
            Self::ToOwner(end) => Needs::Owner(end.account),
            Self::ToHome(block, end) => Needs::Link(block, end.account, end.far),
        }
    }
}

impl Routed for Message {
    #[inline]
    fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::ToOwner(end) => router.worker_for(&end.account),
            Self::ToHome(block, _) => block.home(router.workers()),
        }
    }
}

impl Apply {
    /// How many accounts this worker has seen for the first time in this epoch.
    pub fn new_accounts(&self) -> usize {
        self.new_accounts
    }

    fn add_account(&mut self, account: u64, cx: &mut Context) -> BlockId {
        // New accounts have most of their links still to come. With the default limits, so many just
        // fill a hash table.
        let (vertices, weight) = (cx.limits.block as usize * 7 / 64, cx.limits.fill().into());
        let has_room = |block: &Block| block.vertices() < vertices && block.weight() < weight;
        let filling = self.filling.filter(|&id| has_room(&cx.blocks[id]));
        let id = filling.unwrap_or_else(|| cx.blocks.find_or_add(cx.epoch, has_room));
        (self.filling, self.new_accounts) = (Some(id), self.new_accounts + 1);
        cx.blocks[id].add_account(account);
        cx.directory.add(account, id);
        id
    }
}

impl Phase for Apply {
    type Message = Message;

    fn begin(&mut self, _: u32, _: &mut Context, _: &mut Vec<Message>) {
        *self = Self::default();
    }

    fn work(&mut self, _: &mut Context, _: &mut Vec<Message>) -> Option<usize> {
        None
    }

    fn handle(&mut self, messages: Vec<Message>, cx: &mut Context, out: &mut Vec<Message>) {
        let (mut at_home, mut at_owner) = (Vec::with_capacity(messages.len()), messages);
        at_home.extend(at_owner.extract_if(.., |message| matches!(message, Message::ToHome(..))));
        handle_by_block(at_owner, cx, Message::needs, |message, cx| {
            let Message::ToOwner(end @ End { account, far, .. }) = message else { return };
            let block = cx.directory.block_of(Address { account, key: far });
            let block = block.unwrap_or_else(|| self.add_account(account, cx));
            let next = if cx.blocks.is_local(block) { &mut at_home } else { &mut *out };
            next.push(Message::ToHome(block, end));
        });
        handle_by_block(at_home, cx, Message::needs, |message, cx| {
            let Message::ToHome(block, End { account, far, delta }) = message else { return };
            cx.blocks[block].apply(account, far, delta);
        });
    }

    fn needs_next_round(&self) -> bool {
        false
    }
}
