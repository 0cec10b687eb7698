//! Notices two histories that Raft would take for one, by their [hashes](crate::position).
//!
//! An entry that a leader wrote after its machine went back in time is a *false entry*. No false
//! entry is applied by a node that has the true one, and no node votes for a log that it can tell
//! to have one. Where one of two such logs is known to have committed further, the other
//! [yields](super::yielding).

use std::collections::BTreeMap;

use super::driver::RaftDriver;
use super::log::Log;
use crate::message::{Kind, RaftMessage};
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::position::{HashedPosition, Position};
use crate::{Membership, NodeId};

pub(crate) const GONE_BACK: &str = "the others know of things done in this node's name that it \
                                    does not remember; either its machine has gone back in time, or \
                                    a majority failed at once and went on with another history, and \
                                    this node may have the last copy of acknowledged data";

const MISLED: &str = "the cluster has replaced an entry of this node's log; either a leader's \
                      machine has gone back in time, or a majority failed at once and went on with \
                      another history, and this node may have the last copy of acknowledged data";

/// Which side of a fork must give way.
pub(super) enum Fork {
    /// This node's log is to be quarantined, for that reason.
    Ours(&'static str),
    /// This node is to yield, and from then on elect only logs that reach this far.
    Yield(Position),
    /// The sender has filled one place twice in its term.
    Senders,
    /// Only a later leader can say.
    Undecided,
}

#[derive(Default)]
pub(super) struct Forks {
    /// The latest term of any node that has told this one of a commit.
    pub latest_commit_term: u64,
    /// The end of this node's log when it was last suspected of ending in false entries.
    pub disputed: Option<Position>,
    /// The end of this node's log when it last met a rival, with neither known to have committed.
    tied: Option<Position>,
    /// Where this node's log ended before it fetched a peer's, and after. Both are the latter once it
    /// has heard a leader, to which it may have confirmed what it fetched.
    pub fetched: Option<(Position, Position)>,
    /// The nodes that are known not to have confirmed what it fetched.
    witnesses: NodeSet,
    /// Where each peer last said that its log ended.
    pub ends: BTreeMap<NodeId, HashedPosition>,
}

impl Forks {
    pub fn new(log: &Log) -> Self {
        Self { fetched: log.fetched(), ..Self::default() }
    }

    /// Whether a leader's message shows that history has forked, and so must go no further.
    pub fn examine(
        &self,
        from: NodeId,
        message: &RaftMessage,
        driver: &RaftDriver,
    ) -> Option<Fork> {
        let (term, theirs, commit) = (message.term, message.positions(), driver.commit());
        let is_current = term >= driver.term().max(self.latest_commit_term);
        let replaces_a_commit =
            |it: &HashedPosition| it.at.index <= commit.index && it.at.term > commit.term;
        if is_current && !message.is_commit() && theirs.iter().any(replaces_a_commit) {
            return Some(Fork::Yield(commit));
        }
        let place = theirs.iter().find(|it| driver.differs_from(it))?;
        let (log, is_same_term) = (driver.log(), place.at.term == term);
        // A second leader of a term that this node led is a later one, elected by disks that forgot
        // their votes.
        let is_same_leader = is_same_term && log.led_in() != Some(term);
        let ours = if is_current { Fork::Ours(MISLED) } else { Fork::Undecided };
        Some(match message.commit_through(place.at) {
            None if is_same_leader => Fork::Senders,
            None => ours,
            // This need not come from a leader. If there is one, it will say more.
            Some(_) if message.is_commit() => Fork::Undecided,
            // A majority has taken the sender's entry, and the history that is further on will stay.
            Some(theirs) if theirs <= commit && is_same_term => Fork::Undecided,
            // Any other leader was elected without this node, and can let it back in as a lost disk.
            Some(theirs) if theirs > commit && (is_same_leader || log.voted_for(from, term)) => {
                self.give_way(place.at, theirs, driver)
            }
            Some(_) => ours,
        })
    }

    /// For a log whose entry at `place` is contradicted by a further `commit` than its own. A node that
    /// wrote both has gone back in time, and so has forgotten more than its log.
    fn give_way(&self, place: Position, commit: Position, driver: &RaftDriver) -> Fork {
        match driver.log().is_sole_author(place.term) {
            true => Fork::Ours(MISLED),
            false => Fork::Yield(commit),
        }
    }

    /// Notes that a fetch has taken the end of this node's log `from` one place `to` another.
    pub fn note_fetch(&mut self, from: Position, to: Position) {
        let earlier = self.fetched.filter(|&(_, end)| end == from);
        self.fetched = Some((earlier.map_or(from, |(start, _)| start), to));
        self.witnesses = NodeSet::default();
    }

