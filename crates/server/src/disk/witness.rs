//! A file beside the log, whose *name* says which write to the log came last.
//!
//! Each write has a random id. The witness is renamed twice for it, before anyone hears of it:
//!
//! ```text
//! witness-a-a ── write b ──▶ witness-a-b ── sync the log and the name ──▶ witness-b-b
//! ```
//!
//! The write's [stamp](super::stamp) holds `a` and `b` too. So whichever of these steps a power cut
//! undoes, the name and the log share an id. A log that is put back shares none with `b-b`. If a power
//! cut has left `a-b`, a backup from before `b` still brings another name, and so another file.
//!
//! All syncs run side by side, and the last name waits for the next, so that a slow disk is waited for
//! only once. So `a-b` beside a log that ends at `a` may mean that `b` was cut short, or that it was
//! confirmed and the log alone was put back. Either way it is sound to make `b` again, and so the file
//! *holds* each write too. It has two slots, since `a-b` can outlast the start of the write after `b`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use super::files::{BLOCK_BYTES, WITNESS, is_bad_block, is_witness, names_in};
use crate::durable::private;
use crate::os::Priority;
use crate::security::random_bytes;
use crate::threads::ThreadPool;

/// The ids of the last write that is known to be durable, and of the last that was begun.
pub(super) type Writes = [u64; 2];

/// Has room for whatever fits in a slot of the log, and a stamp.
const SLOT_BYTES: u64 = 260 << 10;

#[derive(Clone)]
pub(super) struct Witness {
    folder: PathBuf,
    /// These are kept open, so that a write needs no descriptor.
    open_folder: Arc<File>,
    file: Arc<File>,
    writes: Writes,
    older_slot: u64,
    /// These sync the folder and the file while the writer syncs the log.
    helpers: Arc<ThreadPool>,
}

impl Witness {
    /// The one in `folder`, unless there are none or several.
    pub(super) fn find(folder: &Path) -> io::Result<Option<Witness>> {
        let parse = |name: &Path| {
            let (durable, begun) = name.to_str()?.strip_prefix(WITNESS)?.split_once('-')?;
            Some([u64::from_str_radix(durable, 16).ok()?, u64::from_str_radix(begun, 16).ok()?])
        };
        let [name] = &witnesses_in(folder)?[..] else { return Ok(None) };
        let writes = parse(name).filter(|&writes| *name == name_for(writes));
        writes.map(|writes| Witness::named(folder, writes)).transpose()
    }

    /// Makes one that agrees with no log yet, in place of any that are in `folder`.
    pub(super) fn create(folder: &Path) -> io::Result<Witness> {
        witnesses_in(folder)?.iter().try_for_each(|name| fs::remove_file(folder.join(name)))?;
        let writes = [new_id(); 2];
        private::create(&folder.join(name_for(writes)))?.sync_all()?;
        let witness = Witness::named(folder, writes)?;
        witness.open_folder.sync_all().map(|()| witness)
    }

    fn named(folder: &Path, writes: Writes) -> io::Result<Witness> {
        let file = open(&folder.join(name_for(writes)))?;
        let open_folder = File::open(folder)?.into();
        let helpers = ThreadPool::spawn("disk-log", 2, Priority::Prompt).into();
        Ok(Witness { folder: folder.to_owned(), open_folder, file, writes, older_slot: 0, helpers })
    }

    pub(super) fn path(&self) -> PathBuf {
        self.folder.join(name_for(self.writes))
    }

    pub(super) fn is_missing(&self) -> bool {
        fs::exists(self.path()).is_ok_and(|exists| !exists)
    }

    /// Makes it the one witness in its folder again, for a log that is about to be written afresh.
    pub(super) fn mend(&mut self) -> io::Result<()> {
        let others = witnesses_in(&self.folder)?.into_iter().map(|name| self.folder.join(name));
        others.filter(|path| *path != self.path()).try_for_each(fs::remove_file)?;
        if self.is_missing() {
            private::create(&self.path())?.sync_all()?;
        }
        self.file = open(&self.path())?;
        Ok(())
    }

    /// Whether a crash can have left it beside a log that is stamped with these.
    pub(super) fn agrees_with(&self, [durable, last]: Writes) -> bool {
        self.writes.contains(&last) || durable == self.writes[1]
    }

    /// The write that it names as begun, unless that has ended.
    pub(super) fn open_write(&self) -> Option<Writes> {
        Some(self.writes).filter(|[durable, begun]| durable != begun)
    }

    /// What its slots hold. One that cannot be read is as one that was torn.
    pub(super) fn slots(&self) -> io::Result<Vec<Vec<u8>>> {
        let len = self.file.metadata()?.len();
        let read = |at| {
            let mut bytes = vec![0; len.saturating_sub(at).min(SLOT_BYTES) as usize];
            match self.file.read_exact_at(&mut bytes, at) {
                Err(error) if is_bad_block(&error) => Ok(Vec::new()),
                other => other.map(|()| bytes),
            }
        };
        [0, SLOT_BYTES].into_iter().map(read).collect()
    }

    /// Durably names just the write that the log ends with.
    pub(super) fn settle(&mut self, last: u64) -> io::Result<()> {
        self.rename([last; 2])?;
        self.open_folder.sync_all()
    }

    /// Durably stops naming a write that has failed.
    pub(super) fn take_back(&mut self) -> io::Result<()> {
        self.settle(self.writes[0])
    }

    /// What to stamp the next write with.
    pub(super) fn next_write(&self) -> Writes {
        [self.writes[0], new_id()]
    }

    /// What to stamp a new file with, so that it agrees with the name whichever file a crash leaves.
    pub(super) fn last_write(&self) -> Writes {
        [self.writes[0]; 2]
    }

    /// Syncs the `log`, which has just been written to and stamped with `writes`, and records that.
    pub(super) fn sync_with(&mut self, log: &File, writes: Writes, slot: &[u8]) -> io::Result<()> {
        // To write a part of a block, the kernel would have to read it, and it may be bad.
        let padding = vec![0; slot.len().next_multiple_of(BLOCK_BYTES) - slot.len()];
        self.file.write_all_at(&[slot, &padding].concat(), self.older_slot)?;
        self.rename(writes)?;
        let (done, results) = mpsc::channel();
        let (folder, file, also_done) = (self.open_folder.clone(), self.file.clone(), done.clone());
        self.helpers.add(move || drop(done.send(folder.sync_all())));
        self.helpers.add(move || drop(also_done.send(file.sync_data())));
        let synced = log.sync_data();
        let [first, second] = [(); 2].map(|()| results.recv().expect("a sync does not panic"));
        synced.and(first).and(second)?;
        self.rename([writes[1]; 2])?;
        self.older_slot = SLOT_BYTES - self.older_slot;
        Ok(())
    }

    fn rename(&mut self, writes: Writes) -> io::Result<()> {
        fs::rename(self.path(), self.folder.join(name_for(writes)))?;
        self.writes = writes;
        Ok(())
    }
}

fn open(path: &Path) -> io::Result<Arc<File>> {
    File::options().read(true).write(true).open(path).map(Arc::new)
}

/// A count would be used twice, if a backup saw a write that a power cut then undid.
fn new_id() -> u64 {
    u64::from_le_bytes(random_bytes())
}

fn name_for([durable, begun]: Writes) -> PathBuf {
    format!("{WITNESS}{durable:016x}-{begun:016x}").into()
}

fn witnesses_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(names_in(folder)?.into_iter().filter(|name| is_witness(name)).collect())
}
