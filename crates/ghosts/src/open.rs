//! The turn that opens an epoch, while no row is on its way. It frees unused accounts, and moves small open trees to a
//! neighbour's shard, so that the top does not grow for ever. No answer depends on it.
//!
//! Only homes change here, and nobody repairs. The links follow in the next turn, as rows.

use std::ops::Range;

use crate::change::mix;
use crate::directory::PREFETCHED;
use crate::forest::Tier;
use crate::graph::Vertex;
use crate::ids::{Home, Slot};
use crate::message::{Arrival, Message};
use crate::phase::{Context, Phase};
use crate::shard::Witness;

/// A tree of `size` vertices that a sweep passes moves with a chance of `EFFORT / size`.
const EFFORT: u64 = 6;

/// To look at so many trees costs about as much as a message does.
const TREES_A_MESSAGE: usize = 16;

#[derive(Default)]
pub struct Open {
    emptied: Vec<Slot>,
    /// The trees that the sweep has yet to look at.
    unswept: Range<u32>,
    members: Vec<Slot>,
    /// The vertices whose home has changed, and whose links are still here.
    leaving: Vec<Slot>,
}

impl Open {
    pub fn take_leaving(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.leaving)
    }

    /// Returns how many vertices it has looked at.
    fn offer_move(&mut self, number: u32, cx: &mut Context, out: &mut Vec<Message>) -> usize {
        let (shard, members) = (&cx.shard, &mut self.members);
        let tree = shard.forest.tree(Tier::Lower, number);
        let is_lucky = || mix(tree.sum ^ cx.epoch.0) % u64::from(tree.size) < EFFORT;
        if tree.shared == 0 || tree.size > cx.limits.moved || !is_lucky() {
            return 0;
        }
        shard.forest.walk(Tier::Lower, number, members);
        let (graph, size) = (shard.forest.graph(), members.len());
        let has_room = |home: &Home| cx.balance.has_room(*home);
        let neighbour = members.iter().find_map(|&it| match graph.at(it).home() {
            None => shard.ghosts(it).find(has_room),
            home => home.filter(has_room).filter(|_| shard.hubs.home(graph.at(it).id).is_none()),
        });
        members.retain(|&it| graph.at(it).home().is_none());
        let is_pinned = |&it: &Slot| graph.at(it).is(Vertex::HUB);
        let Some(home) =
            neighbour.filter(|_| !members.is_empty() && !members.iter().any(is_pinned))
        else {
            return size;
        };
        let accounts = Vec::from_iter(members.iter().map(|&it| graph.at(it).id));
        let ring = shard.ring_of_tree(number);
        for (&slot, &account) in members.iter().zip(&accounts) {
            out.push(Message::Left { account, home: Some(home) });
            let others = cx.shard.ghosts(slot).filter(|&it| it != home);
            out.extend(others.map(|to| Message::Rehome { to, account, home }));
            cx.shard.rehome(account, home, cx.history.journal());
        }
        out.push(Message::Arrive(home, Box::new(Arrival { ring, accounts })));
        self.leaving.append(members);
        size
    }
}

impl Phase for Open {
    type Message = Message;

    /// A shard that the last epoch left alone is not swept, so that an idle job sends nothing.
    fn begin(&mut self, _: u32, cx: &mut Context, _: &mut Vec<Message>) {
        let counts = cx.shard.counts();
        self.emptied = cx.shard.begin_epoch();
        if counts.came + counts.went > 0 && !cx.is_short_of_memory {
            let (sweep, trees) = (cx.limits.sweep as u64, cx.shard.forest.trees(Tier::Lower).len());
            let bound = |turn: u64| (trees as u64 * turn / sweep) as u32;
            self.unswept = bound(cx.epoch.0 % sweep)..bound(cx.epoch.0 % sweep + 1);
            cx.shard.forest.close_seams(cx.limits.sweep, cx.epoch.0, cx.history.journal());
        }
    }

    fn work(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> Option<usize> {
        if !self.emptied.is_empty() {
            let rest = self.emptied.len().saturating_sub(cx.limits.step.min(256));
            cx.shard.free(&self.emptied[rest..], cx.history.journal(), out);
            return Some(self.emptied.drain(rest..).len());
        }
        let first = self.unswept.next()?;
        let mut done = 1 + self.offer_move(first, cx, out);
        for _ in 1..TREES_A_MESSAGE {
            done += self.unswept.next().map_or(0, |it| self.offer_move(it, cx, out));
        }
        Some(done)
    }

    fn handle(&mut self, messages: Vec<Message>, cx: &mut Context, _: &mut Vec<Message>) {
        let (shard, journal) = (&mut cx.shard, cx.history.journal());
        for group in messages.chunks(PREFETCHED) {
            shard.directory.prefetch(group.iter().filter_map(|it| match *it {
                Message::Left { account, .. } => Some(account),
                _ => None,
            }));
            for message in group {
                match *message {
                    Message::Rehome { account, .. } => shard.prefetch_slot(account),
                    Message::Arrive(_, ref it) => {
                        it.accounts.iter().for_each(|&it| shard.prefetch_slot(it))
                    }
                    _ => {}
                }
            }
            for message in group {
                match *message {
                    Message::Left { account, home } => {
                        journal.departure(account, shard.directory.leave(account, home));
                    }
                    Message::Rehome { account, home, .. } => {
                        _ = shard.rehome(account, home, journal)
                    }
                    Message::Arrive(_, ref arrival) => {
                        for &account in &arrival.accounts {
                            journal.arrival(account, arrival.ring);
                            shard.rehome(account, shard.me(), journal);
                        }
                    }
                    Message::Hub { account, home, .. } => shard.hubs.set(account, home),
                    _ => unreachable!("no row is on its way as an epoch opens"),
                }
            }
        }
    }
}
