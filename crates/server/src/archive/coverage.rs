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
    let mut kept = state.kept_backups().keys().filter(|&&id| !is_on_offer(state, id));
    kept.any(|id| state.backups().running()[id].build == state.builds().current)
}

/// Whether it is an operator's backup whose node cannot use the store, and that no other has adopted.
pub(super) fn is_on_offer(state: &State, id: u64) -> bool {
    is_anyones(state, id) && !is_archives(state, &state.backups().running()[&id].url)
}

pub(super) fn is_archives(state: &State, url: &str) -> bool {
    state.backups().archive().is_some_and(|it| it.url == url)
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
