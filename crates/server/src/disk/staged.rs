//! A restored data folder that waits, inside an empty node's own, for its cluster to be formed.
//!
//! ```text
//! restoring/ ──whole──▶ restoring/cluster ──the node stops──▶ restored/ ──it starts──▶ its own folder
//! ```
//!
//! Node 0 takes its folder up when `form` says so, and that is the whole decision. Any other node does
//! so just as it would have joined that cluster empty. So no node ever speaks to the cluster from one
//! folder and then from another, and a crash at any step leaves the node empty, or restored.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;
use parking_lot::Mutex;
use tidewater_ledger::ClusterId;

use super::files::{FRAGMENTS, LOG, sync_dir};
use super::folder::Owner;
use super::offline::{NewFolder, lock};
use crate::durable;

const RESTORING: &str = "tidewater-restoring";
const RESTORED: &str = "tidewater-restored";
/// Holds the new cluster's id, and is written last.
const CLUSTER: &str = "cluster";

/// Ends a node's run, so that it can start again on its restored folder.
#[derive(Debug, thiserror::Error)]
#[error("this node is moving to its restored folder")]
pub(crate) struct MovesToRestored;

pub(crate) struct Staged {
    data: PathBuf,
    owner: Owner,
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    /// The cluster for which the folder is whole.
    cluster: Option<ClusterId>,
    is_ordered: bool,
    /// Whether the node had no cluster at its last step.
    is_empty: bool,
}

impl Staged {
    /// Finishes any move that was decided, and finds what is waiting in the folder `data`.
    pub(crate) fn open(data: &Path, owner: &Owner) -> Result<Staged> {
        let restored = data.join(RESTORED);
        if restored.exists() {
            let _lock = lock(data)?;
            for name in
                ["owner", FRAGMENTS, LOG].into_iter().filter(|it| restored.join(it).exists())
            {
                remove_folder(&data.join(name))?;
                fs::rename(restored.join(name), data.join(name))?;
            }
            sync_dir(data)?;
            fs::remove_dir_all(restored)?;
            sync_dir(data)?;
        }
        let id = fs::read_to_string(data.join(RESTORING).join(CLUSTER)).ok();
        let cluster = id.and_then(|it| u128::from_str_radix(&it, 16).ok()).map(ClusterId);
        let standing = Standing { cluster, ..Standing::default() }.into();
        Ok(Staged { data: data.to_owned(), owner: owner.clone(), standing })
    }

    /// Decides the move, once the node has stopped.
    pub(crate) fn decide(data: &Path) -> Result<()> {
        fs::rename(data.join(RESTORING), data.join(RESTORED))?;
        Ok(sync_dir(data)?)
    }

    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.standing.lock().cluster
    }

    /// Begins a folder, in place of any other.
    pub(crate) fn begin(&self) -> Result<NewFolder> {
        self.discard()?;
        NewFolder::create(&self.data.join(RESTORING), &self.owner)
    }

    pub(crate) fn finish(&self, cluster: ClusterId) -> Result<()> {
        durable::write(&self.data.join(RESTORING).join(CLUSTER), &cluster.to_string())?;
        self.standing.lock().cluster = Some(cluster);
        Ok(())
    }

    /// Deletes the folder, unless the node is about to move to it.
    pub(crate) fn discard(&self) -> Result<()> {
        let mut standing = self.standing.lock();
        anyhow::ensure!(!standing.is_ordered, MovesToRestored);
        standing.cluster = None;
        drop(standing);
        let folder = self.data.join(RESTORING);
        if folder.join(CLUSTER).exists() {
            fs::remove_file(folder.join(CLUSTER))?;
            sync_dir(&folder)?;
        }
        remove_folder(&folder)
    }

    /// Has the node move at its next step, if the folder is whole and is for `cluster`.
    pub(crate) fn order(&self, cluster: &str) -> bool {
        let mut standing = self.standing.lock();
        let is_whole = standing.cluster.is_some_and(|it| it.to_string() == cluster);
        standing.is_ordered |= is_whole && standing.is_empty;
        is_whole
    }

    /// Takes the cluster that the node has `chosen` in this step, before any of its effects.
    pub(crate) fn check(&self, chosen: Option<ClusterId>) -> Result<(), MovesToRestored> {
        let mut standing = self.standing.lock();
        if chosen.is_some() {
            standing.is_ordered = standing.is_empty && chosen == standing.cluster;
        }
        standing.is_empty = chosen.is_none();
        if standing.is_ordered { Err(MovesToRestored) } else { Ok(()) }
    }
}

/// Leaves a file of that name alone.
fn remove_folder(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(())
        }
        other => Ok(other?),
    }
}
