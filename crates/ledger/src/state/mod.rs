//! The replicated state: what every node gets by applying the log, command by command.
//!
//! It is a function of the log alone. Nothing here may depend on which node applies it, or when.
//!
//! Each part below owns its data and keeps its own rules. This file hands each command to the parts
//! that it concerns, and keeps the rules that span them: only a running generation has an epoch recorded,
//! and no epoch is trimmed until it is announced.

mod access;
mod announcements;
mod backup_step;
mod backups;
mod batch_ids;
mod bookmarks;
mod builds;
mod catalog;
mod changes;
mod checkpoints;
mod command;
mod earlier_bookmarks;
mod epochs;
mod forecast;
mod generations;
mod lifetimes;
mod manifest;
mod members;
mod name_allowance;
mod read_back;
mod rollout;
mod runs;
pub(crate) mod salvaged;
mod terms;
mod times;
mod untrimmed;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

pub use self::access::{
    Access, AccessStep, Attribution, AuditEntry, Rights, Token, TokenHash, Tokens,
};
pub use self::announcements::{Announcement, Announcements};
pub use self::backup_step::{BackupStep, Transfer};
use self::backups::Pins;
pub use self::backups::{Archive, Backup, Backups, Ending, LoggedEntry, Segment, Shares};
pub(crate) use self::batch_ids::BatchId;
pub use self::batch_ids::{AppliedBatch, UsedId};
pub use self::bookmarks::{Bookmark, Bookmarks};
pub use self::builds::Builds;
use self::catalog::Catalog;
pub use self::changes::{Batch, GenerationRecord, StateEvent};
pub(crate) use self::changes::{Changes, Outcome};
pub use self::checkpoints::CheckpointsView;
use self::checkpoints::{Checkpoints, Checkpoints15};
pub(crate) use self::command::{
    Action, BatchHeader, ClusterSettings, Command, Descriptor, SavedChunk,
};
use self::earlier_bookmarks::EarlierBookmarks;
use self::epochs::Epochs;
pub use self::epochs::{EpochRecord, MissingBatch};
use self::forecast::Draft;
pub(crate) use self::forecast::{Forecast, Storing};
use self::generations::Generations;
pub(crate) use self::lifetimes::LIFETIME_TICKS;
use self::lifetimes::Lifetimes;
pub use self::manifest::{Checkpoint, Chunk};
use self::members::Members;
pub use self::members::Resize;
use self::read_back::ReadBack;
pub use self::rollout::Rollout;
use self::runs::Runs;
pub(crate) use self::runs::Start;
use self::terms::Terms;
use self::times::Times;
pub use self::votes::{After, Part, Vote};
use crate::code::Coding;
use crate::config::{Config, planted};
use crate::format::{OLDEST_FORMAT, read, read_header, write_header};
use crate::membership::{Membership, Stage};
use crate::node_set::NodeSet;
use crate::placement::is_readable_by;
use crate::position::Position;
use crate::time::{CloseAt, Timestamp};
use crate::{
    BlobId, BuildStep, Computed, Cut, Failure, Incarnation, MAX_EPOCHS_AHEAD, Member, NewBatch,
    NewGeneration, NodeId, Reply, Room,
};

/// All that the cluster has agreed on, as far as one node has applied it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct State {
    #[borsh(serialize_with = "write_header")]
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
    #[cfg(feature = "planted-bugs")]
    #[borsh(serialize_with = "crate::rehearsal::write_count")]
    rehearsals: Option<u64>,
    /// Set only by a restore, which will go back to the checkpoint before this epoch.
    #[borsh(skip)]
    restores_from: Option<Epoch>,
}

