//! Copies the archive's segments: first each share of the input, and then the entries.
//!
//! The ledger fixes what a segment holds, so any node writes the same bytes, however often.

use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_ledger::{BackupStep, BlobId, Ledger, NodeId, Transfer};
use tokio::time::sleep;
use tracing::warn;

use super::copier::{Copier, node_in_turn};
use super::layout::{self, LATEST, SegmentInput, SegmentLog, SegmentName};
use crate::timings::{PASS_ON_SEGMENT_EVERY, RETRY_ARCHIVE_AFTER};

const LOOKS_AT_ONCE: usize = 16;

struct Work {
    url: String,
    segment: SegmentName,
    file: File,
}

enum File {
    Input(u32, Vec<BlobId>),
    /// With the files that must be in the store already.
    Log(SegmentLog, Vec<String>),
}

/// Does this node's part, for as long as the node runs.
pub(super) async fn copy_segments(copier: Arc<Copier>) {
    loop {
        match write(&copier, copier.next_work(own_work).await).await {
            Ok(Some(step)) => copier.report(step).await,
            Ok(None) => {}
            Err(error) => report_trouble(&copier, &error).await,
        }
    }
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
        (&archive.segment()?.shares, state.archive_lag() / PASS_ON_SEGMENT_EVERY.as_secs());
    let has_turn = |turn| node_in_turn(&reachable, turn + round) == Some(node);
    let is_own = |&(number, blobs): &(u32, &[BlobId])| {
        let taker = reachable.iter().position(|&it| it == blobs[0].node);
        has_turn(taker.map_or(number.into(), |place| place as u64))
    };
    let file = if shares.uncopied().len() > 0 {
        shares.uncopied().find(is_own).map(|(number, blobs)| File::Input(number, blobs.to_vec()))?
    } else if has_turn(segment.first) {
        let inputs = (0..shares.all().len() as u32).map(|share| segment.input(share));
        let needed = inputs.chain(archive.has_backup().then(|| LATEST.to_owned())).collect();
        let entries = archive.entries().cloned().collect();
        File::Log(SegmentLog { entries, shares: shares.all().to_vec() }, needed)
    } else {
        return None;
    };
    Some(Work { url: archive.url.clone(), segment, file })
}

async fn write(copier: &Copier, Work { url, segment, file }: Work) -> Result<Option<BackupStep>> {
    let (store, of) = (&copier.store(&url).await?, Transfer::Segment(segment.first));
    match file {
        File::Input(share, blobs) => {
            let mut input = SegmentInput::new();
            for blob in blobs {
                let Some(payload) = copier.read_blob(blob).await else { return Ok(None) };
                input.push((blob, payload));
            }
            layout::write(store, &segment.input(share), &input).await?;
            let new_bytes = input.iter().map(|(_, payload)| payload.len() as u64).sum();
            Ok(Some(BackupStep::Copied { of, share, new_bytes }))
        }
        File::Log(log, needed) => {
            let look = |name: String| async move { store.len_of(&name).await.map(|it| (name, it)) };
            let looks = stream::iter(needed).map(look).buffer_unordered(LOOKS_AT_ONCE);
            let found: Vec<_> = looks.try_collect().await?;
            // To go on would build history that nothing can be restored from.
            if let Some((name, _)) = found.iter().find(|(_, len)| len.is_none()) {
                let why = copier.describe(&store.vanished(name));
                warn!(why, "the archive has a gap");
                return Ok(Some(BackupStep::EndArchive(segment.since, Some(why))));
            }
            layout::write(store, &segment.log(), &log).await?;
            Ok(Some(BackupStep::Finish(of)))
        }
    }
}
