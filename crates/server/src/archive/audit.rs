//! The keeper's check that a restore would find all that the ledger counts as archived.
//!
//! It runs the restore's own search, and then keeps that going as segments are added. If the store has lost or
//! damaged something, or the history leads to no epoch, it ends the archive. That counts a gap, and brings a backup.
//! A store that does not answer proves nothing.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_ledger::{Ledger, NodeId, Replay, ReplayError};
use tokio::time::{Instant, sleep};

use super::copier::Copier;
use super::fork::ensure_one_history;
use super::layout::{BackupName, LATEST, SegmentName};
use super::line::place_in_line;
use super::search::{Found, OldCluster};
use super::segments::report_failure;
use super::store::Store;
use crate::timings::AUDIT_ARCHIVE_EVERY;

/// How many of the files that a restore needs are looked for again in one round, besides the newest.
const LOOKS_A_ROUND: usize = 8;

/// Those files are also read, at no more than this pace.
const READ_BYTES_A_SECOND: f64 = (256 << 10) as f64;

/// So many nodes check the archive for so long after any has had trouble, since that may be the keeper.
/// They may all lack the store, so as many of the others do too, in turns of that length.
const AUDITORS_IN_TROUBLE: u32 = 3;
const TROUBLE_REMEMBERED: Duration = Duration::from_secs(600);

/// What the ledger says is in the store.
struct Claim {
    url: String,
    /// The first segment that it does not say so of.
    next: SegmentName,
    /// Whether a backup is due or under way, which will bridge any change of build.
    awaits_backup: bool,
}

impl Claim {
    /// There is none unless `node` is the keeper, or is to stand in for it.
    fn of(ledger: &Ledger, node: NodeId, is_in_trouble: bool) -> Option<Claim> {
        let (state, backups) = (ledger.state(), ledger.state().backups());
        let place = place_in_line(ledger, node)?;
        let turn = state.clock() / TROUBLE_REMEMBERED.as_secs();
        let nodes = ledger.reachable().len() as u32;
        (place == 0 || (is_in_trouble && stands_in(place, nodes, turn))).then_some(())?;
        let archive = backups.archive().filter(|it| it.has_backup())?;
        let awaits_backup = state.periodic_backup_age().is_none()
            || backups.running().values().any(|it| it.is_periodic);
        Some(Claim { url: archive.url.clone(), next: SegmentName::next_of(state)?, awaits_backup })
    }
}

/// Whether the node at this `place` in a line of so many `nodes` checks a troubled archive in this `turn`.
fn stands_in(place: u32, nodes: u32, turn: u64) -> bool {
    let [place, nodes, few] = [place, nodes, AUDITORS_IN_TROUBLE].map(u64::from);
    place < few || (place + turn * few) % (nodes - few) < few
}

/// A search that has borne out every claim so far.
struct Audit {
    /// What the file `latest` named when it began.
    latest: BackupName,
    found: Found,
    /// The place, among the files that a restore needs, of the next to be looked for again.
    turn: usize,
    /// How many of them it began with. Those that come after may come faster than they are read.
    first_files: usize,
}

/// The place of the next file to be read, among the first files and among the later ones, and when that may be.
/// It outlasts an audit, so that a second try reads the file that has failed the first.
struct Reading {
    places: [usize; 2],
    due: Instant,
}

/// Checks the archive while this node is the keeper or stands in for it, for as long as it runs.
pub(super) async fn audit_archive(copier: Arc<Copier>) {
    let (node, mut audit, mut troubled_until) = (copier.node, None, Instant::now());
    let mut reading = Reading { places: [0; 2], due: Instant::now() };
    loop {
        sleep(AUDIT_ARCHIVE_EVERY).await;
        if copier.read(|it| it.state().backups().trouble().is_some()).await {
            troubled_until = Instant::now() + TROUBLE_REMEMBERED;
        }
        let is_in_trouble = Instant::now() < troubled_until;
        let Some(claim) = copier.read(move |it| Claim::of(it, node, is_in_trouble)).await else {
            audit = None;
            copier.until_copying().await;
            continue;
        };
        let mut outcome = check(&copier, &claim, audit.take(), &mut reading).await;
        // A newer backup may have let the files expire that it was going by.
        if outcome.is_err() {
            outcome = check(&copier, &claim, None, &mut reading).await;
        }
        match outcome {
            Ok(passed) => audit = Some(passed),
            Err(error) => report_failure(&copier, claim.next.since, &error).await,
        }
    }
}

async fn check(
    copier: &Copier,
    claim: &Claim,
    earlier: Option<Audit>,
    reading: &mut Reading,
) -> Result<Audit> {
    let store = copier.store(&claim.url).await?;
    let latest = BackupName::latest_in(&store).await?.filter(|it| it.index >= claim.next.since);
    let latest = latest.ok_or_else(|| store.vanished(LATEST))?;
    let mut audit = match earlier.filter(|it| it.latest == latest) {
        Some(audit) => audit,
        None => {
            let found = search(copier, &store).await?;
            Audit { latest, first_files: found.files.len(), found, turn: 0 }
        }
    };
    let found = &mut audit.found;
    copier.give_way().await;
    found.replay_all_through(claim.next.first - 1).await?;
    if let Err(changed @ ReplayError::JobChanged(_)) = found.replay.epoch() {
        ensure!(claim.awaits_backup, changed);
    }
    let mut names =
        Vec::from_iter(found.files.iter().skip(audit.turn).take(LOOKS_A_ROUND).cloned());
    audit.turn = if names.len() < LOOKS_A_ROUND { 0 } else { audit.turn + LOOKS_A_ROUND };
    names.extend(found.files.last().cloned());
    if let Some(name) = store.any_absent(names).await? {
        return Err(store.vanished(&name));
    }
    if Instant::now() >= reading.due {
        let (kinds, mut bytes) = (found.files.split_at(audit.first_files), 0);
        for (files, place) in <[_; 2]>::from(kinds).into_iter().zip(&mut reading.places) {
            if !files.is_empty() {
                *place %= files.len();
                bytes += store.get(&files[*place]).await?.len();
                *place += 1;
            }
        }
        reading.due = Instant::now() + Duration::from_secs_f64(bytes as f64 / READ_BYTES_A_SECOND);
    }
    Ok(audit)
}

async fn search(copier: &Copier, store: &Store) -> Result<Found> {
    ensure_one_history(copier, store).await?;
    let cluster = OldCluster::at(store.clone()).await?.ok_or_else(|| store.vanished(LATEST))?;
    Found::begin(store, cluster.last_backup(), Replay::only_check).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_nodes_check_a_troubled_archive_at_once_and_each_has_its_turn() {
        for nodes in 1..=128 {
            let turns = 1000..1000 + u64::from(nodes / 3 + 1);
            for turn in turns.clone() {
                let auditors = (0..nodes).filter(|&it| stands_in(it, nodes, turn)).count();
                assert_eq!(auditors as u32, nodes.min(2 * AUDITORS_IN_TROUBLE));
            }
            assert!((0..nodes).all(|it| turns.clone().any(|turn| stands_in(it, nodes, turn))));
        }
    }
}
