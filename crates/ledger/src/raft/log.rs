//! Raft's log: the latest snapshot, the entries after it, and this node's vote.
//!
//! All of it is in memory. Each change is also handed to the log store, which is read only when
//! the node starts.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::wire::{placeholder_voters, raft_id, snapshot_to_raft};
use super::yielding::Yielded;
use crate::disk::{Corrupt, LogWriter, key, load};
use crate::format::{OLDEST_FORMAT, OLDEST_SPOKEN_FORMAT, latest_format, read_header};
use crate::message::{ReportedCommit, StoredSnapshot};
use crate::position::{HashedPosition, LogHash, Position};
use crate::state::Command;
use crate::{LogKey, NodeId};

pub(crate) struct Log {
    node: NodeId,
    /// The latest format of anything that it has stored.
    format: u32,
    hard_state: HardState,
    /// The latest term in which this node has led, and so written every entry.
    led_in: Option<u64>,
    /// A term that it led, and another node too, elected by disks that forgot their votes.
    shared_term: Option<u64>,
    /// The latest term in which it has taken entries from a leader, and that leader.
    followed: Option<(u64, NodeId)>,
    /// What the disk has of [`Forks::fetched`](super::forks::Forks::fetched).
    fetched: Option<(Position, Position)>,
    /// The commit that it last [yielded](super::yielding) to.
    yielded_to: ReportedCommit,
    snapshot: StoredSnapshot,
    /// The position just before `entries`. It trails the snapshot, so that a follower that is only
    /// a little behind can be sent entries.
    base: Position,
    entries: VecDeque<Entry>,
    /// That of `base`, then that of each entry.
    hashes: VecDeque<LogHash>,
    bytes_since_snapshot: usize,
}

impl Log {
    pub fn empty(node: NodeId) -> Self {
        let (hard_state, led_in, followed, yielded_to, snapshot, base, entries) =
            Default::default();
        let hashes = [LogHash::default()].into();
        Self {
            node,
            format: OLDEST_FORMAT,
            hard_state,
            led_in,
            shared_term: None,
            followed,
            fetched: None,
            yielded_to,
            snapshot,
            base,
            entries,
            hashes,
            bytes_since_snapshot: 0,
        }
    }

