//! Finds the backup to restore, and replays the archive from it up to the epoch that is wanted.
//!
//! A file that should be there and is not is an error, and never a reason to settle for an older epoch.

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use tidewater_ledger::{BlobId, Build, Replay, Timestamp};

use super::layout::{self, BACKUPS, BackupName, LATEST, Manifest, SegmentLog, SegmentName};
use super::store::Store;
use crate::config::StoreUrl;

/// What a restore starts from.
pub(super) struct Found {
    /// The old cluster's folder.
    pub(super) store: Store,
    pub(super) backup: BackupName,
    pub(super) job: String,
    pub(super) replay: Replay,
    /// The backup's blobs, and the archive's files of input.
    pub(super) blobs: Vec<BlobId>,
    pub(super) inputs: Vec<String>,
}

/// `url` is a store, one cluster's folder in it, or one manifest. No entry after `through` is read.
pub(super) async fn find(
    url: &StoreUrl,
    at: Option<Timestamp>,
    through: u64,
    build: Build,
) -> Result<Found> {
    let (store, mut backups) = usable_backups(&url.to_string(), at).await?;
    let latest = Found::from(&store, backups.pop().expect("there is one"), at, through).await?;
    // A backup that was made just after a handover has the old build's last epoch, but no answers about it.
    let lacks_answers = |Found { replay, .. }: &Found| {
        replay.builds().current != build
            && replay.epoch().is_ok_and(|it| it < replay.builds().job_since)
    };
    while lacks_answers(&latest)
        && let Some(backup) = backups.pop()
    {
        match Found::from(&store, backup, at, through).await? {
            earlier if earlier.replay.epoch() != latest.replay.epoch() => break,
            earlier if !lacks_answers(&earlier) => return Ok(earlier),
            _ => {}
        }
    }
    Ok(latest)
}

impl Found {
    async fn from(
        store: &Store,
        backup: BackupName,
        at: Option<Timestamp>,
        through: u64,
    ) -> Result<Found> {
        let Manifest { job, state } = layout::read(store, &backup.to_string()).await?;
        let replay = Replay::of(&state, at).with_context(|| store.url_of(&backup.to_string()))?;
        let (store, blobs) =
            (store.clone(), replay.state().blobs_to_recover().into_iter().collect());
        let mut found = Found { store, backup, job, replay, blobs, inputs: Vec::new() };
        found.replay_history(through).await?;
        Ok(found)
    }

    async fn replay_history(&mut self, through: u64) -> Result<()> {
        let Found { store, replay, inputs, .. } = self;
        let Some(mut segment) = SegmentName::next_of(replay.state()) else { return Ok(()) };
        let is_done = |it: &Replay| it.has_arrived() || it.state().applied() >= through;
        while !is_done(replay) {
            let name = segment.log();
            let Some(log) = layout::read_if_present::<SegmentLog>(store, &name).await? else {
                match is_end_of_history(store, segment).await? {
                    true => break,
                    // It may have been written only just now.
                    false if store.len_of(&name).await?.is_some() => continue,
                    false => return Err(store.missing(&name)),
                }
            };
            for entry in &log.entries {
                if !is_done(replay) {
                    replay.apply(entry).with_context(|| store.url_of(&name))?;
                }
            }
            inputs.extend((0..log.shares.len() as u32).map(|share| segment.input(share)));
            segment.first = 1 + log.entries.last().context("a segment has no entries")?.index();
        }
        Ok(())
    }
}

async fn is_end_of_history(store: &Store, absent: SegmentName) -> Result<bool> {
    Ok(store.list(&absent.folder(), &absent.log()).try_next().await?.is_none())
}

/// One cluster's folder, and its backups whose epochs had closed by `at`, oldest first.
async fn usable_backups(url: &str, at: Option<Timestamp>) -> Result<(Store, Vec<BackupName>)> {
    let manifest = url.rfind(&format!("/{BACKUPS}/")).map(|place| url.split_at(place));
    if let Some((cluster, Some(name))) =
        manifest.map(|(it, name)| (it, BackupName::parse(&name[1..])))
    {
        return Ok((Store::open(cluster)?, vec![name]));
    }
    let folders = Store::open(url)?.folders().await?;
    let is_id = |name: &&String| name.len() == 32 && name.bytes().all(|it| it.is_ascii_hexdigit());
    let mut urls = Vec::from_iter(folders.iter().filter(is_id).map(|id| format!("{url}/{id}")));
    if urls.is_empty() {
        urls.push(url.to_owned());
    }
    let mut clusters = Vec::new();
    for url in urls {
        clusters.extend(OldCluster::at(url).await?);
    }
    let OldCluster { store, mut backups, has_latest, .. } = choose_cluster(clusters, at)?
        .with_context(|| format!("{url} has no finished backup: no manifest is in {BACKUPS}/"))?;
    ensure!(has_latest, store.missing(LATEST));
    if let Some((oldest, _)) = backups[0].closed.zip(at).filter(|(oldest, at)| oldest > at) {
        bail!("the oldest epoch in {url} closed at {oldest}, after the time that was asked for");
    }
    backups.retain(|it| at.is_none_or(|at| it.closed <= Some(at)));
    Ok((store, backups))
}

/// A cluster that has finished a backup.
struct OldCluster {
    url: String,
    store: Store,
    /// Oldest first. They include the one that `latest` names, even if it is missing.
    backups: Vec<BackupName>,
    has_latest: bool,
}

impl OldCluster {
    async fn at(url: String) -> Result<Option<OldCluster>> {
        let store = Store::open(&url)?;
        let latest: Option<String> = layout::read_if_present(&store, LATEST).await?;
        let mut backups = BackupName::all_in(&store).await?;
        backups.extend(latest.as_deref().and_then(BackupName::parse));
        backups.sort();
        backups.dedup();
        let has_latest = latest.is_some();
        Ok((!backups.is_empty()).then_some(OldCluster { url, store, backups, has_latest }))
    }
}

/// A cluster that was restored may go on writing to the same store. The one that speaks for a time is
/// the last to have begun by then, unless an earlier one has made a backup since.
fn choose_cluster(
    mut clusters: Vec<OldCluster>,
    at: Option<Timestamp>,
) -> Result<Option<OldCluster>> {
    clusters.sort_by_key(|it| it.backups[0].taken);
    let begun = clusters.partition_point(|it| at.is_none_or(|at| it.backups[0].taken <= at));
    clusters.truncate(begun.max(1));
    let Some(chosen) = clusters.pop() else { return Ok(None) };
    let overlaps =
        |it: &&OldCluster| it.backups.iter().any(|it| it.taken > chosen.backups[0].taken);
    if let Some(other) = clusters.iter().find(overlaps) {
        bail!("two clusters have written there side by side; name {} or {}", other.url, chosen.url);
    }
    Ok(Some(chosen))
}
