//! The replicated state: what every node gets by applying the log, command by command.
//!
//! It is a function of the log alone. Nothing here may depend on which node applies it, or when.
//!
//! Each part below owns its data and keeps its own rules. This file has what can be read from them, and
//! [`transition`] has how an entry changes them.

mod access;
mod announcements;
mod arrangement;
mod backup_step;
mod backups;
mod batch_ids;
mod bookmarks;
mod builds;
mod catalog;
mod changes;
mod checkpoints;
mod cohorts;
mod command;
mod deletions;
mod earlier_bookmarks;
pub(crate) mod early;
mod epochs;
mod forecast;
mod format_gate;
mod generations;
mod holds;
pub(crate) mod leaps;
mod lifetimes;
mod lookahead;
mod manifest;
mod members;
mod name_allowance;
pub(crate) mod owners;
mod read_back;
mod reliance;
mod resending;
pub(crate) mod resent_order;
pub(crate) mod resizing;
mod rollout;
mod runs;
pub(crate) mod salvaged;
mod sections;
mod session;
mod snapshot;
mod terms;
pub(crate) mod time_limit;
mod times;
mod transition;
mod trial_base;
mod untrimmed;
mod votes;

use std::collections::{BTreeMap, BTreeSet};

use tidewater_progress::Epoch;

pub use self::access::{
    Access, AccessStep, Attribution, AuditEntry, Rights, Token, TokenHash, Tokens,
};
pub use self::announcements::{Announcement, Announcements};
pub use self::arrangement::{Arrangement, Rearrange};
pub use self::backup_step::{BackupStep, Transfer};
pub use self::backups::{
    Archive, Backup, Backups, Ending, KEPT_BACKUPS_FORMAT, KeptBackup, KeptBackups, LoggedEntry,
    Segment, Shares,
};
pub(crate) use self::batch_ids::BatchId;
pub use self::batch_ids::{AppliedBatch, UsedId};
pub use self::bookmarks::{Bookmark, Bookmarks};
pub use self::builds::Builds;
use self::catalog::Catalog;
pub use self::changes::{Batch, GenerationRecord, StateEvent};
pub(crate) use self::changes::{Changes, Outcome};
use self::checkpoints::Checkpoints;
pub use self::checkpoints::CheckpointsView;
pub(crate) use self::command::{
    Action, BatchHeader, ClusterSettings, Command, Descriptor, SavedChunk,
};
use self::deletions::Deletions;
use self::earlier_bookmarks::EarlierBookmarks;
use self::epochs::Epochs;
pub use self::epochs::{EpochRecord, MissingBatch};
use self::forecast::Draft;
pub(crate) use self::forecast::{Forecast, Storing};
pub(crate) use self::format_gate::fit_for_log;
use self::generations::Generations;
use self::holds::Holds;
pub(crate) use self::lifetimes::LIFETIME_TICKS;
use self::lifetimes::Lifetimes;
pub use self::manifest::{Checkpoint, Chunk};
use self::members::Members;
pub use self::members::Resize;
pub use self::owners::{Claim, Owners};
use self::read_back::ReadBack;
pub use self::resending::Resending;
pub use self::rollout::Rollout;
use self::runs::Runs;
pub(crate) use self::runs::Start;
use self::sections::Sections;
use self::terms::Terms;
use self::times::Times;
pub(crate) use self::transition::apply;
pub use self::votes::{After, Part, Vote};
use crate::code::Coding;
use crate::format::OLDEST_FORMAT;
use crate::membership::Membership;
use crate::position::Position;
use crate::time::{ClockDoubt, Timestamp};
use crate::timing::{CLOCKS_AGREE_WITHIN, MOST_AHEAD_OF_CLOCKS, TICK};
use crate::{BlobId, Failure, Incarnation, MAX_EPOCHS_AHEAD, Member, NewBatch, NodeId, Room};

