//! Converts the ledger's state. A tuple encodes as a struct of the same fields does.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::ClusterId;

use crate::batch_ids::{ABSENT, BatchIds, EMPTY, Producers};

pub type Position = [u64; 2];
type BlobId = [u8; 28];
type Coding = [u8; 24];
/// A generation and an epoch.
type Cut = [u64; 2];
type NodeSet = Vec<u8>;
type Announcement = [u64; 7];
/// A start, what it has revoked, its floor, and the requests that are applied.
type Run = ([u64; 4], Vec<u64>);
/// Its number, replica, members, base and plan.
type Generation = (u64, u32, Vec<(u32, u64)>, Option<Cut>, Vec<u8>);
/// Its epoch, index, input, rows, blob, offset and length.
type Batch = (u64, u32, String, u64, BlobId, u64, u64);

/// Format 11's state, up to the fence. A salvage leaves no votes, and no checkpoint pending.
#[derive(BorshDeserialize)]
struct Front {
    applied: u64,
    terms: Vec<(Position, u64)>,
    clock: u64,
    settings: [u64; 5],
    membership: (u64, u8, NodeSet, NodeSet, u32),
    _changed_at: Position,
    addresses: Vec<(u32, String)>,
    runs: (Vec<(u32, Run)>, Vec<Position>),
    open: u64,
    _votes: Option<()>,
    records: BTreeMap<u64, EpochRecord>,
    bytes: u64,
    ids: BatchIds,
    unsaved_bulk_load: Option<u64>,
    peak_bytes: u64,
    build: u64,
    job_since: u64,
    _retired_through: u64,
    has_fence: bool,
}

/// The rest, if there is no fence.
#[derive(BorshDeserialize)]
struct Back {
    _handover: Option<()>,
    _failure: Option<(Option<String>, u64, String, bool)>,
    _rejection: Option<String>,
    _forgotten_before: u64,
    generations: Vec<(u32, Generation)>,
    sealed: Option<Checkpoint>,
    _pending: Option<()>,
    catalog: Catalog,
    lifetimes: Vec<(BlobId, u64)>,
}

#[derive(BorshDeserialize)]
struct EpochRecord {
    batches: Vec<Batch>,
    /// Its rows, bytes, hash and cut, and whether it is a bulk load.
    rest: (u64, u64, u64, Option<u64>, bool),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Checkpoint {
    cut: Cut,
    summary: Option<(u32, Vec<u8>)>,
    workers: Vec<WorkerChunks>,
    bytes: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct WorkerChunks {
    worker: u32,
    chunks: Vec<(u32, BlobId)>,
    last: Option<u32>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Catalog {
    references: Vec<(BlobId, u32)>,
    codings: Vec<(BlobId, Coding)>,
    moved_and_replacements: [Vec<(BlobId, BlobId)>; 2],
    stale_and_unreadable: [Vec<BlobId>; 2],
}

pub fn convert(mut bytes: &[u8], cluster: ClusterId, producers: &Producers) -> Result<Vec<u8>> {
    let old = Front::deserialize(&mut bytes).context("its snapshot cannot be read")?;
    ensure!(
        !old.has_fence,
        "its job had failed or was being replaced; end that with the old program, and salvage again"
    );
    let Back { mut generations, mut sealed, catalog, lifetimes, .. } =
        borsh::from_slice(bytes).context("its snapshot cannot be read")?;

    // Format 11 kept announcements only in a checkpoint's summary, and computed later ones at each start.
    let mut announced = Vec::<Announcement>::new();
    if let Some((_, summary)) = sealed.as_mut().and_then(|it| it.summary.as_mut()) {
        let worker_memory: u64;
        (worker_memory, announced) = borsh::from_slice(summary)?;
        *summary = borsh::to_vec(&worker_memory)?;
    }
    let unannounced = sealed.as_ref().map_or(0, |it| it.cut[1] + 1);

    // They have all stopped, so of their plans only the reason is still shown.
    for (_, (.., plan)) in &mut generations {
        *plan = borsh::to_vec(&(0u64, EMPTY, "it is from before a migration", EMPTY, false))?;
    }

    let records = old.records.iter().map(|(&epoch, record)| {
        let is_pinned = false;
        let batches = Vec::from_iter(record.batches.iter().map(|batch| (batch, is_pinned)));
        let ids = Vec::from_iter((0..batches.len()).map(|index| old.ids.listing(epoch, index)));
        (epoch, (batches, ids, record.rest))
    });
    let (records, ids) = (Vec::from_iter(records), old.ids.convert(cluster, old.open, producers)?);
    let members = (&old.membership, EMPTY, &old.addresses);
    let epochs = (
        old.open,
        unannounced,
        ABSENT,
        records,
        old.bytes,
        ids,
        old.unsaved_bulk_load,
        old.peak_bytes,
    );
    let (feed_since, resumes, failed_saves) = (old.job_since, 0u64, (0u8, 0u64));
    let builds = (old.build, old.job_since, feed_since, [ABSENT; 4], resumes, failed_saves, 0u64);
    let (announcements, checkpoints, read_back) =
        ((announced, EMPTY), (sealed, ABSENT), (0u64, EMPTY));
    Ok(borsh::to_vec(&(
        (old.applied, &old.terms, old.clock, old.settings, members, &old.runs, epochs),
        (announcements, builds, generations, checkpoints, catalog, read_back, lifetimes),
    ))?)
}
