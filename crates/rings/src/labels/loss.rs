//! Takes accounts out of their trees.
//!
//! Losing an account is always safe: it is gathered with its links, and placed again. It is only
//! wasteful when there was no need. So all the rules here are about cost, and none about answers.

use super::account::{Label, Origin, Piece, Place};
use super::message::{Message, Standing};
use super::shortcuts::THIN;
use super::worker::Worker;

/// A piece holds four times its limit of accounts in chains, and at most half its limit of others.
const CHAINED_FOR_ONE_OTHER: usize = 8;

impl Worker<'_> {
    /// Loses a held or dormant account, and tells its neighbours. `cause` is the standing of the
    /// neighbour that brought it down, if one did.
    pub(super) fn lose(&mut self, id: u64, cause: Option<Standing>) {
        if self.is_spread(id) {
            return self.send(Message::Release { to: id });
        }
        let standing = match self.is_loading() {
            true => self.standing_when_woken(id, cause),
            false => self.standing_when_lost(id, cause),
        };
        let Some(piece) = standing.piece() else { return self.set_adrift(id) };
        if let Some(Label::Handle(ring)) =
            self.leave_place(id, Place::Lost(piece.origin, piece.id.to_le_bytes()))
        {
            self.work.lost_from.insert(id, ring);
            if let Standing::Lost { depth, .. } = standing {
                self.consider_uprooting(ring, self.overdue(depth));
            }
        }
        self.take_shortcuts(id, piece);
        self.break_stem(id, piece);
        let mut links = std::mem::take(&mut self.work.neighbours);
        links.extend(self.neighbours(id, 0));
        self.work.allowance = self.work.allowance.saturating_sub(links.len());
        self.report_later(piece, id, &links);
        links.drain(..).for_each(|to| self.send(Message::Meet { to, from: id, standing }));
        self.work.neighbours = links;
    }

    /// By how many hops a loss that has gone so deep is holding up the epoch. Until the close it is
    /// not, and work is what counts. After it, more accounts are lost if that takes fewer hops.
    pub(super) fn overdue(&self, depth: u8) -> u8 {
        if self.is_closed { depth.saturating_sub(self.limits.patience) } else { 0 }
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
    /// loss has gone. If the loss is surely too much to gather, the account goes adrift instead.
    fn standing_when_lost(&mut self, id: u64, cause: Option<Standing>) -> Standing {
        let degree = self.degree(id);
        match (cause, self.piece_for_branch(id)) {
            _ if degree >= self.limits.piece || self.work.allowance == 0 => Standing::Adrift,
            (Some(same @ (Standing::Dissolved { .. } | Standing::Adrift)), _) => same,
            (_, Some(piece)) => Standing::Lost { piece, depth: 0 },
            (Some(Standing::Lost { piece, depth }), _) => match self.has_room(piece, degree) {
                true => Standing::Lost { piece, depth: depth.saturating_add(1) },
                false => Standing::Adrift,
            },
            _ => {
                let rank = if let Place::Held(hold) = self.place(id) { hold.rank } else { 0 };
                Standing::Lost { piece: Piece { origin: Origin::loss(rank), id }, depth: 0 }
            }
        }
    }

    /// Accounts are spread evenly, so what one worker has sent to a piece is a fair sample of it.
    fn has_room(&mut self, piece: Piece, degree: usize) -> bool {
        let sent = self.work.sent_to_pieces.entry(piece.id).or_default();
        *sent += if degree == THIN { 1 } else { CHAINED_FOR_ONE_OTHER };
        *sent <= (4 * self.limits.piece).div_ceil(self.router.workers() as usize)
    }
}
