//! Label propagation: where large rings touch, the heaviest label spreads over the others.
//!
//! An account that takes a label tells all its neighbours, and one that hears of a lighter label
//! replies with its own. So when no message is left, the two ends of every link agree. Each
//! account takes as its parent the neighbour that it heard from, which builds the new tree.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::account::{Handle, Hold, Phase, Place, Weight};
use super::message::Message;
use super::orphan::rank_below;
use super::worker::Worker;

/// Accounts that have a label to pass on. Heavy labels and low ranks go first, so that little is
/// sent that will be overruled.
#[derive(Default)]
pub struct Floods(BTreeMap<Urgency, Vec<(u64, Handle)>>);

/// A weight and a rank.
type Urgency = (Reverse<Weight>, u32);

impl Floods {
    pub fn push(&mut self, id: u64, hold: Hold, weight: Weight) {
        self.0.entry((Reverse(weight), hold.rank)).or_default().push((id, hold.ring));
    }

    /// The next account, with the ring and rank that it had when it was queued.
    pub fn pop(&mut self) -> Option<(u64, Handle, u32)> {
        let mut first = self.0.first_entry()?;
        let (rank, (id, ring)) = (first.key().1, first.get_mut().pop()?);
        if first.get().is_empty() {
            first.remove();
        }
        Some((id, ring, rank))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Worker<'_> {
    /// An account that is adrift starts a ring of its own. Its weight is its degree, so the best
    /// linked account of a region ends up as its anchor.
    pub(super) fn seed(&mut self, id: u64) {
        if self.neighbours(id, 0).next().is_none() {
            return self.settle_small(id, Place::Alone);
        }
        let (ring, weight) = (self.new_handle(), Weight::of(self.degree(id) as u64));
        self.take_label(id, ring, weight, id, 0);
    }

    /// Tests a link that came between two large rings.
    pub(super) fn cross_bridge(&mut self, id: u64, neighbour: u64) {
        if let Place::Held(hold) = self.place(id)
            && self.is_linked(id, neighbour)
        {
            self.send(self.label_message(id, &hold, neighbour));
        }
    }

    pub(super) fn hear_label(
        &mut self,
        id: u64,
        from: u64,
        ring: Handle,
        weight: Weight,
        rank: u32,
    ) {
        let rank = rank_below(rank, self.degree(id));
        let hold = match self.place(id) {
            Place::Held(hold) => hold,
            Place::Dormant => return self.take_label(id, ring, weight, from, rank),
            place => unreachable!("account {id} is {place:?}, yet linked to a large ring"),
        };
        let flooding = matches!(hold.phase, Phase::Flooding(_));
        if hold.ring == ring {
            // The first label to arrive need not have come by the shortest way.
            if flooding && rank < hold.rank {
                self.take_label(id, ring, weight, from, rank);
            }
        } else if ring.priority(weight) > hold.ring.priority(self.weight(&hold)) {
            self.take_label(id, ring, weight, from, rank);
        } else if !flooding {
            self.send(self.label_message(id, &hold, from));
        }
    }

    pub(super) fn label_message(&self, from: u64, hold: &Hold, to: u64) -> Message {
        Message::Label { to, from, ring: hold.ring, weight: self.weight(hold), rank: hold.rank }
    }

    fn take_label(&mut self, id: u64, ring: Handle, weight: Weight, parent: u64, rank: u32) {
        let hold = Hold { ring, parent, rank, phase: Phase::Flooding(weight) };
        self.unsettle(id, Place::Held(hold));
        self.work.floods.push(id, hold, weight);
    }
}
