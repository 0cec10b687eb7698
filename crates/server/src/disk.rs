//! A node's disk: the ledger's log, and fragments of batches and checkpoints.
//!
//! The log, urgent fragments and bulk fragments each have their own files and thread, so a sync that
//! a client is waiting for never includes a checkpoint. No write is reported done before its sync.

mod ballast;
mod clock_note;
mod cold_file;
mod extents;
mod files;
mod fingerprint;
mod folder;
mod fragments;
mod log;
mod log_file;
mod log_scrub;
mod migration;
mod notes;
mod offline;
mod quarantine;
mod release;
mod room_probe;
mod segment;
mod staged;
mod stamp;
#[cfg(test)]
mod tests;
mod witness;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use tidewater_ledger::{
    BlobId, DiskError, DiskId, DiskRequest, DiskResult, Ledger, LogKey, Stored, Urgency, YIELDED,
};

pub(crate) use self::clock_note::ClockNote;
use self::cold_file::{ColdFile, ColdUse};
pub(crate) use self::files::SETTINGS;
use self::files::{RESERVE_BYTES, is_full};
pub use self::folder::DISK_FORMAT;
use self::folder::Folder;
pub(crate) use self::folder::{Owner, check_ids_of, fingerprint_of};
use self::fragments::{Fragments, Tail};
use self::log::Log;
use self::log_scrub::{ScrubRequest, ScrubbedLog};
pub use self::migration::{read_log, replace_log};
pub(crate) use self::notes::{discard_unused, note_run, note_unused, settings_of};
pub(crate) use self::offline::{NewFolder, OldFolder};
pub(crate) use self::release::released_at;
pub use self::release::{
    accept_vote, grant_vote, pass_off_as_original, release, release_for_good, request_vote, vouch,
};
use self::room_probe::Usage;
pub(crate) use self::staged::{MovesToRestored, Staged};
use crate::metrics::{SyncTimer, Syncs};
use crate::os::Priority;
use crate::threads::{self, ThreadPool};

/// A sync waits behind whatever the device has already been given, so groups are kept modest.
const GROUP_BYTES: usize = 4 << 20;
/// A restore reads tens of thousands of small fragments, and each may wait a millisecond for the device.
const READERS: usize = 16;
const CHECKERS: usize = 2;
const MAX_SCRUB_REQUESTS: usize = 16;

type OnResult = Arc<dyn Fn(DiskId, DiskResult) + Send + Sync>;
type LogWrite = (DiskId, Vec<(LogKey, Option<Bytes>)>);
/// The last field is the room that must be free for the write to begin.
type FragmentWrite = (DiskId, BlobId, Bytes, u64);

/// Dropping it finishes the writes in hand, checks the log's file, and unlocks the folder.
pub(crate) struct Disk {
    log: Sender<LogWrite>,
    urgent: Sender<FragmentWrite>,
    bulk: Sender<FragmentWrite>,
    /// Each writer has its own segments.
    repairs: Sender<FragmentWrite>,
    scrub_requests: SyncSender<ScrubRequest>,
    /// After the senders, whose dropping is what ends these threads.
    _writers: Writers,
    readers: ThreadPool,
    checkers: ThreadPool,
    /// One thread, so that no patrol reports before an earlier one that found something.
    patrol: ThreadPool,
    /// Present if the folder may have a hidden quota.
    prober: Option<ThreadPool>,
    pub(crate) cold: Arc<ColdUse>,
    store: Arc<Store>,
}

struct Writers(Vec<JoinHandle<()>>);

struct Store {
    log: ScrubbedLog,
    folder: Arc<Folder>,
    fragments: Fragments,
    /// How many quarantined copies the last patrol found.
    quarantined: AtomicU64,
    /// By urgency: whether the device has finished part of a long write, and that is not yet reported.
    has_progressed: [AtomicBool; 2],
    report: OnResult,
}

impl Disk {
    /// Opens a data folder and returns what it holds. Each request's result goes to `report`.
    pub(crate) fn open(
        path: &Path,
        owner: &Owner,
        syncs: &Syncs,
        report: impl Fn(DiskId, DiskResult) + Clone + Send + Sync + 'static,
    ) -> Result<(Disk, Stored)> {
        let (disk, stored) = Disk::open_as_it_is(path, owner, syncs, report.clone())?;
        if !Ledger::is_damaged(&stored) {
            if Ledger::has_yielded(&stored) {
                let kept = disk.store.folder.keep_copy(YIELDED);
                kept.with_context(|| format!("cannot write to {}", path.display()))?;
                disk.store.quarantined.fetch_add(1, Relaxed);
            }
            return Ok((disk, stored));
        }
        disk.disown("the log's records are damaged, or do not fit together")?;
        drop(disk);
        Disk::open_as_it_is(path, owner, syncs, report)
    }

