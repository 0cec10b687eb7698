//! Counts a gap when epochs pass that no backup covers.
//!
//! The archive's log restores nothing without an earlier backup by the same build. So while the first backup
//! is overdue, or the one after a change of build, epochs can be lost to it though no entry is. A
//! [deferred](super::deferred) backup may yet save them, but it is given up if the disks run short of room.

use std::sync::Arc;

use tidewater_ledger::{BackupStep, Ledger};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::copier::Copier;
use super::coverage::{COUNTED_SINCE_FORMAT, is_uncovered};
use super::keeper::{Due, find_due};
use crate::config::ArchiveSettings;
use crate::timings::{LATE_FIRST_BACKUP, LOOK_FOR_COPIES_EVERY};

/// The ledger at a moment when the running build has no backup.
#[derive(Clone, Copy)]
struct Uncovered {
    at: Instant,
    announced_epochs: u64,
    gaps: u64,
    format: u32,
}

impl Uncovered {
    fn of(ledger: &Ledger) -> Option<Uncovered> {
        let (state, gaps) = (ledger.state(), ledger.state().backups().gaps());
        let announced_epochs = state.announcements().latest().map_or(0, |it| it.epoch.0 + 1);
        let now = Uncovered { at: Instant::now(), announced_epochs, gaps, format: state.format() };
        is_uncovered(state).then_some(now)
    }

    /// A backup that began now would still hold the latest epoch.
    fn is_uncounted_gap_since(self, first: Uncovered) -> bool {
        self.at - first.at >= LATE_FIRST_BACKUP
            && self.announced_epochs > first.announced_epochs + 1
            && self.gaps == first.gaps
            && self.format >= COUNTED_SINCE_FORMAT
    }
}

/// Every node watches, since the keeper may restart. All report the same count.
pub(super) async fn count_gaps(copier: Arc<Copier>, settings: ArchiveSettings) {
    let (url, every, mut first) =
        (settings.url.to_string(), settings.backup_every.0.as_secs(), None);
    loop {
        sleep(LOOK_FOR_COPIES_EVERY).await;
        let Some(now) = copier.read(Uncovered::of).await else {
            first = None;
            continue;
        };
        let is_due = matches!(find_due(&copier, &url, every).await, Some(Due::Backup { .. }));
        if is_due && now.is_uncounted_gap_since(*first.get_or_insert(now)) {
            warn!(why = "epochs have passed with no backup by this build", "the archive has a gap");
            copier.report(BackupStep::CountGap(now.gaps + 1)).await;
        }
    }
}
