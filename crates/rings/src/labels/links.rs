//! Applies changes to links, as their batches arrive.
//!
//! One end of each link, its keeper, holds the sum of its deltas. The other end hears only when
//! the link comes or goes, so a repeated pair costs one message and any other change two.
//!
//! A link may come and go several times in one epoch, and the other end may hear of that in any
//! order. It adds up what it hears, so both ends agree once the stage is over.

use super::account::{Account, Link, Place};
use super::message::{Fact, Message, Standing};
use super::worker::Worker;
use crate::change::{Change, mix};

impl Worker<'_> {
    /// Starts a change on its way to its keeper, unless it links an account to itself.
    pub(super) fn take_input(&mut self, change: Change) {
        let (low, high) = (change.from.min(change.to), change.from.max(change.to));
        let (to, from) = if mix(low ^ high) & 1 == 0 { (low, high) } else { (high, low) };
        if low != high {
            self.send(Message::Change { to, from, delta: change.delta });
        }
    }

    /// At the keeper.
    pub(super) fn change(&mut self, id: u64, neighbour: u64, delta: i8) {
        let (place, came_or_went) = self.add_to_sum(id, neighbour, delta.into());
        if !came_or_went {
            return;
        }
        self.report_link(id, place, neighbour, delta);
        if delta > 0 {
            self.consider_spreading(id, place);
            let standing = self.standing(id, place);
            self.send(Message::Linked { to: neighbour, from: id, standing });
        } else {
            self.send(Message::Unlinked { to: neighbour, from: id, small: place.is_small() });
            self.lose_link(id, place, neighbour);
        }
    }

    /// At the other end, when the link has come.
    pub(super) fn linked(&mut self, id: u64, keeper: u64, theirs: Standing) {
        let (place, came) = self.add_to_sum(id, keeper, 1);
        if let Standing::Held { ring, rank, .. } = theirs {
            self.hear_rank(id, keeper, ring, rank);
        }
        if came && !(place.is_small() && matches!(theirs, Standing::Small(_))) {
            self.report_link(id, place, keeper, 1);
        }
        match (place, theirs) {
            // Only a lower rank is of use to a keeper that is held, and only in its own ring.
            (Place::Held(hold), Standing::Held { ring, rank, .. })
                if ring != hold.ring || rank <= hold.rank => {}
            (Place::Held(hold), _) => {
                self.send(Message::Rank { to: keeper, from: id, ring: hold.ring, rank: hold.rank })
            }
            // The keeper may have noted this account's rank, and missed its fall.
            (Place::Lost(..) | Place::Adrift, _) => {
                let standing = self.standing(id, place);
                self.send(Message::Meet { to: keeper, from: id, standing });
            }
            _ => {}
        }
        self.meet(id, place, keeper, theirs);
    }

    /// At the other end, when the link has gone.
    pub(super) fn unlinked(&mut self, id: u64, keeper: u64, keeper_is_small: bool) {
        let (place, went) = self.add_to_sum(id, keeper, -1);
        if went && !(place.is_small() && keeper_is_small) {
            self.report_link(id, place, keeper, -1);
        }
        if went {
            self.lose_link(id, place, keeper);
        }
    }

    /// A loose account tells its piece of each link that comes or goes. Between two small
    /// accounts the keeper speaks for both, which matches their ring's one record of each link.
    fn report_link(&mut self, id: u64, place: Place, neighbour: u64, delta: i8) {
        if let Some(piece) = place.piece(id) {
            let fact = Fact::Link { account: id, neighbour, delta };
            self.send(Message::Gather { piece, fact });
        }
    }

    fn lose_link(&mut self, id: u64, place: Place, neighbour: u64) {
        if let Place::Held(hold) = place
            && hold.hangs_from(neighbour)
        {
            self.orphan(id, hold, None);
        }
    }

    /// Returns the account's place, and whether the link came or went.
    pub(super) fn add_to_sum(&mut self, id: u64, neighbour: u64, delta: i64) -> (Place, bool) {
        let (loading, tables) = (self.is_loading(), &mut self.tables);
        let place = if loading { Place::Dormant } else { Place::Alone };
        let account =
            tables.accounts.get_or_insert_with(id, || Account { place, ..Account::default() });
        let (place, mut came_or_went) = (account.place, false);
        account.links.update(id, tables.link_pages, self.limits.page, neighbour, |link| {
            // A byte holds nearly every sum. One at its limit keeps the remainder elsewhere.
            let full = link.sum == i8::MIN || link.sum == i8::MAX;
            let excess = if full { tables.excess.remove(&(id, neighbour)) } else { None };
            let old = i64::from(link.sum) + excess.unwrap_or(0);
            let new = old + delta;
            came_or_went = (old > 0) != (new > 0);
            let sum = new.clamp(i8::MIN.into(), i8::MAX.into()) as i8;
            if new != i64::from(sum) {
                tables.excess.insert((id, neighbour), new - i64::from(sum));
            }
            Link::new(sum, link.rank())
        });
        if account.links.is_empty() && matches!(place, Place::Alone) {
            tables.accounts.remove(&id);
        }
        (place, came_or_went)
    }
}
