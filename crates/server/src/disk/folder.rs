//! A node's data folder: whose it is, and how much room it has.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use tidewater_ledger::{NodeId, OLDEST_FORMAT, latest_format};

use super::ballast::{BALLAST, Ballast};
use super::files::{
    CLOCK, FRAGMENTS, LOG, LOG_FILE, SETTINGS, UNUSED, VOUCHED, is_bad_block, is_full,
    read_patiently, side_by_side, sync_dir,
};
use super::quarantine::{self, QUARANTINE};
use super::room_probe::RoomProbe;
use crate::durable;
use crate::durable::private::{self, GROUP, OTHERS};
use crate::rows::Ids;
use crate::timings::RETRY_READS_FOR;

/// The latest format of a data folder that this build opens, and the one that it moves a cluster to.
pub const DISK_FORMAT: u32 = tidewater_ledger::FORMAT;
/// Up to this much of what ext4 calls free is for its own use, and not even root can have it.
const KEPT_FROM_ROOT_BYTES: u64 = 16 << 20;

/// Holds the reason for which the last run gave up its log.
const DISOWNED: &str = "disowned";

/// The node that a folder belongs to.
#[derive(Clone)]
pub(crate) struct Owner {
    pub(crate) cluster: String,
    pub(crate) fingerprint: u64,
    pub(crate) node: NodeId,
    /// They are in the fingerprint too, but a salvage must be able to read them.
    pub(crate) ids: Ids,
}

/// A data folder that this process alone has open.
pub(super) struct Folder {
    pub(super) path: PathBuf,
    pub(super) ballast: Ballast,
    /// Present if there may be a quota that [`Folder::free_bytes`] does not show.
    pub(super) probe: Option<RoomProbe>,
    owner: Owner,
    /// The format that its `owner` file names: the latest of anything that has been stored in it.
    format: AtomicU32,
    lock: Lock,
}

/// A folder that has been opened and locked.
pub(super) struct Lock(pub(super) File);

impl Drop for Lock {
    /// To close it is not enough, since a child process has a copy until that has started.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

impl Folder {
    /// Locks the folder, and claims it for `owner` unless it is somebody else's.
    pub(super) fn open(path: &Path, owner: &Owner) -> Result<Folder> {
        let shown = path.display();
        let lock = durable::create_dir_all(path).and_then(|()| File::open(path));
        let lock = lock.with_context(|| format!("cannot open the data folder {shown}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another node is using the data folder {shown}"),
            other => other.with_context(|| format!("cannot lock the data folder {shown}"))?,
        }
        let folder = Folder {
            path: path.to_owned(),
            ballast: Ballast::of(path),
            probe: crate::os::may_hide_a_quota(&lock).then(|| RoomProbe::of(path)),
            owner: owner.clone(),
            format: OLDEST_FORMAT.into(),
            lock: Lock(lock),
        };
        let found = match read_patiently(RETRY_READS_FOR, || fs::read(path.join("owner"))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_bad_block(&error) => None,
            other => unseal(&other.with_context(|| format!("cannot read {shown}/owner"))?),
        };
        match found {
            Some(found) => {
                let format = owner.check(&found).with_context(|| format!("cannot use {shown}"))?;
                folder.format.store(format, Relaxed);
                folder.shut_out(OTHERS)?;
                folder.sync_as_found().and_then(|()| folder.check_for_log())
            }
            None => {
                folder.shut_out(GROUP | OTHERS)?;
                folder.claim()
            }
        }
        .with_context(|| format!("cannot write to {shown}"))?;
        Ok(folder)
    }

    /// Only the folder's owner can close it, and a volume may be root's. So what earlier runs left in
    /// it is closed too, and one or the other must succeed.
    fn shut_out(&self, users: u32) -> Result<()> {
        let is_closed = private::restrict(users, &self.path).is_ok();
        let outsiders = private::outsiders_of(&self.lock.0.metadata()?);
        for name in [
            "owner", DISOWNED, BALLAST, CLOCK, LOG, FRAGMENTS, QUARANTINE, SETTINGS, UNUSED,
            VOUCHED,
        ] {
            let path = self.path.join(name);
            if let (Err(error), false) = (private::shut_out(outsiders, &path), is_closed) {
                bail!(
                    "other users can read {}, and it cannot be made private: {error}; give the folder \
                     to the user that runs the node, with `chown -R`",
                    path.display()
                );
            }
        }
        Ok(())
    }

