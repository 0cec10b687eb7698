//! Keeps the books on accounts that change ring: the history, the digest, the feed, and this
//! worker's share of each large ring.

use borsh::{BorshDeserialize, BorshSerialize};

use super::account::{Handle, Hold, Label, Phase, Place, Weight};
use super::id_set::IdSet;
use super::message::{Message, Tally};
use super::worker::Worker;
use crate::change::{digest_term, mix};

/// The members of one large ring that live on one worker.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Share {
    /// The same in every share of the ring.
    pub weight: Weight,
    pub members: IdSet,
}

impl Worker<'_> {
    /// Gives an account a place that may not be its last in this epoch.
    pub(super) fn unsettle(&mut self, id: u64, place: Place) {
        if let Some(label) = self.leave_place(id, place) {
            self.work.moving.push((id, label));
        }
    }

    /// Makes an account small or alone, which it will stay for the rest of the epoch.
    pub(super) fn settle_small(&mut self, id: u64, place: Place) {
        if let Some(old) = self.leave_place(id, place) {
            self.record_move(id, old, place);
        }
    }

    /// Closes the books on an account that was unsettled, now that every label is final.
    pub(super) fn count(&mut self, id: u64, old: Label) {
        let place = self.place(id);
        self.record_move(id, old, place);
        if let Some(hold) = self.hold_mut(id) {
            hold.phase = Phase::AtRest;
        }
    }

    /// Tells each large ring's home how this worker's share has changed.
    pub(super) fn send_tallies(&mut self) {
        for (ring, mut tally) in self.work.tallies.drain().collect::<Vec<_>>() {
            let share = self.tables.shares.get(&ring).expect("only a share is tallied");
            tally.weight = share.weight;
            tally.smallest = share.members.starting_at(ring.0, self.tables.member_pages, 0).next();
            if tally.smallest.is_none() {
                self.tables.shares.remove(&ring);
            }
            self.send(Message::Tally(Box::new(tally)));
        }
    }

    /// The ring's home has its name, so this worker's arrivals can go into the feed.
    pub(super) fn hear_name(&mut self, ring: Handle, name: u64, weight: Weight) {
        if let Some(share) = self.tables.shares.get_mut(&ring) {
            share.weight = weight;
        }
        for account in self.work.arrivals.remove(&ring).unwrap_or_default() {
            self.tables.moves.push(self.epoch, (account, name));
        }
    }

    /// The weight of the ring that an account is held in.
    pub(super) fn weight(&self, hold: &Hold) -> Weight {
        match hold.phase {
            Phase::Placed(weight) | Phase::Flooding(weight) => weight,
            Phase::AtRest | Phase::Orphaned => {
                self.tables.shares.get(&hold.ring).expect("a member is in its share").weight
            }
        }
    }

    /// Moves an account. If that is for the first time in this epoch, returns its old label, which
    /// is by then in the history: so no look-up ever sees unfinished work.
    fn leave_place(&mut self, id: u64, place: Place) -> Option<Label> {
        let label = match self.set_place(id, place) {
            Place::Held(Hold { phase: Phase::Placed(_) | Phase::Flooding(_), .. }) => None,
            old => old.label(id),
        }?;
        if self.keeps_history() {
            self.tables.old_labels.push(self.epoch, (id, label));
        }
        Some(label)
    }

    fn record_move(&mut self, id: u64, old: Label, place: Place) {
        let new = place.label(id).expect("every account has been settled");
        if new == old {
            return;
        }
        match old {
            Label::Name(name) => self.digest = self.digest.wrapping_sub(digest_term(id, name)),
            Label::Handle(ring) => _ = self.change_share(ring, id, false),
        }
        if let Place::Held(hold) = place {
            let share = || Share { weight: Weight::default(), members: IdSet::default() };
            let weight = self.weight(&hold);
            self.tables.shares.get_or_insert_with(hold.ring, share).weight = weight;
            let tally = self.change_share(hold.ring, id, true);
            tally.anchor = tally.anchor.or((hold.parent == id).then_some(id));
            self.work.arrivals.entry(hold.ring).or_default().push(id);
        } else if let Label::Name(name) = new {
            self.digest = self.digest.wrapping_add(digest_term(id, name));
            self.tables.moves.push(self.epoch, (id, name));
        }
    }

    fn change_share(&mut self, ring: Handle, id: u64, joins: bool) -> &mut Tally {
        let share = self.tables.shares.get_mut(&ring).expect("a member is in its share");
        share
            .members
            .update(ring.0, self.tables.member_pages, self.limits.page, id, |_| joins.into());
        let tally = self.work.tallies.entry(ring).or_insert_with(|| Tally::none(ring, self.id));
        let sign: i64 = if joins { 1 } else { -1 };
        tally.has_arrivals |= joins;
        tally.size_change += sign;
        tally.sum_change = tally.sum_change.wrapping_add(mix(id).wrapping_mul(sign as u64));
        tally
    }
}
