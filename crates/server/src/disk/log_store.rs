//! The log's `fjall` database, from its opening until a write fails.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use tidewater_ledger::LogKey;

use super::echo::{Echo, Write};
use super::inventory::Inventory;
use super::journal::Journal;
use crate::os::Priority;
use crate::threads::ThreadPool;

/// Holds the latest write's number and checksum. The ledger never sees it.
const WRITES: u64 = u64::MAX;

pub(super) struct LogStore {
    database: Database,
    entries: Keyspace,
    writes: u64,
    /// A write that only the echo has. It is put back with the next, since the disk may be full now.
    dropped: Option<Write>,
    inventory: Inventory,
    journal: Journal,
    echo: Arc<Mutex<Echo>>,
    /// Syncs the echo while this thread syncs the journal, so that a commit waits for just one.
    echoer: ThreadPool,
}

impl LogStore {
    /// Opens the store, making it if need be, and reads all of it.
    pub(super) fn open(path: &Path) -> fjall::Result<(LogStore, BTreeMap<LogKey, Bytes>)> {
        forget_cached_pages(path);
        // The log is read only here and stays small, so it needs no cache to speak of.
        let database = Database::builder(path).worker_threads(1).cache_size(1 << 20).open()?;
        let options = || KeyspaceCreateOptions::default().max_memtable_size(8 << 20);
        let entries = database.keyspace("log", options)?;
        // A killed process may have left writes that only the page cache holds.
        database.persist(PersistMode::SyncAll)?;
        let last = entries.get(WRITES.to_be_bytes())?;
        let (writes, checksum) = last.map_or(Ok((0, 0)), |it| borsh::from_slice(&it))?;
        let (mut echo, latest) = Echo::open(path)?;
        match latest {
            None if writes == 0 => echo.repeat(&Write::default())?,
            None => return Err(invalid("nothing shows whether it is whole".into()).into()),
            Some(Write { number, .. }) if number > writes + 1 => {
                return Err(invalid(format!("it has {writes} of {number} writes")).into());
            }
            Some(_) => {}
        }
        let mut store = LogStore {
            database,
            entries,
            writes,
            dropped: latest.filter(|write| write.number > writes),
            inventory: Inventory::default(),
            journal: Journal::newest_in(path),
            echo: Arc::new(Mutex::new(echo)),
            echoer: ThreadPool::spawn("disk-echo", 1, Priority::Prompt),
        };
        let contents = store.contents()?;
        contents.iter().for_each(|(key, value)| store.inventory.note(key.0, Some(value)));
        if store.inventory.checksum() != store.dropped.as_ref().map_or(checksum, |it| it.checksum) {
            return Err(invalid("it does not hold what was written to it".into()).into());
        }
        Ok((store, contents))
    }

    fn contents(&self) -> fjall::Result<BTreeMap<LogKey, Bytes>> {
        let mut contents = BTreeMap::new();
        for entry in self.entries.iter() {
            let (key, value) = entry.into_inner()?;
            let key =
                key[..].try_into().map_err(|_| invalid("a key has the wrong length".into()))?;
            contents.insert(LogKey(u64::from_be_bytes(key)), Bytes::copy_from_slice(&value));
        }
        contents.remove(&LogKey(WRITES));
        for (key, value) in self.dropped.iter().flat_map(|write| write.changes.clone()) {
            match value {
                Some(value) => contents.insert(LogKey(key), value),
                None => contents.remove(&LogKey(key)),
            };
        }
        Ok(contents)
    }

    /// How many writes it has had in its life.
    pub(super) fn writes(&self) -> u64 {
        self.writes + u64::from(self.dropped.is_some())
    }

    /// After a failure the store is of no more use, and the write may or may not be in it, whole.
    pub(super) fn write(&mut self, changes: BTreeMap<LogKey, Option<Bytes>>) -> fjall::Result<()> {
        // Writes to a file that has been deleted would succeed, and be gone at the next start.
        if !self.journal.is_intact() || !self.echo.lock().is_intact() {
            return Err(invalid("something else has changed or replaced its files".into()).into());
        }
        self.dropped.take().map_or(Ok(()), |write| self.commit(&write))?;
        changes.iter().for_each(|(key, value)| self.inventory.note(key.0, value.as_deref()));
        let changes = changes.into_iter().map(|(LogKey(key), value)| (key, value)).collect();
        let (number, checksum) = (self.writes + 1, self.inventory.checksum());
        let write = Arc::new(Write { number, checksum, changes });
        let ((report, echoed), echo, copy) = (mpsc::channel(), self.echo.clone(), write.clone());
        self.echoer.add(move || drop(report.send(echo.lock().repeat(&copy))));
        let committed = self.commit(&write);
        let echoed = echoed.recv().expect("the echo's thread lives as long as the store");
        committed.and(echoed.map_err(Into::into))
    }

    fn commit(&mut self, write: &Write) -> fjall::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (key, value) in &write.changes {
            match value {
                Some(value) => batch.insert(&self.entries, key.to_be_bytes(), &value[..]),
                None => batch.remove(&self.entries, key.to_be_bytes()),
            }
        }
        batch.insert(
            &self.entries,
            WRITES.to_be_bytes(),
            borsh::to_vec(&(write.number, write.checksum))?,
        );
        batch.commit()?;
        self.writes = write.number;
        self.journal.note_own_write();
        Ok(())
    }
}

/// After a failed sync, Linux goes on showing pages that never reached the disk. Writes appended
/// behind those would be lost with them at the next power cut.
fn forget_cached_pages(dir: &Path) {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    for _file in files.filter_map(|entry| File::open(entry.path()).ok()) {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&_file, 0, None, rustix::fs::Advice::DontNeed).ok();
    }
}

fn invalid(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
