//! The one file that holds the ledger's log: two slots, and then a record for each write.
//!
//! ```text
//! | slot | slot | record | record | ... | record |
//! ```
//!
//! After a power cut, a file that ends in nonsense is normal. So is one whose last synced records
//! have been damaged, to look at, and taking that for the first would turn a sound log into a
//! plausible older one. The slots tell the two apart. Each write goes to the end of the file and to
//! the older slot, under one sync. A record that is torn or damaged is taken from its slot, and a
//! file whose records stop short of a slot's has lost what it had reported as durable.
//!
//! A write that is too large for a slot is appended twice instead. Only when that is synced does a
//! slot say so.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::LogKey;

use super::files::{
    BLOCK_BYTES, LOG_DRAFT, is_bad_block, is_full, read_past_cache, read_patiently, sync_dir,
};
use super::fingerprint::{Fingerprint, backdate};
use super::stamp::{self, Place};
use super::witness::{Witness, Writes};
use crate::durable::private;
use crate::timings::RETRY_READS_FOR;

/// Holds the entry of an epoch with a thousand batches. What a write does not fill is not written.
pub(super) const SLOT_BYTES: u64 = 256 << 10;
pub(super) const FIRST_RECORD: u64 = 2 * SLOT_BYTES;
/// A length and a checksum.
const FRAME_BYTES: u64 = 12;
/// How much is read back at a time.
const READ_BYTES: usize = 1 << 20;

pub(super) type Contents = BTreeMap<LogKey, Bytes>;

/// One atomic write, by key and in order. `None` deletes.
pub(super) type Changes = Vec<(u64, Option<Bytes>)>;

/// The latest write, as of when the slot was written.
#[derive(BorshSerialize, BorshDeserialize)]
struct Slot {
    /// Where its record begins and ends.
    start: u64,
    end: u64,
    /// Absent if the copy is in the next record.
    copy: Option<Changes>,
}

/// What the witness holds of a write.
#[derive(BorshSerialize, BorshDeserialize)]
struct Witnessed {
    stamp: Option<Bytes>,
    /// Absent if it is too large. It is then durable in the log already.
    copy: Option<Changes>,
}

/// How a log stands to its witness.
enum Standing {
    /// It ends with the write of that id, and is all that was confirmed.
    Whole(u64),
    /// It lacks just this write, which may have been confirmed.
    Lacks(u64, Changes),
    Copy,
}

impl Standing {
    /// Also returns the witness. A copy gets a new one, and so stays a copy until it is written to.
    fn of(path: &Path, stamp: Option<Bytes>) -> io::Result<(Witness, Standing)> {
        let copy = || Ok((Witness::create(stamp::folder_of(path))?, Standing::Copy));
        let Some((witness, last)) = stamp::check(path, stamp)? else { return copy() };
        let Some(writes) = witness.open_write().filter(|&[durable, _]| durable == last) else {
            return Ok((witness, Standing::Whole(last)));
        };
        let (_, stamp) = Place::of(path, &witness)?.stamp(writes)?;
        let mut slots = witness.slots()?.into_iter().filter_map(|it| Some(unframe(&it, 0)?.0));
        match slots.find(|it: &Witnessed| it.stamp == stamp).map(|it| it.copy) {
            None => Ok((witness, Standing::Whole(last))),
            Some(Some(changes)) => Ok((witness, Standing::Lacks(writes[1], changes))),
            Some(None) => copy(),
        }
    }
}

/// What a file holds, and what must be done to it before it is appended to.
pub(super) struct Scan {
    pub(super) contents: Contents,
    stamp: Option<Bytes>,
    end: u64,
    older_slot: u64,
    /// The records that were taken from their copies, each with its place.
    repairs: Vec<(u64, Changes)>,
    /// Of all the records, as they will be once repaired.
    checksum: crc32fast::Hasher,
    has_bad_blocks: bool,
    has_torn_slot: bool,
}

impl Scan {
    /// Reads a file without changing it. `InvalidData` means that it has lost something.
    pub(super) fn of(file: &mut File) -> io::Result<Scan> {
        Scan::reading(file.metadata()?.len(), RETRY_READS_FOR, |bytes, at| {
            file.read_exact_at(bytes, at)
        })
    }

