//! Reads the log's file back from the device, again and again, and has it replaced if it is damaged.
//!
//! Nothing else reads that file until the next start, when the copy in memory has gone. So the last
//! pass is made as the node stops. A pass that finds nothing holds up no write.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger::{DiskError, LogKey};

use super::log::Log;
use super::log_file::Records;
use crate::timings::{HUNG_LOG_READ, LOG_SCRUB_EVERY, SHORTEST_LOG_SCRUB_REST};

/// The scrub rests at least so many times as long as its last pass took.
const RESTS_PER_PASS: u32 = 7;

/// A request for a pass, which is answered by being dropped.
pub(super) type ScrubRequest = Box<dyn Send>;

/// The log, as its writer and its scrub share it.
pub(super) struct ScrubbedLog {
    log: Mutex<Log>,
    /// These two follow the log, and can be read while that is in a sync.
    records: Mutex<Records>,
    is_damaged: AtomicBool,
    /// When the scrub's read began, if one is under way.
    reading_since: Mutex<Option<Instant>>,
}

impl ScrubbedLog {
    pub(super) fn new(log: Log) -> ScrubbedLog {
        let (records, is_damaged) = (log.records().into(), log.is_damaged().into());
        ScrubbedLog { log: log.into(), records, is_damaged, reading_since: Mutex::default() }
    }

    pub(super) fn write(&self, changes: Vec<(LogKey, Option<Bytes>)>) -> Result<(), DiskError> {
        self.change(|log| log.write(changes))
    }

    /// Whether the file is damaged, or a read of it has hung, so that a start might do no better.
    pub(super) fn is_in_doubt(&self, now: Instant) -> bool {
        self.is_damaged.load(Relaxed)
            || self.reading_since.lock().is_some_and(|since| now > since + HUNG_LOG_READ)
    }

    /// Makes a pass from time to time, when asked, and once nobody is left to ask.
    pub(super) fn scrub(&self, requests: &Receiver<ScrubRequest>) {
        let (mut ended, mut rest) = (Instant::now(), Duration::ZERO);
        loop {
            let due_in = rest.max(LOG_SCRUB_EVERY).saturating_sub(ended.elapsed());
            let _request = match requests.recv_timeout(due_in) {
                Err(RecvTimeoutError::Disconnected) => return self.change(|log| log.mend(true)),
                Ok(_) if ended.elapsed() < rest => continue,
                other => other,
            };
            let (began, records) = (Instant::now(), self.records.lock().clone());
            let is_damaged = self.is_damaged.load(Relaxed)
                || records.are_damaged(|| *self.reading_since.lock() = Some(Instant::now()));
            *self.reading_since.lock() = None;
            // The file may merely have been replaced meanwhile, so the log looks for itself.
            if is_damaged {
                self.is_damaged.store(true, Relaxed);
                self.change(|log| log.mend(false));
            }
            ended = Instant::now();
            rest = SHORTEST_LOG_SCRUB_REST.max(RESTS_PER_PASS * (ended - began));
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Log) -> T) -> T {
        let mut log = self.log.lock();
        let outcome = change(&mut log);
        *self.records.lock() = log.records();
        self.is_damaged.store(log.is_damaged(), Relaxed);
        outcome
    }
}
