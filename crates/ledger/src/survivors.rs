//! Chooses the log that a salvage goes by, and finds how much of it the other logs bear out.
//!
//! The chosen log holds every entry that any survivor knows to have committed. If no log does, the
//! cluster had two histories, and only an operator can choose between them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_progress::Epoch;

use crate::disk::{key, load};
use crate::position::Position;
use crate::raft::Log;
use crate::rejoin::Identity;
use crate::state::{Changes, Command, apply};
use crate::{Batch, Bookmarks, ClusterId, LogKey, NodeId, State, StateEvent};

/// All that one node's log store holds.
pub(crate) type StoredLog = BTreeMap<LogKey, Bytes>;

/// A log that is sound, and has something in it.
pub(crate) struct Survivor {
    /// Its place among the logs that were given.
    pub number: usize,
    pub cluster: ClusterId,
    pub node: NodeId,
    log: Log,
    /// The state that its entries follow.
    snapshot: State,
}

/// Batches, closes or commits that one log has and another lacks.
#[derive(Clone, Copy)]
pub(crate) struct Divergence {
    /// The first epoch that may differ.
    pub epoch: Epoch,
    /// Whether they are known to have committed. If not, they may be a deposed leader's last
    /// entries, or may have been acknowledged in another history. Nothing tells which.
    pub is_committed: bool,
}

impl Survivor {
    pub fn read((number, stored): (usize, &StoredLog)) -> Option<Survivor> {
        let identity: Identity = load(stored, key::IDENTITY).ok()??;
        let (cluster, initial_nodes) = identity.origin()?;
        let log = Log::load(NodeId(0), stored).ok().filter(|log| log.end().index > 0)?;
        let snapshot = match log.snapshot_state() {
            Some(state) => borsh::from_slice(&state).ok()?,
            None => State::new(initial_nodes),
        };
        Some(Survivor { number, cluster, node: identity.node(), log, snapshot })
    }

    /// The most up to date of the logs that hold the latest known commit, and that commit's index.
    /// One that ends in a later term may lack it, since a leader can commit an earlier term's entries.
    pub fn best(all: &[Survivor]) -> Option<(&Survivor, u64)> {
        let surest = all.iter().max_by_key(|it| it.log.stored_commit())?;
        let mut latest_last = Vec::from_iter(all);
        latest_last.sort_by_key(|it| it.end());
        let best = latest_last.into_iter().rfind(|it| !surest.contradicts(it))?;
        Some((best, surest.log.stored_commit()))
    }

    pub fn end(&self) -> Position {
        self.log.end()
    }

    /// Applies every entry, showing `watch` what each led to, and returns the last state.
    pub fn replay(&self, mut watch: impl FnMut(&State, &Changes)) -> State {
        let mut state = self.snapshot.clone();
        watch(&state, &Changes::default());
        for (at, data) in self.log.entries_after_snapshot() {
            let changes = apply(&mut state, at, data, commands_in(data));
            watch(&state, &changes);
        }
        state
    }

    /// Whether history was being replayed while `epoch` was open, or as soon after that as the log begins.
    pub fn was_replaying_in(&self, epoch: Epoch) -> bool {
        let mut was_replaying = self.snapshot.was_replaying_in(epoch);
        self.replay(|state, _| {
            if state.open_epoch() <= epoch {
                was_replaying = state.is_replaying();
            }
        });
        was_replaying
    }

    /// The bookmarks as of the entry with the first of these `batches`, by epoch and index. None of them can
    /// have been acknowledged by then. There is no answer if the log begins after that entry.
    pub fn bookmarks_before(&self, batches: &BTreeSet<(Epoch, u32)>) -> Option<Bookmarks> {
        let is_wanted = |it: &Batch| batches.contains(&(it.epoch, it.index));
        if self.snapshot.epochs().flat_map(|(_, record)| &record.batches).any(is_wanted) {
            return None;
        }
        let mut found = None;
        self.replay(|state, changes| {
            if changes.events.iter().any(|it| matches!(it, StateEvent::Batch(it) if is_wanted(it)))
            {
                found.get_or_insert_with(|| state.bookmarks().clone());
            }
        });
        found
    }

    /// The last entry after `index` that a majority of `all` took in its own term, or else `index`.
    /// Such an entry has committed, though no node may have written that down. It takes a majority of
    /// every membership since the last commit, as any of those might still elect a leader.
    pub fn last_on_a_majority(&self, all: &[Survivor], index: u64) -> u64 {
        let (mut last, mut memberships) = (index, Vec::new());
        let mut places = self.log.entries_after_snapshot().map(|(at, _)| at).peekable();
        self.replay(|state, _| {
            if memberships.last() != Some(state.membership()) {
                memberships.push(state.membership().clone());
            }
            if let Some(at) = places.next_if(|at| at.index == state.applied()) {
                let has_it = |it: &&Survivor| {
                    it.log.has_taken_in_its_term(at)
                        && it.log.hash(at.index) == self.log.hash(at.index)
                };
                let holders = all.iter().filter(has_it).map(|it| it.node).collect();
                if memberships.iter().all(|it| it.is_quorum(&holders)) {
                    last = last.max(at.index);
                }
            }
            if state.applied() <= last {
                memberships.drain(..memberships.len() - 1);
            }
        });
        last
    }

