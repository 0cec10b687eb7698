//! Takes over a better log from a node that is not the leader.
//!
//! A [witness](crate::admission) that reaches too few nodes can never win, and those that wait for
//! it would elect nobody else. So they borrow its entries, and can then win in its place.
//!
//! Nothing is lost by that. A log that ends later than this node's has every entry that this node
//! may have helped to commit, which is also why it could have had this node's vote. And nothing
//! commits by it, because a loan is confirmed to nobody.

use std::time::Duration;

use super::wire::{Kind, RaftMessage};
use super::{Consensus, Rights};
use crate::NodeId;
use crate::ids::Position;
use crate::outbox::Outbox;

/// A loan is not repeated until it could have crossed a link this slow, or copies would queue up.
const SLOW_BYTES_PER_SECOND: f64 = 1e6;

impl Consensus {
    /// Asks for all that a peer has beyond this node's last commit.
    pub fn borrow_from(&self, peer: NodeId, out: &mut Outbox) {
        out.send(peer, RaftMessage { term: self.term(), kind: Kind::Borrow(self.driver.commit()) });
    }

    /// Even a node that may not vote lends. An old disk lacks entries, but those that it has are real.
    pub(super) fn lend(&mut self, to: NodeId, after: Position, now: Duration, out: &mut Outbox) {
        if !self.is_disputed()
            && self.loans.get(&to).is_none_or(|&(last, until)| last != after || now >= until)
            && let Some(loan) = self.driver.log_after(after)
        {
            let is_author = self.driver.log().led_in() == Some(self.last().term);
            let message = RaftMessage { term: self.term(), kind: Kind::Lent { loan, is_author } };
            let bytes = borsh::object_length(&message).unwrap_or(0) as f64;
            let until = now + Duration::from_secs_f64(bytes / SLOW_BYTES_PER_SECOND);
            self.loans.insert(to, (after, until));
            out.send_as(message.urgency(), to, message);
        }
    }

    /// `loan` is an append or a snapshot, as a leader would send it.
    pub(super) fn take_loan(
        &mut self,
        from: NodeId,
        (loan, is_author): (RaftMessage, bool),
        rights: Rights,
        now: Duration,
        out: &mut Outbox,
    ) {
        let places = loan.landmarks();
        let Some(end) = places.last().map(|place| place.at) else { return };
        if self.disputes(&places, is_author) {
            return out.send(from, RaftMessage { term: loan.term, kind: Kind::Disputed(end) });
        }
        // All of a snapshot has committed, so whatever it replaces never can.
        let is_better = end > self.last() || matches!(loan.kind, Kind::Snapshot(_));
        if is_better && rights.follows && self.leader(now).is_none() {
            self.learn_term(loan.term);
            self.driver.take_unconfirmed(from, loan.kind, &self.config);
        }
    }
}
