//! Brings state into the cache before it is needed.
//!
//! Handling one message means following three to six pointers, and each is a cache miss. Taken
//! one message at a time those misses come one after another. Here the same pointers are followed
//! for many messages side by side, in loops so short that the processor overlaps them.
//! Nothing here changes anything.

use std::hint::black_box;
use std::mem::discriminant;

use smallvec::SmallVec;

use super::account::Origin;
use super::id_map::touch;
use super::message::{Fact, Message};
use super::small_ring::SmallRing;
use super::stage::Stage;
use super::worker::Worker;

/// How many messages or chores are warmed together.
pub const TOGETHER: usize = 32;

type Few<T> = SmallVec<[T; TOGETHER]>;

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
                let upcoming = work.unsolved.iter().rev().take(TOGETHER);
                let facts = upcoming.clone().flat_map(|(_, facts)| facts.iter().take(TOGETHER));
                upcoming
                    .clone()
                    .for_each(|(_, facts)| _ = black_box(facts.first().map(discriminant)));
                facts.for_each(touch_fact);
                let pieces = upcoming.map(|(piece, _)| piece);
                let rings = pieces.filter(|piece| piece.origin == Origin::SmallRing);
                self.warm_small_rings(rings.map(|piece| piece.id));
            }
            Stage::Flood => self.warm_accounts(work.floods.upcoming().map(|id| (id, Some(0)))),
            Stage::Count => {
                let moving = work.moving.iter().rev().map(|(id, _)| id);
                self.warm_accounts(moving.chain(work.moving_in.iter().rev()).map(|&id| (id, None)));
            }
        }
    }

    /// Warms each account, and the page of its links that would hold its neighbour.
    fn warm_accounts(&self, wanted: impl Iterator<Item = (u64, Option<u64>)>) {
        let (ids, neighbours): (Few<u64>, Few<Option<u64>>) = wanted.take(TOGETHER).unzip();
        self.tables.accounts.prefetch(&ids);
        let with_links: Few<_> = (ids.into_iter().zip(neighbours))
            .filter_map(|(id, neighbour)| {
                Some((id, neighbour?, &self.tables.accounts.get(&id)?.links))
            })
            .collect();
        with_links.iter().for_each(|(_, _, links)| links.touch_head());
        with_links.iter().for_each(|(_, _, links)| links.touch());
        let keys: Few<_> = with_links
            .iter()
            .filter_map(|&(id, neighbour, links)| links.page_key(id, neighbour))
            .collect();
        self.tables.link_pages.prefetch(&keys);
        keys.iter().filter_map(|key| self.tables.link_pages.get(key)).for_each(|page| touch(page));
    }

    fn warm_small_rings(&self, names: impl Iterator<Item = u64>) {
        let names: Few<u64> = names.collect();
        self.tables.small_rings.prefetch(&names);
        names.iter().filter_map(|name| self.tables.small_rings.get(name)).for_each(touch_ring);
    }
}

fn touch_ring(ring: &SmallRing) {
    black_box((ring.members.first().copied(), ring.links.first().copied()));
}

fn touch_fact(fact: &Fact) {
    match fact {
        Fact::SmallRing(ring) => touch_ring(ring),
        Fact::Lost(losses) => _ = black_box(losses.iter().next()),
        Fact::Alone(_) | Fact::Link { .. } | Fact::Offer(_) => {}
    }
}
