//! Whether the archive has a backup by the running build, without which its log restores nothing.

use tidewater_ledger::{Backup, State};

/// An earlier format lacks the step.
pub(super) const COUNTED_SINCE_FORMAT: u32 = 17;

/// Whether the running build has no backup, other than because the archive has ended in a gap.
pub(super) fn is_uncovered(state: &State) -> bool {
    state.periodic_backup_age().is_none() && !state.backups().has_ended_in_a_gap()
}

/// Whether `backup` goes to the archive's store, which no node has yet been able to use for this build.
pub(super) fn awaits_store(state: &State, backup: &Backup) -> bool {
    let backups = state.backups();
    backups.archive().is_some_and(|it| it.url == backup.url)
        && backups.trouble().is_some()
        && state.periodic_backup_age().is_none()
        && !backups.running().values().any(|it| it.is_periodic)
}
