//! How a large value says what has happened to it, so that an increment need not hold all of it.
//!
//! The invariant: a log that is on has every change to its value since it was turned on.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::SecretHasher;

/// How the values of a keyed state log their changes, and make them again; see
/// [`State::with_operations`](crate::State::with_operations).
///
/// If a value became `b` while it kept a log, then a decoded copy of what it was before must encode
/// as `b` does once it has redone that log. So operations may depend only on what is encoded, and
/// not on caches or on the layout in memory. Logs are stored, and a later build may have to redo them.
pub struct Operations<V> {
    /// The value's log.
    pub log: fn(&mut V) -> &mut OperationLog,
    /// Called when a log has just been turned on, with the value still as it was at the cut. Like
    /// `finish`, it may record or give up, but must change nothing that is encoded.
    pub begin: fn(&mut V),
    /// Called just before a log is saved. A log may also be dropped without this call.
    pub finish: fn(&mut V),
    /// Makes the changes that one log recorded. It is not called for an empty log.
    pub redo: fn(&mut V, &[u8]) -> io::Result<()>,
    /// A quick hash of what is encoded. It is saved with each log, and a restore fails unless the
    /// value has the same after redoing that log.
    pub fingerprint: fn(&V) -> u64,
}

/// A value's changes since the last checkpoint, in an encoding of the value's own.
///
/// Make it a field of the value. The keyed state turns it on and off. It is no part of the value's
/// content: it encodes to nothing, all logs are equal, and a new, decoded or cloned one is off.
#[derive(Debug, Default)]
pub struct OperationLog(Option<Recording>);

#[derive(Clone, Debug)]
struct Recording {
    /// Stands for the state, the key and the cut that the log began from.
    stamp: u64,
    /// The value's fingerprint then.
    before: u64,
    bytes: Vec<u8>,
}

/// A log that has ended, with its value's fingerprints from when it began and ended.
pub(super) struct Log {
    pub operations: Vec<u8>,
    pub before: u64,
    pub after: u64,
}

impl OperationLog {
    /// A log that is on, for testing a value's operations outside any keyed state.
    pub fn on() -> Self {
        Self(Some(Recording { stamp: 0, before: 0, bytes: Vec::new() }))
    }

    /// Turns the log off, and returns what it has recorded unless it was off.
    pub fn take(&mut self) -> Option<Vec<u8>> {
        self.0.take().map(|recording| recording.bytes)
    }

    /// Whether changes are to be recorded. A value that changes while this is false is saved whole.
    #[inline]
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Lets `write` append to the log, if it is on.
    #[inline]
    pub fn record(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        if let Some(recording) = &mut self.0 {
            write(&mut recording.bytes);
        }
    }

    /// What has been recorded.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |recording| &recording.bytes)
    }

    /// How many bytes have been recorded.
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes().len()
    }

    /// Whether none have.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Turns the log off, so that the value is next saved whole. Call it when the log outgrows the
    /// value, since nothing else limits it, and for any change that it cannot express.
    #[inline]
    pub fn give_up(&mut self) {
        self.0 = None;
    }
}

/// Turns the logs of one map's values on and off, between one cut and the next.
///
/// A job may move a value to another key, log and all. That log says nothing of what the key had at
/// the cut, so each log is stamped.
#[derive(Clone)]
pub(super) struct Logging<V> {
    pub operations: Operations<V>,
    /// Another for each state and each cut.
    pub stamper: SecretHasher,
}

impl<V> Logging<V> {
    /// The value must be as it was at the cut.
    pub fn begin(&self, (key, value): &mut (impl BorshSerialize, V)) {
        let (stamp, before) = (self.stamper.stable_hash(key), (self.operations.fingerprint)(value));
        (self.operations.log)(value).0 = Some(Recording { stamp, before, bytes: Vec::new() });
        (self.operations.begin)(value);
    }

    /// Turns the log off. If it `is_wanted` and has all that has happened to the key since the cut,
    /// returns it.
    pub fn end(&self, (key, value): &mut (impl BorshSerialize, V), is_wanted: bool) -> Option<Log> {
        let Operations { log, finish, fingerprint, .. } = self.operations;
        let stamp = self.stamper.stable_hash(key);
        log(value).0.take_if(|recording| !is_wanted || recording.stamp != stamp);
        if log(value).is_on() {
            finish(value);
        }
        let Recording { before, bytes, .. } = log(value).0.take()?;
        Some(Log { operations: bytes, before, after: fingerprint(value) })
    }

    /// A copy of an entry that, unlike a clone, has the value's log too.
    pub fn copy<K: Clone>(&self, entry: &mut (K, V)) -> (K, V)
    where
        V: Clone,
    {
        let (log, mut copy) = (self.operations.log, entry.clone());
        log(&mut copy.1).0.clone_from(&log(&mut entry.1).0);
        copy
    }

    /// Takes such a copy back to the cut, if these are the operations that undo.
    pub fn undo<K: BorshSerialize>(&self, mut entry: (K, V)) -> (K, V) {
        let log = self.end(&mut entry, true).expect("a lasting undo log is never given up");
        if !log.operations.is_empty() {
            (self.operations.redo)(&mut entry.1, &log.operations)
                .expect("a value can undo its log");
        }
        assert_eq!((self.operations.fingerprint)(&entry.1), log.before, "undoing restores a value");
        entry
    }
}

impl Clone for OperationLog {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for OperationLog {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for OperationLog {}

impl BorshSerialize for OperationLog {
    fn serialize<W: io::Write>(&self, _: &mut W) -> io::Result<()> {
        Ok(())
    }
}

impl BorshDeserialize for OperationLog {
    fn deserialize_reader<R: io::Read>(_: &mut R) -> io::Result<Self> {
        Ok(Self::default())
    }
}

impl<V> Clone for Operations<V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<V> Copy for Operations<V> {}
