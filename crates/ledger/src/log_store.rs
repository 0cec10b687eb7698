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

use crate::outbox::Outbox;
use crate::{DiskError, DiskId, DiskRequest, DiskResult, LogKey};

/// How long to wait before offering a write to a full disk again.
const FULL_DISK_PAUSE: Duration = Duration::from_millis(200);

impl LogKey {
    pub(crate) const IDENTITY: Self = Self(0);
    pub(crate) const VOTE: Self = Self(1);
    pub(crate) const SNAPSHOT: Self = Self(2);
    pub(crate) const LED_IN: Self = Self(3);

    pub(crate) fn entry(index: u64) -> Self {
        Self(16 + index)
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
    in_flight: Option<(DiskId, Changes, Mark)>,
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

    pub fn flush(&mut self, now: Duration, out: &mut Outbox) {
        if self.in_flight.is_some() || self.is_idle() || now < self.not_before {
            return;
        }
        let changes = mem::take(&mut self.queued);
        let id = out.disk(DiskRequest::WriteLog(changes.clone().into_iter().collect()));
        self.in_flight = Some((id, changes, self.wanted));
        self.busy_since.get_or_insert(now);
    }

    pub fn awaits(&self, id: DiskId) -> bool {
        self.in_flight.as_ref().is_some_and(|(awaited, ..)| *awaited == id)
    }

    pub fn finish(&mut self, result: DiskResult, now: Duration, out: &mut Outbox) {
        let Some((_, mut changes, mark)) = self.in_flight.take() else { return };
        match result {
            Ok(_) => (self.durable, self.busy_since) = (mark, None),
            Err(DiskError::Full) => {
                changes.append(&mut self.queued);
                self.queued = changes;
                self.not_before = now + FULL_DISK_PAUSE;
            }
            // After a failed sync the kernel may have dropped the pages, and would let a second
            // sync succeed. Only reading the disk afresh tells what it holds.
            Err(DiskError::Failed(error)) => {
                self.not_before = Duration::MAX;
                out.stop(format!(
                    "the ledger's log cannot be written ({error}); check the disk, then start this \
                     node again"
                ));
            }
        }
    }
}
