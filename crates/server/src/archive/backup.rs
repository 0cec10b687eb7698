//! Making a backup. One node begins it and writes its manifest, and every node copies some of its blobs. The
//! first of each build is kept by all, so another node can write that manifest.
//!
//! The invariant is that a manifest is written only after all its blobs have been written, or read back whole.
//! Shares pass from node to node, so only the one that is to write the manifest must reach the store.

use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewater_ledger::{
    Backup, BackupStep, BlobId, Failure, KeptBackup, Ledger, NodeId, Reply, State, Transfer,
};
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tracing::{info, warn};

use super::copier::{Copier, node_in_turn};
use super::coverage::{awaits_store, is_anyones, is_on_offer, needs_kept_backup};
use super::fork::ensure_one_history;
use super::layout::{self, BLOBS, BackupName, CLUSTER, LATEST, Manifest, SETTINGS, blob_name};
use super::store::Unsound;
use crate::timings::{
    LOOK_FOR_COPIES_EVERY, PASS_ON_COPYING_EVERY, RENEW_BACKUP_EVERY, RETRY_ARCHIVE_AFTER,
};

/// One blob is fetched while another is being written. This bounds a copier's memory.
const BLOBS_AT_ONCE: usize = 2;

/// Also returns the task that ends when the backup does.
pub(super) async fn begin(
    copier: Arc<Copier>,
    url: String,
    is_periodic: bool,
) -> Result<(u64, JoinHandle<()>), Failure> {
    let is_kept = is_periodic && copier.read(|it| needs_kept_backup(it.state())).await;
    let backup = OwnBackup::begin(copier, url, is_periodic, is_kept).await?;
    Ok((backup.id(), tokio::spawn(backup.see_through(ready(())))))
}

/// A backup whose manifest this node can write.
pub(super) struct OwnBackup {
    copier: Arc<Copier>,
    url: String,
    name: BackupName,
    job: String,
    snapshot: Bytes,
    blobs: BTreeSet<BlobId>,
}

impl OwnBackup {
    pub(super) async fn begin(
        copier: Arc<Copier>,
        url: String,
        is_periodic: bool,
        is_kept: bool,
    ) -> Result<OwnBackup, Failure> {
        let (by, job) = (copier.run().await?, copier.job.clone());
        if is_kept {
            copier
                .take_step(BackupStep::BeginKept { url: url.clone(), by, is_periodic, job })
                .await?;
            let kept = copier.read(|it| it.state().kept_backups().values().last().cloned()).await;
            return Ok(OwnBackup::of(copier, url, kept.ok_or(Failure::Superseded)?));
        }
        let step = BackupStep::Begin { url: url.clone(), by, is_periodic };
        let Reply::Bytes(state) = copier.take_step(step).await? else {
            unreachable!("a backup begins with the state")
        };
        Ok(OwnBackup::of(copier, url, KeptBackup { job, state }))
    }

    pub(super) fn of(
        copier: Arc<Copier>,
        url: String,
        KeptBackup { job, state: snapshot }: KeptBackup,
    ) -> OwnBackup {
        let state: State = borsh::from_slice(&snapshot).expect("this cluster has encoded it");
        let (name, blobs) = (BackupName::of(&state), state.blobs_to_recover());
        OwnBackup { copier, url, name, job, snapshot, blobs }
    }

    pub(super) fn id(&self) -> u64 {
        self.name.index
    }

    /// It leaves the store alone until the `wait` is over.
    pub(super) async fn see_through(self, wait: impl Future<Output = ()>) {
        let renew = async {
            loop {
                sleep(RENEW_BACKUP_EVERY).await;
                self.copier.report(BackupStep::Renew(self.name.index)).await;
            }
        };
        tokio::select! { () = wait.then(|()| self.finish()) => {}, () = renew => {} }
    }