    /// The same for a file of `len` bytes. A block that cannot be read within the time of
    /// `patience` is as one that was zeroed.
    pub(super) fn reading(
        len: u64,
        patience: Duration,
        read: impl Fn(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Scan> {
        let (bytes, bad_until) = read_around_bad_blocks(len, patience, read)?;
        let slots = [0, SLOT_BYTES].map(|at| unframe::<Slot>(&bytes, at).map(|(slot, _)| slot));
        let [first, second] = slots.each_ref().map(|slot| slot.as_ref().map(|slot| slot.end));
        let durable =
            first.max(second).ok_or_else(|| invalid("nothing shows whether it is whole"))?;
        let older_slot = if first < second { 0 } else { SLOT_BYTES };
        let copy_of = |start| {
            let slot = slots.iter().flatten().find(|slot| slot.start == start)?;
            Some((slot.copy.clone().or_else(|| Some(unframe(&bytes, slot.end)?.0))?, slot.end))
        };
        let (mut contents, mut end, mut repairs) = (Contents::new(), FIRST_RECORD, Vec::new());
        let mut checksum = crc32fast::Hasher::new();
        loop {
            let (changes, next) = if let Some((changes, next)) = unframe(&bytes, end) {
                checksum.update(&bytes[end as usize..next as usize]);
                (changes, next)
            } else if let Some((copy, next)) = copy_of(end) {
                checksum.update(&frame(&copy, end)?);
                repairs.push((end, copy.clone()));
                (copy, next)
            } else {
                break;
            };
            apply(&mut contents, changes);
            end = next;
        }
        if end < durable {
            return Err(invalid(format!("it is sound for {end} of its {durable} bytes")));
        }
        let has_torn_slot = slots.iter().any(Option::is_none);
        // No power cut leaves a bad block, so this is not a write that was torn in both its places.
        if bad_until > end && end < len && has_torn_slot {
            return Err(invalid("neither its end nor the slot for that can be read"));
        }
        let stamp = contents.remove(&LogKey(stamp::KEY));
        Ok(Scan {
            contents,
            stamp,
            end,
            older_slot,
            repairs,
            checksum,
            has_bad_blocks: bad_until > 0,
            has_torn_slot,
        })
    }
}

/// Also returns where the last block that could not be read ends, or 0.
fn read_around_bad_blocks(
    len: u64,
    patience: Duration,
    read: impl Fn(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<(Vec<u8>, u64)> {
    let (mut bytes, mut bad_until) = (vec![0; len as usize], 0);
    let is_read = |result| match result {
        Err(error) if is_bad_block(&error) => Ok(false),
        other => io::Result::map(other, |()| true),
    };
    if !is_read(read_patiently(patience, || read(&mut bytes, 0)))? {
        for (at, block) in (0..).step_by(BLOCK_BYTES).zip(bytes.chunks_mut(BLOCK_BYTES)) {
            if !is_read(read(block, at))? {
                block.fill(0);
                bad_until = at + block.len() as u64;
            }
        }
    }
    Ok((bytes, bad_until))
}

/// What a file's records were at some moment. Appending leaves those as they are, so any thread may
/// check them at any later time.
#[derive(Clone)]
pub(super) struct Records {
    path: PathBuf,
    file: Fingerprint,
    end: u64,
    checksum: u32,
}

impl Records {
    /// Whether another file has taken the place of theirs, as at each of the ledger's snapshots.
    pub(super) fn are_replaced(&self) -> bool {
        self.file.is_replaced_by(Fingerprint::of(&self.path))
    }

    /// Whether the device is seen to hold something else. A lack of descriptors shows nothing.
    /// Calls `on_read` as each read begins.
    pub(super) fn are_damaged(&self, on_read: impl Fn()) -> bool {
        let mut found = crc32fast::Hasher::new();
        let read = (FIRST_RECORD..self.end).step_by(READ_BYTES).try_for_each(|at| {
            on_read();
            let len = READ_BYTES.min((self.end - at) as usize);
            read_past_cache(&self.path, at, len).map(|bytes| found.update(&bytes))
        });
        match read {
            Ok(()) => found.finalize() != self.checksum,
            Err(error) => is_bad_block(&error) || error.kind() == io::ErrorKind::UnexpectedEof,
        }
    }
}

/// The file, open for appending.
pub(super) struct LogFile {
    path: PathBuf,
    file: File,
    left_as: Fingerprint,
    end: u64,
    older_slot: u64,
    /// Present until the first write, and after one that failed, when rubbish may follow `end`. The
    /// work is left for the next write, since the disk may be full now.
    repairs: Option<Vec<(u64, Changes)>>,
    /// Whether the older slot may tell of a write that failed, or was torn and could be made whole by
    /// a part of the next.
    has_stray_slot: bool,
    /// Whether the witness's name may tell of a write that failed.
    has_stray_name: bool,
    /// A write that only the witness has, with its id.
    lacks: Option<(u64, Changes)>,
    /// Whether it is a copy that does not say so yet. The write that gives it a true [stamp] must.
    is_unmarked_copy: bool,
    /// Whether it may be marked as a copy only because it was to be replaced. The next write undoes that.
    has_stray_mark: bool,
    place: Place,
    witness: Witness,
    /// Of all the records up to `end`.
    checksum: crc32fast::Hasher,
    /// Whether a start may be unable to read it. It must then be replaced, and not appended to.
    pub(super) is_damaged: bool,
}

impl LogFile {
    /// Puts a file with these `contents` at `path` in one step, in place of any that is there.
    pub(super) fn create(
        path: &Path,
        witness: Witness,
        contents: &Contents,
    ) -> io::Result<LogFile> {
        let draft = path.with_file_name(LOG_DRAFT);
        let write = || {
            let file = private::create(&draft)?;
            let (path, left_as) = (draft.clone(), Fingerprint::of(&draft));
            let place = Place::of(&draft, &witness)?;
            let stamp = place.stamp(witness.last_write())?;
            let mut log = LogFile {
                path,
                file,
                left_as,
                end: FIRST_RECORD,
                older_slot: 0,
                repairs: None,
                has_stray_slot: false,
                has_stray_name: false,
                lacks: None,
                is_unmarked_copy: false,
                has_stray_mark: false,
                place,
                witness,
                checksum: crc32fast::Hasher::new(),
                is_damaged: false,
            };
            let changes = contents.iter().map(|(key, value)| (key.0, Some(value.clone())));
            // The witness is left alone, since a draft may never be the log.
            log.write(changes.chain([stamp]).collect(), None)?;
            // Otherwise the first slot could pass for the whole log once the second had been used and lost.
            log.write(Changes::new(), None)?;
            Ok(log)
        };
        let log = write().and_then(|log| fs::rename(&draft, path).map(|()| log));
        let log = log.inspect_err(|_: &io::Error| drop(fs::remove_file(&draft)))?;
        // The old file has gone, so this failure must not pass for a lack of space.
        let folder = path.parent().expect("the log is in a folder");
        sync_dir(folder)
            .map_err(|error| invalid(format!("its folder cannot be synced: {error}")))?;
        Ok(LogFile { path: path.to_owned(), ..log })
    }

    /// Opens the file and reads all of it.
    pub(super) fn open(path: &Path) -> io::Result<(LogFile, Contents)> {
        let mut file = File::options().read(true).write(true).open(path)?;
        // A killed process may have left writes that only the page cache holds. And after a failed
        // sync, Linux goes on showing pages that never reached the disk.
        file.sync_data()?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).ok();
        let Scan {
            mut contents,
            stamp,
            end,
            older_slot,
            repairs,
            checksum,
            has_bad_blocks: is_damaged,
            has_torn_slot,
        } = Scan::of(&mut file)?;
        // Trouble with the witness must not pass for a log that is missing or corrupt.
        let blame = |error| if is_corruption(&error) { io::Error::other(error) } else { error };
        let (witness, standing) = Standing::of(path, stamp).map_err(blame)?;
        let place = Place::of(path, &witness).map_err(blame)?;
        let is_unmarked_copy = matches!(standing, Standing::Copy) && !contents.is_empty();
        if is_unmarked_copy {
            contents.entry(LogKey::COPIED).or_default();
        }
        let (path, left_as, repairs) = (path.to_owned(), Fingerprint::of(path), Some(repairs));
        let mut log = LogFile {
            path,
            file,
            left_as,
            end,
            older_slot,
            repairs,
            has_stray_slot: has_torn_slot,
            has_stray_name: false,
            lacks: None,
            is_unmarked_copy,
            has_stray_mark: false,
            place,
            witness,
            checksum,
            is_damaged,
        };
        log.catch_up(standing, &mut contents).map_err(blame)?;
        Ok((log, contents))
    }

    /// Brings the log and its witness level, since the node may confirm all that a start has found.
    /// Like a new witness, this syncs the folder, where a killed process may have replaced the file.
    fn catch_up(&mut self, standing: Standing, contents: &mut Contents) -> io::Result<()> {
        match standing {
            Standing::Whole(last) => self.witness.settle(last),
            Standing::Lacks(id, changes) => {
                apply(contents, changes.clone());
                contents.remove(&LogKey(stamp::KEY));
                (self.lacks, self.has_stray_name) = (Some((id, changes)), true);
                match if self.is_damaged { self.rewrite(contents) } else { self.make_again() } {
                    // The next write does this first. Until then it may not be durable, but a node
                    // confirms nothing before it has written a record of its start.
                    Err(error) if is_full(&error) => Ok(()),
                    other => other,
                }
            }
            Standing::Copy => Ok(()),
        }
    }

    /// Makes the write that it lacks, if any. Until then the witness is left alone: it has the only copy.
    fn make_again(&mut self) -> io::Result<()> {
        let Some((id, changes)) = self.lacks.clone() else { return Ok(()) };
        self.repair_and_write(changes, None)?;
        self.witness.settle(id)?;
        self.lacks = None;
        Ok(())
    }

    fn repair_and_write(&mut self, changes: Changes, witnessed: Option<Writes>) -> io::Result<()> {
        let result = self.repair().and_then(|()| self.write(changes, witnessed));
        if result.as_ref().is_err_and(|error| !is_corruption(error)) {
            self.note_own_write();
            self.repairs.get_or_insert_default();
        }
        result
    }

    /// Whether it is a copy that has not been written to since it was made.
    pub(super) fn is_unmarked_copy(&self) -> bool {
        self.is_unmarked_copy
    }

    /// The length of its records.
    pub(super) fn len(&self) -> u64 {
        self.end - FIRST_RECORD
    }

    pub(super) fn records(&self) -> Records {
        let checksum = self.checksum.clone().finalize();
        Records { path: self.path.clone(), file: self.left_as, end: self.end, checksum }
    }

    /// Returns once the write is durable. After a failure it may be there, whole, or not at all.
    pub(super) fn append(&mut self, changes: Changes) -> io::Result<()> {
        self.check_is_intact()?;
        self.make_again()?;
        // First, since a name that outlived its write would show that the log has lost something.
        if self.has_stray_name {
            self.witness.take_back()?;
        }
        let writes = self.witness.next_write();
        let stamp = self.place.stamp(writes)?;
        let mark = self.is_unmarked_copy.then(|| (LogKey::COPIED.0, Some(Bytes::new())));
        let mark = mark.or(self.has_stray_mark.then_some((LogKey::COPIED.0, None)));
        let changes = [stamp].into_iter().chain(mark).chain(changes).collect();
        let result = self.repair_and_write(changes, Some(writes));
        self.has_stray_name = result.is_err();
        if result.is_ok() {
            (self.is_unmarked_copy, self.has_stray_mark) = (false, false);
        }
        result
    }

    /// Replaces the file with one that holds just `contents`. The old one is not read.
    pub(super) fn rewrite(&mut self, contents: &Contents) -> io::Result<()> {
        if self.left_as.is_replaced_by(Fingerprint::of(&self.path)) {
            return Err(invalid("something else has replaced its file"));
        }
        self.witness.mend()?;
        self.mark_if_linked(contents)?;
        let new = LogFile::create(&self.path, self.witness.clone(), contents)?;
        *self = LogFile { has_stray_name: self.has_stray_name, ..new };
        // This renames the witness, so that it no longer agrees with the old file.
        self.append(Changes::new())
    }

    /// Marks the file as a copy if a hard link would keep it once it is replaced. Linked back together
    /// with the witness, it would otherwise pass for the log. A damaged file may take no more writes.
    fn mark_if_linked(&mut self, contents: &Contents) -> io::Result<()> {
        let own_links = u64::from(Fingerprint::of(&self.path) != Fingerprint::Absent);
        if self.file.metadata().is_ok_and(|it| it.nlink() <= own_links) {
            return Ok(());
        }
        let mark = vec![(LogKey::COPIED.0, Some(Bytes::new()))];
        let marked = if self.check_is_intact().is_ok() {
            self.append(mark)
        } else {
            self.write_as_found(mark)
        };
        self.has_stray_mark = !contents.contains_key(&LogKey::COPIED);
        if self.is_damaged { Ok(()) } else { marked }
    }

    /// Adds to a file that something else has changed, and whose records may now end anywhere. One that
    /// cannot be read is left alone.
    fn write_as_found(&mut self, changes: Changes) -> io::Result<()> {
        self.is_damaged = true;
        let Scan { end, older_slot, repairs, .. } = Scan::of(&mut self.file)?;
        (self.end, self.older_slot, self.has_stray_slot) = (end, older_slot, false);
        self.repairs = Some(repairs);
        match self.repair() {
            // That is said of a deleted file, but only once the work is done.
            Err(error) if !is_corruption(&error) => Err(error),
            _ => self.write(changes, None),
        }
    }

    /// Writes to a file that has been deleted would succeed, and be gone at the next start.
    pub(super) fn check_is_intact(&self) -> io::Result<()> {
        if Fingerprint::of(&self.path) != self.left_as {
            Err(invalid("something else has changed or replaced its file"))
        } else if self.witness.is_missing() {
            Err(invalid("something else has deleted or renamed its witness"))
        } else {
            Ok(())
        }
    }

    fn note_own_write(&mut self) {
        backdate(&self.file);
        self.left_as = self.left_as.after_own_write(Fingerprint::of(&self.path));
    }

    /// A busy node is nearly always in a sync, so a change during one must not pass for its own.
    fn sync(&mut self, witnessed: Option<(Writes, Option<Changes>)>) -> io::Result<()> {
        self.note_own_write();
        match witnessed {
            Some((writes, copy)) => {
                let slot = frame(&Witnessed { stamp: self.place.stamp(writes)?.1, copy }, 0)?;
                self.witness.sync_with(&self.file, writes, &slot)?;
            }
            None => self.file.sync_data()?,
        }
        self.check_is_intact()
    }

    /// Has a sync of its own, because the next write may take the slot that a repair comes from.
    pub(super) fn repair(&mut self) -> io::Result<()> {
        // First, since a slot that outlived its record would show that the file has lost something.
        if self.has_stray_slot {
            self.file.write_all_at(&[0; FRAME_BYTES as usize], self.older_slot)?;
            self.sync(None)?;
            self.has_stray_slot = false;
        }
        let Some(repairs) = &self.repairs else { return Ok(()) };
        for (at, changes) in repairs {
            self.file.write_all_at(&frame(changes, *at)?, *at)?;
        }
        self.file.set_len(self.end)?;
        self.sync(None)?;
        self.repairs = None;
        Ok(())
    }

    fn write(&mut self, changes: Changes, witnessed: Option<Writes>) -> io::Result<()> {
        let (start, record) = (self.end, frame(&changes, self.end)?);
        let mut end = start + record.len() as u64;
        self.file.write_all_at(&record, start)?;
        let mut checksum = self.checksum.clone();
        checksum.update(&record);
        let mut slot = Slot { start, end, copy: Some(changes) };
        if FRAME_BYTES + borsh::object_length(&slot)? as u64 > SLOT_BYTES {
            let copy = frame(&slot.copy.take().expect("it was set above"), end)?;
            self.file.write_all_at(&copy, end)?;
            self.sync(None)?;
            checksum.update(&copy);
            end += record.len() as u64;
        }
        self.has_stray_slot = true;
        self.file.write_all_at(&frame(&slot, self.older_slot)?, self.older_slot)?;
        self.sync(witnessed.map(|writes| (writes, slot.copy)))?;
        self.has_stray_slot = false;
        self.checksum = checksum;
        (self.end, self.older_slot) = (end, SLOT_BYTES - self.older_slot);
        Ok(())
    }
}

pub(super) fn apply(contents: &mut Contents, changes: Changes) {
    for (key, value) in changes {
        match value {
            Some(value) => contents.insert(LogKey(key), value),
            None => contents.remove(&LogKey(key)),
        };
    }
}

fn frame(value: &impl BorshSerialize, at: u64) -> io::Result<Vec<u8>> {
    let body = borsh::to_vec(value)?;
    let header = borsh::to_vec(&(body.len() as u64, checksum(&body, at)))?;
    Ok([header, body].concat())
}

/// The value that was framed for the place `at`, if that is what is there, and where it ends.
fn unframe<T: BorshDeserialize>(file: &[u8], at: u64) -> Option<(T, u64)> {
    let mut rest = file.get(at as usize..)?;
    let (len, found) = <(u64, u32)>::deserialize(&mut rest).ok()?;
    let body = rest.get(..len as usize).filter(|body| checksum(body, at) == found)?;
    Some((borsh::from_slice(body).ok()?, at + FRAME_BYTES + len))
}

/// It covers the place too, so that a record which has moved does not pass.
fn checksum(body: &[u8], at: u64) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    [&at.to_le_bytes(), body].into_iter().for_each(|bytes| hasher.update(bytes));
    hasher.finalize()
}

fn invalid(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.into())
}

/// Whether the log itself is bad. A full disk or a lack of permission is no reason to give it up.
pub(super) fn is_corruption(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound)
}
