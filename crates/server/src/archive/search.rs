//! Finds the backup to restore, and replays the archive from it up to the epoch that is wanted.
//!
//! A file that should be there and is not is an error, and never a reason to settle for an older epoch.
//! Where a store holds two histories, the operator must name one.

use std::future::ready;
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use tidewater_ledger::{BlobId, Build, Replay, ReplayError, State, Timestamp};
use tidewater_progress::Epoch;

use super::layout::{
    self, BACKUPS, BackupName, LATEST, Manifest, SegmentLog, SegmentName, blob_name,
};
use super::store::Store;
use crate::config::StoreUrl;

/// What a restore starts from.
pub(super) struct Found {
    /// The old cluster's folder.
    pub(super) store: Store,
    pub(super) backup: BackupName,
    pub(super) job: String,
    pub(super) replay: Replay,
    /// The backup's blobs, and the archive's files of input. Nodes share them out by their places here, so
    /// they depend only on the backup and the last entry applied.
    pub(super) blobs: Vec<BlobId>,
    pub(super) inputs: Vec<String>,
    /// Every file that a restore needs, in the order in which they were written.
    pub(super) files: Vec<String>,
    /// The segment to read next, if an archive follows on from the backup.
    segment: Option<SegmentName>,
}

/// `url` is a store, one cluster's folder in it, or one manifest. No entry after `through` is read.
/// A manifest with no `at` and no `through` stands for that backup alone.
pub(super) async fn find(
    url: &StoreUrl,
    at: Option<Timestamp>,
    through: Option<u64>,
    build: Build,
) -> Result<Found> {
    let url = url.to_string();
    let (store, mut backups, end) = match named_manifest(&url) {
        Some((cluster, name)) => {
            (Store::open(cluster)?, vec![name], at.is_none().then_some(name.index))
        }
        None => usable_backups(&url, at).await.map(|(store, backups)| (store, backups, None))?,
    };
    let through = through.or(end).unwrap_or(u64::MAX);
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
        let mut found = Found::begin(store, backup, |state| Replay::of(state, at)).await?;
        found.replay_history(through).await?;
        let Some(at) = at else { return Ok(found) };
        while let Some(epoch) = found.later_epoch_closed_by(at, through).await? {
            found = Found::begin(store, backup, |state| Replay::of(state, Some(at))).await?;
            found.replay.pass_through(epoch);
            found.replay_history(through).await?;
        }
        Ok(found)
    }

    /// If the replay has stopped at a leap of the clocks, an epoch that has set the time back to `at` or before.
    async fn later_epoch_closed_by(&self, at: Timestamp, through: u64) -> Result<Option<Epoch>> {
        let (state, Ok(epoch)) = (self.replay.state(), self.replay.epoch()) else {
            return Ok(None);
        };
        let Some(closed_at) = state.closed_at(epoch).filter(|&it| it != at && state.has_leap())
        else {
            return Ok(None);
        };
        let is_wanted = |later: &State| {
            later.open_epoch() > epoch.next().next() && later.last_closed_at() <= Some(at)
        };
        let is_done = |it: &Replay| {
            let later = it.state();
            let is_over = later.applied() >= state.applied() && !later.has_leap();
            is_over || is_wanted(later) || later.applied() >= through
        };
        let in_doubt = || ReplayError::Gap(epoch, closed_at);
        // A state knows when the time was last set back, so no log is needed up to a backup that has seen no such thing.
        let latest = BackupName::latest_in(&self.store).await?;
        let mut later = None;
        if let Some(backup) = latest.filter(|it| (state.applied()..=through).contains(&it.index)) {
            later = Found::begin(&self.store, backup, Replay::only_check).await.ok();
        }
        let mut scout = match later.filter(|it| it.replay.state().last_set_back() <= Some(epoch)) {
            Some(later) => later,
            None => Found::begin(&self.store, self.backup, Replay::only_check).await?,
        };
        scout.replay_until(is_done).await.with_context(in_doubt)?;
        let end = scout.replay.state();
        if is_wanted(end) {
            return Ok(Some(Epoch(end.open_epoch().0 - 1)));
        }
        // The time may have been set back where the archive has a gap.
        ensure!(
            is_done(&scout.replay) || latest.is_none_or(|it| it.index <= end.applied()),
            in_doubt()
        );
        Ok(None)
    }

    /// Reads the manifest, and has `replay` begin with the state in it.
    pub(super) async fn begin(
        store: &Store,
        backup: BackupName,
        replay: impl FnOnce(&[u8]) -> Result<Replay, ReplayError>,
    ) -> Result<Found> {
        let name = backup.to_string();
        let Manifest { job, state } = layout::read(store, &name).await?;
        let replay = replay(&state).with_context(|| store.url_of(&name))?;
        let blobs = Vec::from_iter(replay.state().blobs_to_recover());
        let files = blobs.iter().copied().map(blob_name).chain([name]).collect();
        let (store, segment) = (store.clone(), SegmentName::next_of(replay.state()));
        Ok(Found { store, backup, job, replay, blobs, inputs: Vec::new(), files, segment })
    }

    /// Goes on with the replay, and fails if the history ends before the entry `through`.
    pub(super) async fn replay_all_through(&mut self, through: u64) -> Result<()> {
        self.replay_history(through).await?;
        let absent = self.segment.filter(|_| self.replay.state().applied() < through);
        absent.map_or(Ok(()), |it| Err(self.store.missing(&it.log())))
    }

    async fn replay_history(&mut self, through: u64) -> Result<()> {
        self.replay_until(|it| it.has_arrived() || it.state().applied() >= through).await
    }

    async fn replay_until(&mut self, is_done: impl Fn(&Replay) -> bool) -> Result<()> {
        let Found { store, replay, inputs, files, segment: Some(segment), .. } = self else {
            return Ok(());
        };
        while !is_done(replay) {
            let name = segment.log();
            let Some(log) = layout::read_if_present::<SegmentLog>(store, &name).await? else {
                match is_end_of_history(store, *segment).await? {
                    true => break,
                    // It may have been written only just now.
                    false if store.len_of(&name).await?.is_some() => continue,
                    false => return Err(store.missing(&name)),
                }
            };
            let before = replay.state().applied();
            for entry in &log.entries {
                if !is_done(replay) {
                    replay.apply(entry).with_context(|| store.url_of(&name))?;
                }
            }
            // A segment may lie wholly before the backup, which then has all of its input that is needed.
            let shares = if replay.state().applied() > before { log.shares.len() } else { 0 };
            let its_inputs = (0..shares as u32).map(|share| segment.input(share));
            inputs.extend(its_inputs.clone());
            files.extend(its_inputs.chain([name]));
            segment.first = 1 + log.entries.last().context("a segment has no entries")?.index();
        }
        Ok(())
    }
}

