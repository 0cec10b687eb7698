//! Takes accounts out of their trees.
//!
//! Losing an account is always safe: it is gathered with its links, and placed again. It is only
//! wasteful when there was no need. So all the rules here are about cost, and none about answers.

use super::account::{Label, Origin, Piece, Place};
use super::message::{Fact, Message, Standing};
use super::worker::Worker;

impl Worker<'_> {
    /// Loses a held or dormant account, and tells its neighbours. `cause` is the standing of the
    /// neighbour that brought it down, if one did.
    pub(super) fn lose(&mut self, id: u64, cause: Option<Standing>) {
        if self.is_spread(id) {
            return self.send(Message::Release { to: id });
        }
        let standing = self.standing_when_lost(id, cause);
        let Some(piece) = standing.piece() else { return self.set_adrift(id) };
        if let Some(Label::Handle(ring)) = self.leave_place(id, Place::Lost(piece.id)) {
            self.work.lost_from.insert(id, ring);
        }
        self.take_shortcuts(id, piece);
        let links: Box<[u64]> = self.neighbours(id, 0).collect();
        self.work.allowance = self.work.allowance.saturating_sub(links.len());
        for &to in &links {
            self.send(Message::Meet { to, from: id, standing });
        }
        self.send(Message::Gather { piece, fact: Fact::Lost { account: id, links } });
    }

    /// Gives up on gathering an account. It tells its neighbours when the pace allows.
    pub(super) fn set_adrift(&mut self, id: u64) {
        if !matches!(self.place(id), Place::Adrift) {
            self.unsettle(id, Place::Adrift);
            self.tables.shortcuts.remove(&id);
            self.work.adrift.push(id);
            self.work.untold.push(id);
        }
    }

    /// A lost account joins the piece where its loss began, which takes one hop however deep the
    /// loss has gone. If the loss may have become wide it starts a piece of its own, to share the
    /// load. If it is surely too much to gather, the account goes adrift.
    fn standing_when_lost(&self, id: u64, cause: Option<Standing>) -> Standing {
        let (degree, loading) = (self.degree(id), self.is_loading());
        if degree >= self.limits.piece || (self.work.allowance == 0 && !loading) {
            return Standing::Adrift;
        }
        let children = degree.max(2) as u32 - 1;
        // In the initial graph nothing else would stop a loss short of the whole giant ring.
        let most = if loading { self.limits.spread / 16 } else { self.limits.spread };
        let own = Piece { origin: Origin::Loss, id };
        let (piece, spread) = match cause {
            Some(same @ (Standing::Dissolved { .. } | Standing::Adrift)) => return same,
            Some(Standing::Lost { piece, spread }) => (piece, spread.saturating_mul(children)),
            _ => (own, children),
        };
        match spread {
            spread if spread <= most => Standing::Lost { piece, spread },
            _ if loading => Standing::Adrift,
            _ => Standing::Lost { piece: own, spread: children },
        }
    }
}