    pub fn note_leader(&mut self) {
        self.fetched = self.fetched.map(|(_, end)| (end, end));
    }

    /// Notes a candidate whose `tail` is in dispute. If this node is now to yield, returns how far
    /// it must go on answering for the log.
    ///
    /// It has confirmed to no leader what it only fetched. Nor has a node with another entry in that
    /// place, unless that is their author, which may have forgotten. Once those are a majority, the
    /// entry cannot have committed. Until then it may be the true one.
    ///
    /// A candidate may have forgotten too. But if the entry is [final](super::finality), the other nodes
    /// that had it know of its commit, and can show that without this one.
    pub fn note_rival_candidate(
        &mut self,
        (own, candidate): (NodeId, NodeId),
        tail: &[HashedPosition],
        driver: &RaftDriver,
        membership: &Membership,
    ) -> Option<Position> {
        let (before, _) = self.fetched.filter(|&(_, end)| end == driver.last())?;
        let place = tail.iter().find(|it| driver.differs_from(it) && it.at > driver.commit())?;
        // The logs must not part any earlier, among entries that this node may have confirmed.
        let shared = tail.iter().filter(|it| driver.hash(it.at) == Some(it.hash)).map(|it| it.at);
        if shared.fold(driver.commit(), Position::max) < before {
            return None;
        }
        self.witnesses.insert(candidate);
        if driver.log().led_in() != Some(place.at.term) {
            self.witnesses.insert(own);
        }
        membership.is_quorum(&self.witnesses).then(|| before.max(driver.commit()))
    }

    /// Whether a peer's log contradicts this one, and nothing shows which of them is true.
    pub fn is_tied(&self, driver: &RaftDriver) -> bool {
        self.tied == Some(driver.last())
    }

    /// Settles which of two logs that refuse each other is to give way, if either has committed the
    /// `place` where they differ. Otherwise either may be the true one. Returns a fork if it is this log.
    pub fn hear_rival(
        &mut self,
        from: NodeId,
        place: HashedPosition,
        theirs: HashedPosition,
        driver: &RaftDriver,
        out: &mut Outbox,
    ) -> Option<Fork> {
        let ours = driver.hashed_commit();
        if !driver.differs_from(&place) {
            return None;
        }
        if ours.at.max(theirs.at) < place.at {
            // The peer is told once, so that it can say so too.
            if self.tied.replace(driver.last()) != Some(driver.last()) {
                show_rival(from, &[place], driver, out);
            }
            // That may show the peer that the logs part only among entries that it has fetched.
            if ours.at > theirs.at {
                out.send(from, RaftMessage { term: driver.term(), kind: Kind::Commit(ours) });
            }
            None
        } else if (ours.at, ours.hash.0) > (theirs.at, theirs.hash.0) {
            show_rival(from, &[place], driver, out);
            None
        } else {
            Some(self.give_way(place.at, theirs.at, driver))
        }
    }

    /// Whether this node disputes the log that a `peer` has offered in `term`, with that `end`. If so, it
    /// tells the peer, and shows why.
    pub fn refuses(
        &self,
        (peer, term, end): (NodeId, u64, Position),
        places: &[HashedPosition],
        is_author: bool,
        driver: &RaftDriver,
        out: &mut Outbox,
    ) -> bool {
        let is_disputed = self.disputes(places, is_author, driver);
        if is_disputed {
            out.send(peer, RaftMessage { term, kind: Kind::Disputed(end) });
            show_rival(peer, places, driver, out);
        }
        is_disputed
    }

    /// Whether to refuse a log with these places. When two peers differ, a third cannot tell which has
    /// the false entry, unless one is the author of both. That one has gone back in time.
    fn disputes(&self, places: &[HashedPosition], is_author: bool, driver: &RaftDriver) -> bool {
        let last_term = places.last().map(|place| place.at.term);
        let has_rival = |place: &HashedPosition| {
            Some(place.at.term) == last_term
                && self.ends.values().any(|end| end.at == place.at && end != place)
        };
        places.iter().any(|place| driver.differs_from(place) || (is_author && has_rival(place)))
    }
}

/// Shows a peer this node's own entry at the first of these places where the two differ, if any.
fn show_rival(peer: NodeId, places: &[HashedPosition], driver: &RaftDriver, out: &mut Outbox) {
    let Some(at) = places.iter().find(|it| driver.differs_from(it)).map(|it| it.at) else {
        return;
    };
    let place = HashedPosition { at, hash: driver.hash(at).expect("it differs") };
    let kind = Kind::Rival { place, commit: driver.hashed_commit() };
    out.send(peer, RaftMessage { term: driver.term(), kind });
}
