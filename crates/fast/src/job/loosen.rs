//! What an account does with news of a neighbour, while links are still changing.
//!
//! The two ends of a link always *meet* when it comes, and again whenever either stops being held:
//!
//! | | held | loose | adrift |
//! |---|---|---|---|
//! | **held** | a bridge, if the rings differ | an offer | |
//! | **loose** | an offer | their pieces unite | the piece spills |
//!
//! So when this stage is over, each connected region of accounts that are not held has either
//! been gathered in one place, with an offer for each link that leaves it, or is wholly adrift.

use super::account::{Origin, Phase, Piece, Place};
use super::message::{Fact, Message, Offer, Standing};
use super::worker::Worker;

/// A loss that has reached an account from its parent.
#[derive(Clone, Copy)]
pub struct Loss {
    pub piece: Piece,
    pub spread: u32,
}

impl Worker<'_> {
    /// What the account `id` has to tell its neighbours.
    pub(super) fn standing(&self, id: u64, place: Place) -> Standing {
        match place {
            Place::Alone => Standing::Small(Piece { origin: Origin::Alone, id }),
            Place::Small(id) => Standing::Small(Piece { origin: Origin::SmallRing, id }),
            Place::Held(hold) => {
                Standing::Held { ring: hold.ring, weight: self.weight(&hold), rank: hold.rank }
            }
            Place::Lost(piece) => Standing::Lost { piece, spread: 1 },
            Place::Adrift => Standing::Adrift,
            Place::Dormant => Standing::Dormant,
        }
    }

    /// The account `id`, which is at `place`, hears where a neighbour stands.
    pub(super) fn meet(&mut self, id: u64, place: Place, neighbour: u64, theirs: Standing) {
        match (place, theirs) {
            (Place::Held(hold), Standing::Held { ring, rank, .. }) if ring == hold.ring => {
                self.consider_parent(id, hold, neighbour, rank);
            }
            (Place::Held(_), Standing::Held { .. }) => self.work.bridges.push((id, neighbour)),
            (Place::Held(hold), _) => {
                if let Some(piece) = theirs.piece() {
                    self.offer(piece, neighbour, id, self.standing(id, place));
                }
                if let Standing::Lost { .. } | Standing::Adrift = theirs {
                    self.work.fallen.insert(neighbour);
                }
                if hold.parent == neighbour {
                    self.parent_fell(id, theirs);
                }
            }
            (Place::Dormant, Standing::Lost { piece, spread }) => {
                self.lose(id, Some(Loss { piece, spread }));
            }
            // The flood from an account that is adrift reaches its dormant neighbours anyway.
            (Place::Dormant, _) => {}
            (Place::Adrift, _) => {
                if let Some(piece) = theirs.piece() {
                    self.send(Message::Spill { piece });
                }
            }
            (Place::Alone | Place::Small(_) | Place::Lost(_), _) => {
                let mine = place.piece(id).expect("these places are loose");
                match theirs {
                    Standing::Held { .. } => self.offer(mine, id, neighbour, theirs),
                    Standing::Small(piece) | Standing::Lost { piece, .. } => {
                        self.unite(mine, piece)
                    }
                    Standing::Adrift => self.send(Message::Spill { piece: mine }),
                    Standing::Dormant => {}
                }
            }
        }
    }

    /// Takes an account out of its tree, or out of its sleep, and tells its neighbours. It joins
    /// the piece where its loss began: one hop, however deep the loss has gone.
    pub(super) fn lose(&mut self, id: u64, loss: Option<Loss>) {
        let own = Loss { piece: Piece { origin: Origin::Loss, id }, spread: 1 };
        let Loss { piece, spread } = loss.unwrap_or(own);
        let degree = self.degree(id);
        let spread = u64::from(spread) * (degree.max(2) - 1) as u64;
        if degree >= self.limits.piece || spread > u64::from(self.limits.spread) {
            return self.set_adrift(id);
        }
        self.unsettle(id, Place::Lost(piece));
        let links: Box<[u64]> = self.neighbours(id, 0).collect();
        let standing = Standing::Lost { piece, spread: spread as u32 };
        for &to in &links {
            self.send(Message::Meet { to, from: id, standing });
        }
        self.send(Message::Gather { piece, fact: Fact::Lost { account: id, links } });
    }

    /// Gives up on gathering an account. It tells its neighbours when the pace allows.
    pub(super) fn set_adrift(&mut self, id: u64) {
        if !matches!(self.place(id), Place::Adrift) {
            self.unsettle(id, Place::Adrift);
            self.work.adrift.push(id);
            self.work.unannounced.push(id);
        }
    }

    /// Loses a whole ring, so that it is gathered. It is known to be small, so its spread is nil.
    pub(super) fn dissolve(&mut self, anchor: u64) {
        if matches!(self.place(anchor), Place::Held(hold) if hold.phase == Phase::AtRest) {
            let piece = Piece { origin: Origin::Loss, id: anchor };
            self.lose(anchor, Some(Loss { piece, spread: 0 }));
        }
    }

    fn parent_fell(&mut self, id: u64, parents: Standing) {
        let loss = match parents {
            Standing::Lost { piece, spread } => Some(Loss { piece, spread }),
            _ => None,
        };
        self.orphan(id, loss);
    }

    fn offer(&mut self, piece: Piece, account: u64, parent: u64, parents: Standing) {
        if let Standing::Held { ring, weight, rank } = parents {
            let fact = Fact::Offer(Offer { account, parent, ring, weight, rank });
            self.send(Message::Gather { piece, fact });
        }
    }
}
