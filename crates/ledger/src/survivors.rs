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
use crate::state::{Action, Changes, Command};
use crate::{BlobId, ClusterId, LogKey, NodeId, State, StateEvent};

/// All that one node's log store holds.
pub(crate) type StoredLog = BTreeMap<LogKey, Bytes>;

/// A log that is sound, and has something in it.
pub(crate) struct Survivor {
    /// Its place among the logs that were given.
    pub number: usize,
    pub cluster: ClusterId,
    node: NodeId,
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
            let changes = state.apply(at, data, commands_in(data));
            watch(&state, &changes);
        }
        state
    }

    /// The last entry after `index` that a majority of `all` took in its own term, or else `index`.
    /// Such an entry has committed, though no node may have written that down.
    pub fn last_on_a_majority(&self, all: &[Survivor], index: u64) -> u64 {
        let mut last = index;
        let mut places = self.log.entries_after_snapshot().map(|(at, _)| at).peekable();
        self.replay(|state, _| {
            let Some(at) = places.next_if(|at| at.index == state.applied()) else { return };
            let has_it = |it: &&Survivor| {
                it.log.stored_term() == at.term && it.log.hash(at.index) == self.log.hash(at.index)
            };
            let holders = all.iter().filter(has_it).map(|it| it.node).collect();
            if state.membership().is_quorum(&holders) {
                last = last.max(at.index);
            }
        });
        last
    }

    /// Each batch that an entry after `index` pins to an epoch, by its blob, offset and length.
    pub fn pinned_after(&self, index: u64) -> BTreeSet<(BlobId, u64, u64)> {
        let later = self.log.entries_after_snapshot().filter(|(at, _)| at.index > index);
        let mut pinned = BTreeSet::new();
        for command in later.flat_map(|(_, data)| commands_in(data)) {
            if let Command::Request { action: Action::Batches { descriptor, batches }, .. } =
                command
            {
                let mut offset = 0;
                for batch in batches {
                    pinned.extend(batch.epoch.map(|_| (descriptor.blob, offset, batch.len)));
                    offset += batch.len;
                }
            }
        }
        pinned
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
