//! The ledger's side of the log store: checksummed values, written one atomic batch at a time.
//!
//! Changes made while a write is in flight share the next one. Writes finish in order, so a single
//! number, a [`Mark`], says whether everything up to some moment is durable.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::timing::{FULL_DISK_PAUSE, PAUSE_AFTER_SLOW_WRITE, SLOW_WRITE};
use crate::{DiskError, DiskRequest, DiskResult, LogKey};

/// What the log store holds under which key.
pub(crate) mod key {
    use crate::LogKey;

    pub const IDENTITY: LogKey = LogKey(0);
    pub const VOTE: LogKey = LogKey(1);
    pub const SNAPSHOT: LogKey = LogKey(2);
    pub const LED_IN: LogKey = LogKey(3);
    // The next is `LogKey::COPIED`.
    pub const FOLLOWED: LogKey = LogKey(5);
    pub const YIELDED: LogKey = LogKey(6);
    pub const SHARED_TERM: LogKey = LogKey(7);
    pub const FETCHED: LogKey = LogKey(8);
    // The next is `LogKey::FORMAT`.

    pub fn entry(index: u64) -> LogKey {
        LogKey(16 + index)
    }
}

/// A stored value is not what was written, or the values do not fit together.
#[derive(Debug)]
pub(crate) struct Corrupt;

/// Encodes into memory, which cannot fail.
pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector accepts every write")
}

/// Reads back what [`LogWriter::put`] wrote.
pub(crate) fn load<T: BorshDeserialize>(
    log: &BTreeMap<LogKey, Bytes>,
    key: LogKey,
) -> Result<Option<T>, Corrupt> {
    let Some(value) = log.get(&key) else { return Ok(None) };
    let (body, checksum) = value.split_last_chunk().ok_or(Corrupt)?;
    if xxh3_64_with_seed(body, key.0) != u64::from_le_bytes(*checksum) {
        return Err(Corrupt);
    }
    borsh::from_slice(body).map(Some).map_err(|_| Corrupt)
}

/// The write that covers all changes made before some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u64);

type Changes = BTreeMap<LogKey, Option<Bytes>>;

#[derive(Default)]
pub(crate) struct LogWriter {
    queued: Changes,
    in_flight: Option<(Changes, Mark)>,
    wanted: Mark,
    durable: Mark,
    /// When the disk was first asked for the write that it has yet to finish.
    busy_since: Option<Duration>,
    not_before: Duration,
}

impl LogWriter {
    pub fn put(&mut self, key: LogKey, value: &impl BorshSerialize) {
        self.put_lazily(key, value);
        self.wanted.0 += 1;
    }

    /// Adds a change to the next write without causing one.
    pub fn put_lazily(&mut self, key: LogKey, value: &impl BorshSerialize) {
        let mut bytes = encode(value);
        bytes.extend(xxh3_64_with_seed(&bytes, key.0).to_le_bytes());
        self.queued.insert(key, Some(bytes.into()));
    }

    /// Removes a key with the next write.
    pub fn delete(&mut self, key: LogKey) {
        self.queued.insert(key, None);
    }

    /// Drops the changes that the disk has not been given, as a crash would. The node must stop before
    /// it acts on their marks.
    pub fn forget_queued(&mut self) {
        self.queued.clear();
    }

    /// What an empty store would hold after the next write.
    pub fn queued_values(&self) -> BTreeMap<LogKey, Bytes> {
        self.queued.iter().filter_map(|(&key, value)| Some((key, value.clone()?))).collect()
    }

    pub fn mark(&self) -> Mark {
        self.wanted
    }

    pub fn is_durable(&self, mark: Mark) -> bool {
        mark <= self.durable
    }

    pub fn is_idle(&self) -> bool {
        self.is_durable(self.wanted)
    }

    /// For how long the disk has been sitting on, or refusing, a write.
    pub fn stalled_for(&self, now: Duration) -> Duration {
        self.busy_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    /// The write to give the disk now, if there is one.
    pub fn next_write(&mut self, now: Duration) -> Option<DiskRequest> {
        if self.in_flight.is_some() || self.is_idle() || now < self.not_before {
            return None;
        }
        let changes = mem::take(&mut self.queued);
        self.in_flight = Some((changes.clone(), self.wanted));
        self.busy_since.get_or_insert(now);
        Some(DiskRequest::WriteLog(changes.into_iter().collect()))
    }

    /// Takes the result of that write. After an error, the node must stop.
    pub fn finish(&mut self, result: DiskResult, now: Duration) -> Result<(), String> {
        let Some((mut changes, mark)) = self.in_flight.take() else { return Ok(()) };
        match result {
            Ok(_) => {
                // The answers to this write would otherwise just miss the next, and so wait for two.
                if self.stalled_for(now) > SLOW_WRITE {
                    self.not_before = now + PAUSE_AFTER_SLOW_WRITE;
                }
                (self.durable, self.busy_since) = (mark, None);
            }
            Err(DiskError::Full) => {
                changes.append(&mut self.queued);
                self.queued = changes;
                self.not_before = now + FULL_DISK_PAUSE;
            }
            // After a failed sync the kernel may have dropped the pages, and would let a second
            // sync succeed. Only reading the disk afresh tells what it holds.
            Err(DiskError::Failed(error)) => {
                self.not_before = Duration::MAX;
                return Err(format!(
                    "the ledger's log cannot be written ({error}); check the disk, then start this \
                     node again"
                ));
            }
        }
        Ok(())
    }
}
