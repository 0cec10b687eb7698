//! The backups that are under way, the archive, and the rules by which either ends.
//!
//! A backup lapses if the node that began it restarts or falls silent, since only that run has its state.
//! A [kept](super::kept) one outlives that run for as long as its archive does, as an ordinary backup.
//! No pin outlasts the finding that its blob is unreadable, or input would be refused for a backup's sake.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::archive::Archive;
use super::kept::{KEPT_BACKUPS_FORMAT, KeptBackups};
use super::shares::{Pins, Shares};
use crate::position::Position;
use crate::state::backup_step::{BackupStep, Transfer};
use crate::state::changes::StateEvent;
use crate::timing::BACKUP_LEASE_TICKS;
use crate::{BlobId, Build, Failure, Member};

/// How many backups operators may have under way at once, besides the periodic one.
const MOST_RUNNING: usize = 4;
/// How many endings are kept for clients that have yet to ask.
const MOST_ENDINGS: usize = 32;

/// A backup that is under way.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Backup {
    /// Where it goes.
    pub url: String,
    /// The run that is to write its manifest.
    pub by: Member,
    /// Whether the archive follows on from it.
    pub is_periodic: bool,
    /// Its latest announced epoch, and that epoch's digest.
    pub announced: Option<(Epoch, u64)>,
    /// Its blobs.
    pub shares: Shares,
    /// The one that was running.
    pub build: Build,
    /// The tick at which it began.
    pub began_at: u64,
    renewed_at: u64,
}

/// How a backup ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Ending {
    /// It is whole, and in the store.
    Finished {
        /// Its latest announced epoch, and that epoch's digest.
        announced: Option<(Epoch, u64)>,
        /// The length of its blobs.
        bytes: u64,
        /// How much of that was not in the store before.
        new_bytes: u64,
    } = 0,
    /// The node that began it has gone. Another can take up what it copied.
    Lapsed = 1,
    /// It could not go on, for this reason.
    Failed(String) = 2,
}

impl Ending {
    /// Whether the backup can be restored.
    pub fn is_whole(&self) -> bool {
        matches!(self, Ending::Finished { .. })
    }
}

/// All the copying that the cluster is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Backups {
    /// By the index of the entry that began each.
    running: BTreeMap<u64, Backup>,
    ended: Vec<(u64, Ending)>,
    archive: Option<Archive>,
    /// The tick at which the archive's latest whole backup began, and the build that was running.
    last_periodic: Option<(u64, Build)>,
    /// Why the latest segment is held up, and why the latest periodic backup failed or the archive ended.
    segment_trouble: Option<String>,
    backup_trouble: Option<String>,
    gaps: u64,
}

/// Reading it.
impl Backups {
    /// The backups that are under way, each by the index of the entry that began it.
    pub fn running(&self) -> &BTreeMap<u64, Backup> {
        &self.running
    }

    /// Whether there is an archive, or a backup is under way.
    pub fn is_any_running(&self) -> bool {
        self.archive.is_some() || !self.running.is_empty()
    }

    /// How a recent backup ended.
    pub fn ending(&self, id: u64) -> Option<&Ending> {
        self.ended.iter().find(|(it, _)| *it == id).map(|(_, ending)| ending)
    }

    /// The archive, if there is one.
    pub fn archive(&self) -> Option<&Archive> {
        self.archive.as_ref()
    }

    /// Why the archive is not being written as it should be.
    pub fn trouble(&self) -> Option<&str> {
        self.segment_trouble.as_deref().or(self.backup_trouble.as_deref())
    }

    /// Whether there is no archive because the last one has ended in a fault.
    pub fn has_ended_in_a_gap(&self) -> bool {
        self.archive.is_none() && self.backup_trouble.is_some()
    }

    /// How often an archive has ended with entries that it had not written.
    pub fn gaps(&self) -> u64 {
        self.gaps
    }

