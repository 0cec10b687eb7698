//! How the archive is doing, for the status and the metrics. Every node says the same.

use serde::Serialize;
use tidewater_ledger::State;
use utoipa::ToSchema;

use super::coverage::is_on_offer;
use crate::config::ArchiveSettings;
use crate::timings::LATE_ARCHIVE;

/// The continuous copy of the input and the announcements.
#[derive(Default, Serialize, ToSchema)]
pub(crate) struct ArchiveReport {
    url: String,
    /// The latest epoch that can be restored. It is null at first, and after a gap or a change of build
    /// until the next backup.
    epoch: Option<u64>,
    /// For how long the oldest part that is not in the store has been waiting.
    lag_seconds: u64,
    /// How long ago the latest periodic backup began.
    backup_age_seconds: Option<u64>,
    /// How often the archive has had to leave a gap.
    gaps: u64,
    /// Why it is not being written as it should be, if it is not.
    trouble: Option<String>,
}

impl ArchiveReport {
    pub(crate) fn of(state: &State, settings: &ArchiveSettings) -> ArchiveReport {
        let (backups, lag_seconds) = (state.backups(), state.archive_lag());
        let is_late = lag_seconds >= LATE_ARCHIVE.as_secs();
        let lateness = is_late.then(|| format!("the store is {lag_seconds} s behind"));
        let backup_age_seconds = state.periodic_backup_age();
        let restorable = backup_age_seconds.and(backups.archive()).and_then(|it| it.restorable());
        // The epochs before a later backup cannot be restored until the kept one is written.
        let restorable =
            restorable.filter(|_| state.kept_backups().keys().all(|&id| is_on_offer(state, id)));
        ArchiveReport {
            url: settings.url.to_string(),
            epoch: restorable.map(|epoch| epoch.0),
            lag_seconds,
            backup_age_seconds,
            gaps: backups.gaps(),
            trouble: backups.trouble().map(str::to_owned).or(lateness),
        }
    }

    pub(crate) fn warning(&self) -> Option<String> {
        let trouble = self.trouble.as_ref()?;
        Some(format!("the archive is failing ({trouble}); see docs/backups.md"))
    }

    /// Each with its name and its help.
    pub(crate) fn gauges(&self) -> [(&'static str, &'static str, u64); 4] {
        [
            ("archive_failing", "1 if the archive is held up", self.trouble.is_some().into()),
            ("archive_lag_seconds", "How far the archive is behind", self.lag_seconds),
            ("archive_gaps", "Gaps that the archive has had to leave", self.gaps),
            ("archived_epochs", "Epochs in the archive", self.epoch.map_or(0, |it| it + 1)),
        ]
    }
}
