//! An empty file beside the log, whose *name* says which write to the log came last.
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
//! The last name is then synced too, so that no power cut leaves `a-b` after a write that was confirmed.
//! But a slow disk is waited for only once: there, that name waits for the next write.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use super::files::{WITNESS, is_witness, names_in};
use crate::security::random_bytes;
use crate::timings::SLOW_SYNC;

/// The ids of the last write that is known to be durable, and of the last that was begun.
pub(super) type Writes = [u64; 2];

#[derive(Clone)]
pub(super) struct Witness {
    folder: PathBuf,
    /// Kept open, so that a write needs no descriptor.
    open_folder: Arc<File>,
    writes: Writes,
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
        let witness = Witness::named(folder, [new_id(); 2])?;
        File::create(witness.path())?.sync_all()?;
        witness.open_folder.sync_all().map(|()| witness)
    }

    fn named(folder: &Path, writes: Writes) -> io::Result<Witness> {
        Ok(Witness { folder: folder.to_owned(), open_folder: File::open(folder)?.into(), writes })
    }

    pub(super) fn path(&self) -> PathBuf {
        self.folder.join(name_for(self.writes))
    }

    pub(super) fn is_missing(&self) -> bool {
        fs::exists(self.path()).is_ok_and(|exists| !exists)
    }

    /// Makes it the one witness in its folder again, for a log that is about to be written afresh.
    pub(super) fn mend(&self) -> io::Result<()> {
        let others = witnesses_in(&self.folder)?.into_iter().map(|name| self.folder.join(name));
        others.filter(|path| *path != self.path()).try_for_each(fs::remove_file)?;
        if self.is_missing() {
            File::create(self.path())?.sync_all()?;
        }
        Ok(())
    }

    /// Whether a crash can have left it beside a log that is stamped with these.
    pub(super) fn agrees_with(&self, writes: Writes) -> bool {
        writes.iter().any(|id| self.writes.contains(id))
    }

    /// Catches up with the durable log that a start has found, since the node may confirm all of that.
    pub(super) fn settle(&mut self, [_, last]: Writes) -> io::Result<()> {
        self.rename([last; 2])?;
        self.open_folder.sync_all()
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
    pub(super) fn sync_with(&mut self, log: &File, writes: Writes) -> io::Result<()> {
        let began = Instant::now();
        self.rename(writes)?;
        let sync_name = || self.open_folder.sync_all();
        thread::scope(|scope| {
            let helper = thread::Builder::new().spawn_scoped(scope, sync_name);
            log.sync_data()?;
            helper.map_or_else(|_| sync_name(), |it| it.join().expect("a sync does not panic"))
        })?;
        self.rename([writes[1]; 2])?;
        if began.elapsed() < SLOW_SYNC {
            // The write stands either way. To fail it would erase it, and leave a name that agrees with no log.
            _ = self.open_folder.sync_all();
        }
        Ok(())
    }

    fn rename(&mut self, writes: Writes) -> io::Result<()> {
        fs::rename(self.path(), self.folder.join(name_for(writes)))?;
        self.writes = writes;
        Ok(())
    }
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