    /// A log whose owner is unknown cannot be trusted, so the folder starts as a lost disk.
    fn claim(&self) -> io::Result<()> {
        let reason = fs::read_to_string(self.path.join(DISOWNED));
        self.quarantine(reason.as_deref().unwrap_or("the file `owner` is missing or damaged"))?;
        fs::remove_file(self.path.join(DISOWNED)).ok();
        let mut file = private::create(&self.path.join("owner"))?;
        file.write_all(self.sealed_owner().as_bytes())?;
        file.sync_all()?;
        sync_dir(&self.path)?;
        self.path.canonicalize()?.parent().map_or(Ok(()), sync_dir)
    }

    /// What its `owner` file says.
    fn sealed_owner(&self) -> String {
        seal(&self.owner.describe(self.format.load(Relaxed)))
    }

    /// Has builds of earlier formats refuse the folder. They would take what they cannot read for damage.
    pub(super) fn raise_format(&self, format: u32) -> io::Result<()> {
        if format > self.format.load(Relaxed) {
            durable::replace(&self.path.join("owner"), &seal(&self.owner.describe(format)))?;
            self.format.store(format, Relaxed);
        }
        Ok(())
    }

    /// Whatever copied the folder here may have synced nothing, and the node is about to count on all
    /// of it. A killed process may also have made the log's folder, and not yet synced its name. The log
    /// and the fragments see to themselves.
    fn sync_as_found(&self) -> io::Result<()> {
        let needed = [self.path.join("owner"), self.path.clone()];
        // The folders above may be new too, or closed to this user.
        let mut paths =
            Vec::from_iter(self.path.canonicalize()?.ancestors().skip(1).map(Path::to_owned));
        paths.extend(needed.clone());
        let sync = |path: &PathBuf| match File::open(path).and_then(|it| it.sync_all()) {
            Err(error) if needed.contains(path) => Err(error),
            _ => Ok(()),
        };
        side_by_side(&paths, sync).map(drop)
    }

    /// Without its own log, the node will sweep any fragments that the cluster's does not refer to.
    fn check_for_log(&self) -> io::Result<()> {
        if fs::exists(self.log().join(LOG_FILE))? {
            Ok(())
        } else {
            self.quarantine("the log is missing")
        }
    }

    pub(super) fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub(super) fn fragments(&self) -> PathBuf {
        self.path.join(FRAGMENTS)
    }

    /// Moves the log into [quarantine]. The node then starts as on a lost disk.
    pub(super) fn quarantine(&self, reason: &str) -> io::Result<()> {
        quarantine::keep(&self.path, &self.sealed_owner(), reason)
    }

    /// Puts a copy of the log into [quarantine], and leaves the log itself to the node.
    pub(super) fn keep_copy(&self, reason: &str) -> io::Result<()> {
        quarantine::keep_copy(&self.path, &self.sealed_owner(), reason)
    }

    /// Has the next start quarantine the log, which is open now. That works even on a full disk,
    /// though the reason may then be lost.
    pub(super) fn disown(&self, reason: &str) -> io::Result<()> {
        private::create(&self.path.join(DISOWNED))
            .and_then(|mut it| it.write_all(reason.as_bytes()))
            .ok();
        fs::remove_file(self.path.join("owner"))?;
        sync_dir(&self.path)
    }

