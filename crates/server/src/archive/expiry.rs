//! Deletes what is too old to be restored to.
//!
//! The latest backup that is older than the limit stays, since the history after it starts from that.
//! Manifests go first, so a crash leaves none that lacks its blobs. Other clusters' files are never touched.

use std::future::ready;
use std::time::Duration;

use anyhow::Result;
use futures_util::TryStreamExt;
use tidewater_ledger::State;

use super::copier::Copier;
use super::layout::{self, BLOBS, BackupName, HISTORY, Manifest, SegmentName};
use super::store::Store;

/// As many as S3 deletes in one request.
const DELETED_AT_ONCE: usize = 1000;

/// A failure is only logged. It harms nothing that is kept, and the next backup tries again.
pub(super) async fn delete_expired(copier: &Copier, url: &str, keep: Duration) {
    if let Err(error) = async { expire(&copier.store(url).await?, keep).await }.await {
        tracing::warn!(why = format!("{error:#}"), "cannot delete the archive's old files");
    }
}

/// Age is counted from the latest backup, so no one node's clock can make everything old.
async fn expire(store: &Store, keep: Duration) -> Result<()> {
    let backups = BackupName::all_in(store).await?;
    let is_old =
        |it: &&BackupName| backups.last().is_some_and(|last| it.taken + keep <= last.taken);
    let mut old = Vec::from_iter(backups.iter().take_while(is_old).map(BackupName::to_string));
    let Some(oldest_kept) = old.pop() else { return Ok(()) };
    let manifest: Manifest = layout::read(store, &oldest_kept).await?;
    let state: State = borsh::from_slice(&manifest.state)?;
    store.delete(old).await?;

    let without_archive = SegmentName { since: state.applied(), first: 0 };
    let first_needed = SegmentName::next_of(&state).unwrap_or(without_archive).stem();
    delete_where(store, HISTORY, |name| *name < *first_needed).await?;
    let is_gone =
        |name: &str| name[BLOBS.len() + 1..].parse().is_ok_and(|it| state.is_gone_for_good(it));
    delete_where(store, BLOBS, is_gone).await
}

async fn delete_where(store: &Store, folder: &str, is_old: impl Fn(&str) -> bool) -> Result<()> {
    let old = store.list(folder, "").try_filter(|name| ready(is_old(name)));
    let mut groups = old.try_chunks(DELETED_AT_ONCE);
    while let Some(names) = groups.try_next().await.map_err(|error| error.1)? {
        store.delete(names).await?;
    }
    Ok(())
}