/// All that the cluster has agreed on, as far as one node has applied it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    format: u32,
    /// The index of the last entry applied.
    applied: u64,
    terms: Terms,
    clock: u64,
    settings: ClusterSettings,
    members: Members,
    runs: Runs,
    epochs: Epochs,
    announcements: Announcements,
    builds: Builds,
    generations: Generations,
    checkpoints: Checkpoints,
    catalog: Catalog,
    read_back: ReadBack,
    lifetimes: Lifetimes,
    access: Access,
    bookmarks: Bookmarks,
    times: Times,
    earlier_bookmarks: EarlierBookmarks,
    backups: Backups,
    deletions: Deletions,
    /// With the tick of `clock` since which the time has been in doubt.
    doubt: Option<(ClockDoubt, u64)>,
    /// Whether no majority's clocks have shared a time since an outage. The latest may then be far too early.
    pub(crate) is_time_unshared: bool,
    holds: Holds,
    newcomer: Option<crate::Build>,
    /// Each format from 17 on that the cluster has taken up, with the epoch that was open then.
    formats_since: Vec<(u32, Epoch)>,
    sections: Sections,
    /// Set only by a restore, which will go back to the checkpoint before this epoch.
    restores_from: Option<Epoch>,
}

impl State {
    pub(crate) fn new(initial_nodes: u32) -> Self {
        Self {
            format: OLDEST_FORMAT,
            applied: 0,
            terms: Terms::default(),
            clock: 0,
            settings: ClusterSettings::default(),
            members: Members::initial(initial_nodes),
            runs: Runs::default(),
            epochs: Epochs::starting_with(EpochRecord::default()),
            announcements: Announcements::default(),
            builds: Builds::default(),
            generations: Generations::default(),
            checkpoints: Checkpoints::default(),
            catalog: Catalog::default(),
            read_back: ReadBack::default(),
            lifetimes: Lifetimes::default(),
            access: Access::default(),
            bookmarks: Bookmarks::default(),
            times: Times::default(),
            earlier_bookmarks: EarlierBookmarks::default(),
            backups: Backups::default(),
            deletions: Deletions::default(),
            doubt: None,
            is_time_unshared: false,
            holds: Holds::default(),
            newcomer: None,
            formats_since: Vec::new(),
            sections: Sections::default(),
            restores_from: None,
        }
    }

    /// For a restore: no later checkpoint will trim the announcements and times that this one needs.
    pub(crate) fn keeping_announcements(self) -> Self {
        Self { restores_from: Some(self.first_epoch()), ..self }
    }

    /// The latest [format](crate::FORMAT) that the cluster may store. It is an earlier one than this
    /// build's until the build has passed its trial, and every node has it.
    pub fn format(&self) -> u32 {
        self.format
    }

    /// The cluster's nodes.
    pub fn membership(&self) -> &Membership {
        self.members.membership()
    }

    /// The zones, and the number of replicas.
    pub fn arrangement(&self) -> &Arrangement {
        &self.sections.arrangement
    }

    /// Whether those can change at all. They cannot while an earlier release may still come back.
    pub fn may_rearrange(&self) -> Result<(), crate::Objection> {
        (self.format >= Rearrange::FIRST_FORMAT).then_some(()).ok_or(crate::Objection::Upgrading)
    }

    /// Whether they can change in this way.
    pub(crate) fn vet_rearrangement(&self, change: &Rearrange) -> Result<(), crate::Objection> {
        self.may_rearrange()?;
        change.vet(self.membership(), self.builds.rollout.is_some())
    }

    #[cfg(test)]
    pub(crate) fn with_zones(mut self, zones: impl Iterator<Item = (NodeId, String)>) -> State {
        self.sections.arrangement.change(Rearrange { zones: zones.collect(), replicas: None });
        self
    }

    /// One more than the highest replica that has a generation, running or stopped.
    pub fn places_in_use(&self) -> u32 {
        self.generations.records().last().map_or(0, |record| record.replica + 1)
    }