async fn is_end_of_history(store: &Store, absent: SegmentName) -> Result<bool> {
    let later = absent.files_from(store).try_filter(|name| ready(*name > absent.log()));
    Ok(pin!(later).try_next().await?.is_none())
}

/// The cluster's folder and the manifest, if that is what `url` names.
fn named_manifest(url: &str) -> Option<(&str, BackupName)> {
    let (cluster, name) = url.split_at(url.rfind(&format!("/{BACKUPS}/"))?);
    Some((cluster, BackupName::parse(&name[1..])?))
}

/// One cluster's folder, and its backups whose epochs had closed by `at`, oldest first.
async fn usable_backups(url: &str, at: Option<Timestamp>) -> Result<(Store, Vec<BackupName>)> {
    let folders = Store::open(url)?.folders().await?;
    let is_id = |name: &&String| layout::is_cluster_id(name);
    let mut urls = Vec::from_iter(folders.iter().filter(is_id).map(|id| format!("{url}/{id}")));
    if urls.is_empty() {
        urls.push(url.to_owned());
    }
    let mut clusters = Vec::new();
    for url in urls {
        clusters.extend(OldCluster::at(Store::open(&url)?).await?);
    }
    if clusters.len() > 1 {
        let all = Vec::from_iter(clusters.iter().map(OldCluster::describe)).join(" or ");
        bail!("{} clusters have written there; name {all}", clusters.len());
    }
    let cluster = clusters
        .pop()
        .with_context(|| format!("{url} has no finished backup: no manifest is in {BACKUPS}/"))?;
    let (last, OldCluster { store, mut backups, latest }) = (cluster.last_backup(), cluster);
    let latest = latest.ok_or_else(|| store.missing(LATEST))?;
    ensure!(
        latest.taken <= last.taken,
        "the latest backup is not the furthest in the log, as if the cluster's disks had been put back \
         in time; name {} or {}",
        store.url_of(&latest.to_string()),
        store.url_of(&last.to_string())
    );
    // After a false leap of the clocks, the first in the log need not be the oldest.
    let oldest = backups.iter().map(|it| it.closed).min().flatten();
    if let Some((oldest, _)) = oldest.zip(at).filter(|(oldest, at)| oldest > at) {
        bail!("the oldest epoch in {url} closed at {oldest}, after the time that was asked for");
    }
    backups.retain(|it| at.is_none_or(|at| it.closed <= Some(at)));
    Ok((store, backups))
}

/// A cluster that has finished a backup.
pub(super) struct OldCluster {
    store: Store,
    /// Oldest first. They include the one that `latest` names, even if it is missing.
    backups: Vec<BackupName>,
    latest: Option<BackupName>,
}

impl OldCluster {
    pub(super) async fn at(store: Store) -> Result<Option<OldCluster>> {
        let latest = BackupName::latest_in(&store).await?;
        let mut backups = BackupName::all_in(&store).await?;
        backups.extend(latest);
        backups.sort();
        backups.dedup();
        Ok((!backups.is_empty()).then_some(OldCluster { store, backups, latest }))
    }

    pub(super) fn last_backup(&self) -> BackupName {
        *self.backups.last().expect("it has finished one")
    }

    fn describe(&self) -> String {
        let (url, first, last) = (self.store.url(), self.backups[0], self.last_backup());
        format!("{url} (backups from {} to {})", first.taken, last.taken)
    }
}
