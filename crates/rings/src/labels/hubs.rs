//! Spreads a hot account's links over all workers, and gathers them again.
//!
//! While a hub is spread, its end of each link is kept on the worker of the *other* end, by a
//! *deputy*: a record with the hub's id and place, but on nobody's books. A change to such a link
//! is then handled wholly on that worker, and the hub's own worker never hears of it.
//!
//! Only an anchor is spread. It needs no parent, so nothing that happens to its links can move it.
//! If it is moved even so, by a flood or by its ring dissolving, its own worker decides as for any
//! account, and each deputy passes the news on to its share of the neighbours. The links are then
//! gathered again.
//!
//! Links move only after all other work of an epoch, so all workers agree on where they are.

use tidewater::WorkerId;

use super::account::{Hold, Link, Place, Weight};
use super::message::Message;
use super::worker::Worker;

/// One worker's part in moving hubs' links.
#[derive(Default)]
pub struct Hubs {
    /// Accounts of this worker that may need spreading or gathering, once the epoch's work is done.
    to_review: Vec<u64>,
    /// Accounts with links here that belong elsewhere, and the neighbour to go on from.
    to_hand_over: Vec<(u64, u64)>,
}

impl Hubs {
    pub fn need_review(&self) -> bool {
        !self.to_review.is_empty()
    }
}

impl Worker<'_> {
    pub(super) fn is_spread(&self, id: u64) -> bool {
        !self.tables.hubs.is_empty() && self.tables.hubs.contains_key(&id)
    }

    /// Called when an account gains a link that it keeps, or is counted after a flood.
    pub(super) fn consider_spreading(&mut self, id: u64, place: Place) {
        if matches!(place, Place::Held(hold) if hold.is_anchor())
            && self.degree(id) >= self.limits.hub
            && !self.is_spread(id)
        {
            self.review_later(id);
        }
    }

    /// Called when an epoch begins. A hub's own share of its links is a fair sample of them.
    pub(super) fn consider_gathering(&mut self) {
        let own = self.tables.hubs.iter().map(|(&id, _)| id).filter(|&id| self.is_home_of(id));
        let shrunken: Vec<u64> =
            own.filter(|&id| self.whole_degree(id) * 4 < self.limits.hub).collect();
        self.work.hubs.to_review.extend(shrunken);
    }

    /// Roughly how many links an account has on all workers.
    pub(super) fn whole_degree(&self, id: u64) -> usize {
        self.degree(id) * if self.is_spread(id) { self.router.workers() as usize } else { 1 }
    }

    /// The account `id` has been given a new place. If it is spread, its deputies must follow.
    pub(super) fn tell_deputies(&mut self, id: u64, place: Place) {
        if self.is_spread(id) {
            self.review_later(id);
            self.send_to_all(|worker| Message::Follow { worker, hub: id, place });
        }
    }

    /// A deputy takes its hub's place, unless it has heard of a later one, and passes it on.
    pub(super) fn follow(&mut self, id: u64, place: Place) {
        if self.is_home_of(id) {
            return;
        }
        let merit = |hold: &Hold| (hold.ring.priority(self.weight(id, hold)), !hold.rank);
        match (self.place(id), place) {
            (Place::Held(old), Place::Held(new)) if merit(&new) < merit(&old) => return,
            (_, Place::Held(new)) => self.work.floods.push(id, new, self.weight(id, &new)),
            _ => self.work.untold.push(id),
        }
        self.set_place(id, place);
    }

    /// Every label is final: tells all workers of each hub that is to be spread or gathered.
    pub(super) fn review_hubs(&mut self) {
        let mut ids = std::mem::take(&mut self.work.hubs.to_review);
        ids.sort_unstable();
        ids.dedup();
        for hub in ids {
            match self.place(hub) {
                _ if self.is_spread(hub) => {
                    self.send_to_all(|worker| Message::Recall { worker, hub })
                }
                Place::Held(hold) if hold.is_anchor() => {
                    let weight = self.weight(hub, &hold);
                    self.send_to_all(|worker| Message::Spread { worker, hub, hold, weight });
                }
                _ => {}
            }
        }
    }

    /// A deputy may have none of the ring's members beside it, so it keeps the ring's weight.
    pub(super) fn spread(&mut self, hub: u64, hold: Hold, weight: Weight) {
        self.tables.hubs.insert(hub, weight);
        self.set_place(hub, Place::Held(hold));
        if self.is_home_of(hub) {
            self.work.hubs.to_hand_over.push((hub, 0));
        }
    }

    pub(super) fn recall(&mut self, id: u64) {
        self.tables.hubs.remove(&id);
        if !self.is_home_of(id) {
            // A lone account's record goes with its last link.
            self.set_place(id, Place::Alone);
            self.work.hubs.to_hand_over.push((id, 0));
        }
    }

    /// Sends some links to the workers that should now keep them. Their noted ranks are dropped.
    pub(super) fn hand_over_some(&mut self) -> Option<usize> {
        let (hub, first) = self.work.hubs.to_hand_over.pop()?;
        let Some(account) = self.tables.accounts.get(&hub) else { return Some(1) };
        let links = account.links.starting_at(hub, self.tables.link_pages, first);
        let links: Vec<(u64, Link)> = links.take(self.limits.step).collect();
        let next = links.last().and_then(|last| last.0.checked_add(1));
        self.work.hubs.to_hand_over.extend(next.map(|next| (hub, next)));
        let is_spread = self.is_spread(hub);
        for &(neighbour, link) in &links {
            let worker = self.router.worker_for(if is_spread { &neighbour } else { &hub });
            if worker != self.id {
                let sum =
                    i64::from(link.sum) + self.tables.excess.get(&(hub, neighbour)).unwrap_or(&0);
                self.add_to_sum(hub, neighbour, -sum);
                self.send(Message::HandOver { worker, hub, neighbour, sum });
            }
        }
        Some(1 + links.len())
    }

    pub(super) fn is_home_of(&self, id: u64) -> bool {
        self.router.worker_for(&id) == self.id
    }

    pub(super) fn send_to_all(&mut self, message: impl Fn(WorkerId) -> Message) {
        (0..self.router.workers()).for_each(|worker| self.send(message(WorkerId(worker))));
    }

    fn review_later(&mut self, id: u64) {
        if self.work.hubs.to_review.last() != Some(&id) {
            self.work.hubs.to_review.push(id);
        }
    }
}
