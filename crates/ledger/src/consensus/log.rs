//! Raft's log: the latest snapshot, the entries after it, and this node's vote.
//!
//! All of it is in memory. Each change is also handed to the log store, which is read only when
//! the node starts.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::lineage::{Landmark, Lineage};
use super::wire::raft_id;
use crate::ids::Position;
use crate::log_store::{Corrupt, LogWriter, load};
use crate::{LogKey, NodeId};

const LINEAGE_BYTES: usize = size_of::<u64>();

/// The encoded state after applying the log through `at`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredSnapshot {
    pub at: Position,
    /// The lineage, then the state. Raft carries just one piece of data.
    data: Bytes,
}

impl StoredSnapshot {
    fn new(Landmark { at, lineage }: Landmark, state: &[u8]) -> Self {
        Self { at, data: [&lineage.0.to_le_bytes(), state].concat().into() }
    }

    pub fn landmark(&self) -> Landmark {
        let lineage = self.data.first_chunk().copied().map_or(0, u64::from_le_bytes);
        Landmark { at: self.at, lineage: Lineage(lineage) }
    }

    pub fn state(&self) -> Bytes {
        self.data.slice(LINEAGE_BYTES.min(self.data.len())..)
    }

    pub fn from_raft(snapshot: &Snapshot) -> Self {
        let metadata = snapshot.get_metadata();
        let at = Position { term: metadata.term, index: metadata.index };
        Self { at, data: snapshot.data.clone() }
    }

    pub fn to_raft(&self, node: NodeId) -> Snapshot {
        let mut snapshot = Snapshot { data: self.data.clone(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.at.term, self.at.index);
        metadata.set_conf_state(placeholder_voters(node));
        snapshot
    }
}

/// The real voters are in the state, and Raft is told of them as soon as that has been read.
fn placeholder_voters(node: NodeId) -> ConfState {
    ConfState { voters: vec![raft_id(node)], ..ConfState::default() }
}

pub(crate) struct Log {
    node: NodeId,
    hard_state: HardState,
    /// The latest term in which this node has led, and so written every entry.
    led_in: Option<u64>,
    snapshot: StoredSnapshot,
    /// The position just before `entries`. It trails the snapshot, so that a follower that is only
    /// a little behind can be sent entries.
    base: Position,
    entries: VecDeque<Entry>,
    /// That of `base`, then that of each entry.
    lineages: VecDeque<Lineage>,
    bytes_since_snapshot: usize,
}

impl Log {
    pub fn empty(node: NodeId) -> Self {
        let (hard_state, led_in, snapshot, base, entries) = Default::default();
        let lineages = [Lineage::default()].into();
        Self {
            node,
            hard_state,
            led_in,
            snapshot,
            base,
            entries,
            lineages,
            bytes_since_snapshot: 0,
        }
    }

    pub fn load(node: NodeId, stored: &BTreeMap<LogKey, Bytes>) -> Result<Self, Corrupt> {
        let mut log = Self::empty(node);
        log.snapshot = load(stored, LogKey::SNAPSHOT)?.unwrap_or_default();
        log.led_in = load(stored, LogKey::LED_IN)?;
        log.base = log.snapshot.at;
        log.lineages = [log.snapshot.landmark().lineage].into();
        let count = stored.range(LogKey::entry(0)..).count();
        for index in (log.base.index + 1..).take(count) {
            let (term, data): (u64, Bytes) = load(stored, LogKey::entry(index))?.ok_or(Corrupt)?;
            log.push(Entry { term, index, data, ..Entry::default() });
        }
        let (term, vote, commit): (u64, u64, u64) = load(stored, LogKey::VOTE)?.unwrap_or_default();
        if commit > log.last() || term < log.term(log.last()).map_err(|_| Corrupt)? {
            return Err(Corrupt);
        }
        let commit = commit.max(log.base.index);
        log.hard_state = HardState { term, vote, commit, ..HardState::default() };
        Ok(log)
    }

    /// The encoded state that the entries follow, unless they start from the beginning.
    pub fn snapshot_state(&self) -> Option<Bytes> {
        (self.snapshot.at.index > 0).then(|| self.snapshot.state())
    }

    /// Stores a log that has no entries, and begins with this `state` as committed at `at`.
    pub fn store_starting_at(at: Position, state: &[u8], writer: &mut LogWriter) {
        let landmark = Landmark { at, lineage: Lineage::default().then(state) };
        writer.put(LogKey::SNAPSHOT, &StoredSnapshot::new(landmark, state));
        writer.put(LogKey::VOTE, &(at.term, raft::INVALID_ID, at.index));
    }

    /// Each with its position, whether or not it has committed.
    pub fn entries_after_snapshot(&self) -> impl Iterator<Item = (Position, &Bytes)> {
        let entries = self.entries.iter().filter(|entry| entry.index > self.snapshot.at.index);
        entries.map(|entry| (Position { term: entry.term, index: entry.index }, &entry.data))
    }

