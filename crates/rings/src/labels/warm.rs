//! Brings state into the cache before it is needed.
//!
//! Handling one message means following three to six pointers, and each is a cache miss. Taken
//! one message at a time those misses come one after another. Here the same pointers are followed
//! for many messages side by side, in loops so short that the processor overlaps them.
//! Nothing here changes anything.

use std::hint::black_box;

use super::account::{Account, Origin};
use super::message::{Fact, Message};
use super::stage::Stage;
use super::worker::Worker;

/// How many messages or chores are warmed together.
pub const TOGETHER: usize = 32;

impl Worker<'_> {
    /// Warms the accounts that at most [`TOGETHER`] messages are for, and the links in question.
    pub fn warm_messages(&self, messages: &[Message]) {
        self.warm_accounts(
            messages.iter().filter_map(|message| Some((message.account()?, message.neighbour()))),
        );
        let rings = messages.iter().filter_map(|message| match *message {
            Message::Keep { name, .. } => Some(name),
            Message::Unite { low: piece, .. }
            | Message::Gather { piece, fact: Fact::Link { .. } } => {
                (piece.origin == Origin::SmallRing).then_some(piece.id)
            }
            _ => None,
        });
        self.warm_small_rings(rings);
    }

    /// Warms what the next few chores will need.
    pub(super) fn warm_chores(&self, stage: Stage) {
        let work = &self.work;
        match stage {
            Stage::Loosen => {
                self.warm_accounts(work.greeting.iter().rev().map(|&id| (id, Some(0))))
            }
            Stage::Solve => {
                let pieces = work.unsolved.iter().rev().take(TOGETHER).map(|(piece, _)| piece);
                let rings = pieces.filter(|piece| piece.origin == Origin::SmallRing);
                self.warm_small_rings(rings.map(|piece| piece.id));
            }
            Stage::Flood => self.warm_accounts(work.floods.upcoming().map(|id| (id, Some(0)))),
            Stage::Count => {
                let moving = work.moving.iter().rev().map(|(id, _)| id);
                self.warm_accounts(moving.chain(work.moving_in.iter().rev()).map(|&id| (id, None)));
            }
            Stage::Name => {}
        }
    }

    /// Warms each account, and the page of its links that would hold its neighbour.
    fn warm_accounts(&self, wanted: impl Iterator<Item = (u64, Option<u64>)>) {
        let mut accounts: [Option<(u64, &Account, u64)>; TOGETHER] = [None; TOGETHER];
        for (slot, (id, neighbour)) in accounts.iter_mut().zip(wanted) {
            let account = black_box(self.tables.accounts.get(&id));
            *slot = account.zip(neighbour).map(|(account, neighbour)| (id, account, neighbour));
        }
        accounts.iter().flatten().for_each(|(_, account, _)| account.links.touch());
        let keys = accounts.map(|slot| {
            slot.and_then(|(id, account, neighbour)| account.links.page_key(id, neighbour))
        });
        let pages = keys.map(|key| self.tables.link_pages.get(&key?));
        pages.into_iter().flatten().for_each(|page| super::id_map::touch(page));
    }

    fn warm_small_rings(&self, names: impl Iterator<Item = u64>) {
        let mut rings = [None; TOGETHER];
        for (slot, name) in rings.iter_mut().zip(names) {
            *slot = self.tables.small_rings.get(&name);
        }
        for ring in rings.into_iter().flatten() {
            black_box((ring.members.first().copied(), ring.links.first().copied()));
        }
    }
}
