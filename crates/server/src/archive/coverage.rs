//! Whether the archive has a backup by the running build, without which its log restores nothing.

use tidewater_ledger::{Backup, KEPT_BACKUPS_FORMAT, State};

/// An earlier format lacks the step.
pub(super) const COUNTED_SINCE_FORMAT: u32 = 17;

/// Whether the running build has no backup, other than because the archive has ended in a gap.
pub(super) fn is_uncovered(state: &State) -> bool {
    state.periodic_backup_age().is_none() && !state.backups().has_ended_in_a_gap()
}

/// Whether every node keeps the state of a backup by the running build.
pub(super) fn has_kept_backup(state: &State) -> bool {
    let mut kept = state.kept_backups().keys().map(|id| &state.backups().running()[id]);
    kept.any(|it| it.build == state.builds().current)
}

/// Whether a backup that began now would be the running build's first, and can be kept by every node.
pub(super) fn needs_kept_backup(state: &State) -> bool {
    state.format() >= KEPT_BACKUPS_FORMAT
        && state.periodic_backup_age().is_none()
        && !has_kept_backup(state)
}

/// Whether the backup is left to whichever node can use the store, so that no node's fault ends it.
pub(super) fn is_anyones(state: &State, id: u64) -> bool {
    state.kept_backups().contains_key(&id) && !state.backups().running()[&id].is_periodic
}

/// Whether `backup` goes to the archive's store, which no node has yet been able to use for this build.
pub(super) fn awaits_store(state: &State, backup: &Backup) -> bool {
    let backups = state.backups();
    backups.archive().is_some_and(|it| it.url == backup.url)
        && backups.trouble().is_some()
        && state.periodic_backup_age().is_none()
        && !backups.running().values().any(|it| it.is_periodic)
}
