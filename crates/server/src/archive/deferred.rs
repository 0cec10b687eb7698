//! A backup that is begun while the store is unreachable, and is written once that is mended.
//!
//! The archive's log restores nothing without an earlier backup by the same build. So if that backup cannot be
//! written, the keeper has the ledger keep what it would hold. It is an ordinary backup, and so leaves the periodic
//! one to whichever node can first use the store. Every node keeps its state, so any can finish it.
//! Before format 19 only the keeper can, and the backup lapses if that restarts.

use std::sync::Arc;

use tidewater_ledger::{BackupStep, Build, Ledger};
use tokio::time::sleep;
use tracing::info;

use super::backup::OwnBackup;
use super::copier::Copier;
use super::coverage::{awaits_store, has_kept_backup, is_uncovered, needs_kept_backup};
use crate::timings::LOOK_FOR_COPIES_EVERY;

#[derive(Default)]
pub(super) struct Deferral {
    /// Each build gets one, so that a long outage does not fill the disks again and again.
    made_for: Option<Build>,
}

impl Deferral {
    /// Begins one if it is needed, now that the store has failed with this `error`.
    pub(super) async fn begin(&mut self, copier: &Arc<Copier>, url: &str, error: &anyhow::Error) {
        let Some((build, has_archive)) = copier.read(uncovered_build).await else { return };
        if self.made_for == Some(build) {
            return;
        }
        // Only a periodic backup begins an archive. Its failure also tells every node what is awaited.
        let why = copier.describe(error);
        let step = match has_archive {
            true => BackupStep::Trouble(why),
            false => match OwnBackup::begin(copier.clone(), url.to_owned(), true, false).await {
                Ok(periodic) => BackupStep::Fail(periodic.id(), why),
                Err(_) => return,
            },
        };
        copier.report(step).await;
        let is_kept = copier.read(|it| needs_kept_backup(it.state())).await;
        if let Ok(backup) = OwnBackup::begin(copier.clone(), url.to_owned(), false, is_kept).await {
            self.made_for = Some(build);
            info!(id = backup.id(), url, "deferred a backup until the store is mended");
            if !is_kept {
                let mended = until_mended(copier.clone(), backup.id());
                tokio::spawn(backup.see_through(mended));
            }
        }
    }
}

/// The running build if it has no backup, and whether there is an archive. After a gap, nothing more is kept.
fn uncovered_build(ledger: &Ledger) -> Option<(Build, bool)> {
    let (state, has_archive) = (ledger.state(), ledger.state().backups().archive().is_some());
    (is_uncovered(state) && !has_kept_backup(state))
        .then_some((state.builds().current, has_archive))
}

async fn until_mended(copier: Arc<Copier>, id: u64) {
    let waits = move |ledger: &Ledger| {
        ledger
            .state()
            .backups()
            .running()
            .get(&id)
            .is_some_and(|it| awaits_store(ledger.state(), it))
    };
    while copier.read(waits).await {
        sleep(LOOK_FOR_COPIES_EVERY).await;
    }
}
