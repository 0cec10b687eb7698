//! Ends an archive that the settings no longer name, once its store has every epoch that was announced.

use tidewater_ledger::{BackupStep, Ledger};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::copier::Copier;
use super::coverage::COUNTED_SINCE_FORMAT;
use super::line::is_keeper;
use crate::timings::{LOOK_FOR_COPIES_EVERY, PASS_ON_COPYING_EVERY};

/// So many nodes get a turn at what is left to write.
const TURNS: u32 = 2;

/// For the archive that began at `since`. If another `follows`, any epochs that neither gets count as a gap.
pub(super) async fn end_archive(copier: &Copier, since: u64, follows: bool) {
    let (node, deadline) = (copier.node, Instant::now() + TURNS * PASS_ON_COPYING_EVERY);
    let lacks_epochs = move |ledger: &Ledger| {
        let (state, archive) = (ledger.state(), ledger.state().backups().archive());
        let archive = archive.filter(|it| it.since == since && is_keeper(ledger, node))?;
        let latest = state.announcements().latest().map(|it| it.epoch);
        Some(archive.has_backup() && archive.restorable() < latest)
    };
    let is_short = loop {
        match copier.read(lacks_epochs).await {
            None => return,
            Some(true) if Instant::now() < deadline => sleep(LOOK_FOR_COPIES_EVERY).await,
            Some(is_short) => break is_short,
        }
    };
    let (gaps, format) = copier.read(|it| (it.state().backups().gaps(), it.state().format())).await;
    if is_short && follows && format >= COUNTED_SINCE_FORMAT {
        warn!(why = "its last epochs did not reach its old URL", "the archive has a gap");
        copier.report(BackupStep::CountGap(gaps + 1)).await;
    }
    copier.report(BackupStep::EndArchive(since, None)).await;
}