    /// Where clients reach a node that was added after the cluster formed.
    pub fn address(&self, node: NodeId) -> Option<&str> {
        self.members.address(node)
    }

    /// How many blobs must still be copied before a change of membership can go on.
    pub fn blobs_to_recode(&self) -> usize {
        self.catalog.stale().len()
    }

    /// How many blobs that a recovery needs are known to be unreadable. While any are, input is refused.
    pub fn unreadable_blobs(&self) -> usize {
        self.catalog.unreadable().len() - self.checkpoints().unreadable_untrimmed()
    }

    /// The first epoch that has not closed.
    pub fn open_epoch(&self) -> Epoch {
        self.epochs.open()
    }

    /// Whether the open epoch has a vote that waits for other votes, or for batches.
    pub fn has_waiting_vote(&self) -> bool {
        self.epochs.votes().is_some_and(|votes| !votes.bind_nobody())
    }

    /// Whether every part has voted in the open epoch that it has nothing more to send.
    pub fn are_all_parts_idle(&self) -> bool {
        self.epochs.are_all_parts_idle()
    }

    /// The same, but counting the parts that have not been heard from since they were last idle.
    pub fn are_all_parts_idle_or_absent(&self) -> bool {
        self.epochs.are_all_parts_idle_or_absent()
    }

    /// Whether the open epoch has an idle vote from this part. Only the end of its run clears one.
    pub fn is_part_idle(&self, part: Part) -> bool {
        self.epochs.is_part_idle(part)
    }

    /// Whether the open epoch could close `at` that time, or with none given.
    pub fn check_close_at(&self, at: Option<crate::CloseAt>) -> Result<(), Failure> {
        let open = self.open_epoch();
        self.times.check(open, at, open, self.time_limit()).map_err(Failure::Time)
    }

    /// No epoch closes after this time, unless the one before it has.
    pub fn time_limit(&self) -> Option<Timestamp> {
        self.sections.time_limit
    }

    /// That, or any later time that a vote has already been allowed to give the open epoch.
    pub fn latest_next_close(&self) -> Option<Timestamp> {
        self.time_limit().and(self.time_limit().max(self.times.given_for(self.open_epoch())))
    }

    /// The tokens, and what administrators have done.
    pub fn access(&self) -> &Access {
        &self.access
    }

    /// What producers have recorded of their progress.
    pub fn bookmarks(&self) -> &Bookmarks {
        &self.bookmarks
    }

    /// Whether `epoch` closed during a load only on the word of tokens that may not send to every input.
    pub fn was_narrowly_loading(&self, epoch: Epoch) -> bool {
        self.sections.narrow_loads.has(epoch)
    }

    /// How many times a bookmark has been deleted. Formats before 17 do not count that.
    pub fn bookmark_deletions(&self) -> Option<u64> {
        (self.format >= 17).then(|| self.deletions.count())
    }

    /// What is being copied to an object store.
    pub fn backups(&self) -> &Backups {
        &self.backups
    }

    /// For how many seconds the oldest part of the log has been waiting to be archived.
    pub fn archive_lag(&self) -> u64 {
        self.backups.archive_lag(self.clock)
    }

    /// The running backups that any node can finish.
    pub fn kept_backups(&self) -> &KeptBackups {
        &self.sections.kept_backups
    }

    /// How many seconds ago the archive's latest backup began, unless the build has changed since.
    pub fn periodic_backup_age(&self) -> Option<u64> {
        let last = self.backups.last_periodic().filter(|it| it.1 == self.builds.current);
        last.map(|(began_at, _)| self.clock - began_at)
    }

    /// How much of each disk holds blobs that are kept only until they have been copied to a store.
    pub fn bytes_kept_for_backups(&self) -> u64 {
        let mut pins = BTreeMap::<BlobId, u32>::new();
        self.backups.pinned().for_each(|blob| *pins.entry(blob).or_default() += 1);
        pins.retain(|&blob, pins| *pins == self.catalog.references_to(blob));
        let codings = pins.keys().filter_map(|&blob| self.catalog.locate(blob));
        codings.map(|(_, coding)| coding.len / u64::from(coding.needed)).sum()
    }