    /// The same, without asking whether the ledger can make sense of the log.
    fn open_as_it_is(
        path: &Path,
        owner: &Owner,
        syncs: &Syncs,
        report: impl Fn(DiskId, DiskResult) + Send + Sync + 'static,
    ) -> Result<(Disk, Stored)> {
        let folder = Arc::new(Folder::open(path, owner)?);
        let fragments = Fragments::open(folder.fragments())
            .with_context(|| format!("cannot open {}", folder.fragments().display()))?;
        let (log, entries) = Log::open(folder.clone())?;
        release::check_is_not_released(&entries)
            .with_context(|| format!("cannot use {}", path.display()))?;
        let stored = Stored { log: entries, fragments: fragments.blobs() };
        let copies = quarantine::count(path);
        let store = Arc::new(Store {
            log: ScrubbedLog::new(log),
            folder,
            fragments,
            quarantined: copies.into(),
            has_progressed: Default::default(),
            report: Arc::new(report),
        });

        let (log_writes, writes) = mpsc::channel();
        let (shared, timer) = (store.clone(), syncs.log.clone());
        let body = move || shared.write_log(&writes, &timer);
        let mut writers = vec![threads::spawn("disk-log", Priority::Prompt, body)];
        let ((scrub_requests, requests), shared) =
            (mpsc::sync_channel(MAX_SCRUB_REQUESTS), store.clone());
        let body = move || shared.log.scrub(&requests);
        writers.push(threads::spawn("disk-log-scrub", Priority::Normal, body));
        let mut fragment_writer = |name, urgency, timer: &SyncTimer| {
            let priority = match urgency {
                Urgency::Urgent => Priority::Prompt,
                Urgency::Bulk => Priority::Background,
            };
            let ((sender, writes), store, timer) = (mpsc::channel(), store.clone(), timer.clone());
            let body = move || store.write_all(urgency, &writes, &timer);
            writers.push(threads::spawn(name, priority, body));
            sender
        };
        let disk = Disk {
            log: log_writes,
            urgent: fragment_writer("disk-urgent", Urgency::Urgent, &syncs.urgent),
            bulk: fragment_writer("disk-bulk", Urgency::Bulk, &syncs.bulk),
            repairs: fragment_writer("disk-repair", Urgency::Bulk, &syncs.bulk),
            scrub_requests,
            _writers: Writers(writers),
            readers: ThreadPool::spawn("disk-read", READERS, Priority::Prompt),
            checkers: ThreadPool::spawn("disk-check", CHECKERS, Priority::Background),
            patrol: ThreadPool::spawn("disk-patrol", 1, Priority::Normal),
            prober: (store.folder.probe.is_some())
                .then(|| ThreadPool::spawn("disk-probe", 1, Priority::Normal)),
            cold: Arc::default(),
            store,
        };
        Ok((disk, stored))
    }

    /// A place for the workers' cold values, of which the newest `resident_bytes` stay in memory. It takes
    /// any room that the disk has while the process is over its `memory_limit`.
    pub(crate) fn cold_store(
        &self,
        resident_bytes: usize,
        memory_limit: u64,
    ) -> Arc<dyn tidewater_dataflow::ColdStore> {
        let (folder, store) = (self.store.folder.path.clone(), Arc::downgrade(&self.store));
        let room = move || store.upgrade().map_or(0, |it| it.room_bytes());
        Arc::new(ColdFile::spawn((folder, self.cold.clone()), (resident_bytes, memory_limit), room))
    }

    /// Starts a request, and returns at once.
    pub(crate) fn submit(&self, id: DiskId, request: DiskRequest) {
        const ALIVE: &str = "a disk's writers live as long as it does";
        let store = self.store.clone();
        match request {
            DiskRequest::WriteLog(changes) => self.log.send((id, changes)).expect(ALIVE),
            DiskRequest::PutFragment { blob, bytes, urgency, reserve, is_repair } => {
                let writer = match urgency {
                    Urgency::Urgent => &self.urgent,
                    Urgency::Bulk if is_repair => &self.repairs,
                    Urgency::Bulk => &self.bulk,
                };
                writer.send((id, blob, bytes, reserve)).expect(ALIVE);
            }
            DiskRequest::GetFragment { blob, is_check: true } => {
                self.checkers.add(move || (store.report)(id, Ok(store.fragments.check(blob))));
            }
            DiskRequest::GetFragment { blob, is_check: false } => {
                self.readers.add(move || (store.report)(id, Ok(store.fragments.get(blob))));
            }
            DiskRequest::DeleteFragments(blobs) => self.readers.add(move || {
                blobs.into_iter().for_each(|blob| store.fragments.delete(blob));
                (store.report)(id, Ok(None));
            }),
        }
    }

