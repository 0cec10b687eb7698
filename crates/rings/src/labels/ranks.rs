//! An account that loses its parent finds another, if it can, without a single message.
//!
//! Any held neighbour of lower rank will do, since it cannot be a descendant. Each account notes
//! its neighbours' ranks on its links. If the one that it picks has just been lost, word of that is
//! on its way, and it picks again.
//!
//! The invariant: between epochs, no noted rank is below the neighbour's real one. A rank rises
//! only when its account falls, which makes every neighbour drop its note, or takes a label, which
//! makes every neighbour replace it. A missing note is safe, so an account that has been placed
//! does not hold up its epoch to tell its neighbours: it greets them at the start of the next.

use super::account::{Handle, Hold, Link, Mark, Place};
use super::message::{Message, Standing};
use super::worker::Worker;

/// How many of a hub's links are compared after the first that would do.
const SECOND_THOUGHTS: usize = 8;

/// The most that [`rank_below`] adds.
pub const LONGEST_STEP: u32 = 5;

/// The rank that an account with so many links takes below a parent of rank `parents`.
///
/// An account with many children stands further down than it must, so that many of its neighbours
/// have lower ranks. One that stood right under its best neighbour could fall with that single
/// link, and take all of its children along.
pub fn rank_below(parents: u32, degree: usize) -> u32 {
    parents.saturating_add(match degree {
        0..=5 => 1,
        // Below the children of the greatest hubs, which are most of the ring.
        6..=512 => LONGEST_STEP,
        // It has so many neighbours that some are always near the anchor.
        _ => 2,
    })
}

impl Worker<'_> {
    /// The held account `id` has no parent any more. `cause` is the parent's standing, if it was
    /// the parent that fell and not the link.
    pub(super) fn orphan(&mut self, id: u64, hold: Hold, cause: Option<Standing>) {
        // The other neighbours of an account so far down a loss are usually about to fall too.
        if matches!(cause, Some(Standing::Lost { depth, .. }) if self.overdue(depth) > 0) {
            return self.lose(id, cause);
        }
        let ranks =
            self.links(id, 0).filter_map(|(neighbour, link)| Some((link.rank()?, neighbour)));
        let lower = ranks.filter(|&(rank, _)| rank < hold.rank);
        let Some((rank, parent)) = lower.take(SECOND_THOUGHTS).min() else {
            return self.lose(id, cause);
        };
        // If ranks only ever rose, hubs would in time be left with no neighbour of lower rank.
        let rank = rank_below(rank, self.degree(id)).min(hold.rank);
        self.set_place(id, Place::Held(Hold { parent: Mark::of(parent), rank, ..hold }));
        if rank < hold.rank {
            self.greet_later(id);
        }
    }

    /// An account has a new rank, which its neighbours would like to know.
    pub(super) fn greet_later(&mut self, id: u64) {
        // The initial graph has later passes, and would leave too much for epoch 1.
        if self.is_loading() {
            self.work.greeting.push(id);
        } else {
            self.tables.placed.push(self.epoch, id);
        }
    }

    /// Tells an account's neighbours its rank. Returns how much work that was.
    pub(super) fn greet_one(&mut self) -> Option<usize> {
        let id = self.work.greeting.pop()?;
        let Place::Held(Hold { ring, rank, .. }) = self.place(id) else { return Some(1) };
        let mut neighbours = std::mem::take(&mut self.work.neighbours);
        neighbours.extend(self.neighbours(id, 0));
        let effort = 1 + neighbours.len();
        neighbours.drain(..).for_each(|to| self.send(Message::Rank { to, from: id, ring, rank }));
        self.work.neighbours = neighbours;
        Some(effort)
    }

    /// A rank may have been overtaken on its way by the news of its account's fall. And a rank in
    /// another ring, heard over a new link, says nothing about who is whose descendant.
    pub(super) fn hear_rank(&mut self, id: u64, neighbour: u64, ring: Handle, rank: u32) {
        let is_foreign = matches!(self.place(id), Place::Held(hold) if hold.ring != ring);
        if !is_foreign && !self.work.fallen.contains(&neighbour) {
            self.note_rank(id, neighbour, Some(rank));
        }
    }

    pub(super) fn hear_of_fall(&mut self, id: u64, neighbour: u64) {
        self.work.fallen.insert(neighbour);
        self.note_rank(id, neighbour, None);
    }

    /// Notes a neighbour's rank, if the link exists.
    pub(super) fn note_rank(&mut self, id: u64, neighbour: u64, rank: Option<u32>) {
        if let Some(account) = self.tables.accounts.get_mut(&id) {
            let note = |link: Link| Link::new(link.sum, rank);
            account.links.update(id, self.tables.link_pages, self.limits.page, neighbour, note);
        }
    }
}
