//! Has a node wait before it hears a history that lacks a change of nodes which it has yet to apply.
//!
//! A node that has applied a change has any history that [missed it](Applied::has_missed) quarantined.
//! One that only knows of its commit believes that history, and may be shown by it to be an old disk.
//! If both happened, each side would cost the other a disk, and the rest might be no majority.
//!
//! So the second node cuts itself off for a while, and listens only for a peer that has applied the
//! change. If there is one, the other history is given up anyway, and its word does not count. If not,
//! the node hears it after all, and has done nothing meanwhile to make the change final. To the others
//! this is only a cut, and it never begins unless two histories have committed.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use crate::membership::Applied;
use crate::position::Position;
use crate::raft::Entry;
use crate::state::apply;
use crate::timing::CONTESTED_CHANGE_TIMEOUTS;
use crate::{Config, Hello, NewConnection, NodeId, State};

pub(crate) struct ContestedChange {
    patience: Duration,
    /// The last entry that was tried out, and the first change up to there.
    tried: Option<(Position, Option<Applied>)>,
    contest: Option<Contest>,
    /// The latest of each peer, while it is put off.
    hellos: BTreeMap<NodeId, (NewConnection, Hello)>,
}

struct Contest {
    change: Applied,
    until: Duration,
    /// Whether a peer has applied the change.
    is_final: bool,
}

impl ContestedChange {
    pub fn new(config: &Config) -> Self {
        let patience = CONTESTED_CHANGE_TIMEOUTS * config.election_timeout;
        Self { patience, tried: None, contest: None, hellos: BTreeMap::new() }
    }

    /// Whether not to hear a peer that has `applied` so much. The entries that are `held` have
    /// committed, and follow the `state`.
    pub fn puts_off<'a>(
        &mut self,
        applied: Applied,
        (state, held): (&State, impl Iterator<Item = &'a Entry> + Clone),
        now: Duration,
    ) -> bool {
        self.contest.take_if(|it| it.change.membership <= state.membership().version);
        if self.contest.is_none() {
            let change = self.change_missed_by(applied, state, held);
            let until = now + self.patience;
            self.contest = change.map(|change| Contest { change, until, is_final: false });
        }
        let Some(contest) = &mut self.contest else { return false };
        contest.is_final |= applied.membership >= contest.change.membership;
        if contest.is_final { applied.has_missed(contest.change) } else { now < contest.until }
    }

    /// Whether this node is to send nothing.
    pub fn is_cut_off(&self, now: Duration) -> bool {
        self.contest.as_ref().is_some_and(|it| now < it.until && !it.is_final)
    }

    /// Keeps a hello for later if it `is_put_off`. Either way it replaces any from an older connection.
    pub fn note_hello(&mut self, connection: NewConnection, hello: &Hello, is_put_off: bool) {
        self.hellos.remove(&connection.peer);
        self.hellos.extend(is_put_off.then_some((connection.peer, (connection, *hello))));
    }

    /// The hellos that are to be tried again.
    pub fn take_hellos(&mut self) -> impl Iterator<Item = (NewConnection, Hello)> + use<> {
        mem::take(&mut self.hellos).into_values()
    }

    fn change_missed_by<'a>(
        &mut self,
        applied: Applied,
        state: &State,
        held: impl Iterator<Item = &'a Entry> + Clone,
    ) -> Option<Applied> {
        let membership = state.membership().version + 1;
        let is_missed = |it: &&Entry| applied.has_missed(Applied { through: it.at, membership });
        let last = held.clone().filter(is_missed).filter(|it| it.may_change_nodes()).last()?.at;
        // Only the state can tell a change from a request that is refused or repeated.
        if self.tried.is_none_or(|(tried, _)| tried != last) {
            let mut ahead = state.clone();
            let change = held.take_while(|it| it.at <= last).find_map(|it| {
                apply(&mut ahead, it.at, &it.data, it.commands.clone());
                (ahead.membership().version >= membership)
                    .then_some(Applied { through: it.at, membership })
            });
            self.tried = Some((last, change));
        }
        self.tried?.1.filter(|&change| applied.has_missed(change))
    }
}