    /// Whether the folder still says whose it is. If not, its next start would be as a lost disk.
    pub(super) fn is_claimed(&self) -> bool {
        match fs::read(self.path.join("owner")) {
            Ok(sealed) => unseal(&sealed).is_some(),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    /// Does a `write`, and repeats it if a probe may have had its room.
    pub(super) fn despite_probes(
        &self,
        mut write: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        match (write(), &self.probe) {
            (Err(error), Some(probe)) if is_full(&error) => {
                let _paused = probe.pause();
                write()
            }
            (result, _) => result,
        }
    }

    /// The bytes that this process could still write, if its ballast were of the least size. Unknown
    /// counts as none.
    pub(super) fn free_bytes(&self) -> u64 {
        let privileged = rustix::process::geteuid().is_root();
        rustix::fs::fstatvfs(&self.lock.0).map_or(0, |space| {
            let bytes = |blocks| space.f_frsize.saturating_mul(blocks);
            let for_root = bytes(space.f_bfree).saturating_sub(KEPT_FROM_ROOT_BYTES);
            let free = bytes(space.f_bavail).max(if privileged { for_root } else { 0 });
            let free = free.min(crate::os::left_of_quota(&self.lock.0).unwrap_or(u64::MAX));
            free.saturating_add(self.ballast.gained_bytes())
        })
    }
}

impl Owner {
    fn describe(&self, format: u32) -> String {
        let Owner { cluster, fingerprint, node: NodeId(node), ids } = self;
        let ids = ids.flags().map_or(String::new(), |flags| format!("{flags}\n"));
        format!(
            "format {format}\ncluster {cluster}\nsettings {fingerprint:016x}\nnode {node}\n{ids}"
        )
    }

    /// Returns the folder's format.
    fn check(&self, found: &str) -> Result<u32> {
        let format = check_format(found)?;
        let advice = [
            "give each cluster its own folders",
            "the job, its ids, and the numbers of initial nodes and workers are fixed for a cluster's life, and only `set-replicas` may change `replicas`",
            "check --id and --data",
        ];
        let ours = self.describe(format);
        let mut found = found.lines().skip(1);
        for (ours, advice) in ours.lines().skip(1).zip(advice) {
            let found = found.next().unwrap_or("nothing");
            ensure!(found == ours, "the data folder belongs to {found}, not {ours}; {advice}");
        }
        Ok(format)
    }
}

/// Fails if the folder at `path` names a format that this build cannot open.
/// One that says nothing is given up by its node.
pub(super) fn check_format_of(path: &Path) -> Result<()> {
    owner_of(path).map_or(Ok(()), |found| check_format(&found).map(drop))
}

/// Fails if the folder at `path` says that it has other ids. Its rows would then be misread.
pub(crate) fn check_ids_of(path: &Path, ids: &Ids) -> Result<()> {
    let Some(owner) = owner_of(path) else { return Ok(()) };
    let found = owner.lines().nth(4);
    let advice = found.map_or("without --ids".into(), |flags| format!("with {flags}"));
    ensure!(
        found == ids.flags().as_deref(),
        "its cluster had other ids; run `init` again, {advice}"
    );
    Ok(())
}

/// The fingerprint of the cluster that the folder at `path` says it belongs to.
pub(crate) fn fingerprint_of(path: &Path) -> Option<u64> {
    u64::from_str_radix(owner_of(path)?.lines().nth(2)?.strip_prefix("settings ")?, 16).ok()
}

/// What the folder's file `owner` says, unless that is missing or damaged.
pub(super) fn owner_of(path: &Path) -> Option<String> {
    unseal(&fs::read(path.join("owner")).ok()?)
}

/// Marks the folder at `path` as having been converted to that format.
pub(super) fn set_format_of(path: &Path, format: u32) -> Result<()> {
    let found = unseal(&fs::read(path.join("owner"))?).unwrap_or_default();
    let (_, rest) = found.split_once('\n').context("its file `owner` is damaged")?;
    Ok(durable::replace(&path.join("owner"), &seal(&format!("format {format}\n{rest}")))?)
}

fn check_format(owner: &str) -> Result<u32> {
    let found = owner.lines().next().unwrap_or("nothing");
    ensure!(
        found != "format 11",
        "the data folder has {found}; convert it as docs/migration.md says"
    );
    (OLDEST_FORMAT..=latest_format()).find(|format| found == format!("format {format}")).with_context(|| {
        format!("the data folder belongs to {found}, not format {DISK_FORMAT}; run the build that wrote it")
    })
}

/// Adds a checksum, so that a damaged file is not mistaken for another node's.
fn seal(text: &str) -> String {
    format!("{text}checksum {:08x}\n", crc32fast::hash(text.as_bytes()))
}

fn unseal(sealed: &[u8]) -> Option<String> {
    let (text, _) = str::from_utf8(sealed).ok()?.rsplit_once("checksum ")?;
    (seal(text).as_bytes() == sealed).then(|| text.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_is_closed_is_free_though_a_child_process_has_a_copy_of_its_lock() {
        let dir = tempfile::TempDir::new().unwrap();
        let owner = Owner {
            cluster: "test".into(),
            fingerprint: 1,
            node: NodeId(0),
            ids: Default::default(),
        };
        let _copy = Folder::open(dir.path(), &owner).unwrap().lock.0.try_clone().unwrap();
        Folder::open(dir.path(), &owner).unwrap();
    }
}
