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
use super::store::{Store, Unsound};

/// As many as S3 deletes in one request.
const DELETED_AT_ONCE: usize = 1000;

/// A failure is only logged. It harms nothing that is kept, and the next backup tries again.
pub(super) async fn delete_expired(copier: &Copier, url: &str, keep: Duration) {
    if let Err(error) = async { expire(&copier.store(url).await?, keep).await }.await {
        tracing::warn!(why = format!("{error:#}"), "cannot delete the archive's old files");
    }
}

/// Age is counted from the latest backup. A backup is old only if the ledger's ticks and the time of day
/// both say so, and so no clock that jumps can make it old.
async fn expire(store: &Store, keep: Duration) -> Result<()> {
    let backups = BackupName::all_in(store).await?;
    let Some((&last, earlier)) = backups.split_last() else { return Ok(()) };
    let (now, mut oldest_kept) = (state_of(store, last).await?.clock(), None);
    for (place, &backup) in earlier.iter().enumerate() {
        if backup.taken + keep > last.taken {
            continue;
        }
        match state_of(store, backup).await {
            Ok(state) if now.saturating_sub(state.clock()) < keep.as_secs() => break,
            Ok(state) => oldest_kept = Some((place, state)),
            // Nothing can start from it, so the one before it is still needed.
            Err(error) if error.is::<Unsound>() => {}
            Err(error) => return Err(error),
        }
    }
    let Some((place, state)) = oldest_kept else { return Ok(()) };
    store.delete(earlier[..place].iter().map(BackupName::to_string).collect()).await?;

    let without_archive = SegmentName { since: state.applied(), first: 0 };
    let first_needed = SegmentName::next_of(&state).unwrap_or(without_archive).stem();
    delete_where(store, HISTORY, |name| *name < *first_needed).await?;
    let is_gone =
        |name: &str| name[BLOBS.len() + 1..].parse().is_ok_and(|it| state.is_gone_for_good(it));
    delete_where(store, BLOBS, is_gone).await
}

async fn state_of(store: &Store, backup: BackupName) -> Result<State> {
    let manifest: Manifest = layout::read(store, &backup.to_string()).await?;
    Ok(borsh::from_slice(&manifest.state)?)
}

async fn delete_where(store: &Store, folder: &str, is_old: impl Fn(&str) -> bool) -> Result<()> {
    let old = store.list(folder, "").try_filter(|name| ready(is_old(name)));
    let mut groups = old.try_chunks(DELETED_AT_ONCE);
    while let Some(names) = groups.try_next().await.map_err(|error| error.1)? {
        store.delete(names).await?;
    }
    Ok(())
}
