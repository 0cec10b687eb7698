//! An account that loses its parent finds another, if it can, without a single message.
//!
//! Any held neighbour of lower rank will do, since it cannot be a descendant. Each account notes
//! its neighbours' ranks on its links. If the one that it picks has just been lost, word of that is
//! on its way, and it picks again.
//!
//! The invariant: a noted rank is never below the neighbour's real one, unless that neighbour has
//! fallen in this epoch. It holds because a rank is set only when an account is placed or takes a
//! label, and then every neighbour is told.

use super::account::{Hold, Link, Place};
use super::message::Standing;
use super::worker::Worker;

/// How many of a hub's links are compared after the first that would do.
const SECOND_THOUGHTS: usize = 8;

/// The rank that an account with so many links takes below a parent of rank `parents`.
///
/// A hub stands further down than it must, so that many of its neighbours have lower ranks. One
/// that stood right under its best neighbour could fall with that single link, and take all of its
/// children along.
pub fn rank_below(parents: u32, degree: usize) -> u32 {
    parents.saturating_add(1 + u32::from(degree > 16) + u32::from(degree > 256))
}

impl Worker<'_> {
    /// The held account `id` has no parent any more. `cause` is the parent's standing, if it was
    /// the parent that fell and not the link.
    pub(super) fn orphan(&mut self, id: u64, hold: Hold, cause: Option<Standing>) {
        let lower = self.links(id, 0).filter_map(|(neighbour, link)| {
            let rank = link.rank().filter(|&rank| rank < hold.rank)?;
            (!self.work.fallen.contains(&neighbour)).then_some((rank, neighbour))
        });
        match lower.take(SECOND_THOUGHTS).min() {
            Some((_, parent)) => _ = self.set_place(id, Place::Held(Hold { parent, ..hold })),
            None => self.lose(id, cause),
        }
    }

    /// Notes a neighbour's rank, if the link exists.
    pub(super) fn note_rank(&mut self, id: u64, neighbour: u64, rank: u32) {
        if let Some(account) = self.tables.accounts.get_mut(&id) {
            let note = |link: Link| if link.exists() { link.with_rank(rank) } else { link };
            account.links.update(id, self.tables.link_pages, self.limits.page, neighbour, note);
        }
    }
}