    /// Whether it knows of a commit that `other` lacks.
    pub fn contradicts(&self, other: &Survivor) -> bool {
        self.divergence_from(other).is_some_and(|it| it.is_committed)
    }

    /// What it has that `other` lacks, unless that is nothing that a client could have heard of.
    pub fn divergence_from(&self, other: &Survivor) -> Option<Divergence> {
        let (commit, mut found) = (self.log.stored_commit(), Vec::new());
        let (mut has_parted, mut shared_open) = (false, Epoch(0));
        let is_trimmed = |index| index < other.snapshot.applied();
        self.replay(|state, changes| {
            let (index, is_committed) = (state.applied(), state.applied() <= commit);
            has_parted |= match is_trimmed(index) {
                true => other.snapshot.has_forked_from(state),
                false => other.log.hash(index) != self.log.hash(index),
            };
            let is_news = |it: &_| matches!(it, StateEvent::Batch(_) | StateEvent::Closed(_));
            if !has_parted {
                shared_open = state.open_epoch();
            } else if is_committed || changes.events.iter().any(is_news) {
                found.push(Divergence { epoch: shared_open, is_committed });
            }
            // Terms do not show a fork within one term, which a resumed leader makes.
            if is_trimmed(index) && (index == commit || index == self.end().index) {
                let epoch = state.first_epoch_with_a_batch_unknown_to(&other.snapshot);
                found.extend(epoch.map(|epoch| Divergence { epoch, is_committed }));
            }
        });
        let epoch = found.iter().map(|it| it.epoch).min()?;
        Some(Divergence { epoch, is_committed: found.iter().any(|it| it.is_committed) })
    }
}

fn commands_in(entry: &[u8]) -> Vec<Command> {
    Command::all_in(entry).expect("an entry has passed its checksum")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{LogWriter, encode};
    use crate::membership::Stage;
    use crate::state::Action;
    use crate::{Incarnation, Member, Resize};

    type Entries = [(u64, Vec<Command>)];

    /// A node of a cluster that began with `nodes`, which is in `term` and knows of no commit.
    fn survivor(node: u32, nodes: u32, term: u64, entries: &Entries) -> Survivor {
        let (node, mut writer) = (NodeId(node), LogWriter::default());
        writer.put(key::VOTE, &(term, 0u64, 0u64));
        for (index, (term, commands)) in (1..).zip(entries) {
            let data = if commands.is_empty() { Vec::new() } else { encode(commands) };
            writer.put(key::entry(index), &(term, data));
        }
        let log = Log::load(node, &writer.queued_values()).ok().unwrap();
        Survivor { number: 0, cluster: ClusterId(1), node, log, snapshot: State::new(nodes) }
    }

    #[test]
    fn the_empty_first_entries_of_two_leaders_are_not_counted_as_one() {
        // Nodes 2 and 3 may also have elected node 4 for term 3, which can then still win.
        let ending_in = |term| [(1, vec![Command::Tick]), (term, vec![])];
        let all = |term| [(0, 4), (1, term), (2, 4)].map(|(n, t)| survivor(n, 5, 4, &ending_in(t)));
        for (term, committed) in [(2, 0), (4, 2)] {
            assert_eq!(all(term)[0].last_on_a_majority(&all(term), 0), committed);
        }
    }

    #[test]
    fn the_new_nodes_alone_do_not_commit_the_entry_that_ends_a_joint_stage() {
        let (node, settings) = (NodeId(1), Default::default());
        let origin = Member { node, incarnation: Incarnation(1) };
        let request = |number, action| {
            let serial = crate::marks::marked(number, Default::default());
            Command::Request { origin, serial, floor: 0, action }
        };
        let resize = Resize { add: vec![], remove: vec![NodeId(0), NodeId(2)] };
        let entries = [
            Command::Start { node, nonce: 0, replaces: None, settings },
            request(0, Action::Resize(resize)),
            Command::AdvanceMembership { version: 1 },
            request(1, Action::ReadBack { node, round: 3 }),
            Command::AdvanceMembership { version: 2 },
            Command::Tick,
        ];
        let entries = entries.map(|command| (1, vec![command]));
        for (old_has, committed) in [(4, 4), (5, 6)] {
            let all = [survivor(1, 3, 1, &entries), survivor(0, 3, 1, &entries[..old_has])];
            assert_eq!(all[0].replay(|_, _| {}).membership().stage(), Stage::Leaving);
            assert_eq!(all[0].last_on_a_majority(&all, 0), committed);
        }
    }
}