    pub fn load(node: NodeId, stored: &BTreeMap<LogKey, Bytes>) -> Result<Self, Corrupt> {
        let mut log = Self::empty(node);
        log.format = load(stored, LogKey::FORMAT)?.unwrap_or(OLDEST_FORMAT);
        log.snapshot = load(stored, key::SNAPSHOT)?.unwrap_or_default();
        log.led_in = load(stored, key::LED_IN)?;
        log.shared_term = load(stored, key::SHARED_TERM)?;
        log.followed = load(stored, key::FOLLOWED)?;
        log.fetched = load(stored, key::FETCHED)?.flatten();
        log.yielded_to = load::<Yielded>(stored, key::YIELDED)?.map(|it| it.to).unwrap_or_default();
        log.base = log.snapshot.at;
        log.hashes = [log.snapshot.end().hash].into();
        let count = stored.range(key::entry(0)..).count();
        for index in (log.base.index + 1..).take(count) {
            let (term, data): (u64, Bytes) = load(stored, key::entry(index))?.ok_or(Corrupt)?;
            log.push(Entry { term, index, data, ..Entry::default() });
        }
        let (term, vote, commit): (u64, u64, u64) = load(stored, key::VOTE)?.unwrap_or_default();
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
        let end = HashedPosition { at, hash: LogHash::default().then(state) };
        writer.put(LogKey::FORMAT, &read_header(&mut &*state).map_or(OLDEST_FORMAT, |it| it.0));
        writer.put(key::SNAPSHOT, &StoredSnapshot::new(end, state));
        writer.put(key::VOTE, &(at.term, raft::INVALID_ID, at.index));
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

    /// Whether it has an entry of that very term there, and its node has entered no later term.
    pub fn has_taken_in_its_term(&self, at: Position) -> bool {
        self.hard_state.term == at.term && self.term(at.index) == Ok(at.term)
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

    pub fn entry(&self, index: u64) -> (Position, Bytes) {
        let entry = &self.entries[self.offset(index)];
        (Position { term: entry.term, index }, entry.data.clone())
    }

    /// The hash at `index`, unless that has been trimmed or is yet to come.
    pub fn hash(&self, index: u64) -> Option<LogHash> {
        self.hashes.get(index.checked_sub(self.base.index)? as usize).copied()
    }

    /// Whether the entries after `index` come to more than so many bytes.
    pub(super) fn has_more_after(&self, index: u64, bytes: u64) -> bool {
        let mut sum = 0;
        self.entries.iter().rev().take_while(|entry| entry.index > index).any(|entry| {
            sum += entry.data.len() as u64;
            sum > bytes
        })
    }

    fn push(&mut self, entry: Entry) {
        self.hashes.push_back(self.hashes[self.entries.len()].then(&entry.data));
        self.bytes_since_snapshot += entry.data.len();
        self.entries.push_back(entry);
    }

    pub(super) fn set_hard_state(&mut self, new: HardState, writer: &mut LogWriter) {
        let value = (new.term, new.vote, new.commit);
        // A commit index can be learned again, so it is not worth a sync of its own.
        if (new.term, new.vote) == (self.hard_state.term, self.hard_state.vote) {
            writer.put_lazily(key::VOTE, &value);
        } else {
            writer.put(key::VOTE, &value);
        }
        self.hard_state = new;
    }

    pub(super) fn led_in(&self) -> Option<u64> {
        self.led_in
    }

    /// Must come before the entries of `term`, with which it then reaches the disk.
    pub(super) fn note_leading(&mut self, term: u64, writer: &mut LogWriter) {
        if self.led_in.replace(term) != Some(term) {
            writer.put_lazily(key::LED_IN, &term);
        }
    }

    /// Whether every entry of that term, in any log, must be this node's work.
    pub(super) fn is_sole_author(&self, term: u64) -> bool {
        self.led_in == Some(term) && self.shared_term != Some(term)
    }

    /// Notes that another node has led `term`. Peers say so only while their logs end in that term.
    pub(super) fn note_other_leader(&mut self, term: u64, writer: &mut LogWriter) {
        if self.is_sole_author(term) {
            self.shared_term = Some(term);
            writer.put(key::SHARED_TERM, &term);
        }
    }

    /// The leader that wrote the last entry, unless this node fetched it from elsewhere.
    pub(super) fn last_author(&self) -> Option<NodeId> {
        let mut known = self.led_in.map(|term| (term, self.node)).into_iter().chain(self.followed);
        known.find(|&(term, _)| term == self.end().term).map(|(_, leader)| leader)
    }

    /// Must come before that leader's entries, with which it then reaches the disk.
    pub(super) fn note_following(&mut self, term: u64, leader: NodeId, writer: &mut LogWriter) {
        if self.followed.replace((term, leader)) != Some((term, leader)) {
            writer.put_lazily(key::FOLLOWED, &(term, leader));
        }
    }

    pub(super) fn fetched(&self) -> Option<(Position, Position)> {
        self.fetched
    }

    /// Must come before Raft's messages are taken, so that no leader is told of the fetched entries
    /// while the disk still says that none has been.
    pub(super) fn set_fetched(
        &mut self,
        new: Option<(Position, Position)>,
        writer: &mut LogWriter,
    ) {
        if std::mem::replace(&mut self.fetched, new) != new {
            writer.put(key::FETCHED, &new);
        }
    }

    pub(super) fn voted_for(&self, node: NodeId, term: u64) -> bool {
        (self.hard_state.term, self.hard_state.vote) == (term, raft_id(node))
    }

    pub(super) fn yielded_to(&self) -> ReportedCommit {
        self.yielded_to
    }

    /// Gives up all but this node's term and vote, as it has yielded.
    pub fn emptied(self, writer: &mut LogWriter) -> Self {
        let entries = (self.snapshot.at.index + 1..=self.last()).map(key::entry);
        let others = [key::SNAPSHOT, key::LED_IN, key::SHARED_TERM, key::FOLLOWED, key::FETCHED];
        entries.chain(others).for_each(|key| writer.delete(key));
        let hard_state = HardState { commit: 0, ..self.hard_state };
        writer.put(key::VOTE, &(hard_state.term, hard_state.vote, hard_state.commit));
        writer.put(key::YIELDED, &Yielded { to: self.yielded_to, is_due: false });
        Self {
            hard_state,
            format: self.format,
            yielded_to: self.yielded_to,
            ..Self::empty(self.node)
        }
    }

    /// Adds entries, in place of any from the first one's index on.
    pub(super) fn append(&mut self, entries: Vec<Entry>, writer: &mut LogWriter) {
        let Some(first) = entries.first() else { return };
        for replaced in self.entries.drain(self.offset(first.index)..) {
            writer.delete(key::entry(replaced.index));
        }
        self.hashes.truncate(self.entries.len() + 1);
        for entry in entries {
            // A build of format 15 must not meet such an entry. Later ones stop when they come to apply it.
            if self.format < OLDEST_SPOKEN_FORMAT {
                // A new cluster has no earlier build to go back to, so one write will do.
                let is_new =
                    self.base.index == 0 && self.entries.iter().all(|it| it.data.is_empty());
                let most = if is_new { latest_format() } else { OLDEST_SPOKEN_FORMAT };
                let commands = Command::all_in(&entry.data).unwrap_or_default();
                let latest = commands.iter().map(Command::format).max().unwrap_or(OLDEST_FORMAT);
                self.raise_format(latest.min(most), writer);
            }
            writer.put(key::entry(entry.index), &(entry.term, &entry.data));
            self.push(entry);
        }
    }

    /// Must come before whatever is of that format, with which it then reaches the disk.
    pub(super) fn raise_format(&mut self, format: u32, writer: &mut LogWriter) {
        if format > self.format {
            self.format = format;
            writer.put_lazily(LogKey::FORMAT, &format);
        }
    }

    /// Replaces the whole log with the leader's snapshot.
    pub(super) fn install(&mut self, snapshot: StoredSnapshot, writer: &mut LogWriter) {
        let through = self.last();
        self.base = snapshot.at;
        self.entries.clear();
        self.hashes = [snapshot.end().hash].into();
        self.store_snapshot(snapshot, through, writer);
    }

    /// About what its snapshot and entries take.
    pub(super) fn stored_bytes(&self) -> usize {
        self.snapshot.data.len() + self.bytes_since_snapshot
    }

    /// Whether a snapshot at `applied` is worth writing. Waiting until the entries outweigh the
    /// last one keeps the cost of a large state in proportion to the traffic.
    pub(super) fn wants_snapshot(&self, applied: u64, every: u64, share: f64) -> bool {
        (applied - self.snapshot.at.index) as f64 >= every.max(1) as f64 * share
            && self.bytes_since_snapshot as f64 >= self.snapshot.data.len() as f64 * share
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
        let hash = self.hash(index).expect("and so is its hash");
        let end = HashedPosition { at: Position { term, index }, hash };
        self.store_snapshot(StoredSnapshot::new(end, state), index, writer);
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= forget_through) {
            self.base = Position { term: entry.term, index: entry.index };
            self.hashes.pop_front();
        }
    }

    fn store_snapshot(&mut self, snapshot: StoredSnapshot, through: u64, writer: &mut LogWriter) {
        for index in self.snapshot.at.index + 1..=through {
            writer.delete(key::entry(index));
        }
        if let Ok((format, _)) = read_header(&mut &*snapshot.state()) {
            self.raise_format(format, writer);
        }
        writer.put(key::SNAPSHOT, &snapshot);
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
        // A follower may lack far more than one message holds.
        let (max_size, mut size) = (max_size.into(), 0);
        let has_room = |entry: &&Entry| {
            let before = size;
            size += entry.data.len() as u64;
            max_size.is_none_or(|most| before <= most)
        };
        let wanted = self.entries.range(self.offset(low)..self.offset(high));
        let mut entries = wanted.take_while(has_room).cloned().collect();
        raft::util::limit_size(&mut entries, max_size);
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
        Ok(snapshot_to_raft(&self.snapshot, self.node))
    }
}
