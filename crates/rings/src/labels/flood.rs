//! Label propagation: where large rings touch, the heaviest label spreads over the others.
//!
//! An account that takes a label tells all its neighbours, and one that hears of a lighter label
//! replies with its own. So when no message is left, the two ends of every link agree. Each
//! account takes as its parent the neighbour that it heard from, which builds the new tree.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::account::{Handle, Hold, Mark, Place, Weight};
use super::message::Message;
use super::moves::give_back_room;
use super::ranks::rank_below;
use super::worker::Worker;

/// Accounts that have a label to pass on. Heavy labels and low ranks go first, so that little is
/// sent that will be overruled.
#[derive(Default)]
pub struct Floods(BTreeMap<Urgency, Vec<u64>>);

/// A weight and a rank.
type Urgency = (Reverse<Weight>, u32);

impl Floods {
    pub fn push(&mut self, id: u64, hold: Hold, weight: Weight) {
        self.0.entry((Reverse(weight), hold.rank)).or_default().push(id);
    }

    /// The next account, with the weight and rank that it had when it was queued.
    pub fn pop(&mut self) -> Option<(u64, Weight, u32)> {
        let mut first = self.0.first_entry()?;
        let ((Reverse(weight), rank), id) = (*first.key(), first.get_mut().pop()?);
        give_back_room(first.get_mut());
        if first.get().is_empty() {
            first.remove();
        }
        Some((id, weight, rank))
    }

    /// The accounts that will be popped first.
    pub fn upcoming(&self) -> impl Iterator<Item = u64> {
        self.0.values().flat_map(|queued| queued.iter().rev().copied())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Worker<'_> {
    /// An account that is adrift starts a ring of its own. Its weight is its degree, so the best
    /// linked account of a region ends up as its anchor.
    pub(super) fn seed_one(&mut self) -> Option<usize> {
        let id = self.work.adrift.pop()?;
        if self.neighbours(id, 0).next().is_none() && !self.is_spread(id) {
            self.settle(id, None);
        } else {
            let (ring, weight) = (self.new_handle(), Weight::of(self.whole_degree(id) as u64));
            self.take_label(id, ring, weight, id, 0);
        }
        Some(1)
    }

    /// Sends a label over a link that came between two large rings, if it is still there.
    pub(super) fn cross_one_bridge(&mut self) -> Option<usize> {
        let (id, neighbour) = self.work.bridges.pop()?;
        if let Place::Held(hold) = self.place(id)
            && self.neighbours(id, neighbour).next() == Some(neighbour)
        {
            self.send(self.label_message(id, &hold, neighbour));
        }
        Some(1)
    }

    pub(super) fn hear_label(
        &mut self,
        id: u64,
        from: u64,
        ring: Handle,
        weight: Weight,
        rank: u32,
    ) {
        let below = rank_below(rank, self.degree(id));
        let is_better = match self.place(id) {
            Place::Dormant => true,
            // The first label to arrive need not have come by the shortest way.
            Place::Held(hold) if hold.ring == ring => hold.flooding.is_some() && below < hold.rank,
            Place::Held(hold)
                if hold.ring.priority(self.weight(id, &hold)) < ring.priority(weight) =>
            {
                true
            }
            Place::Held(Hold { flooding: Some(_), .. }) => return,
            Place::Held(hold) => return self.send(self.label_message(id, &hold, from)),
            place => unreachable!("account {id} is {place:?}, yet linked to a large ring"),
        };
        self.note_rank(id, from, Some(rank));
        if is_better {
            self.take_label(id, ring, weight, from, below);
        }
    }

    pub(super) fn label_message(&self, from: u64, hold: &Hold, to: u64) -> Message {
        Message::Label {
            to,
            from,
            ring: hold.ring,
            weight: self.weight(from, hold),
            rank: hold.rank,
        }
    }

    pub(super) fn take_label(
        &mut self,
        id: u64,
        ring: Handle,
        weight: Weight,
        parent: u64,
        rank: u32,
    ) {
        let hold = Hold { ring, parent: Mark::of(parent), rank, flooding: Some(weight) };
        self.unsettle(id, Place::Held(hold));
        self.work.floods.push(id, hold, weight);
    }
}