    /// Where it ends.
    pub fn end(&self) -> Position {
        self.entries
            .back()
            .map_or(self.base, |last| Position { term: last.term, index: last.index })
    }

    /// The index through which its entries are known to have committed.
    pub fn stored_commit(&self) -> u64 {
        self.hard_state.commit
    }

    pub(super) fn stored_snapshot(&self) -> &StoredSnapshot {
        &self.snapshot
    }

    pub(super) fn snapshot_index(&self) -> u64 {
        self.snapshot.at.index
    }

    fn last(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    fn offset(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }

    pub(super) fn entry(&self, index: u64) -> (Position, Bytes) {
        let entry = &self.entries[self.offset(index)];
        (Position { term: entry.term, index }, entry.data.clone())
    }

    /// The lineage at `index`, unless that has been trimmed or is yet to come.
    pub(super) fn lineage(&self, index: u64) -> Option<Lineage> {
        self.lineages.get(index.checked_sub(self.base.index)? as usize).copied()
    }

    fn push(&mut self, entry: Entry) {
        self.lineages.push_back(self.lineages[self.entries.len()].then(&entry.data));
        self.bytes_since_snapshot += entry.data.len();
        self.entries.push_back(entry);
    }

    pub(super) fn set_hard_state(&mut self, new: HardState, writer: &mut LogWriter) {
        let value = (new.term, new.vote, new.commit);
        // A commit index can be learned again, so it is not worth a sync of its own.
        if (new.term, new.vote) == (self.hard_state.term, self.hard_state.vote) {
            writer.put_lazily(LogKey::VOTE, &value);
        } else {
            writer.put(LogKey::VOTE, &value);
        }
        self.hard_state = new;
    }

    pub(super) fn led_in(&self) -> Option<u64> {
        self.led_in
    }

    /// Must come before the entries of `term`, with which it then reaches the disk.
    pub(super) fn note_leading(&mut self, term: u64, writer: &mut LogWriter) {
        if self.led_in.replace(term) != Some(term) {
            writer.put_lazily(LogKey::LED_IN, &term);
        }
    }

    /// Adds entries, in place of any from the first one's index on.
    pub(super) fn append(&mut self, entries: Vec<Entry>, writer: &mut LogWriter) {
        let Some(first) = entries.first() else { return };
        for replaced in self.entries.drain(self.offset(first.index)..) {
            writer.delete(LogKey::entry(replaced.index));
        }
        self.lineages.truncate(self.entries.len() + 1);
        for entry in entries {
            writer.put(LogKey::entry(entry.index), &(entry.term, &entry.data));
            self.push(entry);
        }
    }

    /// Replaces the whole log with the leader's snapshot.
    pub(super) fn install(&mut self, snapshot: StoredSnapshot, writer: &mut LogWriter) {
        let through = self.last();
        self.base = snapshot.at;
        self.entries.clear();
        self.lineages = [snapshot.landmark().lineage].into();
        self.store_snapshot(snapshot, through, writer);
    }

    /// Whether a snapshot at `applied` is worth writing. Waiting until the entries outweigh the
    /// last one keeps the cost of a large state in proportion to the traffic.
    pub(super) fn wants_snapshot(&self, applied: u64, every: u64, stagger: f64) -> bool {
        (applied - self.snapshot.at.index) as f64 >= every.max(1) as f64 * stagger
            && self.bytes_since_snapshot as f64 >= self.snapshot.data.len() as f64 * stagger
    }

    /// Replaces the stored entries through `index` with the state that they led to.
    pub(super) fn compact(
        &mut self,
        index: u64,
        state: &[u8],
        forget_through: u64,
        writer: &mut LogWriter,
    ) {
        let term = self.term(index).expect("an entry that was just applied is in the log");
        let lineage = self.lineage(index).expect("and so is its lineage");
        let landmark = Landmark { at: Position { term, index }, lineage };
        self.store_snapshot(StoredSnapshot::new(landmark, state), index, writer);
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= forget_through) {
            self.base = Position { term: entry.term, index: entry.index };
            self.lineages.pop_front();
        }
    }

    fn store_snapshot(&mut self, snapshot: StoredSnapshot, through: u64, writer: &mut LogWriter) {
        for index in self.snapshot.at.index + 1..=through {
            writer.delete(LogKey::entry(index));
        }
        writer.put(LogKey::SNAPSHOT, &snapshot);
        self.snapshot = snapshot;
        self.bytes_since_snapshot = 0;
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.hard_state.clone(), placeholder_voters(self.node)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let mut entries =
            self.entries.range(self.offset(low)..self.offset(high)).cloned().collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.cmp(&self.base.index) {
            std::cmp::Ordering::Less => Err(StorageError::Compacted.into()),
            std::cmp::Ordering::Equal => Ok(self.base.term),
            std::cmp::Ordering::Greater => {
                Ok(self.entries.get(self.offset(index)).ok_or(StorageError::Unavailable)?.term)
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(self.snapshot.to_raft(self.node))
    }
}