    async fn finish(&self) {
        let (id, url) = (self.name.index, &self.url);
        let copied = async {
            // Of many nodes, this one may not get a share for minutes, and so not learn of a wrong URL.
            let reach = async { self.copier.store(url).await?.len_of(LATEST).await };
            tokio::select! {
                Err(error) = reach => return Err(error),
                () = until_no_share_is_left(&self.copier, id) => {}
                () = until_left(&self.copier, id) => {}
            }
            if uncopied_shares(&self.copier, id).await != Some(0) {
                return Ok(false);
            }
            self.copier.confirmed(url, self.write_manifest()).await.map(|()| true)
        };
        let step = match copied.await {
            Ok(false) => return,
            Ok(true) => {
                info!(id, url, "made a backup");
                BackupStep::Finish(Transfer::Backup(id))
            }
            Err(error) => match failure(&self.copier, id, &error).await {
                Some(step @ BackupStep::Fail(..)) => step,
                other => return leave(&self.copier, other).await,
            },
        };
        while uncopied_shares(&self.copier, id).await.is_some() {
            self.copier.report(step.clone()).await;
        }
    }

    async fn write_manifest(&self) -> Result<()> {
        let store = self.copier.store(&self.url).await?;
        ensure_one_history(&self.copier, &store).await?;
        let mut unseen = BTreeSet::from_iter(self.blobs.iter().copied().map(blob_name));
        let mut files = store.list(BLOBS, "");
        while let Some(file) = files.try_next().await? {
            unseen.remove(&file);
        }
        if let Some(file) = unseen.first() {
            return Err(store.vanished(file));
        }
        layout::write(&store, SETTINGS, &self.copier.settings.to_text()).await?;
        layout::write(&store, CLUSTER, &store.folder_name()).await?;
        let manifest = Manifest { job: self.job.clone(), state: self.snapshot.clone() };
        layout::write(&store, &self.name.to_string(), &manifest).await?;
        // One that began later may have finished first.
        let latest = BackupName::all_in(&store).await?.into_iter().fold(self.name, Ord::max);
        layout::write(&store, LATEST, &latest.to_string()).await
    }
}

/// Writes the manifests that are left to any node, when it is this one's turn, for as long as it runs.
pub(super) async fn finish_kept_backups(copier: Arc<Copier>) {
    loop {
        let (url, kept) = copier.next_work(kept_backup_in_turn).await;
        OwnBackup::of(copier.clone(), url, kept).finish().await;
    }
}

fn kept_backup_in_turn(ledger: &Ledger, node: NodeId) -> Option<(String, KeptBackup)> {
    let state = ledger.state();
    state.kept_backups().iter().find_map(|(&id, kept)| {
        let backup = &state.backups().running()[&id];
        let is_due = is_anyones(state, id)
            && !is_on_offer(state, id)
            && !awaits_store(state, backup)
            && backup.shares.uncopied().len() == 0;
        let is_own = || node_in_turn(&ledger.reachable(), turn(state, id, backup)) == Some(node);
        (is_due && is_own()).then(|| (backup.url.clone(), kept.clone()))
    })
}

/// Work passes from node to node, in case one cannot use the store.
fn turn(state: &State, id: u64, backup: &Backup) -> u64 {
    id + (state.clock() - backup.began_at) / PASS_ON_COPYING_EVERY.as_secs()
}

/// `None` once the backup has ended.
async fn uncopied_shares(copier: &Copier, id: u64) -> Option<usize> {
    copier
        .read(move |it| Some(it.state().backups().running().get(&id)?.shares.uncopied().len()))
        .await
}

/// Returns once the backup is anyone's, so that the keeper can go on to the next.
async fn until_left(copier: &Copier, id: u64) {
    while !copier.read(move |it| is_anyones(it.state(), id)).await {
        sleep(LOOK_FOR_COPIES_EVERY).await;
    }
}

async fn until_no_share_is_left(copier: &Copier, id: u64) {
    while uncopied_shares(copier, id).await.is_some_and(|shares| shares > 0) {
        sleep(LOOK_FOR_COPIES_EVERY).await;
    }
}

struct Share {
    backup: u64,
    url: String,
    number: u32,
    /// Whether this node alone can finish the backup.
    is_of_own_backup: bool,
    /// With their lengths.
    blobs: Vec<(BlobId, u64)>,
}