    /// The blobs of the sealed checkpoint, and of every batch after it.
    pub fn blobs_to_recover(&self) -> BTreeSet<BlobId> {
        self.references_to_recover().collect()
    }

    /// Whether neither this state nor any later one refers to `blob`.
    pub fn is_gone_for_good(&self, blob: BlobId) -> bool {
        self.catalog.references_to(blob) == 0 && self.expiry(blob) < self.clock
    }

    /// What has been announced, as far back as is retained.
    pub fn announcements(&self) -> &Announcements {
        &self.announcements
    }

    /// The latest time of day that a leader has logged.
    pub fn time(&self) -> Option<Timestamp> {
        self.times.clock()
    }

    /// Why no epoch closes by that time, and for how long that has been so.
    pub fn clock_doubt(&self) -> Option<(ClockDoubt, std::time::Duration)> {
        self.doubt.map(|(why, since)| (why, TICK * (self.clock - since) as u32))
    }

    /// Whether the [rejection](Builds::rejection) is of the build that a rollout has left. The upgrade then stands.
    pub fn has_failed_to_go_back(&self) -> bool {
        self.builds.rejection.is_some() && self.newcomer == Some(self.builds.current)
    }

    /// Whether the current build must halt where it would begin a new history.
    pub fn must_keep_history(&self) -> bool {
        self.sections.may_begin_history != Some(self.builds.current)
    }

    /// How many changes of zones and replicas have been taken, if the cluster's format counts them.
    pub fn rearrangements(&self) -> Option<u64> {
        (self.format >= crate::ORDERS_SINCE_FORMAT).then_some(self.sections.rearrangements)
    }

    /// What a majority's clocks read, if the cluster keeps its own time because they have departed from it.
    pub fn departed_clocks(&self) -> Option<Timestamp> {
        self.sections.departed_clocks
    }

    /// What is wrong with the time, for an operator.
    pub fn clock_warning(&self) -> Option<String> {
        if let Some((clocks, now)) = self.departed_clocks().zip(self.time()) {
            return Some(if clocks > now {
                format!(
                    "most nodes' clocks have leapt ahead to {clocks}, so epochs close by the \
                     cluster's own time, {now}; set the clocks back, or, if they are right, close \
                     the open epoch with `at=now`"
                )
            } else {
                format!(
                    "a clock that the majority needs is slow, and reads {clocks}, so epochs close \
                     by the cluster's own time, {now}; set the nodes' clocks"
                )
            });
        }
        let times = self.last_closed_at().zip(self.time());
        let ahead = times.filter(|&(last, now)| last > now + 2 * MOST_AHEAD_OF_CLOCKS);
        match (self.doubt.map(|it| it.0), ahead) {
            (None | Some(ClockDoubt::SetBack(_)), Some((last, now))) => Some(format!(
                "the last epoch closed at {last}, though the clocks read {now}; set the clocks, or, \
                 if they are right, run `set-time-back`"
            )),
            (Some(doubt), _) => Some(doubt.to_string()),
            (None, _) => {
                let (limit, now) = (self.time_limit()?, self.time()?);
                (now > limit + CLOCKS_AGREE_WITHIN && !self.is_replaying()).then(|| {
                    format!(
                        "epochs close no later than {limit} for now, since memory is too full for \
                         more to lapse at once; each close brings the time nearer to the clocks"
                    )
                })
            }
        }
    }

    /// Whether the clocks are well behind the last epoch's time, so that an operator may set that back.
    pub fn has_closed_ahead_of_clocks(&self) -> bool {
        self.time().is_some_and(|now| self.last_closed_at() > Some(now + CLOCKS_AGREE_WITHIN))
    }