    /// The blobs that are pinned, some perhaps more than once.
    pub(in crate::state) fn pinned(&self) -> impl Iterator<Item = BlobId> {
        let of_backups = self.running.values().flat_map(|it| it.shares.pinned());
        of_backups.chain(self.archive.iter().flat_map(Archive::pinned))
    }

    pub(in crate::state) fn last_periodic(&self) -> Option<(u64, Build)> {
        self.last_periodic
    }

    pub(in crate::state) fn archive_lag(&self, clock: u64) -> u64 {
        self.archive().map_or(0, |it| it.lag(clock))
    }
}

/// Applying the log.
impl Backups {
    /// Takes a step that is in the entry `index`. A backup that it begins is empty until it is filled.
    pub(in crate::state) fn take_step(
        &mut self,
        step: BackupStep,
        (index, clock, format): (u64, u64, u32),
        pins: &mut Pins,
    ) -> Result<(), Failure> {
        match step {
            BackupStep::Offer { url, by, .. } => {
                let step = BackupStep::Begin { url, by, is_periodic: false };
                return self.take_step(step, (index, clock, format), pins);
            }
            BackupStep::Adopt(id, by) => {
                self.running.entry(id).and_modify(|it| (it.by, it.renewed_at) = (by, clock));
            }
            BackupStep::CountGap(gaps) => self.gaps = self.gaps.max(gaps),
            BackupStep::Begin { url, by, is_periodic }
            | BackupStep::BeginKept { url, by, is_periodic, .. } => {
                let alike = self.running.values().filter(|it| it.is_periodic == is_periodic);
                let is_elsewhere = self.archive().is_some_and(|it| it.url != url);
                if alike.count() >= if is_periodic { 1 } else { MOST_RUNNING }
                    || self.running.contains_key(&index)
                    || (is_periodic && is_elsewhere)
                {
                    return Err(Failure::Overloaded);
                }
                if is_periodic && self.archive.is_none() {
                    self.archive = Some(Archive::new(url.clone(), index, clock));
                }
                let (announced, shares, build) = Default::default();
                let (began_at, renewed_at) = (clock, clock);
                let new =
                    Backup { url, by, is_periodic, announced, shares, build, began_at, renewed_at };
                self.running.insert(index, new);
            }
            BackupStep::Renew(id) => {
                self.running.entry(id).and_modify(|backup| backup.renewed_at = clock);
            }
            BackupStep::Copied { of, share, new_bytes } => {
                let shares = match of {
                    Transfer::Backup(id) => self.running.get_mut(&id).map(|it| &mut it.shares),
                    Transfer::Segment(first) => {
                        self.archive.as_mut().and_then(|it| it.shares_mut(first))
                    }
                };
                shares.into_iter().for_each(|it| it.note_copied(share, new_bytes, pins));
            }
            BackupStep::Finish(Transfer::Backup(id)) => {
                let Backup { announced, shares, is_periodic, .. } =
                    self.running.get(&id).ok_or(Failure::Superseded)?;
                let (bytes, new_bytes) = (shares.bytes(), shares.new_bytes());
                let (announced, is_own) =
                    (*announced, |it: &&mut Archive| *is_periodic && it.since <= id);
                if let Some(archive) = self.archive.as_mut().filter(is_own) {
                    // The epochs between a kept backup and this one count only once their log is written.
                    let is_first = archive.since == id || format < KEPT_BACKUPS_FORMAT;
                    archive.note_backup(announced.filter(|_| is_first).map(|(epoch, _)| epoch));
                }
                self.end(id, Ending::Finished { announced, bytes, new_bytes }, pins);
            }
            BackupStep::Finish(Transfer::Segment(first)) => {
                if self.archive.as_mut().is_some_and(|it| it.finish_segment(first)) {
                    self.segment_trouble = None;
                }
            }
            BackupStep::Fail(id, why) => self.end(id, Ending::Failed(why), pins),
            BackupStep::Leave(id, why) => {
                if let Some(backup) = self.running.get_mut(&id).filter(|it| it.is_periodic) {
                    backup.is_periodic = false;
                    // It may have outlived the archive for which it was begun.
                    if self.archive().is_some_and(|it| it.since <= id) {
                        self.backup_trouble = Some(why);
                    }
                }
            }
            BackupStep::Trouble(why) => self.segment_trouble = Some(why),
            BackupStep::EndArchive(since, why) => {
                if self.archive().is_some_and(|it| it.since == since) {
                    self.end_archive(why, pins);
                }
            }
        }
        Ok(())
    }