    /// Reports whether something else has changed the fragments' files since the last patrol. It also
    /// looks for a change of any hidden quota.
    pub(crate) fn patrol(&self, report: impl FnOnce(bool) + Send + 'static) {
        let store = self.store.clone();
        self.patrol.add(move || {
            store.quarantined.store(quarantine::count(&store.folder.path), Relaxed);
            report(store.fragments.patrol());
        });
        if let Some(prober) = &self.prober {
            let store = self.store.clone();
            prober.add(move || store.folder.probe.iter().for_each(|it| it.refresh(&*store)));
        }
    }

    /// Has the log's file read back, unless it just has been, and drops `when_done` afterwards.
    pub(crate) fn scrub_log(&self, when_done: impl Send + 'static) {
        self.scrub_requests.try_send(Box::new(when_done)).ok();
    }

    /// Whether the log's file has been found damaged, and is yet to be replaced, or cannot be read.
    pub(crate) fn has_damaged_log(&self) -> bool {
        self.store.log.is_in_doubt(Instant::now())
    }

    /// Has the next start take the log for a copy, of any age. The node must stop, and the mark is on
    /// disk once this is dropped, unless the disk takes no write.
    pub(crate) fn mark_as_copy(&self) {
        let mark = vec![(tidewater_ledger::LogKey::COPIED, Some(Bytes::new()))];
        self.submit(DiskId(u64::MAX), DiskRequest::WriteLog(mark));
    }

    /// Has the next start quarantine the log and the fragments, and rejoin as a lost disk.
    pub(crate) fn disown(&self, reason: &str) -> std::io::Result<()> {
        self.store.folder.disown(reason)
    }

    /// How many quarantined copies the data folder holds.
    pub(crate) fn quarantined_copies(&self) -> u64 {
        self.store.quarantined.load(Relaxed)
    }

    /// How many more bytes of fragments would fit.
    pub(crate) fn room_bytes(&self) -> u64 {
        self.store.room_bytes()
    }

    /// Whether part of a long write has been finished since this was last asked.
    pub(crate) fn take_progress(&self, urgency: Urgency) -> bool {
        self.store.has_progressed[urgency as usize].swap(false, Relaxed)
    }

    pub(crate) fn fragment_bytes(&self) -> u64 {
        self.store.fragments.stored_bytes()
    }
}

impl Store {
    fn write_log(&self, writes: &Receiver<LogWrite>, timer: &SyncTimer) {
        for (id, changes) in writes {
            (self.report)(id, timed(timer, || self.log.write(changes)).map(|()| None));
        }
    }

    /// Whatever arrives during one sync shares the next.
    fn write_all(&self, urgency: Urgency, writes: &Receiver<FragmentWrite>, timer: &SyncTimer) {
        let mut tail = Tail::default();
        let progressed = || self.has_progressed[urgency as usize].store(true, Relaxed);
        for first in writes {
            let (mut ids, mut group, mut size) = (Vec::new(), Vec::new(), 0);
            if let (Some(probe), (_, _, bytes, reserve)) = (&self.folder.probe, &first) {
                probe.before_write(self, reserve + bytes.len() as u64);
            }
            let room = self.room_bytes();
            for (id, blob, bytes, reserve) in std::iter::once(first).chain(writes.try_iter()) {
                // Each is judged alone, or a chunk could be refused the room that is kept for it.
                if reserve.max((size + bytes.len()) as u64) > room || !self.folder.ballast.restore()
                {
                    (self.report)(id, Err(DiskError::Full));
                    break;
                }
                size += bytes.len();
                ids.push(id);
                group.push((blob, bytes));
                if size >= GROUP_BYTES {
                    break;
                }
            }
            if group.is_empty() {
                continue;
            }
            tail.end_if_large_for(room);
            let put = || self.fragments.put(&mut tail, &group, &progressed);
            let result = timed(timer, || self.folder.despite_probes(put)).map_err(disk_error);
            // A batch is about to be read by another replica. Most checkpoints never are.
            if urgency == Urgency::Bulk {
                tail.uncache();
            }
            // Only now has this let go of the segment, so that a deletion that follows frees it at once.
            ids.into_iter().for_each(|id| (self.report)(id, result.clone().map(|()| None)));
        }
    }

    fn room_bytes(&self) -> u64 {
        self.folder.probe.as_ref().map_or_else(|| self.shown_room(), |probe| probe.room(self))
    }
}

impl Usage for Store {
    fn stored(&self) -> u64 {
        self.fragments.stored_bytes()
    }

    fn shown_room(&self) -> u64 {
        self.folder.free_bytes().saturating_sub(RESERVE_BYTES)
    }

    fn held_for_log(&self) -> u64 {
        self.folder.ballast.gained_bytes()
    }
}

fn disk_error(error: std::io::Error) -> DiskError {
    tracing::warn!(%error, "cannot store fragments");
    if is_full(&error) { DiskError::Full } else { DiskError::Failed(error.to_string()) }
}

fn timed<T>(timer: &SyncTimer, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    timer.observe(start.elapsed().as_secs_f64());
    result
}

impl Drop for Writers {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}