    /// Until when the clocks would have to run before the time can be set back to them, and all that a leap has
    /// lapsed be in force again. There is none if that is so now.
    pub fn forgotten_until(&self) -> Option<Timestamp> {
        let last = Epoch(self.open_epoch().0.checked_sub(1)?);
        let kept_after = self.skipped_by(last).filter(|_| self.has_leap()).map(|it| it.after);
        kept_after.or(self.last_closed_at()).filter(|&it| Some(it) > self.time())
    }

    /// Whether an epoch that has set the time back may have been announced within so many `ticks`.
    pub fn has_set_time_back_within(&self, ticks: u64) -> bool {
        self.sections.leaps.has_set_back_since(self.clock.saturating_sub(ticks), self.unannounced())
    }

    /// The last epoch that has set the time back.
    pub fn last_set_back(&self) -> Option<Epoch> {
        self.sections.leaps.last_set_back()
    }

    /// Whether the job may be keeping what a leap of the clocks has lapsed.
    pub fn has_leap(&self) -> bool {
        self.sections.leaps.is_present()
    }

    /// The times that a leap had skipped when `epoch` closed. They are kept as long as its own time.
    pub fn skipped_by(&self, epoch: Epoch) -> Option<crate::Skipped> {
        self.sections.leaps.skipped_by(epoch).filter(|_| epoch < self.open_epoch())
    }

    /// When the last epoch closed. None will close earlier, unless the time is set back.
    pub fn last_closed_at(&self) -> Option<Timestamp> {
        self.closed_at(Epoch(self.open_epoch().0.checked_sub(1)?))
    }

    /// When an epoch closed, if that is retained. One that closed in format 15 has no time.
    pub fn closed_at(&self, epoch: Epoch) -> Option<Timestamp> {
        self.times.of(epoch).filter(|_| epoch < self.open_epoch())
    }

    /// The format that the cluster had when `epoch` closed. Earlier ones than 16 count as 16.
    pub fn format_of(&self, epoch: Epoch) -> u32 {
        self.formats_since.iter().rfind(|(_, since)| *since <= epoch).map_or(16, |it| it.0)
    }

    /// The first epoch that the current build may work out answers about. Its job may vouch that all its builds answer
    /// alike about the epochs that closed in some format or a later one.
    pub fn first_answered(&self, alike_since: Option<u32>) -> Epoch {
        let (job_since, feed_since) = (self.builds.job_since, self.builds.feed_since);
        let vouched =
            self.formats_since.iter().find(|it| alike_since.is_some_and(|format| it.0 >= format));
        vouched.map_or(job_since, |it| it.1.min(job_since)).max(feed_since)
    }

    /// The oldest epoch that closed within [`Config::keep`](crate::Config::keep) of the latest announced.
    pub fn kept_from(&self) -> Option<Epoch> {
        self.times.kept_from()
    }

    /// What that will be once `latest`, which has closed, is announced.
    pub fn kept_once_announced(&self, latest: Epoch) -> Option<Epoch> {
        self.times.kept_once_announced(latest)
    }

    /// The [`Config::keep`](crate::Config::keep) of the latest leader. Logs of format 15 have none.
    pub fn keep(&self) -> Option<std::time::Duration> {
        self.times.keep()
    }

    /// The oldest and the newest epoch that long reads may still be using.
    pub fn held(&self) -> Option<(Epoch, Epoch)> {
        self.holds.span()
    }

    /// Whether a hold on `epoch` would be forgotten if every node stopped now, though the log could have it.
    pub fn lacks_hold(&self, epoch: Epoch) -> bool {
        self.format >= 17 && !self.holds.has(epoch)
    }

    pub(crate) fn is_hold_due(&self, epoch: Epoch) -> bool {
        self.format >= 17 && self.holds.is_due(epoch, self.clock)
    }

    /// The first epoch that has not been announced.
    pub fn unannounced(&self) -> Epoch {
        self.announcements.unannounced()
    }

