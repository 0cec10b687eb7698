//! Finds a quota that the count of free space does not show, before input has used it up.
//!
//! A *probe* allocates a nameless file, and frees it at once. If less fits than was asked for, that is all
//! the room there is, and the node treats its disk as any other of that size. Probes reach well beyond the
//! room that is kept for a checkpoint, so that **a limit is known before input can take that room.**
//!
//! Where a file system cannot allocate, a probe has to write. No fragment waits for such a probe.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};

use super::files::{RESERVE_BYTES, is_full};
use crate::durable::private;
use crate::timings::PROBE_ROOM_EVERY;

const PROBE: &str = "room-probe";

/// A probe asks for so many times what a checkpoint may need, and the next is due when so many are left.
const ASKED_TIMES: u64 = 3;
const DUE_TIMES: u64 = 2;
/// What may be written between two looks at whether a probe is due.
const SLACK_BYTES: u64 = 16 << 20;
/// A limit is found to within so many bytes.
const PRECISION_BYTES: u64 = 64 << 10;
/// A probe that writes syncs after so many bytes, since NFS tells of a quota only then.
const WRITTEN_BYTES: u64 = 4 << 20;
/// Probes that only look for a change of the quota take one part in so many of the time, at most.
const BUSY_ONE_IN: u32 = 50;

pub(super) struct RoomProbe {
    path: PathBuf,
    known: Mutex<Known>,
    running: Mutex<()>,
}

/// What a disk can tell without a probe, in bytes.
pub(super) trait Usage {
    /// What its fragments take.
    fn stored(&self) -> u64;
    /// The room for more of them, by the count of free space.
    fn shown_room(&self) -> u64;
    /// The part of the log's reserve that its ballast already holds.
    fn held_for_log(&self) -> u64;
}

#[derive(Default)]
struct Known {
    /// The most fragments that fit, in bytes, if the last probe met a limit.
    capacity: Option<u64>,
    /// How many it looked for room for.
    probed_to: u64,
    repeat_at: Option<Instant>,
    /// The most room that any write has needed.
    most_needed: u64,
    must_write: bool,
    /// The shown room as the running probe began. Its file is not to count as used.
    shown_before: Option<u64>,
}

impl Known {
    fn needed(&self, stored: u64) -> u64 {
        self.most_needed.max(stored) + SLACK_BYTES
    }

    fn is_outgrown(&self, stored: u64) -> bool {
        self.capacity.is_none() && self.probed_to < stored + DUE_TIMES * self.needed(stored)
    }
}

impl RoomProbe {
    pub(super) fn of(folder: &Path) -> RoomProbe {
        RoomProbe { path: folder.join(PROBE), known: Mutex::default(), running: Mutex::default() }
    }

    /// How many more bytes of fragments would fit.
    pub(super) fn room(&self, disk: &impl Usage) -> u64 {
        let known = self.known.lock();
        let shown = known.shown_before.unwrap_or_else(|| disk.shown_room());
        known.capacity.map_or(shown, |it| shown.min(it.saturating_sub(disk.stored())))
    }

    /// Probes before a write that has `needed` so much room, if it must and that is quick.
    pub(super) fn before_write(&self, disk: &impl Usage, needed: u64) {
        let mut known = self.known.lock();
        known.most_needed = known.most_needed.max(needed);
        if known.is_outgrown(disk.stored()) && !known.must_write {
            drop(known);
            self.probe_if(disk, |known| known.is_outgrown(disk.stored()) && !known.must_write);
        }
    }

    /// Probes if the last is old, or has been outgrown. This can take long.
    pub(super) fn refresh(&self, disk: &impl Usage) {
        self.probe_if(disk, |known| {
            known.is_outgrown(disk.stored()) || known.repeat_at <= Some(Instant::now())
        });
    }

    /// A probe takes the last of a quota for a moment. This waits until none does, and holds off the next.
    pub(super) fn pause(&self) -> MutexGuard<'_, ()> {
        self.running.lock()
    }

    fn probe_if(&self, disk: &impl Usage, is_due: impl Fn(&Known) -> bool) {
        let (_running, mut known) = (self.running.lock(), self.known.lock());
        if !is_due(&known) {
            return;
        }
        let (began, stored, shown) = (Instant::now(), disk.stored(), disk.shown_room());
        let (wanted, must_write) = (ASKED_TIMES * known.needed(stored), known.must_write);
        let for_log = RESERVE_BYTES.saturating_sub(disk.held_for_log());
        // Others may share the file system, so a probe never comes near to filling that.
        let asked = (for_log + wanted).min(shown / 2);
        known.shown_before = Some(shown);
        let fitted = MutexGuard::unlocked(&mut known, || self.fill(asked, must_write));
        known.shown_before = None;
        match fitted {
            Ok(fitted) => {
                let capacity = (disk.stored() + fitted).saturating_sub(for_log);
                known.capacity = (fitted < asked).then_some(capacity);
            }
            Err(error) if error.kind() == io::ErrorKind::Unsupported && !must_write => {
                return known.must_write = true;
            }
            Err(error) => tracing::warn!(%error, "cannot find out whether the disk has a quota"),
        }
        known.probed_to = stored + wanted;
        known.repeat_at = Some(began + PROBE_ROOM_EVERY.max(BUSY_ONE_IN * began.elapsed()));
    }

    /// How many of the `asked` bytes fit in a new file.
    fn fill(&self, asked: u64, must_write: bool) -> io::Result<u64> {
        let file = match private::create(&self.path) {
            Err(error) if is_full(&error) => return Ok(0),
            other => other?,
        };
        fs::remove_file(&self.path)?;
        let extend = if must_write { write } else { allocate };
        let (mut fitted, mut step) = (0, if must_write { WRITTEN_BYTES } else { u64::MAX });
        while fitted < asked && step >= PRECISION_BYTES {
            let bytes = step.min(asked - fitted);
            match extend(&file, fitted, bytes) {
                Ok(()) => fitted += bytes,
                Err(error) if is_full(&error) => {
                    file.set_len(fitted)?;
                    step = bytes / 2;
                }
                Err(error) => return Err(error),
            }
        }
        // Some file systems free a closed file only later.
        file.set_len(0).map(|()| fitted)
    }
}

fn allocate(file: &File, at: u64, bytes: u64) -> io::Result<()> {
    match crate::os::allocate(file, at, bytes) {
        Err(error) if is_full(&error) => Err(error),
        // ZFS reports success, and allocates nothing.
        Ok(()) if 512 * file.metadata()?.blocks() >= at + bytes => Ok(()),
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

fn write(file: &File, at: u64, bytes: u64) -> io::Result<()> {
    // A file system may compress anything else.
    let random = RandomState::new();
    let noise = Vec::from_iter((0..bytes.div_ceil(8)).map(|it| random.hash_one(it).to_le_bytes()));
    file.write_all_at(&noise.as_flattened()[..bytes as usize], at)?;
    file.sync_data()
}
