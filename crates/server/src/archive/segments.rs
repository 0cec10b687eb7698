//! Copies the archive's segments: first each share of the input, and then the entries.
//!
//! The ledger fixes what a segment holds, so any node writes the same bytes, however often.

use std::sync::Arc;

use anyhow::Result;
use tidewater_ledger::{BackupStep, BlobId, Ledger, NodeId, ReplayError, Transfer};
use tokio::time::sleep;
use tracing::warn;

use super::copier::{Copier, node_in_turn};
use super::fork::write_once;
use super::layout::{self, BackupName, LATEST, SETTINGS, SegmentInput, SegmentLog, SegmentName};
use super::store::Unsound;
use crate::timings::{PASS_ON_COPYING_EVERY, RETRY_ARCHIVE_AFTER};

struct Work {
    url: String,
    segment: SegmentName,
    file: File,
}

enum File {
    Input(u32, Vec<BlobId>),
    Log { log: SegmentLog, has_backup: bool },
}

/// Does this node's part, for as long as the node runs.
pub(super) async fn copy_segments(copier: Arc<Copier>) {
    let mut has_written_settings = false;
    loop {
        let work = copier.next_work(own_work).await;
        let (since, url) = (work.segment.since, work.url.clone());
        match copier.confirmed(&url, write(&copier, work, &mut has_written_settings)).await {
            Ok(Some(step)) => copier.report(step).await,
            Ok(None) => {}
            Err(error) => report_failure(&copier, since, &error).await,
        }
    }
}

/// Ends the archive that began at `since`, if to go on would build history that nothing can be restored
/// from. After any other failure, it is only held up.
pub(super) async fn report_failure(copier: &Copier, since: u64, error: &anyhow::Error) {
    if !error.is::<Unsound>() && !error.is::<ReplayError>() {
        return report_trouble(copier, error).await;
    }
    let why = copier.describe(error);
    warn!(why, "the archive has a gap");
    copier.report(BackupStep::EndArchive(since, Some(why))).await;
}

/// Has every node say why the archive is held up, and pauses.
pub(super) async fn report_trouble(copier: &Copier, error: &anyhow::Error) {
    let why = copier.describe(error);
    warn!(why, "the archive is held up");
    copier.report(BackupStep::Trouble(why)).await;
    sleep(RETRY_ARCHIVE_AFTER).await;
}

/// Input goes first to the node that took it, which has it in memory, and so sends no fetches.
fn own_work(ledger: &Ledger, node: NodeId) -> Option<Work> {
    let (state, reachable) = (ledger.state(), ledger.reachable());
    let (archive, segment) = (state.backups().archive()?, SegmentName::next_of(state)?);
    let (shares, round) =
        (&archive.segment()?.shares, state.archive_lag() / PASS_ON_COPYING_EVERY.as_secs());
    let has_turn = |turn| node_in_turn(&reachable, turn + round) == Some(node);
    let is_own = |&(number, blobs): &(u32, &[BlobId])| {
        let taker = reachable.iter().position(|&it| it == blobs[0].node);
        has_turn(taker.map_or(number.into(), |place| place as u64))
    };
    let file = if shares.uncopied().len() > 0 {
        shares.uncopied().find(is_own).map(|(number, blobs)| File::Input(number, blobs.to_vec()))?
    } else if has_turn(segment.first) {
        let entries = archive.entries().cloned().collect();
        let log = SegmentLog { entries, shares: shares.all().to_vec() };
        File::Log { log, has_backup: archive.has_backup() }
    } else {
        return None;
    };
    Some(Work { url: archive.url.clone(), segment, file })
}

async fn write(
    copier: &Copier,
    Work { url, segment, file }: Work,
    has_written_settings: &mut bool,
) -> Result<Option<BackupStep>> {
    let (store, of) = (&copier.store(&url).await?, Transfer::Segment(segment.first));
    match file {
        File::Input(share, blobs) => {
            let mut input = SegmentInput::new();
            for blob in blobs {
                let Some(payload) = copier.read_blob(blob).await else { return Ok(None) };
                input.push((blob, payload));
            }
            write_once(store, &segment.input(share), &input).await?;
            let new_bytes = input.iter().map(|(_, payload)| payload.len() as u64).sum();
            Ok(Some(BackupStep::Copied { of, share, new_bytes }))
        }
        File::Log { log, has_backup } => {
            let inputs = (0..log.shares.len() as u32).map(|share| segment.input(share));
            if let Some(name) = store.any_absent(inputs.collect()).await? {
                return Err(store.vanished(&name));
            }
            let is_earlier = |it: BackupName| it.index < segment.since;
            if has_backup && BackupName::latest_in(store).await?.is_none_or(is_earlier) {
                return Err(store.vanished(LATEST));
            }
            write_once(store, &segment.log(), &log).await?;
            // They change only with a restart, and no later epoch may count as archived without them.
            if !*has_written_settings {
                layout::write(store, SETTINGS, &copier.settings.to_text()).await?;
                *has_written_settings = true;
            }
            Ok(Some(BackupStep::Finish(of)))
        }
    }
}
