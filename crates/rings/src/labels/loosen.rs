//! What an account does with news of a neighbour, while links are still changing.
//!
//! The two ends of a link always *meet* when it comes, and again whenever either stops being held:
//!
//! | | held | loose | adrift |
//! |---|---|---|---|
//! | **held** | a merge, if the rings differ | an offer | |
//! | **loose** | an offer | their pieces unite | the piece spills |
//!
//! So when this stage is over, each connected region of accounts that are not held has either
//! been gathered in one place, with an offer for each link that leaves it, or is wholly adrift.

use super::account::{Hold, Piece, Place};
use super::message::{Fact, Message, Offer, Standing};
use super::uproot::Side;
use super::worker::Worker;

impl Worker<'_> {
    /// What the account `id` has to tell its neighbours.
    pub(super) fn standing(&self, id: u64, place: Place) -> Standing {
        let piece = || place.piece(id).expect("these places are loose");
        match place {
            Place::Alone | Place::Small(_) => Standing::Small(piece()),
            Place::Held(hold) => {
                Standing::Held { ring: hold.ring, weight: self.weight(id, &hold), rank: hold.rank }
            }
            Place::Lost(..) => Standing::Lost { piece: piece(), depth: 0 },
            Place::Adrift => Standing::Adrift,
            Place::Dormant => Standing::Dormant,
        }
    }

    /// The account `id`, which is at `place`, hears where a neighbour stands.
    pub(super) fn meet(&mut self, id: u64, place: Place, neighbour: u64, theirs: Standing) {
        if theirs.has_fallen() && !self.is_loading() {
            self.hear_of_fall(id, neighbour);
        }
        if let Some(mine) = place.piece(id) {
            return match (theirs, theirs.piece()) {
                (_, Some(piece)) => self.unite(mine, piece),
                (Standing::Adrift, _) => self.send(Message::Spill { piece: mine }),
                _ => self.offer(mine, id, neighbour, theirs),
            };
        }
        match (place, theirs, theirs.piece()) {
            (Place::Held(hold), ..) => self.meet_while_held(id, hold, neighbour, theirs),
            (Place::Adrift, _, Some(piece)) => self.send(Message::Spill { piece }),
            (Place::Dormant, Standing::Woken { .. }, _) => self.rouse(id, theirs),
            // The flood from an account that is adrift reaches its dormant neighbours anyway.
            _ => {}
        }
    }

    fn meet_while_held(&mut self, id: u64, hold: Hold, neighbour: u64, theirs: Standing) {
        match theirs {
            Standing::Held { ring, .. } if ring == hold.ring => {}
            Standing::Held { ring, weight, rank } => {
                let mine =
                    Side { ring: hold.ring, weight: self.weight(id, &hold), rank: hold.rank };
                self.merge(mine, Side { ring, weight, rank }, Some((id, neighbour)));
            }
            Standing::Dissolved { ring, .. } if ring == hold.ring => self.lose(id, Some(theirs)),
            _ => {
                if hold.hangs_from(neighbour) {
                    self.orphan(id, hold, Some(theirs));
                }
                // If it has been lost in turn, it has told the neighbour so, and has nothing to offer.
                if let Some(piece) = theirs.piece() {
                    self.offer(piece, neighbour, id, self.standing(id, self.place(id)));
                }
            }
        }
    }

    fn offer(&mut self, piece: Piece, account: u64, parent: u64, parents: Standing) {
        if let Standing::Held { ring, weight, rank } = parents {
            let fact = Fact::Offer(Offer { account, parent, ring, weight, rank });
            self.send(Message::Gather { piece, fact });
        }
    }
}