/// Reads a snapshot of any format since the oldest. A part that a later format adds or changes is read as
/// `if format >= 16 { read(from)? } else { Default::default() }`, or converted from its earlier type.
impl BorshDeserialize for State {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let (format, applied) = read_header(from)?;
        Ok(Self {
            format,
            applied,
            terms: read(from)?,
            clock: read(from)?,
            settings: read(from)?,
            members: read(from)?,
            runs: read(from)?,
            epochs: read(from)?,
            announcements: read(from)?,
            builds: Builds::read(format, from)?,
            generations: read(from)?,
            checkpoints: if format >= 16 {
                read(from)?
            } else {
                Checkpoints15::deserialize_reader(from)?.into()
            },
            catalog: read(from)?,
            read_back: read(from)?,
            lifetimes: read(from)?,
            access: if format >= 16 { read(from)? } else { Access::default() },
            bookmarks: if format >= 16 { read(from)? } else { Bookmarks::default() },
            times: if format >= 16 { read(from)? } else { Times::default() },
            earlier_bookmarks: if format >= 16 { read(from)? } else { Default::default() },
            backups: if format >= 16 { read(from)? } else { Backups::default() },
            #[cfg(feature = "planted-bugs")]
            rehearsals: (format > crate::FORMAT).then(|| read(from)).transpose()?,
            restores_from: None,
        })
    }
}

/// Reading it.
impl State {
    /// The latest [format](crate::FORMAT) that the cluster may store. It is an earlier one than this
    /// build's until the build has passed its trial, and every node has it.
    pub fn format(&self) -> u32 {
        self.format
    }

    /// The cluster's nodes.
    pub fn membership(&self) -> &Membership {
        self.members.membership()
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
        self.times.check(self.open_epoch(), at, self.open_epoch()).map_err(Failure::Time)
    }

    /// The tokens, and what administrators have done.
    pub fn access(&self) -> &Access {
        &self.access
    }

    /// What producers have recorded of their progress.
    pub fn bookmarks(&self) -> &Bookmarks {
        &self.bookmarks
    }

    /// What is being copied to an object store.
    pub fn backups(&self) -> &Backups {
        &self.backups
    }

    /// For how many seconds the oldest part of the log has been waiting to be archived.
    pub fn archive_lag(&self) -> u64 {
        self.backups.archive_lag(self.clock)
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

    /// When an epoch closed, if that is retained. One that closed in format 15 has no time.
    pub fn closed_at(&self, epoch: Epoch) -> Option<Timestamp> {
        self.times.of(epoch).filter(|_| epoch < self.open_epoch())
    }

    /// The oldest epoch that closed within [`Config::keep`](crate::Config::keep) of the latest announced.
    pub fn kept_from(&self) -> Option<Epoch> {
        self.times.kept_from()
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
        CheckpointsView { checkpoints, epochs, catalog, generations, builds }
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
        Room { since: (open, self.computable_bytes_from(open)), bytes, ahead: bytes }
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
            && id.session.is_none_or(|it| it.began <= open)
            && (!self.epochs.ids().is_lasting(id)
                || self.producer_names() < self.settings.max_remembered_batches)
    }

    /// What is known of a batch's id, unless it is free or its session has ended.
    pub fn used_id(&self, input: &str, producer: &str, sequence: u64) -> Option<UsedId> {
        self.epochs.ids().used(BatchId::new(input, producer, sequence))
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
        self.times.earliest_next_close()
    }

    pub(crate) fn draft(&self) -> Draft<'_> {
        Draft::of(&self.epochs, &self.times)
    }

    pub(crate) fn clock(&self) -> u64 {
        self.clock
    }

