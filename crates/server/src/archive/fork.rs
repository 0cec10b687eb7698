//! Keeps a cluster whose disks were all put back in time from writing over its own later history.
//!
//! Such a cluster has its old id, and numbers its entries as the lost history did. The store may hold the
//! only copy of that history. A node writes only what has committed, so a store that is ahead of the log,
//! or that contradicts it, proves a *fork*. The folder is then marked, and takes no backup ever again.

use anyhow::{Result, anyhow, ensure};
use borsh::BorshSerialize;
use bytes::Bytes;
use futures_util::TryStreamExt;
use tidewater_ledger::{BackupStep, Ledger};

use super::copier::Copier;
use super::layout::{BackupName, FORKED, SegmentName};
use super::store::{Store, Unsound};

/// Fails if the store holds a history that this cluster's log lacks, or has been found to before.
pub(super) async fn ensure_one_history(copier: &Copier, store: &Store) -> Result<()> {
    ensure!(store.len_of(FORKED).await?.is_none(), forked(store));
    let last_backup = BackupName::all_in(store).await?.pop();
    let (next, mut last_file) = (copier.read(|it| SegmentName::next_of(it.state())).await, None);
    if let Some(next) = next {
        let files: Vec<String> = next.files_from(store).try_collect().await?;
        last_file = files.into_iter().max();
    }
    let is_ahead = move |ledger: &Ledger| {
        let now = SegmentName::next_of(ledger.state());
        last_backup.is_some_and(|it| it.index > ledger.state().applied())
            || now.is_some_and(|it| last_file > Some(it.log()))
    };
    if !copier.read(is_ahead.clone()).await {
        return Ok(());
    }
    // This node may only be behind. It is not once it has applied a step of its own, which changes nothing.
    copier.take_step(BackupStep::Renew(0)).await.map_err(|why| anyhow!("{why}"))?;
    if copier.read(is_ahead).await { mark(store).await } else { Ok(()) }
}

/// Writes a file of a segment. Any node of this history writes the same bytes, so others prove a fork.
pub(super) async fn write_once(
    store: &Store,
    name: &str,
    value: &impl BorshSerialize,
) -> Result<()> {
    let contents = Bytes::from(borsh::to_vec(value)?);
    match store.get_if_present(name).await? {
        None => store.put(name, contents).await,
        Some(found) if found == contents => Ok(()),
        Some(_) => mark(store).await,
    }
}

/// Always fails. The mark outlasts the proof, which is gone once the new history is the longer.
async fn mark(store: &Store) -> Result<()> {
    store.put(FORKED, Bytes::new()).await?;
    Err(forked(store).into())
}

fn forked(store: &Store) -> Unsound {
    Unsound(format!(
        "{} holds a later history of this cluster, whose disks must have been put back in time, so \
         nothing more is written there; restore from it, or name another URL",
        store.url()
    ))
}
