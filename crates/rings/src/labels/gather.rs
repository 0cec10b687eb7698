//! Brings each connected region of loose accounts together on one worker.
//!
//! This is union-find by post. Of two pieces that touch, the one that comes first in a fixed
//! order sends all it has to the other, and forwards whatever comes later. The order is by
//! [`Origin`], and then as if at random. A new chain of `n` accounts is therefore gathered in about
//! `log n` hops, not `n`.
//!
//! Gathering too much is harmless, since the solver looks at which links really exist. So nothing
//! is ever undone, and all of it can happen before the epoch closes.

use std::hash::BuildHasher;

use smallvec::SmallVec;

use super::account::{Origin, Piece};
use super::message::{Fact, Message};
use super::shortcuts::THIN;
use super::uproot::Side;
use super::worker::Worker;

/// What a lost account in a chain adds to a piece: itself, its links, and an offer.
const CHAINED_SIZE: usize = 1 + THIN + 1;

/// Most pieces are one small ring with one changed link.
pub type Facts = SmallVec<[Fact; 1]>;

/// A piece, on its own worker.
pub struct Gathering {
    pub origin: Origin,
    /// The size of all the facts that have come here, whether kept or forwarded.
    size: usize,
    /// How many lost accounts with two links were among them.
    chained: u32,
    /// The heaviest ring that has made it an offer.
    suitor: Option<Side>,
    pub fate: Fate,
}

/// What a piece does with its facts.
pub enum Fate {
    /// Keeps them, to be solved here. The ring or lone account that it starts from is left out.
    Keeps(Facts),
    /// Sends them to a later piece.
    Forwards(Piece),
    /// Sets their accounts adrift.
    Spills,
}

impl Worker<'_> {
    pub(super) fn gather(&mut self, piece: Piece, fact: Fact) {
        if let (Origin::SmallRing, &Fact::Link { account, neighbour, delta }) =
            (piece.origin, &fact)
            && self.change_within(piece.id, account, neighbour, delta)
        {
            return;
        }
        let limit = self.limits.piece;
        let gathering = self.gathering(piece);
        gathering.size += fact.size();
        // A flood takes a hop for each link of a chain, so the first few million are gathered free.
        gathering.chained = gathering.chained.saturating_add(fact.chained() as u32);
        let free = CHAINED_SIZE * (gathering.chained as usize).min(limit.saturating_mul(4));
        // Forwarders count too, so that a region of any size sends little to any one worker.
        let overflows = gathering.size.saturating_sub(free) > limit;
        match &mut gathering.fate {
            Fate::Keeps(facts) => {
                let offered = fact.side();
                facts.push(fact);
                if let Some(side) = offered
                    && let first = *gathering.suitor.get_or_insert(side)
                    && first.ring != side.ring
                {
                    self.gathering(piece).suitor = Some(self.merge(first, side, None));
                }
            }
            &mut Fate::Forwards(piece) => self.send(Message::Gather { piece, fact }),
            Fate::Spills => return self.release(&fact),
        }
        if overflows {
            self.spill(piece);
        }
    }

    /// Sees to it that two pieces end up as one.
    pub(super) fn unite(&mut self, one: Piece, other: Piece) {
        if one != other {
            let order = |piece: Piece| (piece.origin, self.hasher.hash_one(piece.id), piece.id);
            let (low, high) = if order(one) < order(other) { (one, other) } else { (other, one) };
            self.send(Message::Unite { low, high });
        }
    }

    pub(super) fn give_way(&mut self, low: Piece, high: Piece) {
        let gathering = self.gathering(low);
        match &mut gathering.fate {
            Fate::Keeps(facts) => {
                let facts = std::mem::take(facts);
                gathering.fate = Fate::Forwards(high);
                for fact in self.first_fact(low).into_iter().chain(facts) {
                    self.send(Message::Gather { piece: high, fact });
                }
            }
            &mut Fate::Forwards(next) => self.unite(next, high),
            // Its accounts will tell their neighbours that they are adrift.
            Fate::Spills => {}
        }
    }

    pub(super) fn spill(&mut self, piece: Piece) {
        match std::mem::replace(&mut self.gathering(piece).fate, Fate::Spills) {
            Fate::Keeps(facts) => {
                self.first_fact(piece)
                    .into_iter()
                    .chain(facts)
                    .for_each(|fact| self.release(&fact));
            }
            Fate::Forwards(piece) => self.send(Message::Spill { piece }),
            Fate::Spills => {}
        }
    }

    /// The ring or lone account that a piece starts from.
    pub(super) fn first_fact(&self, piece: Piece) -> Option<Fact> {
        match piece.origin {
            Origin::Alone => Some(Fact::Alone(piece.id)),
            Origin::Loss { .. } | Origin::Group(_) => None,
            Origin::SmallRing => {
                let ring = self.tables.small_rings.get(&piece.id);
                Some(Fact::SmallRing(ring.expect("a ring is kept where its name is").clone()))
            }
        }
    }

    fn release(&mut self, fact: &Fact) {
        match fact {
            &Fact::Alone(to) => self.send(Message::Release { to }),
            Fact::SmallRing(ring) => {
                self.send(Message::Keep { name: ring.members[0], ring: None });
                ring.members.iter().for_each(|&to| self.send(Message::Release { to }));
            }
            Fact::Lost(losses) => {
                losses.iter().for_each(|(to, _)| self.send(Message::Release { to }));
            }
            Fact::Link { .. } | Fact::Offer(_) => {}
        }
    }

    fn gathering(&mut self, piece: Piece) -> &mut Gathering {
        let fresh = || Gathering {
            origin: piece.origin,
            size: 0,
            chained: 0,
            suitor: None,
            fate: Fate::Keeps(Facts::new()),
        };
        self.work.gatherings.entry(piece.id).or_insert_with(fresh)
    }
}
