//! The duties of the *keeper*, which is one reachable node: it begins the archive and its periodic
//! backups. If it cannot, the others stand in, one after another. Any node gives up copying that would fill its own disk.

use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater_cluster::Backpressure;
use tidewater_ledger::{BackupStep, Ledger, NodeId, OLDEST_SPOKEN_FORMAT};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::copier::Copier;
use super::deferred::Deferral;
use super::ending::end_archive;
use super::fork::ensure_one_history;
use super::layout::{self, LATEST, SETTINGS};
use super::line::{is_keeper, place_in_line};
use super::segments::report_trouble;
use super::store::Unsound;
use super::tail::Tail;
use super::{backup, expiry};
use crate::config::ArchiveSettings;
use crate::metrics::Readings;
use crate::timings::{
    LATE_ARCHIVE, LOOK_FOR_COPIES_EVERY, MEASURE_MACHINE_EVERY, RETRY_ARCHIVE_AFTER,
    STAND_IN_FOR_KEEPER_EVERY,
};

const NO_ROOM: &str = "the disks have too little room to keep what the store has yet to take";

/// Keeps an archive going as `settings` say, and ends any other.
pub(super) async fn keep_archive(
    copier: Arc<Copier>,
    settings: Option<ArchiveSettings>,
    mut tail: Tail,
) {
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
            end_archive(&copier, copier.next_work(unwanted).await, false).await;
        }
    };
    let (url, mut due_since) = (url.to_string(), Instant::now());
    let mut deferral = Deferral::default();
    loop {
        sleep(LOOK_FOR_COPIES_EVERY).await;
        let every = if tail.is_too_long(&copier).await { 0 } else { backup_every.0.as_secs() };
        let due = find_due(&copier, &url, every).await;
        if !matches!(due, Some(Due::Backup { .. })) {
            due_since = Instant::now();
        }
        match due {
            Some(Due::End(since)) => end_archive(&copier, since, true).await,
            Some(Due::Backup { place })
                if due_since.elapsed() < STAND_IN_FOR_KEEPER_EVERY * place => {}
            Some(Due::Backup { place }) => match back_up(&copier, &url, every).await {
                Ok(true) => expiry::delete_expired(&copier, &url, keep.0).await,
                Ok(false) => sleep(RETRY_ARCHIVE_AFTER).await,
                Err(error) if place == 0 => {
                    if !error.is::<Unsound>() {
                        deferral.begin(&copier, &url, &error).await;
                    }
                    report_trouble(&copier, &error).await
                }
                // Reports from every node would fill the log during an outage.
                Err(_) => sleep(RETRY_ARCHIVE_AFTER).await,
            },
            None => {}
        }
    }
}

pub(super) enum Due {
    /// With the number of nodes that are to try it before this one.
    Backup { place: u32 },
    /// The archive that began at this index goes to another store than the configuration names.
    End(u64),
}

pub(super) async fn find_due(copier: &Copier, url: &str, every_seconds: u64) -> Option<Due> {
    let (node, url) = (copier.node, url.to_owned());
    copier.read(move |it| due(it, place_in_line(it, node)?, &url, every_seconds)).await
}

/// Only the keeper's settings say whether there is an archive, and where. Those of others may differ.
fn due(ledger: &Ledger, place: u32, url: &str, every_seconds: u64) -> Option<Due> {
    let (state, backups) = (ledger.state(), ledger.state().backups());
    if let Some(other) = backups.archive().filter(|it| it.url != url) {
        return (place == 0).then_some(Due::End(other.since));
    }
    let is_wanted = place == 0 || backups.archive().is_some() || backups.trouble().is_some();
    let is_due = is_wanted
        && state.periodic_backup_age().is_none_or(|age| {
            // A restore to a later time would otherwise stop at the leap.
            age >= every_seconds || state.has_set_time_back_within(age)
        })
        && !backups.running().values().any(|it| it.is_periodic);
    (is_due && state.format() >= OLDEST_SPOKEN_FORMAT && state.builds().handover.is_none())
        .then_some(Due::Backup { place })
}

/// Returns whether it finished. The store is tried first, so that an outage pins nothing.
async fn back_up(copier: &Arc<Copier>, url: &str, every_seconds: u64) -> Result<bool> {
    let answer =
        timeout(LATE_ARCHIVE, async { copier.signed_store(url).await?.len_of(LATEST).await }).await;
    answer.ok().with_context(|| format!("{url} does not answer"))??;
    let store = copier.store(url).await?;
    ensure_one_history(copier, &store).await?;
    // A node that can only read must not keep the others from their turns.
    layout::write(&store, SETTINGS, &copier.settings.to_text()).await?;
    if find_due(copier, url, every_seconds).await.is_none() {
        return Ok(false);
    }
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