/// Copies this node's shares of every backup, one at a time, for as long as the node runs.
pub(super) async fn copy_shares(copier: Arc<Copier>) {
    loop {
        let share = copier.next_work(own_share).await;
        // A store that hangs must not keep this node from a later backup to another.
        let copied = tokio::select! {
            copied = copier.confirmed(&share.url, copy(&copier, &share)) => copied,
            () = until_no_share_is_left(&copier, share.backup) => Ok(None),
        };
        let step = match copied {
            Ok(None) => continue,
            Ok(Some(new_bytes)) => BackupStep::Copied {
                of: Transfer::Backup(share.backup),
                share: share.number,
                new_bytes,
            },
            Err(error) if share.is_of_own_backup => {
                match failure(&copier, share.backup, &error).await {
                    Some(step) => step,
                    None => continue,
                }
            }
            Err(error) => {
                warn!(why = copier.describe(&error), "leaving a share of a backup to other nodes");
                sleep(RETRY_ARCHIVE_AFTER).await;
                continue;
            }
        };
        copier.report(step).await;
    }
}

fn own_share(ledger: &Ledger, node: NodeId) -> Option<Share> {
    let (state, reachable) = (ledger.state(), ledger.reachable());
    let mut running =
        Vec::from_iter(state.backups().running().iter().filter(|(_, it)| !awaits_store(state, it)));
    // One that no fault ends must not keep this node from the others.
    running.sort_by_key(|&(&id, _)| is_anyones(state, id));
    running.into_iter().find_map(|(&id, backup)| {
        let turn = turn(state, id, backup);
        let is_own = |number| node_in_turn(&reachable, turn + u64::from(number)) == Some(node);
        let (number, blobs) = backup.shares.uncopied().find(|&(number, _)| is_own(number))?;
        let blobs = blobs.iter().map(|&it| (it, state.blob_bytes(it).expect("it is pinned")));
        let (url, is_of_own_backup) =
            (backup.url.clone(), backup.by.node == node && !is_anyones(state, id));
        Some(Share { backup: id, url, number, is_of_own_backup, blobs: blobs.collect() })
    })
}

/// Returns how many bytes were new to the store, unless the share is no longer wanted.
async fn copy(copier: &Copier, share: &Share) -> Result<Option<u64>> {
    let store = &copier.store(&share.url).await?;
    let copy_blob = |(blob, len)| async move {
        let name = blob_name(blob);
        copier.give_way().await;
        if store.has_whole(&name).await? {
            return Ok(Some(0));
        }
        let Some(payload) = copier.read_blob(blob).await else { return Ok(None) };
        store.put(&name, payload).await.map(|()| Some(len))
    };
    let copies = stream::iter(share.blobs.clone()).map(copy_blob).buffer_unordered(BLOBS_AT_ONCE);
    let lengths: Vec<Option<u64>> = pin!(copies).try_collect().await?;
    Ok(lengths.into_iter().sum())
}

/// What this node's `error` does to a backup. A kept one can never be begun again, so only a store that has lost
/// part of it, or holds another history, ends it. If it is anyone's already, there is no step.
async fn failure(copier: &Copier, id: u64, error: &anyhow::Error) -> Option<BackupStep> {
    let why = copier.describe(error);
    let standing = move |it: &Ledger| {
        (it.state().kept_backups().contains_key(&id), is_anyones(it.state(), id))
    };
    let (is_kept, is_anyones) = copier.read(standing).await;
    if !is_kept || error.is::<Unsound>() {
        warn!(id, why, "a backup has failed");
        return Some(BackupStep::Fail(id, why));
    }
    warn!(id, why, "leaving a backup to any node that can use the store");
    (!is_anyones).then_some(BackupStep::Leave(id, why))
}

/// If the `step` is lost, the backup's lease runs out, to the same effect.
async fn leave(copier: &Copier, step: Option<BackupStep>) {
    match step {
        Some(step) => copier.report(step).await,
        None => sleep(RETRY_ARCHIVE_AFTER).await,
    }
}
