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
use crate::timings::{LOG_SCRUB_EVERY, SHORTEST_LOG_SCRUB_REST};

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
}

impl ScrubbedLog {
    pub(super) fn new(log: Log) -> ScrubbedLog {
        let (records, is_damaged) = (log.records().into(), log.is_damaged().into());
        ScrubbedLog { log: log.into(), records, is_damaged }
    }

    pub(super) fn write(&self, changes: Vec<(LogKey, Option<Bytes>)>) -> Result<(), DiskError> {
        self.change(|log| log.write(changes))
    }

    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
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
            // The file may merely have been replaced meanwhile, so the log looks for itself.
            if self.is_damaged() || records.are_damaged() {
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
