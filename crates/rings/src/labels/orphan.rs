//! An account that loses its parent looks for another before it disturbs its children.
//!
//! Any held neighbour of lower rank will do: it cannot be a descendant. If that neighbour is lost
//! later it says so, and the search starts again. Giving up is always safe, and only costs more.

use super::account::{Handle, Hold, Phase, Place};
use super::message::{Message, Standing};
use super::worker::Worker;

/// A search for a parent that is under way.
pub struct Search {
    /// The standing of the parent, if it was that which fell and not the link.
    cause: Option<Standing>,
    /// The lowest id that has not been asked, if any is left.
    next: Option<u64>,
    asked: usize,
    awaited: usize,
}

/// The rank that an account with so many links takes below a parent of rank `parents`.
///
/// A hub stands further down than it must. Many of its neighbours then have lower ranks, so it
/// soon finds a new parent. One that stood right under its best neighbour could fall with that
/// single link, and take all of its children along.
pub fn rank_below(parents: u32, degree: usize) -> u32 {
    parents.saturating_add(1 + u32::from(degree > 16) + u32::from(degree > 256))
}

impl Worker<'_> {
    /// The held account `id` has no parent any more.
    pub(super) fn orphan(&mut self, id: u64, cause: Option<Standing>) {
        let hold = self.hold_mut(id).expect("only a held account has a parent");
        hold.phase = Phase::Orphaned;
        if self.work.searches.contains_key(&id) {
            return;
        }
        // With one other link, asking costs as much as being lost, and would slow a loss that is
        // running down a chain from one hop a link to three.
        if self.degree(id) <= 1 + usize::from(cause.is_some()) {
            return self.lose(id, cause);
        }
        self.ask_around(id, Search { cause, next: Some(0), asked: 0, awaited: 0 });
    }

    pub(super) fn answer_orphan(&mut self, id: u64, orphan: u64) {
        let position = match self.place(id) {
            Place::Held(hold) => Some((hold.ring, hold.rank)),
            _ => None,
        };
        self.send(Message::Answer { to: orphan, from: id, position });
    }

    pub(super) fn hear_answer(&mut self, id: u64, neighbour: u64, position: Option<(Handle, u32)>) {
        if let (Place::Held(hold), Some((ring, rank))) = (self.place(id), position)
            && ring == hold.ring
        {
            self.consider_parent(id, hold, neighbour, rank);
        }
        let search = self.work.searches.get_mut(&id).expect("answers come only to a search");
        search.awaited -= 1;
        if search.awaited == 0
            && let Some(search) = self.work.searches.remove(&id)
            && matches!(self.place(id), Place::Held(hold) if hold.phase == Phase::Orphaned)
        {
            self.ask_around(id, search);
        }
    }

    /// Takes a neighbour in the same ring as parent, if one is needed or it is nearer the anchor.
    /// Without the second reason ranks would only ever rise, and the tree grow deeper and deeper.
    pub(super) fn consider_parent(&mut self, id: u64, hold: Hold, neighbour: u64, rank: u32) {
        let needed = hold.phase == Phase::Orphaned && rank < hold.rank;
        let rank = rank_below(rank, self.degree(id)).min(hold.rank);
        let better = rank < hold.rank;
        // The news may have been overtaken by that of the neighbour's fall, or of the link's end.
        if (needed || better)
            && !self.work.fallen.contains(&neighbour)
            && self.is_linked(id, neighbour)
        {
            let adopted = Hold { parent: neighbour, rank, phase: Phase::AtRest, ..hold };
            self.set_place(id, Place::Held(adopted));
        }
    }

    /// Asks the next few neighbours, so that a hub seldom has to ask them all.
    fn ask_around(&mut self, id: u64, mut search: Search) {
        let wanted = (search.asked.max(1) * self.limits.first_asked).min(self.limits.piece);
        let asked: Vec<u64> = match search.next {
            Some(first) => self.neighbours(id, first).take(wanted).collect(),
            None => Vec::new(),
        };
        let Some(last) = asked.last() else { return self.lose(id, search.cause) };
        search.next = last.checked_add(1);
        (search.asked, search.awaited) = (asked.len(), asked.len());
        self.work.searches.insert(id, search);
        for to in asked {
            self.send(Message::Ask { to, from: id });
        }
    }
}
