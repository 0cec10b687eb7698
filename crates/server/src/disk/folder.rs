//! A node's data folder: whose it is, and how much room it has.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tidewater_ledger::NodeId;

/// Covers every file in the folder and every record in them. Raise it when any of those changes.
/// The version of everything in a data folder.
pub const DISK_FORMAT: u32 = 10;
/// Up to this much of what ext4 calls free is for its own use, and not even root can have it.
const KEPT_FROM_ROOT_BYTES: u64 = 16 << 20;

/// The node that a folder belongs to.
pub(crate) struct Owner {
    pub(crate) cluster: String,
    pub(crate) fingerprint: u64,
    pub(crate) node: NodeId,
}

/// A data folder that this process alone has open.
pub(super) struct Folder {
    pub(super) path: PathBuf,
    lock: File,
}

impl Folder {
    /// Locks the folder, and claims it for `owner` unless it is somebody else's.
    pub(super) fn open(path: &Path, owner: &Owner) -> Result<Folder> {
        let shown = path.display();
        let lock = fs::create_dir_all(path).and_then(|()| File::open(path));
        let lock = lock.with_context(|| format!("cannot open the data folder {shown}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another node is using the data folder {shown}"),
            other => other.with_context(|| format!("cannot lock the data folder {shown}"))?,
        }
        let folder = Folder { path: path.to_owned(), lock };
        let found = match fs::read(path.join("owner")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            other => unseal(&other.with_context(|| format!("cannot read {shown}/owner"))?),
        };
        match found {
            Some(found) => owner.check(&found).with_context(|| format!("cannot use {shown}"))?,
            None => folder.claim(owner).with_context(|| format!("cannot write to {shown}"))?,
        }
        Ok(folder)
    }

    /// A log whose owner is unknown cannot be trusted, so the folder starts as a lost disk.
    fn claim(&self, owner: &Owner) -> io::Result<()> {
        self.set_log_aside()?;
        let mut file = File::create(self.path.join("owner"))?;
        file.write_all(seal(&owner.describe()).as_bytes())?;
        file.sync_all()?;
        sync_dir(&self.path)?;
        self.path.canonicalize()?.parent().map_or(Ok(()), sync_dir)
    }

    pub(super) fn log(&self) -> PathBuf {
        self.path.join("tidewater-log")
    }

    pub(super) fn fragments(&self) -> PathBuf {
        self.path.join("tidewater-fragments")
    }

    /// Keeps the latest unusable log for an operator to look at.
    pub(super) fn set_log_aside(&self) -> io::Result<()> {
        let aside = self.path.join("tidewater-log.corrupt");
        if self.log().exists() {
            tracing::warn!(kept = %aside.display(), "the log is unusable; rejoining as a lost disk");
            if aside.exists() {
                fs::remove_dir_all(&aside)?;
            }
            fs::rename(self.log(), aside)?;
            sync_dir(&self.path)?;
        }
        Ok(())
    }

    /// Makes the next start one on a lost disk.
    pub(super) fn disown(&self) -> io::Result<()> {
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

    /// The bytes that this process could still write. Unknown counts as none.
    pub(super) fn free_bytes(&self) -> u64 {
        let privileged = rustix::process::geteuid().is_root();
        rustix::fs::fstatvfs(&self.lock).map_or(0, |space| {
            let bytes = |blocks| space.f_frsize.saturating_mul(blocks);
            let for_root = bytes(space.f_bfree).saturating_sub(KEPT_FROM_ROOT_BYTES);
            bytes(space.f_bavail).max(if privileged { for_root } else { 0 })
        })
    }
}

impl Owner {
    fn describe(&self) -> String {
        let Owner { cluster, fingerprint, node: NodeId(node) } = self;
        format!(
            "format {DISK_FORMAT}\ncluster {cluster}\nsettings {fingerprint:016x}\nnode {node}\n"
        )
    }

    fn check(&self, found: &str) -> Result<()> {
        let advice = [
            "run the build that wrote it",
            "give each cluster its own folders",
            "the job and the numbers of initial nodes, workers and replicas are fixed for a cluster's life",
            "check --id and --data",
        ];
        let ours = self.describe();
        let mut found = found.lines();
        for (ours, advice) in ours.lines().zip(advice) {
            let found = found.next().unwrap_or("nothing");
            ensure!(found == ours, "the data folder belongs to {found}, not {ours}; {advice}");
        }
        Ok(())
    }
}

/// Adds a checksum, so that a damaged file is not mistaken for another node's.
fn seal(text: &str) -> String {
    format!("{text}checksum {:08x}\n", crc32fast::hash(text.as_bytes()))
}

fn unseal(sealed: &[u8]) -> Option<String> {
    let (text, _) = str::from_utf8(sealed).ok()?.rsplit_once("checksum ")?;
    (seal(text).as_bytes() == sealed).then(|| text.to_owned())
}

/// Makes the names in a folder durable.
pub(super) fn sync_dir(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