    /// The first epoch after the sealed checkpoint.
    pub fn first_epoch(&self) -> Epoch {
        self.checkpoints().first_unsaved()
    }

    /// The record of any epoch from the first to the open one, or of a later one with batches.
    pub fn epoch(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.epochs.records().get(&epoch)
    }

    /// Every epoch that has a record, in order.
    pub fn epochs(&self) -> impl Iterator<Item = (Epoch, &EpochRecord)> {
        self.epochs_from(Epoch(0))
    }

    /// The same, from `first` on.
    pub fn epochs_from(&self, first: Epoch) -> impl Iterator<Item = (Epoch, &EpochRecord)> {
        self.epochs.records().range(first..).map(|(&epoch, record)| (epoch, record))
    }

    /// Which build may run, and what is stopping it or replacing it.
    pub fn builds(&self) -> &Builds {
        &self.builds
    }

    /// The build that the present rollout first went to, however often it has turned round since. Formats
    /// before 17 do not record that.
    pub fn newcomer(&self) -> Option<crate::Build> {
        self.newcomer
    }

    /// A replica's current generation.
    pub fn generation(&self, replica: u32) -> Option<&GenerationRecord> {
        self.generations.of(replica)
    }

    /// The members of each generation that is running.
    pub(crate) fn replicas(&self) -> impl Iterator<Item = &[Member]> {
        self.generations.records().map(|it| &it.members[..]).filter(|it| !it.is_empty())
    }

