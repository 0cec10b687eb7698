//! The log's `fjall` database, from its opening until a write fails.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use tidewater_ledger::LogKey;

use super::tally::Tally;

/// Holds the number of writes so far, for comparing with the [`Tally`]. The ledger never sees it.
const WRITES: LogKey = LogKey(u64::MAX);

pub(super) struct LogStore {
    database: Database,
    entries: Keyspace,
    writes: u64,
    tally: Tally,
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
        let mut contents = BTreeMap::new();
        for entry in entries.iter() {
            let (key, value) = entry.into_inner()?;
            let key =
                key[..].try_into().map_err(|_| invalid("a key has the wrong length".into()))?;
            contents.insert(LogKey(u64::from_be_bytes(key)), Bytes::copy_from_slice(&value));
        }
        let writes = contents.remove(&WRITES).map_or(Ok(0), |it| borsh::from_slice(&it))?;
        let tally = Tally::open(&path.join("tally"))?;
        if writes < tally.writes() {
            return Err(invalid(format!("it has {writes} of {} writes", tally.writes())).into());
        }
        Ok((LogStore { database, entries, writes, tally }, contents))
    }

    /// After a failure the store is of no more use, and the write may or may not be in it, whole.
    pub(super) fn write(&mut self, changes: BTreeMap<LogKey, Option<Bytes>>) -> fjall::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (LogKey(key), value) in changes {
            match value {
                Some(value) => batch.insert(&self.entries, key.to_be_bytes(), &value[..]),
                None => batch.remove(&self.entries, key.to_be_bytes()),
            }
        }
        self.writes += 1;
        batch.insert(&self.entries, WRITES.0.to_be_bytes(), self.writes.to_le_bytes());
        batch.commit()?;
        self.tally.note(self.writes);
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