    /// Says what the backup that began in the entry `index` holds, now that all of that is applied.
    pub(in crate::state) fn fill(
        &mut self,
        index: u64,
        (announced, build, blobs): (Option<(Epoch, u64)>, Build, BTreeSet<BlobId>),
        pins: &mut Pins,
    ) {
        let backup = self.running.get_mut(&index).expect("only a running backup is filled");
        pins.pin(&blobs);
        (backup.announced, backup.build, backup.shares) =
            (announced, build, Shares::of(blobs, pins));
    }

    /// Draws the consequences of the entry that has just been applied.
    pub(in crate::state) fn follow(
        &mut self,
        (at, data): (Position, &[u8]),
        (clock, voters, unannounced): (u64, u32, Epoch),
        kept: &KeptBackups,
        pins: &mut Pins,
    ) {
        const UNREADABLE: &str = "the cluster cannot read some of the data that was to be copied";
        if let Some(archive) = self.archive.as_mut().filter(|it| it.since < at.index) {
            archive.append((at, data), (clock, voters, unannounced), pins);
            if pins.is_any_unreadable(archive.pinned()) {
                self.end_archive(Some(UNREADABLE.into()), pins);
            } else if archive.is_overfull() {
                self.end_archive(Some("the store was too far behind the log".into()), pins);
            }
        }
        let ending = |(&id, backup): (&u64, &Backup)| {
            let is_restart = |event: &StateEvent| matches!(event, StateEvent::Started(run) if run.node == backup.by.node);
            let has_lapsed = clock > backup.renewed_at + BACKUP_LEASE_TICKS
                || pins.changes.events.iter().any(is_restart);
            match pins.is_any_unreadable(backup.shares.pinned()) {
                true => Some((id, Ending::Failed(UNREADABLE.into()))),
                false => has_lapsed.then_some((id, Ending::Lapsed)),
            }
        };
        for (id, ending) in Vec::from_iter(self.running.iter().filter_map(ending)) {
            let is_its_own = |it: &Archive| it.since <= id && it.url == self.running[&id].url;
            let is_needed = kept.contains_key(&id) && self.archive().is_some_and(is_its_own);
            match self.running.get_mut(&id).filter(|_| is_needed && ending == Ending::Lapsed) {
                // The next periodic one must not wait for it.
                Some(backup) => backup.is_periodic = false,
                None => self.end(id, ending, pins),
            }
        }
    }

    fn end(&mut self, id: u64, ending: Ending, pins: &mut Pins) {
        let Some(backup) = self.running.remove(&id) else { return };
        pins.unpin(backup.shares.pinned());
        // It may have outlived the archive for which it was begun.
        let archive = self.archive.as_ref().filter(|it| backup.is_periodic && it.since <= id);
        match (archive, &ending) {
            (Some(_), Ending::Finished { .. }) => {
                self.last_periodic = Some((backup.began_at, backup.build));
                self.backup_trouble = None;
            }
            (Some(_), Ending::Failed(why)) => self.backup_trouble = Some(why.clone()),
            _ => {}
        }
        self.ended.push((id, ending));
        self.ended.drain(..self.ended.len().saturating_sub(MOST_ENDINGS));
    }

    fn end_archive(&mut self, why: Option<String>, pins: &mut Pins) {
        self.archive.take().into_iter().for_each(|archive| pins.unpin(archive.pinned()));
        self.gaps += u64::from(why.is_some());
        (self.last_periodic, self.segment_trouble, self.backup_trouble) = (None, None, why);
    }
}