    /// A node's latest recorded start.
    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.start_of(node).map(|start| start.incarnation)
    }

    /// The random number that a run of a node drew when it began, unless it has started again since.
    pub fn nonce_of(&self, run: Member) -> Option<u64> {
        self.start_of(run.node).filter(|it| it.incarnation == run.incarnation).map(|it| it.nonce)
    }

    /// The latest sealed checkpoint.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoints.sealed()
    }

    /// The checkpoint that is planned but not yet sealed.
    pub fn pending_checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoints.pending()
    }

    /// What else there is to know about those two.
    pub fn checkpoints(&self) -> CheckpointsView<'_> {
        let Self { checkpoints, epochs, catalog, generations, builds, .. } = self;
        let (lookahead, unrecorded) = (self.sections.lookahead, self.announcements.unrecorded());
        CheckpointsView { checkpoints, epochs, catalog, generations, builds, lookahead, unrecorded }
    }

    /// How much input there is after the sealed checkpoint, before coding.
    pub fn retained_batch_bytes(&self) -> u64 {
        self.epochs.bytes()
    }

    /// How much of that is in `epoch` and those after it.
    pub fn batch_bytes_from(&self, epoch: Epoch) -> u64 {
        self.epochs.records().range(epoch..).map(|(_, record)| record.bytes).sum()
    }

    /// The same, less the epochs after the open one, which no worker sees until that has closed.
    pub fn computable_bytes_from(&self, epoch: Epoch) -> u64 {
        self.epochs.computable_bytes_from(epoch)
    }

    /// Room for so many `bytes` of input beyond what this state has.
    pub fn room(&self, bytes: u64) -> Room {
        let open = self.open_epoch();
        Room { since: (open, self.computable_bytes_from(open)), bytes, ahead: bytes, turn: None }
    }

    /// How many batches have been added [in turn](Room::in_turn).
    pub fn turns_taken(&self) -> u64 {
        self.epochs.turns
    }

    /// How many bytes the open epoch may still take of a room that an earlier state had.
    pub fn left_of(&self, room: Room) -> u64 {
        self.epochs.left_of(room)
    }

    /// Whether `batch` would fit in its room if it committed now.
    pub fn check_room(&self, batch: &NewBatch) -> Result<(), Failure> {
        let (epoch, len) = (batch.epoch.unwrap_or(self.open_epoch()), batch.payload.len() as u64);
        batch.room.map_or(Ok(()), |room| self.epochs.check_room(room, epoch, len))
    }

    /// Whether any epoch has ever held a row, trimmed or not.
    pub fn has_had_input(&self) -> bool {
        self.epochs.has_had_input()
    }

    /// The bulk load that waits for its checkpoint. Neither it nor a later epoch may be announced.
    pub fn unsaved_bulk_load(&self) -> Option<Epoch> {
        self.epochs.unsaved_bulk_load()
    }

    /// How many producers sent the latest `batches`.
    pub(crate) fn recent_producers(&self, batches: usize) -> usize {
        self.epochs.ids().recent_producers(self.open_epoch(), batches)
    }

    /// Whether it is not too soon for `batch`: not for its epoch, its session or its producer's name.
    pub(crate) fn is_ready_for(&self, batch: &NewBatch) -> bool {
        let (id, open) = (BatchId::new(&batch.input, &batch.producer, 0), self.open_epoch());
        batch.epoch.is_none_or(|epoch| epoch.0 <= open.0 + MAX_EPOCHS_AHEAD)
            && self.epochs.ids().check_beginning(id, open).is_ok()
            && (!self.epochs.ids().is_lasting(id)
                || self.producer_names() < self.settings.max_remembered_batches)
    }

    /// What is known of a batch's id, unless it is free or its session has ended.
    pub fn used_id(&self, input: &str, producer: &str, sequence: u64) -> Option<UsedId> {
        self.epochs.ids().used(BatchId::new(input, producer, sequence))
    }

    /// What is to be sent again, while any epoch that a salvage has reopened is not closed again.
    pub fn resending(&self) -> Option<Resending> {
        Resending::of(&self.bookmarks, self.open_epoch())
    }

    /// The epoch that a batch had, if a salvage has lost it.
    pub fn epoch_of_missing(&self, input: &str, producer: &str, sequence: u64) -> Option<Epoch> {
        self.epochs.ids().epoch_of_missing(BatchId::new(input, producer, sequence))
    }

    /// How many such batches `epoch` had. This goes through every remembered id.
    pub fn missing_from(&self, epoch: Epoch) -> usize {
        self.epochs.ids().missing_from(epoch)
    }

    /// How many producers' names are kept for good. Those of sessions are not.
    pub fn producer_names(&self) -> u64 {
        self.epochs.ids().names()
    }

    /// A random number that only the cluster knows, fixed once any node has an incarnation.
    pub fn secret(&self) -> u64 {
        self.settings.secret
    }

    /// The index of the last log entry applied. Two nodes at the same index have equal states.
    pub fn applied(&self) -> u64 {
        self.applied
    }

    /// Every blob that is referred to, and how many of its fragments it takes to decode it.
    pub fn fragments_needed(&self) -> impl ExactSizeIterator<Item = (BlobId, u32)> {
        self.catalog.copies().map(|(blob, coding)| (blob, coding.needed))
    }

    /// The same, less the copies that are made for a new set of nodes, until it takes over.
    pub fn copies_in_use(&self) -> impl Iterator<Item = (BlobId, u32)> {
        self.catalog.copies_in_use().map(|(blob, coding)| (blob, coding.needed))
    }

    /// The length of the payload that has this `name`, unless it has been trimmed.
    pub fn blob_bytes(&self, name: BlobId) -> Option<u64> {
        self.catalog.locate(name).map(|(_, coding)| coding.len)
    }

    /// The blob of each chunk of the sealed checkpoint, and of each batch after it.
    fn references_to_recover(&self) -> impl Iterator<Item = BlobId> {
        let chunks = self.checkpoint().into_iter().flat_map(Checkpoint::blobs);
        let batches = self.epochs().flat_map(|(_, record)| &record.batches);
        chunks.chain(batches.map(|batch| batch.blob))
    }

    /// A position at which a log could begin with this state.
    pub(crate) fn last_position(&self) -> Position {
        Position { index: self.applied, ..self.terms.last() }
    }

    pub(crate) fn earliest_next_close(&self) -> Option<Timestamp> {
        self.times.earliest_next_close(self.time_limit()).filter(|_| self.doubt.is_none())
    }

    /// Whether the last epoch closed at a time that a client gave.
    pub fn is_replaying(&self) -> bool {
        self.times.is_replaying()
    }

    /// The same, as of when `epoch` was open. Formats before 17 know only of the open one.
    pub(crate) fn was_replaying_in(&self, epoch: Epoch) -> bool {
        self.times.was_replaying_in(epoch)
    }

    pub(crate) fn draft(&self) -> Draft<'_> {
        Draft::of(&self.epochs, &self.times, self.time_limit())
    }

    /// The ledger's own clock. It ticks once a second while there is a leader, whatever the time of day.
    pub fn clock(&self) -> u64 {
        self.clock
    }

    pub(crate) fn start_of(&self, node: NodeId) -> Option<Start> {
        self.runs.start_of(node)
    }

    /// Whether the log records that `node` has the entry `index` on its disk. A slow node may go unrecorded.
    pub fn is_known_to_have(&self, node: NodeId, index: u64) -> bool {
        self.synced_by(node).index >= index
    }

    pub(crate) fn synced_by(&self, node: NodeId) -> Position {
        self.runs.synced_by(node)
    }

    pub(crate) fn revoked_through(&self, node: NodeId) -> u64 {
        self.runs.revoked_through(node)
    }

    pub(crate) fn has_spoken(&self, node: NodeId) -> bool {
        self.runs.has_spoken(node)
    }

    /// The last tick of the clock at which a descriptor of `blob` may commit.
    pub(crate) fn expiry(&self, blob: BlobId) -> u64 {
        self.lifetimes.expiry(blob)
    }

    /// The blobs of the sealed and the pending checkpoint, under their first names.
    pub fn chunk_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.checkpoint().into_iter().chain(self.pending_checkpoint()).flat_map(Checkpoint::blobs)
    }

    /// Whether `node` may do without one of those.
    pub fn excuses(&self, node: NodeId, chunk: BlobId) -> bool {
        self.sections.reliance.excuses(node, chunk)
    }

    pub(crate) fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub(crate) fn coding(&self, copy: BlobId) -> Option<Coding> {
        self.catalog.coding(copy)
    }

    pub(crate) fn members(&self) -> &Members {
        &self.members
    }

    /// Whether this state's history is known to lack an entry that `earlier` had applied.
    pub(crate) fn has_forked_from(&self, earlier: &State) -> bool {
        self.terms.has_forked_from(&earlier.terms)
    }

    /// The first epoch with a batch that `later` lacks, though it would not if it came after this state.
    pub(crate) fn first_epoch_with_a_batch_unknown_to(&self, later: &State) -> Option<Epoch> {
        self.epochs.ids().first_unknown_to(later.epochs.ids())
    }

    fn change_checkpoints<T>(
        &mut self,
        changes: &mut Changes,
        change: impl FnOnce(&mut Checkpoints, &mut checkpoints::Context) -> T,
    ) -> T {
        let Self { checkpoints, epochs, catalog, generations, builds, .. } = self;
        change(
            checkpoints,
            &mut checkpoints::Context {
                format: self.format,
                unrecorded: self.announcements.unrecorded(),
                lookahead: self.sections.lookahead,
                epochs,
                catalog,
                generations,
                builds,
                changes,
            },
        )
    }

    fn builds_mut(&mut self) -> (&mut Builds, builds::Context<'_>) {
        let context = builds::Context {
            first: self.first_epoch(),
            open: self.open_epoch(),
            clock: self.clock,
            membership: self.members.membership(),
            unsaved_bulk_load: self.unsaved_bulk_load(),
            generations: &mut self.generations,
            announcements: &mut self.announcements,
        };
        (&mut self.builds, context)
    }
}
