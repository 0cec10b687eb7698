//! Reads the log's file back from the device, again and again, and has it replaced if it is damaged.
//!
//! Nothing else reads that file until the next start, when the copy in memory has gone. So the last
//! pass is made as the node stops. A pass that finds nothing holds up no write.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger::{DiskError, LogKey};

use super::log::Log;
use super::log_file::Records;
use crate::timings::{HUNG_LOG_READ, LOG_IS_READ_WITHIN, SHORTEST_LOG_SCRUB_REST};

/// No request is granted until the scrub has rested so many times as long as its last pass took.
const RESTS_PER_PASS: u32 = 7;

/// A request for a pass, which is answered by being dropped.
pub(super) type ScrubRequest = Box<dyn Send>;

/// When the last pass began and ended.
struct Pass {
    began: Instant,
    ended: Instant,
}

impl Pass {
    /// A pass finds damage only at its end, and may have just missed some. So the next has the other
    /// half of the time that is promised, and begins at once if this one has overrun.
    fn next_is_due(&self) -> Instant {
        self.began + LOG_IS_READ_WITHIN / 2
    }

    /// Whether it is recent enough to answer a request that comes `now`.
    fn answers(&self, now: Instant) -> bool {
        now < self.ended + SHORTEST_LOG_SCRUB_REST.max(RESTS_PER_PASS * (self.ended - self.began))
    }
}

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

    /// Makes a pass when one is due, when asked, and once nobody is left to ask.
    pub(super) fn scrub(&self, requests: &Receiver<ScrubRequest>) {
        let (mut due, mut last) = (Instant::now() + LOG_IS_READ_WITHIN / 2, None::<Pass>);
        loop {
            let request = requests.recv_timeout(due.saturating_duration_since(Instant::now()));
            let now = Instant::now();
            let _request = match request {
                Err(RecvTimeoutError::Disconnected) => return self.change(|log| log.mend(true)),
                Ok(_) if now < due && last.as_ref().is_some_and(|it| it.answers(now)) => continue,
                other => other,
            };
            let records = self.records.lock().clone();
            if self.read_back(&records) {
                self.change(|log| log.mend(false));
            }
            due = last.insert(Pass { began: now, ended: Instant::now() }).next_is_due();
            // After one that has overrun, each of these would otherwise get a pass of its own.
            requests.try_iter().for_each(drop);
        }
    }

    /// Returns whether the log must look for itself. That waits for its writer, so damage is shown at once.
    /// But a file that has been replaced meanwhile differs from these `records` without being damaged.
    fn read_back(&self, records: &Records) -> bool {
        let differs = self.is_damaged.load(Relaxed)
            || records.are_damaged(|| *self.reading_since.lock() = Some(Instant::now()));
        *self.reading_since.lock() = None;
        self.is_damaged.fetch_or(differs && !records.are_replaced(), Relaxed);
        differs
    }

    fn change<T>(&self, change: impl FnOnce(&mut Log) -> T) -> T {
        let mut log = self.log.lock();
        let outcome = change(&mut log);
        *self.records.lock() = log.records();
        self.is_damaged.store(log.is_damaged(), Relaxed);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::disk::folder::{Folder, Owner};

    #[test]
    fn a_log_that_is_trimmed_during_a_pass_is_not_taken_for_damaged() {
        let (dir, node) = (tempfile::tempdir().unwrap(), tidewater_ledger::NodeId(0));
        let owner = Owner { cluster: "test".into(), fingerprint: 1, node, ids: Default::default() };
        let log = ScrubbedLog::new(
            Log::open(Folder::open(dir.path(), &owner).unwrap().into()).unwrap().0,
        );
        log.write(vec![(LogKey(100), Some(vec![7; 2 << 20].into()))]).unwrap();
        let before = log.records.lock().clone();
        log.write(vec![(LogKey(100), None)]).unwrap();
        assert!(log.read_back(&before), "the file has been replaced");
        assert!(!log.is_in_doubt(Instant::now()));
    }

    /// The worst damage comes just after a pass has begun, to the first byte that it read.
    #[test]
    fn damage_is_found_within_10_s_though_passes_take_seconds() {
        let times = [0, 20, 1600, 3200, 5000].map(Duration::from_millis);
        for (first, second) in times.into_iter().flat_map(|it| times.map(|next| (it, next))) {
            let began = Instant::now();
            let pass = Pass { began, ended: began + first };
            let found_after = pass.next_is_due().max(pass.ended) + second - began;
            assert!(
                found_after <= Duration::from_secs(10),
                "{first:?}, {second:?}: {found_after:?}"
            );
        }
    }
}
