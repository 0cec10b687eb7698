//! The duties of the *keeper*, which is one reachable node: it begins the archive and its periodic
//! backups. Any node gives up copying that would fill its own disk.

use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater_cluster::Backpressure;
use tidewater_ledger::{Availability, BackupStep, Ledger, NodeId, OLDEST_SPOKEN_FORMAT};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::copier::Copier;
use super::fork::ensure_one_history;
use super::layout::LATEST;
use super::segments::report_trouble;
use super::{backup, expiry};
use crate::config::ArchiveSettings;
use crate::metrics::Readings;
use crate::timings::{
    LATE_ARCHIVE, LOOK_FOR_COPIES_EVERY, MEASURE_MACHINE_EVERY, RETRY_ARCHIVE_AFTER,
};

const NO_ROOM: &str = "the disks have too little room to keep what the store has yet to take";

/// It is not the leader if there is another, since to begin a backup it must encode the whole state.
pub(super) fn is_keeper(ledger: &Ledger, node: NodeId) -> bool {
    let keeper = ledger.reachable().into_iter().min_by_key(|&it| Some(it) == ledger.leader());
    ledger.availability() == Availability::Ready && keeper == Some(node)
}

/// Keeps an archive going as `settings` say, and ends any other.
pub(super) async fn keep_archive(copier: Arc<Copier>, settings: Option<ArchiveSettings>) {
    let Some(ArchiveSettings { url, keep, backup_every }) = settings else {
        loop {
            let unwanted = |ledger: &Ledger, node| {
                ledger
                    .state()
                    .backups()
                    .archive()
                    .filter(|_| is_keeper(ledger, node))
                    .map(|it| it.since)
            };
            copier.report(BackupStep::EndArchive(copier.next_work(unwanted).await, None)).await;
        }
    };
    let (node, url) = (copier.node, url.to_string());
    loop {
        sleep(LOOK_FOR_COPIES_EVERY).await;
        let (wanted, every) = (url.clone(), backup_every.0.as_secs());
        match copier.read(move |it| is_keeper(it, node).then(|| due(it, &wanted, every))?).await {
            Some(Due::End(since)) => copier.report(BackupStep::EndArchive(since, None)).await,
            Some(Due::Backup) => match back_up(&copier, &url).await {
                Ok(true) => expiry::delete_expired(&copier, &url, keep.0).await,
                Ok(false) => sleep(RETRY_ARCHIVE_AFTER).await,
                Err(error) => report_trouble(&copier, &error).await,
            },
            None => {}
        }
    }
}

enum Due {
    Backup,
    /// The archive that began at this index goes to another store than the configuration names.
    End(u64),
}

fn due(ledger: &Ledger, url: &str, every_seconds: u64) -> Option<Due> {
    let (state, backups) = (ledger.state(), ledger.state().backups());
    if let Some(other) = backups.archive().filter(|it| it.url != url) {
        return Some(Due::End(other.since));
    }
    let is_due = state.periodic_backup_age().is_none_or(|age| age >= every_seconds)
        && !backups.running().values().any(|it| it.is_periodic);
    (is_due && state.format() >= OLDEST_SPOKEN_FORMAT && state.builds().handover.is_none())
        .then_some(Due::Backup)
}

/// Returns whether it finished. The store is tried first, so that an outage pins nothing.
async fn back_up(copier: &Arc<Copier>, url: &str) -> Result<bool> {
    let answer =
        timeout(LATE_ARCHIVE, async { copier.store(url).await?.len_of(LATEST).await }).await;
    answer.ok().with_context(|| format!("{url} does not answer"))??;
    ensure_one_history(copier, &copier.store(url).await?).await?;
    let Ok((id, task)) = backup::begin(copier.clone(), url.to_owned(), true).await else {
        return Ok(false);
    };
    task.await.ok();
    Ok(copier.read(move |it| it.state().backups().ending(id).is_some_and(|it| it.is_whole())).await)
}

/// Ends whatever keeps trimmed blobs on the disks, once those have less room than such blobs take, or
/// have none for input or for a checkpoint. An archive that keeps up lets go of its blobs by itself.
pub(super) async fn guard_disks(copier: Arc<Copier>) {
    loop {
        sleep(MEASURE_MACHINE_EVERY).await;
        let (steps, is_keeper) = copier.next_work(steps_that_make_room).await;
        let Some(readings) = copier.events.readings().await else { return };
        let Readings { status, room_bytes, fragment_bytes, .. } = readings;
        // Its node counts as failed already, and must not end every backup until that is mended.
        if room_bytes == 0 && !is_keeper {
            continue;
        }
        let is_full = status.cannot_checkpoint
            || matches!(
                status.backpressure,
                Some(Backpressure::Disk | Backpressure::Outgrown { .. })
            );
        let allowed = if is_full && is_keeper { 0 } else { room_bytes };
        // The first test spares the control thread a pass over every pinned blob.
        if fragment_bytes > allowed
            && copier.read(|it| it.state().bytes_kept_for_backups()).await > allowed
        {
            warn!(why = NO_ROOM, "giving up copying to the store");
            for step in steps {
                copier.report(step).await;
            }
        }
    }
}

/// Also says whether this node is the keeper.
fn steps_that_make_room(ledger: &Ledger, node: NodeId) -> Option<(Vec<BackupStep>, bool)> {
    let (state, backups) = (ledger.state(), ledger.state().backups());
    let late = backups.archive().filter(|_| state.archive_lag() >= LATE_ARCHIVE.as_secs());
    let end = late.map(|it| BackupStep::EndArchive(it.since, Some(NO_ROOM.into())));
    let failures = backups.running().keys().map(|&id| BackupStep::Fail(id, NO_ROOM.into()));
    let steps = Vec::from_iter(failures.chain(end));
    (!steps.is_empty()).then(|| (steps, is_keeper(ledger, node)))
}