    pub(crate) fn start_of(&self, node: NodeId) -> Option<Start> {
        self.runs.start_of(node)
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

    /// What a leader that has this `config` may log in place of these `commands`.
    ///
    /// It raises the format as soon as the cluster is that build's for good. Until then, it leaves out what
    /// the earlier build could not read, and the senders repeat that.
    pub(crate) fn fit_for_log(&self, mut commands: Vec<Command>, config: &Config) -> Vec<Command> {
        let is_alone = self.builds.rollout.is_none() || planted!(config, EarlyFormat);
        let is_ours = self.builds.current == config.build && !self.builds.is_on_trial() && is_alone;
        if self.format < config.format && is_ours {
            commands.insert(0, Command::UseFormat(config.format));
        } else {
            commands.retain(|command| command.format() <= self.format || self.ends_trial(command));
        }
        commands
    }

    /// Whether it says that the build on trial has passed, after which there is no going back.
    fn ends_trial(&self, command: &Command) -> bool {
        matches!(command, Command::Request { action: Action::Build(BuildStep::TookOver(by)), .. }
            if self.builds.is_on_trial() && self.generations.is_running(*by))
    }

    /// Whether every node that is being added has caught up, and is there.
    pub(crate) fn joiners_are_ready(&self, reachable: &NodeSet) -> bool {
        self.membership().joiners().all(|node| reachable.contains(node) && self.has_spoken(node))
    }

    /// Whether a leader that reaches these nodes should propose the next stage of the membership.
    pub(crate) fn should_advance(&self, reachable: &NodeSet) -> bool {
        let membership = self.membership();
        self.may_advance()
            && reachable.is_majority_of(membership.target())
            && (membership.stage() != Stage::Preparing || self.joiners_are_ready(reachable))
    }

    /// The round of reading its fragments back that a change of nodes wants of `node`, if any.
    pub(crate) fn read_back_awaited_from(&self, node: NodeId) -> Option<u64> {
        let membership = self.membership();
        let is_due = membership.stage() == Stage::Joint && self.catalog.stale().is_empty();
        self.read_back.awaited_from(node).filter(|_| is_due && membership.target().contains(node))
    }

    fn may_advance(&self) -> bool {
        match self.membership().stage() {
            Stage::Stable => false,
            Stage::Preparing => self.catalog.stale().is_empty(),
            Stage::Joint => {
                self.catalog.stale().is_empty()
                    && self.read_back.covers_a_majority_of(self.membership().target())
            }
            Stage::Leaving => {
                self.generations.members().all(|it| self.membership().is_voter(it.node))
            }
        }
    }

    /// Whether any majority of `set` can read a blob.
    ///
    /// Fragments land before their descriptor, and can be gone by the time it commits: swept as
    /// orphans, or lost with the disk of a holder that has restarted or found damage since.
    fn is_stored_for(&self, set: &NodeSet, descriptor: &Descriptor) -> bool {
        self.clock <= self.expiry(descriptor.blob)
            && is_readable_by(
                set,
                &self.runs.unbroken_holders(descriptor),
                descriptor.coding.needed,
            )
    }

    fn check_descriptor(&self, descriptor: &Descriptor) -> Result<(), Failure> {
        match self.membership().electorates().all(|set| self.is_stored_for(set, descriptor)) {
            true => Ok(()),
            false => Err(Failure::NotStored { disks_full: false }),
        }
    }
}

/// Applying the log.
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
            #[cfg(feature = "planted-bugs")]
            rehearsals: None,
            restores_from: None,
        }
    }

    /// For a restore: no later checkpoint will trim the announcements and times that this one needs.
    pub(crate) fn keeping_announcements(self) -> Self {
        Self { restores_from: Some(self.first_epoch()), ..self }
    }

    /// Applies the next log entry, whose `data` holds these `commands`.
    pub(crate) fn apply(&mut self, at: Position, data: &[u8], commands: Vec<Command>) -> Changes {
        assert_eq!(at.index, self.applied + 1, "entries are applied in order");
        self.applied = at.index;
        self.terms.note_applied(at, data);
        // Only now, since a restore may go back to any epoch that the entry before has announced.
        self.earlier_bookmarks.forget_before(self.unannounced());
        let mut changes = Changes::default();
        for command in commands {
            self.apply_command(command, at, &mut changes);
            self.change_checkpoints(&mut changes, Checkpoints::plan_for_bulk_load);
            self.change_checkpoints(&mut changes, Checkpoints::make_full_if_needed);
        }
        if self.backups.is_any_running() {
            self.follow_backups(at, data, &mut changes);
        }
        changes
    }

    fn follow_backups(&mut self, at: Position, data: &[u8], changes: &mut Changes) {
        let begun = self.backups.running().contains_key(&at.index).then(|| {
            let announced = self.announcements.latest().map(|it| (it.epoch, it.digest));
            (announced, self.builds.current, self.blobs_to_recover())
        });
        let now = (self.clock, self.membership().voter_count(), self.unannounced());
        let pins = &mut Pins { catalog: &mut self.catalog, changes };
        begun.into_iter().for_each(|contents| self.backups.fill(at.index, contents, pins));
        self.backups.follow((at, data), now, pins);
    }

    fn apply_command(&mut self, command: Command, at: Position, changes: &mut Changes) {
        match command {
            Command::Tick => {
                self.clock += 1;
                self.lifetimes.forget_expired(self.clock);
            }
            Command::Synced { through, nodes } => self.runs.note_synced(through, &nodes),
            #[cfg(feature = "planted-bugs")]
            Command::UseFormat(format) if format > self.format.max(crate::FORMAT) => {
                (self.format, self.rehearsals) = (format, Some(0))
            }
            #[cfg(feature = "planted-bugs")]
            Command::Rehearsal => *self.rehearsals.as_mut().expect("the format has risen") += 1,
            Command::UseFormat(format) => self.format = self.format.max(format),
            Command::Clock { now, keep_seconds } => self.times.set_clock(now, keep_seconds),
            Command::CloseOpenEpoch => self.close_open_epoch(changes),
            Command::AdvanceMembership { version } => self.advance_membership(version, at, changes),
            Command::Start { node, nonce, replaces, settings } => {
                if self.incarnation(node) == replaces && self.membership().contains(node) {
                    self.start(node, nonce, settings, changes);
                }
            }
            Command::Request { origin, serial, floor, action } => {
                let serial = crate::marks::unmarked(serial);
                if self.runs.admit(origin, serial, floor) {
                    let outcome = self.act(action, at, changes);
                    self.change_checkpoints(changes, Checkpoints::seal_if_whole);
                    self.announce(changes);
                    self.change_checkpoints(changes, Checkpoints::drop_if_orphaned);
                    let has_saver = self.has_saver();
                    let (builds, mut context) = self.builds_mut();
                    builds.follow(has_saver, &mut context);
                    self.change_checkpoints(changes, Checkpoints::drop_if_orphaned);
                    self.change_checkpoints(changes, Checkpoints::trim_unneeded);
                    changes.outcomes.push((origin, serial, outcome));
                }
            }
        }
    }

    fn start(
        &mut self,
        node: NodeId,
        nonce: u64,
        settings: ClusterSettings,
        changes: &mut Changes,
    ) {
        // A salvaged cluster has its predecessor's, by which the checkpoint's keys were placed.
        // One without that checkpoint has only the secret, by which its batches were hashed.
        let ClusterSettings { secret, .. } = self.settings;
        if self.settings == (ClusterSettings { secret, ..Default::default() }) {
            self.settings =
                if secret == 0 { settings } else { ClusterSettings { secret, ..settings } };
            self.builds.current = settings.first_build;
        }
        let incarnation = Incarnation(self.applied);
        // It may be back with another disk. The new set has no say yet, so nothing else would notice
        // if a majority of that had lost the copies that were made for it.
        let membership = self.membership();
        let is_copied_to =
            membership.stage() == Stage::Preparing && membership.target().contains(node);
        if is_copied_to && self.incarnation(node).is_some() {
            self.catalog.doubt_replacements(changes);
        }
        self.read_back.forget(node);
        self.builds.rollout.iter_mut().for_each(|it| _ = it.arrived.remove(&node));
        self.runs.start(node, Start { incarnation, nonce });
        changes.events.push(StateEvent::Started(Member { node, incarnation }));
    }

    fn act(&mut self, action: Action, at: Position, changes: &mut Changes) -> Outcome {
        let result = match action {
            Action::Nothing => Ok(()),
            Action::Batches { descriptor, batches } => {
                let results = self.add_batches(&descriptor, batches, changes);
                self.catalog.release_if_unused(descriptor.blob, changes);
                return Outcome::Each(results);
            }
            Action::Close { epoch, part } => self.close(epoch, part, None, changes),
            Action::CloseAt { epoch, part, at } => self.close(epoch, part, Some(at), changes),
            Action::Access(step) => self.access.take_step(step).map_err(Failure::Token),
            Action::SetBookmark(bookmark) => {
                let oldest = self.announcements.oldest().map_or(Epoch(0), |it| it.epoch);
                let name = bookmark.name.clone();
                let before = self.bookmarks.list(&name, "").next().filter(|it| it.name == name);
                let result = self.bookmarks.set(bookmark, oldest, self.open_epoch());
                result.map(|()| self.earlier_bookmarks.note(name, before, &self.epochs))
            }
            // Half way through a handover, it is not settled which build the checkpoint is for.
            Action::Backup(BackupStep::Begin { .. }) if self.builds.handover.is_some() => {
                Err(Failure::Superseded)
            }
            Action::Backup(step) => {
                let begins = matches!(step, BackupStep::Begin { .. });
                let pins = &mut Pins { catalog: &mut self.catalog, changes };
                match self.backups.take_step(step, (at.index, self.clock), pins) {
                    Ok(()) if begins => return Outcome::STATE,
                    result => result,
                }
            }
            Action::StartGeneration(new) => self.start_generation(new, changes).map(drop),
            Action::StartShadow(_) if self.builds.candidate().is_none() => Err(Failure::Superseded),
            Action::StartShadow(new) => self.start_generation(new, changes).map(|shadow| {
                self.builds.rollout.iter_mut().for_each(|it| _ = it.shadows.insert(shadow))
            }),
            Action::Record(generation, list) => self.record(generation, list),
            Action::PlanCheckpoint(generation) => {
                self.change_checkpoints(changes, |it, cx| it.plan_at_open_epoch(generation, cx))
            }
            Action::StartSaver(new) => self.start_saver(new, changes),
            Action::CutEarlier(new) => self.cut_earlier(new, changes),
            Action::CutLate(cut) => self.change_checkpoints(changes, |it, cx| it.cut_late(cut, cx)),
            Action::PlanIncrement { generation, segments } => self
                .change_checkpoints(changes, |it, cx| it.plan_increment(generation, segments, cx)),
            Action::Chunk { descriptor, header } => {
                let chunk = header.whole_blob(descriptor.coding.len);
                self.add_chunks(&descriptor, header.cut, (&[chunk], None), changes)
            }
            Action::Chunks { descriptor, cut, chunks } => {
                self.add_chunks(&descriptor, cut, (&chunks, Some(0)), changes)
            }
            Action::Summarize { cut, .. } | Action::Conclude { cut, .. }
                if cut.epoch >= self.announcements.unrecorded() =>
            {
                Err(Failure::Superseded)
            }
            Action::Summarize { cut, workers, summary } => {
                self.checkpoints.summarize(cut, (workers, summary, None), self.open_epoch())
            }
            Action::Conclude { cut, workers, summary } => {
                let summary = (workers, summary, Some(self.builds.current));
                self.checkpoints.summarize(cut, summary, self.open_epoch())
            }
            Action::Trim(end) => {
                self.change_checkpoints(changes, |it, cx| it.trim_before(end, cx));
                Ok(())
            }
            // Either could drop what may be the last copy, and a failure is reported again.
            Action::Abandon(_)
            | Action::Build(
                BuildStep::Failed(..) | BuildStep::Contradicted(..) | BuildStep::NewHistory(..),
            ) if self.checkpoints().kept().is_some() => Err(Failure::Unreadable),
            Action::Abandon(cut) => {
                self.change_checkpoints(changes, |it, cx| it.abandon(cut, cx));
                Ok(())
            }
            Action::GiveUpKept(cut) => {
                self.change_checkpoints(changes, |it, cx| it.give_up_kept(cut, cx));
                Ok(())
            }
            Action::Resize(resize) => self.resize(resize, at, changes),
            Action::Build(step) if self.builds.is_called_off(&step) => Err(Failure::CalledOff),
            Action::Build(step)
                if self.unreadable_blobs() > 0 && self.builds.may_end_last_copy(&step) =>
            {
                Err(Failure::Unreadable)
            }
            Action::Build(step) => {
                let (builds, mut context) = self.builds_mut();
                builds.take_step(step, &mut context).map_err(Failure::Build)
            }
            Action::Replace { name, descriptor } => {
                let result = self.add_replacement(name, &descriptor, changes);
                self.catalog.release_if_unused(descriptor.blob, changes);
                result
            }
            Action::ListUnreadable { add, remove } => {
                self.catalog.list_unreadable(add, &remove, changes);
                Ok(())
            }
            Action::Extend(blobs) => {
                blobs.into_iter().for_each(|blob| self.lifetimes.extend(blob, self.clock));
                Ok(())
            }
            Action::Shorten { blobs, ticks } => {
                let expiry = self.clock.saturating_add(ticks);
                blobs.into_iter().for_each(|blob| self.lifetimes.shorten(blob, expiry));
                Ok(())
            }
            Action::ReadBack { node, round } => {
                self.read_back.note_done(node, round);
                Ok(())
            }
            Action::Revoke { node, through } => {
                self.runs.revoke(node, through);
                Ok(())
            }
        };
        Outcome::All(result.map(|()| Reply::Done))
    }

    fn add_batches(
        &mut self,
        descriptor: &Descriptor,
        headers: Vec<BatchHeader>,
        changes: &mut Changes,
    ) -> Vec<Result<Reply, Failure>> {
        let (stored, mut offset) = (self.check_descriptor(descriptor), 0);
        let mut add = |header: BatchHeader| {
            let place = (descriptor.blob, offset);
            offset += header.len;
            if let Some(joined) = self.epochs.ids().find(header.id, header.content_hash)? {
                return Ok(joined);
            }
            let epoch = self.epochs.add(
                header,
                place,
                stored.clone(),
                &self.settings,
                self.clock,
                changes,
            )?;
            self.refer_to(descriptor, changes);
            Ok(epoch)
        };
        let results = headers.into_iter().map(|it| add(it).map(Reply::Acknowledged)).collect();
        if self.epochs.is_voted_closed() {
            self.close_open_epoch(changes);
        }
        results
    }

    fn refer_to(&mut self, descriptor: &Descriptor, changes: &mut Changes) {
        let is_stale = !self.is_stored_for(self.membership().target(), descriptor);
        self.catalog.refer_to(descriptor, is_stale, changes);
    }

    fn close(
        &mut self,
        epoch: Epoch,
        part: Option<Part>,
        at: Option<CloseAt>,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        self.times.check(epoch, at, self.open_epoch())?;
        let closes = self.epochs.ask_to_close(epoch, part)?;
        if epoch == self.open_epoch() {
            self.times.ask(epoch, at);
        }
        if closes {
            self.close_open_epoch(changes);
        }
        Ok(())
    }

    fn close_open_epoch(&mut self, changes: &mut Changes) {
        let saved_bytes = self.checkpoint().map_or(0, Checkpoint::bytes);
        self.times.close(self.open_epoch());
        self.epochs.close(&self.settings, self.membership().voter_count(), saved_bytes, changes);
    }

    fn start_generation(
        &mut self,
        new: NewGeneration,
        changes: &mut Changes,
    ) -> Result<Generation, Failure> {
        let is_live_voter = |member: &Member| {
            self.incarnation(member.node) == Some(member.incarnation)
                && self.membership().is_voter(member.node)
        };
        if !new.members.iter().all(is_live_voter) {
            return Err(Failure::Superseded);
        }
        let record = self.generations.start(new, self.checkpoint().map(Checkpoint::cut))?;
        let generation = record.generation;
        self.change_checkpoints(changes, Checkpoints::drop_if_orphaned);
        changes.events.push(StateEvent::Generation(record));
        self.change_checkpoints(changes, |it, cx| it.plan_for_job_change(generation, cx));
        Ok(generation)
    }

    /// A fence or a handover stops every generation, so any but a shadow may have what it computes recorded.
    fn record(&mut self, generation: Generation, list: Vec<Computed>) -> Result<(), Failure> {
        if !self.generations.is_running(generation)
            || !self.builds.may_record(generation, self.clock)
        {
            return Err(Failure::Superseded);
        }
        for computed in list {
            if computed.epoch < self.open_epoch()
                && !self.builds.is_fenced(computed.epoch)
                && let Some(contents) = self.epochs.records().get(&computed.epoch)
            {
                self.announcements.record(computed, contents);
            }
        }
        Ok(())
    }

    /// Announces whatever is recorded and waits for no bulk load, and forgets what that makes too old.
    fn announce(&mut self, changes: &mut Changes) {
        let open = self.open_epoch();
        self.announcements.release(self.unsaved_bulk_load().unwrap_or(open), open, changes);
        let retained = self.settings.retained_epochs;
        self.announcements.latest().into_iter().for_each(|it| self.times.age(it.epoch));
        let first = self.restores_from.unwrap_or(self.first_epoch());
        self.announcements.trim(first, retained, self.kept_from());
        self.announcements.oldest().into_iter().for_each(|it| self.times.forget_before(it.epoch));
        // The latest epoch is one of those whose ids are retained.
        let horizon = self.announcements.horizon(retained.saturating_sub(1));
        self.epochs.age_ids(horizon, self.unannounced());
    }

    /// Whether a generation is saving, or has given up a job change's checkpoint. That one goes on
    /// serving until the leader replaces it, since another would be no likelier to find room.
    fn has_saver(&self) -> bool {
        let last = self.builds.sealing_before().and_then(|fence| fence.0.checked_sub(1));
        let saver = last.and_then(|epoch| self.epoch(Epoch(epoch))?.cut_for);
        self.pending_checkpoint().is_some()
            || saver.is_some_and(|it| self.generations.is_running(it))
    }

    /// Workers that have begun the open epoch cannot go back, so new ones replay up to it.
    fn cut_earlier(&mut self, new: NewGeneration, changes: &mut Changes) -> Result<(), Failure> {
        let saver = self
            .checkpoints()
            .saver_awaiting_close()
            .filter(|it| Some(it.generation) == new.replaces);
        saver.ok_or(Failure::Superseded)?;
        self.start_saver(new, changes)
    }

    fn start_saver(&mut self, new: NewGeneration, changes: &mut Changes) -> Result<(), Failure> {
        let images = self.pending_checkpoint().map(Checkpoint::images);
        let generation = self.start_generation(new, changes)?;
        self.change_checkpoints(changes, |it, cx| it.plan_for_saver(generation, images, cx));
        Ok(())
    }

    fn add_chunks(
        &mut self,
        descriptor: &Descriptor,
        cut: Cut,
        (chunks, offset): (&[SavedChunk], Option<u64>),
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        let added = self.check_descriptor(descriptor).and_then(|()| {
            self.checkpoints.add_chunks(cut, chunks, (descriptor.blob, offset), self.open_epoch())
        });
        let result = added.map(|added| (0..added).for_each(|_| self.refer_to(descriptor, changes)));
        self.catalog.release_if_unused(descriptor.blob, changes);
        result
    }

    fn change_checkpoints<T>(
        &mut self,
        changes: &mut Changes,
        change: impl FnOnce(&mut Checkpoints, &mut checkpoints::Context) -> T,
    ) -> T {
        let Self { checkpoints, epochs, catalog, generations, builds, .. } = self;
        change(
            checkpoints,
            &mut checkpoints::Context { epochs, catalog, generations, builds, changes },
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

    fn resize(
        &mut self,
        resize: Resize,
        at: Position,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        // Another aim drops the copies that were made for this one.
        if self.members.is_altered_by(&resize) && self.catalog.depends_on_replacements() {
            return Err(Failure::Unreadable);
        }
        if self.members.resize(resize, at)? {
            self.catalog.start_over(self.membership().stage() == Stage::Preparing, changes);
            self.note_new_membership(changes);
        }
        Ok(())
    }

    fn add_replacement(
        &mut self,
        name: BlobId,
        copy: &Descriptor,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        if !self.is_stored_for(self.membership().target(), copy) {
            return Err(Failure::NotStored { disks_full: false });
        }
        if self.catalog.stale().contains(&name) {
            self.read_back.start_over(self.applied);
        }
        self.catalog.add_replacement(name, copy, changes);
        Ok(())
    }

    /// Ends the stage that the membership was in at `version`.
    ///
    /// A leader proposes this only after applying that version. So a node that has the command in
    /// its log knows that the stage before has committed, and is never more than one stage behind.
    /// Any two neighbouring stages' quorums overlap, which is all that Raft needs.
    fn advance_membership(&mut self, version: u64, at: Position, changes: &mut Changes) {
        if version == self.membership().version && self.may_advance() {
            self.members.advance(at);
            if self.membership().stage() == Stage::Leaving {
                self.catalog.switch_to_replacements(changes);
            }
            self.note_new_membership(changes);
        }
    }

    fn note_new_membership(&mut self, changes: &mut Changes) {
        self.read_back.start_over(self.applied);
        self.runs.keep_only(self.members.membership());
        changes.events.push(StateEvent::Membership(self.membership().stage()));
    }
}
