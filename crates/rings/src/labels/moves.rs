//! Keeps the books on accounts that change ring: the history, the digest, the feed, and this
//! worker's share of each large ring.

use borsh::{BorshDeserialize, BorshSerialize};

use super::account::{Handle, Hold, Label, Place, Weight};
use super::feed::LONGEST_RUN;
use super::id_map::IdMap;
use super::message::{Message, Tally};
use super::worker::Worker;
use crate::change::{digest_term, mix};

/// The members of one large ring that live on one worker.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Share {
    /// The same in every share of the ring, by the time that a flood can begin.
    pub weight: Weight,
    pub members: IdMap<bool>,
}

impl Worker<'_> {
    /// Changes an account's place, and returns the label under which it is on the books, unless it
    /// was already in the middle of a move.
    ///
    /// The old label goes into the history first, so no look-up ever sees unfinished work.
    pub(super) fn leave_place(&mut self, id: u64, place: Place) -> Option<Label> {
        let label = match self.set_place(id, place) {
            Place::Lost(..) => {
                return Some(
                    self.work.lost_from.remove(&id).map_or(Label::Name(id), Label::Handle),
                );
            }
            Place::Held(Hold { flooding: Some(_), .. }) => None,
            old => old.label(id),
        }?;
        if !self.is_loading() {
            self.tables.old_labels.push(self.epoch, (id, label));
        }
        Some(label)
    }

    /// Gives an account a place that a flood may change many times. It is counted after that.
    pub(super) fn unsettle(&mut self, id: u64, place: Place) {
        self.tell_deputies(id, place);
        match self.leave_place(id, place) {
            Some(Label::Name(name)) if name == id => self.work.moving_in.push(id),
            Some(label) => self.work.moving.push((id, label)),
            None => {}
        }
    }

    /// Closes the books on an account that was unsettled, now that every label is final.
    pub(super) fn count_one(&mut self) -> Option<usize> {
        let newcomer = || self.work.moving_in.pop().map(|id| (id, Label::Name(id)));
        let (id, old) = self.work.moving.pop().or_else(newcomer)?;
        give_back_room(&mut self.work.moving_in);
        if let Place::Held(hold) = self.place(id) {
            let place = Place::Held(Hold { flooding: None, ..hold });
            self.set_place(id, place);
            self.record_move(id, old, place, self.weight(id, &hold));
            self.consider_spreading(id, place);
            if self.is_loading() {
                self.start_survey(id, hold);
            }
        } else {
            self.record_move(id, old, Place::Alone, Weight::default());
        }
        Some(1)
    }

    /// `weight` is that of the new ring, if it is a large one.
    pub(super) fn record_move(&mut self, id: u64, old: Label, place: Place, weight: Weight) {
        let new = place.label(id).expect("a move ends in a ring");
        if new == old {
            return;
        }
        match old {
            Label::Name(name) => self.digest = self.digest.wrapping_sub(digest_term(id, name)),
            Label::Handle(ring) => _ = self.change_share(ring, id, false),
        }
        if let Place::Held(hold) = place {
            let share = || Share { weight, members: IdMap::default() };
            self.tables.shares.get_or_insert_with(hold.ring, share);
            let (tally, arrivals) = self.change_share(hold.ring, id, true);
            tally.anchor = tally.anchor.or(hold.is_anchor().then_some(id));
            tally.has_arrivals = true;
            arrivals.push(id);
            if arrivals.len() == LONGEST_RUN {
                let run = std::mem::take(arrivals);
                self.tables.log_arrivals((self.epoch, self.work.part), hold.ring, &run);
            }
        } else if let Label::Name(name) = new {
            self.digest = self.digest.wrapping_add(digest_term(id, name));
            self.tables.moves.push((self.epoch, self.work.part), (id, name));
        }
    }

    /// Tells each large ring's home how this worker's share has changed, if any has.
    pub(super) fn send_tallies(&mut self) -> Option<usize> {
        let tallies: Vec<_> = self.work.tallies.drain().collect();
        let effort = Some(tallies.len()).filter(|&count| count > 0)?;
        self.work.times_tallied += 1;
        for (ring, (mut tally, arrivals)) in tallies {
            let share = self.tables.shares.get(&ring).expect("only a share is tallied");
            let smallest = share.members.starting_at(ring.0, self.tables.member_pages, 0).next();
            (tally.weight, tally.smallest) = (share.weight, smallest.map(|member| member.0));
            tally.sequence = self.work.times_tallied;
            if tally.smallest.is_none() {
                self.tables.shares.remove(&ring);
            }
            self.tables.log_arrivals((self.epoch, self.work.part), ring, &arrivals);
            self.send(Message::Tally(Box::new(tally)));
        }
        Some(effort)
    }

    pub(super) fn reweigh(&mut self, ring: Handle, anchor: u64, weight: Weight) {
        let share = self.tables.shares.get_mut(&ring).map(|share| &mut share.weight);
        share.into_iter().chain(self.tables.hubs.get_mut(&anchor)).for_each(|old| *old = weight);
    }

    /// The weight of the ring that the account `id` is held in.
    pub(super) fn weight(&self, id: u64, hold: &Hold) -> Weight {
        let of_share = || Some(self.tables.shares.get(&hold.ring)?.weight);
        let of_deputy = || self.tables.hubs.get(&id).copied();
        hold.flooding.or_else(of_share).or_else(of_deputy).expect("a member is in its share")
    }

    fn change_share(&mut self, ring: Handle, id: u64, joins: bool) -> &mut (Tally, Vec<u64>) {
        let share = self.tables.shares.get_mut(&ring).expect("a member is in its share");
        share.members.update(ring.0, self.tables.member_pages, self.limits.page, id, |_| joins);
        let fresh = || (Tally::none(ring, self.id), Vec::new());
        let changes = self.work.tallies.entry(ring).or_insert_with(fresh);
        let sign: i64 = if joins { 1 } else { -1 };
        changes.0.size_change += sign;
        changes.0.sum_change = changes.0.sum_change.wrapping_add(mix(id).wrapping_mul(sign as u64));
        changes
    }
}

/// Lets a list that may have held the whole initial graph shrink as the books on it grow.
pub fn give_back_room(ids: &mut Vec<u64>) {
    if ids.capacity() > 3 * ids.len() + 4096 {
        ids.shrink_to_fit();
    }
}
