//! Notices two histories that Raft would take for one.

use super::Consensus;
use super::lineage::Landmark;
use super::wire::{Kind, RaftMessage};
use crate::NodeId;
use crate::outbox::Outbox;

pub(crate) const GONE_BACK: &str = "the others know of things done in this node's name that it \
                                    does not remember; either its machine has gone back in time, or \
                                    a majority failed at once and went on with another history, and \
                                    this node may have the last copy of acknowledged data";

pub(crate) const FORKED: &str = "the cluster has gone on with another history than this node's, \
                                 because a majority of its nodes failed at once; this node may \
                                 have the last copy of acknowledged data";

const MISLED: &str = "the cluster has replaced an entry of this node's log; either a leader's \
                      machine has gone back in time, or a majority failed at once and went on with \
                      another history, and this node may have the last copy of acknowledged data";

impl Consensus {
    /// Whether a message shows that history has forked, and must go no further. Whichever node is
    /// on the losing side is quarantined.
    pub(super) fn exposes_a_fork(
        &self,
        from: NodeId,
        message: &RaftMessage,
        out: &mut Outbox,
    ) -> bool {
        let (term, theirs) = (message.term, message.landmarks());
        let is_current = term >= self.term().max(self.latest_teller);
        if message.kind == Kind::Contradicted {
            if self.leading.as_ref().is_some_and(|leader| leader.term == term) {
                out.quarantine(GONE_BACK);
            }
        } else if is_current && !message.is_commit() && self.replaces_a_commit(&theirs) {
            out.quarantine(FORKED);
        } else if let Some(place) = theirs.iter().find(|it| self.differs_from(it)) {
            // Only a later leader can say which of the two entries stands. A second leader of a term
            // that this node led is a later one, elected by disks that forgot their votes.
            if place.at.term == term && self.driver.log().led_in() != Some(term) {
                out.send(from, RaftMessage { term, kind: Kind::Contradicted });
            } else if is_current {
                out.quarantine(MISLED);
            }
        } else {
            return false;
        }
        true
    }

    /// Whether this node has another entry of that term in that place.
    pub(super) fn differs_from(&self, theirs: &Landmark) -> bool {
        self.driver.lineage(theirs.at).is_some_and(|ours| ours != theirs.lineage)
    }

    /// Notes where a peer's log ends, to compare with others.
    pub fn note_end(&mut self, peer: NodeId, end: Landmark) {
        self.ends.insert(peer, end);
    }

    /// Whether to refuse a log with these places. When two peers differ, a third cannot tell which has
    /// the false entry, unless one is the author of both. That one has gone back in time.
    pub(super) fn disputes(&self, places: &[Landmark], is_author: bool) -> bool {
        let last_term = places.last().map(|place| place.at.term);
        let has_rival = |place: &Landmark| {
            Some(place.at.term) == last_term
                && self.ends.values().any(|end| end.at == place.at && end != place)
        };
        places.iter().any(|place| self.differs_from(place) || (is_author && has_rival(place)))
    }

    /// Whether a voter has refused this log for that reason, so that it may never win.
    pub fn is_disputed(&self) -> bool {
        self.disputed == Some(self.last())
    }

    /// Whether a peer's entry is one that only this node can have written, though it has no memory of
    /// that. Once out of office, it can tell only if it has filled the place again. That holds after a
    /// restart too, when its false entries could otherwise win it an election.
    pub fn has_forgotten_writing(&self, theirs: Landmark) -> bool {
        let is_yet_to_come = self.leading.is_some() && theirs.at > self.last();
        let is_its_term = self.driver.log().led_in() == Some(theirs.at.term);
        is_its_term && (is_yet_to_come || self.differs_from(&theirs))
    }

    /// Whether a leader has replaced entries that this node has applied.
    fn replaces_a_commit(&self, theirs: &[Landmark]) -> bool {
        let commit = self.driver.commit();
        theirs.iter().any(|it| it.at.index <= commit.index && it.at.term > commit.term)
    }
}
