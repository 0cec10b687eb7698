//! The replicated state: what every node gets by applying the log, command by command.
//!
//! It is a function of the log alone. Nothing here may depend on which node applies it, or when.
//!
//! Each part below owns its data and keeps its own rules. This file hands each command to the parts
//! that it concerns, and keeps the rules that span them:
//!
//! - A pending checkpoint belongs to a running generation, unless it is whole and a job change waits
//!   until it can be read.
//! - Only a running generation has an epoch recorded, and no epoch is trimmed until it is announced.
//! - While a running generation may compute an unsaved bulk load, a checkpoint that covers it is
//!   pending. Every generation cuts its state at such an epoch, so any of them can save it.

mod announcements;
mod batch_ids;
mod builds;
mod catalog;
mod changes;
mod checkpoints;
mod command;
mod epochs;
mod generations;
mod lifetimes;
mod members;
mod name_allowance;
mod read_back;
mod runs;
mod terms;
mod votes;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

pub use self::announcements::{Announcement, Announcements};
pub(crate) use self::batch_ids::BatchId;
pub use self::batch_ids::{AppliedBatch, UsedId};
pub use self::builds::Builds;
use self::catalog::Catalog;
pub use self::changes::{Batch, GenerationRecord, StateEvent};
pub(crate) use self::changes::{Changes, Outcome};
pub use self::checkpoints::Checkpoint;
use self::checkpoints::Checkpoints;
pub(crate) use self::command::{
    Action, BatchHeader, ChunkHeader, ClusterSettings, Command, Descriptor,
};
use self::epochs::Epochs;
pub use self::epochs::{EpochRecord, MissingBatch};
use self::generations::Generations;
pub(crate) use self::lifetimes::LIFETIME_TICKS;
use self::lifetimes::Lifetimes;
use self::members::Members;
pub use self::members::Resize;
use self::read_back::ReadBack;
use self::runs::Runs;
pub(crate) use self::runs::Start;
use self::terms::Terms;
pub use self::votes::{After, Part, Vote};
use crate::code::Coding;
use crate::membership::{Membership, Stage};
use crate::node_set::NodeSet;
use crate::placement::{Placement, fragments_needed, is_readable_by};
use crate::position::Position;
use crate::{
    BlobId, BuildStep, ClusterId, Computed, Cut, Failure, Incarnation, MAX_EPOCHS_AHEAD, Member,
    NewBatch, NewGeneration, NodeId, Reply, Room, Urgency,
};

/// All that the cluster has agreed on, as far as one node has applied it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct State {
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
}

/// Reading it.
impl State {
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

    /// How many blobs are known to be unreadable. While there are any, input is refused.
    pub fn unreadable_blobs(&self) -> usize {
        self.catalog.unreadable().len()
    }

    /// The epoch of each of those that is a batch, or a chunk of a checkpoint.
    pub fn unreadable_epochs(&self) -> impl Iterator<Item = Epoch> {
        let chunks = (self.checkpoint().into_iter().chain(self.pending_checkpoint()))
            .flat_map(|it| it.blobs().map(|blob| (it.cut().epoch, blob)));
        let batches = self.epochs.records().values().flat_map(|record| &record.batches);
        let unreadable = self.catalog.unreadable();
        (chunks.chain(batches.map(|it| (it.epoch, it.blob))))
            .take_while(|_| !unreadable.is_empty())
            .filter(|&(_, name)| unreadable.contains(&self.catalog.in_use(name)))
            .map(|(epoch, _)| epoch)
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

    /// What has been announced, as far back as is retained.
    pub fn announcements(&self) -> &Announcements {
        &self.announcements
    }

    /// The first epoch that has not been announced.
    pub fn unannounced(&self) -> Epoch {
        self.announcements.unannounced()
    }

    /// The first epoch that has not been trimmed.
    pub fn first_epoch(&self) -> Epoch {
        self.checkpoint().map_or(Epoch(0), |sealed| sealed.cut().epoch.next())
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

    /// Its cut, if that epoch has closed.
    pub fn closed_cut(&self) -> Option<Cut> {
        self.pending_checkpoint().map(Checkpoint::cut).filter(|cut| cut.epoch < self.open_epoch())
    }

    /// The same, if it has a chunk that is unreadable. It is not sealed while it has.
    pub fn unreadable_pending_checkpoint(&self) -> Option<&Checkpoint> {
        let unreadable = self.catalog.unreadable();
        let is_unreadable = |name| unreadable.contains(&self.catalog.in_use(name));
        self.pending_checkpoint()
            .filter(|it| !unreadable.is_empty() && it.blobs().any(is_unreadable))
    }

    /// The pending checkpoint, if it is whole: a job change keeps it until it or its input can be read.
    pub(crate) fn kept_checkpoint(&self) -> Option<&Checkpoint> {
        self.pending_checkpoint().filter(|it| it.is_whole())
    }

    /// Its cut, unless some of what it would trim is listed as unreadable too.
    pub(crate) fn kept_cut_with_no_input_listed(&self) -> Option<Cut> {
        let (kept, unreadable) = (self.kept_checkpoint()?, self.catalog.unreadable());
        let own = kept.blobs().filter(|&it| unreadable.contains(&self.catalog.in_use(it))).count();
        let listed = self.unreadable_epochs().filter(|&it| it <= kept.cut().epoch).count();
        (listed <= own).then(|| kept.cut())
    }

    /// The blobs that a checkpoint just before `fence` would trim.
    pub(crate) fn blobs_before(&self, fence: Epoch) -> impl Iterator<Item = BlobId> {
        let chunks = self.checkpoint().into_iter().flat_map(|it| it.blobs());
        let epochs = self.epochs().take_while(move |(epoch, _)| *epoch < fence);
        let batches = epochs.flat_map(|(_, record)| &record.batches);
        chunks.chain(batches.map(|batch| batch.blob)).map(|name| self.catalog.in_use(name))
    }

    /// The generation whose checkpoint waits for the open epoch to close, if closed epochs have input
    /// that an earlier cut would trim. That takes a replay, so all the data must be readable.
    pub fn saver_awaiting_close(&self) -> Option<&GenerationRecord> {
        let (cut, open) = (self.pending_checkpoint()?.cut(), self.open_epoch());
        let has_closed_input = self.retained_batch_bytes() > self.batch_bytes_from(open);
        let could_cut_earlier = cut.epoch == open
            && has_closed_input
            && self.builds.fence.is_none()
            && self.unreadable_blobs() == 0;
        self.generations.record_of(cut.generation).filter(|_| could_cut_earlier)
    }

    /// The last closed epoch, unless it is saved.
    pub fn last_closed_if_unsaved(&self) -> Option<Epoch> {
        let open = self.open_epoch();
        (self.first_epoch() < open).then(|| Epoch(open.0 - 1))
    }

    /// Whether [`Ledger::cut_late`](crate::Ledger::cut_late) would plan `cut` now. No generation gets
    /// a second try at one epoch, since the chunks of the two could not be told apart.
    pub fn can_cut_late(&self, cut: Cut) -> bool {
        let earlier_try = self.epoch(cut.epoch).and_then(|record| record.cut_for);
        self.last_closed_if_unsaved() == Some(cut.epoch)
            && self.generations.is_running(cut.generation)
            && earlier_try.is_none_or(|it| !self.generations.is_running(it))
            && self.pending_checkpoint().is_none_or(|it| it.cut().epoch > cut.epoch)
            && self.unsaved_bulk_load().is_none()
            && self.builds.fence.is_none()
    }

    /// How much input has not been trimmed, before coding.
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

    /// The room that each disk keeps for the next checkpoint, and so does not give to batches.
    ///
    /// Only a checkpoint frees any room, and its size is not known until it has been saved. So a
    /// disk keeps as much free as the last checkpoint and the input since take up. Any checkpoint
    /// of up to half the disk then fits, and a larger one would leave no room for its successor.
    ///
    /// The room is reckoned for a cluster that has all its nodes. With fewer, each must store more;
    /// see [`Ledger::room_to_save`](crate::Ledger::room_to_save).
    pub fn checkpoint_reserve(&self) -> u64 {
        let bytes = |checkpoint: Option<&Checkpoint>| checkpoint.map_or(0, Checkpoint::bytes);
        let retained = bytes(self.checkpoint()) + self.epochs.bytes();
        let unsaved = retained.saturating_sub(bytes(self.pending_checkpoint()));
        let voters = self.membership().voter_count();
        unsaved / u64::from(fragments_needed(voters, voters, Urgency::Bulk).unwrap_or(1))
    }

    /// Whether a checkpoint could trim any input without waiting for a close.
    pub fn has_input_to_trim(&self) -> bool {
        self.retained_batch_bytes() > self.batch_bytes_from(self.open_epoch())
    }

    /// See [`Ledger::room_to_save`](crate::Ledger::room_to_save).
    pub(crate) fn room_to_save(&self, up: &NodeSet, free: u64) -> u64 {
        let last = self.checkpoint().filter(|_| self.membership().is_quorum(up));
        let Some(last) = last else { return 0 };
        let needed =
            u64::from(Placement::for_new_data(self.membership(), up, Urgency::Bulk).needed);
        let saved = self.pending_checkpoint().map_or(0, Checkpoint::bytes);
        let share = |bytes: u64| bytes.saturating_sub(saved) / needed;
        let grown = last.bytes() + self.epochs.bytes().min(last.bytes() / 8);
        // If the last is coded more finely, it frees less than the next takes, and yet another must fit.
        let coding = last.blobs().next().and_then(|name| self.catalog.locate(name));
        let freed = last.bytes() / coding.map_or(needed, |(_, it)| it.needed.into());
        let never_returned = (last.bytes() / needed).saturating_sub(freed);
        let extra = [never_returned, 0].into_iter().find(|it| free >= share(last.bytes()) + it);
        extra.map_or(0, |extra| share(grown) + extra)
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

    /// Whether `copy` is the one in use of a checkpoint's chunk.
    pub(crate) fn is_chunk(&self, copy: BlobId) -> bool {
        let checkpoints = self.checkpoint().into_iter().chain(self.pending_checkpoint());
        checkpoints.flat_map(Checkpoint::blobs).any(|name| self.catalog.in_use(name) == copy)
    }

    pub(crate) fn members(&self) -> &Members {
        &self.members
    }

    /// Whether this state's history is known to lack an entry that `earlier` had applied.
    pub(crate) fn has_forked_from(&self, earlier: &State) -> bool {
        self.terms.has_forked_from(&earlier.terms)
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
        }
    }

    /// Applies the next log entry, whose `data` holds these `commands`.
    pub(crate) fn apply(&mut self, at: Position, data: &[u8], commands: Vec<Command>) -> Changes {
        assert_eq!(at.index, self.applied + 1, "entries are applied in order");
        self.applied = at.index;
        self.terms.note_applied(at, data);
        let mut changes = Changes::default();
        for command in commands {
            self.apply_command(command, at, &mut changes);
            self.plan_for_bulk_load(&mut changes);
        }
        changes
    }

    fn apply_command(&mut self, command: Command, at: Position, changes: &mut Changes) {
        match command {
            Command::Tick => {
                self.clock += 1;
                self.lifetimes.forget_expired(self.clock);
            }
            Command::Synced { through, nodes } => self.runs.note_synced(through, &nodes),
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
                    self.seal_if_whole(changes);
                    self.announce(changes);
                    self.drop_orphaned_checkpoint(changes);
                    let has_saver = self.has_saver();
                    let (builds, mut context) = self.builds_mut();
                    builds.follow(has_saver, &mut context);
                    self.drop_orphaned_checkpoint(changes);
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
            Action::Close { epoch, part } => self.close(epoch, part, changes),
            Action::StartGeneration(new) => self.start_generation(new, changes),
            Action::Record(generation, list) => self.record(generation, list),
            Action::PlanCheckpoint(generation) => self.plan_checkpoint(generation, changes),
            Action::StartSaver(new) => self.start_saver(new, changes),
            Action::CutEarlier(new) => self.cut_earlier(new, changes),
            Action::CutLate(cut) => self.cut_late(cut, changes),
            Action::Chunk { descriptor, header } => {
                let result = self.add_chunk(&descriptor, header, changes);
                self.catalog.release_if_unused(descriptor.blob, changes);
                result
            }
            Action::Summarize { cut, .. } if cut.epoch >= self.announcements.unrecorded() => {
                Err(Failure::Superseded)
            }
            Action::Summarize { cut, workers, summary } => {
                self.checkpoints.summarize(cut, (workers, summary), self.open_epoch())
            }
            // Either could drop what may be the last copy, and a failure is reported again.
            Action::Abandon(_) | Action::Build(BuildStep::Failed(..))
                if self.kept_checkpoint().is_some() =>
            {
                Err(Failure::Unreadable)
            }
            Action::Abandon(cut) => {
                self.abandon(cut, changes);
                Ok(())
            }
            Action::GiveUpKept(cut) => {
                if self.kept_cut_with_no_input_listed() == Some(cut) {
                    self.abandon(cut, changes);
                }
                Ok(())
            }
            Action::Resize(resize) => self.resize(resize, at, changes),
            Action::Build(BuildStep::Request { resumes, .. }) if resumes < self.builds.resumes => {
                Err(Failure::CalledOff)
            }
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
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        if self.epochs.ask_to_close(epoch, part)? {
            self.close_open_epoch(changes);
        }
        Ok(())
    }

    fn close_open_epoch(&mut self, changes: &mut Changes) {
        let saved_bytes = self.checkpoint().map_or(0, Checkpoint::bytes);
        self.epochs.close(&self.settings, self.membership().voter_count(), saved_bytes, changes);
    }

    fn start_generation(
        &mut self,
        new: NewGeneration,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        let is_live_voter = |member: &Member| {
            self.incarnation(member.node) == Some(member.incarnation)
                && self.membership().is_voter(member.node)
        };
        if !new.members.iter().all(is_live_voter) {
            return Err(Failure::Superseded);
        }
        let record = self.generations.start(new, self.checkpoint().map(Checkpoint::cut))?;
        let generation = record.generation;
        self.drop_orphaned_checkpoint(changes);
        changes.events.push(StateEvent::Generation(record));
        // During a job change, it is started to save the old build's last checkpoint.
        if let Some(fence) = self.builds.sealing_before()
            && self.can_plan_checkpoint(generation)
        {
            let cut = Cut { generation, epoch: Epoch(fence.0 - 1) };
            self.checkpoints.plan(cut, &mut self.epochs, changes);
        }
        Ok(())
    }

    /// A fence or a new build stops every generation, so whatever runs may have what it computes recorded.
    fn record(&mut self, generation: Generation, list: Vec<Computed>) -> Result<(), Failure> {
        if !self.generations.is_running(generation) {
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
        self.announcements.trim(self.first_epoch(), retained);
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

    fn can_plan_checkpoint(&self, generation: Generation) -> bool {
        self.generations.is_running(generation) && self.pending_checkpoint().is_none()
    }

    fn plan_checkpoint(
        &mut self,
        generation: Generation,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        if !self.can_plan_checkpoint(generation) || self.builds.fence.is_some() {
            return Err(Failure::Superseded);
        }
        let cut = Cut { generation, epoch: self.open_epoch() };
        self.checkpoints.plan(cut, &mut self.epochs, changes);
        Ok(())
    }

    /// Workers that have begun the open epoch cannot go back, so new ones replay up to it.
    fn cut_earlier(&mut self, new: NewGeneration, changes: &mut Changes) -> Result<(), Failure> {
        let saver = self.saver_awaiting_close().filter(|it| Some(it.generation) == new.replaces);
        saver.ok_or(Failure::Superseded)?;
        self.start_saver(new, changes)
    }

    fn cut_late(&mut self, cut: Cut, changes: &mut Changes) -> Result<(), Failure> {
        if !self.can_cut_late(cut) {
            return Err(Failure::Superseded);
        }
        self.checkpoints.drop_pending(&mut self.epochs, &mut self.catalog, changes);
        self.checkpoints.plan(cut, &mut self.epochs, changes);
        Ok(())
    }

    /// A bulk load and a fence each have a cut of their own, which comes first.
    fn start_saver(&mut self, new: NewGeneration, changes: &mut Changes) -> Result<(), Failure> {
        let replica = new.replica;
        self.start_generation(new, changes)?;
        if let Some(generation) = self.generation(replica).map(|record| record.generation)
            && self.can_plan_checkpoint(generation)
            && self.first_epoch() < self.open_epoch()
            && self.unsaved_bulk_load().is_none()
            && self.builds.fence.is_none()
        {
            let cut = Cut { generation, epoch: Epoch(self.open_epoch().0 - 1) };
            self.checkpoints.plan(cut, &mut self.epochs, changes);
        }
        Ok(())
    }

    fn add_chunk(
        &mut self,
        descriptor: &Descriptor,
        header: ChunkHeader,
        changes: &mut Changes,
    ) -> Result<(), Failure> {
        self.check_descriptor(descriptor)?;
        if self.checkpoints.add_chunk(descriptor, header, self.open_epoch())? {
            self.refer_to(descriptor, changes);
        }
        Ok(())
    }

    /// One that cannot be read is given up instead, since what it would trim may be all that can.
    /// But a job change cannot save again without that, so it keeps both until either has been read.
    fn seal_if_whole(&mut self, changes: &mut Changes) {
        let Some(whole) = self.pending_checkpoint().filter(|it| it.is_whole()) else { return };
        let cut = whole.cut();
        if self.unreadable_pending_checkpoint().is_none() {
            self.checkpoints.seal_if_whole(&mut self.epochs, &mut self.catalog, changes);
        } else if self.builds.sealing_before().is_none() {
            self.abandon(cut, changes);
        }
    }

    fn abandon(&mut self, cut: Cut, changes: &mut Changes) {
        if self.pending_checkpoint().is_some_and(|pending| pending.cut() == cut) {
            self.checkpoints.drop_pending(&mut self.epochs, &mut self.catalog, changes);
            self.epochs.release_bulk_load(cut.epoch);
        }
    }

    /// One that is whole needs its saver no longer, and may be the last copy of what it would trim.
    fn drop_orphaned_checkpoint(&mut self, changes: &mut Changes) {
        let Some(pending) = self.pending_checkpoint() else { return };
        let Cut { generation, epoch } = pending.cut();
        let is_awaited = self.builds.sealing_before() == Some(epoch.next()) && pending.is_whole();
        if !is_awaited && !self.generations.is_running(generation) {
            self.checkpoints.drop_pending(&mut self.epochs, &mut self.catalog, changes);
        }
    }

    /// The oldest generation is likely to be furthest on, so it is the one to save a bulk load.
    fn plan_for_bulk_load(&mut self, changes: &mut Changes) {
        let is_computable = |&epoch: &Epoch| !self.builds.is_fenced(epoch);
        let Some(epoch) = self.unsaved_bulk_load().filter(is_computable) else { return };
        let is_planned = self.pending_checkpoint().is_some_and(|it| it.cut().epoch >= epoch);
        if !is_planned && let Some(generation) = self.generations.running().min() {
            self.checkpoints.drop_pending(&mut self.epochs, &mut self.catalog, changes);
            self.checkpoints.plan(Cut { generation, epoch }, &mut self.epochs, changes);
        }
    }

    fn builds_mut(&mut self) -> (&mut Builds, builds::Context<'_>) {
        let context = builds::Context {
            first: self.first_epoch(),
            open: self.open_epoch(),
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

/// The edits that turn a lost cluster's state into a new cluster's first. No command makes them:
/// they happen once, offline, in a [`Salvage`](crate::Salvage).
impl State {
    /// The first epoch with a batch that `later` lacks, though it would not if it came after this state.
    pub(crate) fn first_epoch_with_a_batch_unknown_to(&self, later: &State) -> Option<Epoch> {
        self.epochs.ids().first_unknown_to(later.epochs.ids())
    }

    /// Seals the kept checkpoint, now that it has been decoded.
    pub(crate) fn seal_kept_checkpoint(&mut self) {
        let changes = &mut Changes::default();
        self.checkpoints.seal_if_whole(&mut self.epochs, &mut self.catalog, changes);
        self.announce(changes);
        let (builds, mut context) = self.builds_mut();
        builds.follow(false, &mut context);
    }

    /// Takes out the batches that the new `cluster` will lack, and frees their ids to be sent again.
    /// Their epochs, and all later ones, will have other digests than were announced.
    pub(crate) fn drop_batches(
        &mut self,
        cluster: ClusterId,
        is_lost: impl Fn(&Batch) -> bool,
    ) -> Vec<MissingBatch> {
        let missing = self.epochs.salvage(cluster, is_lost);
        if let Some(first) = missing.iter().map(|batch| batch.epoch).min() {
            self.announcements.retract_from(first);
            let (builds, mut context) = self.builds_mut();
            builds.forget_retracted(&mut context);
            self.epochs.age_ids(Epoch(0), self.unannounced());
        }
        missing
    }

    /// Takes back the closes of `epoch` and all later ones, none of which may be announced. A fence
    /// comes back with them, since none is ever beyond the open epoch.
    pub(crate) fn reopen(&mut self, epoch: Epoch) {
        self.builds.fence = self.builds.fence.map(|fence| fence.min(epoch));
        self.epochs.reopen(epoch);
        self.announcements.age_from(epoch);
    }

    /// A state with nothing but this one's batches, all in the open epoch 0. Without the checkpoint
    /// their epochs would mean nothing, and the ids of the batches behind it must not count as applied.
    pub(crate) fn into_one_epoch(self) -> State {
        let epochs = self.epochs.into_one_epoch();
        let settings = ClusterSettings { secret: self.settings.secret, ..Default::default() };
        State { applied: self.applied, clock: self.clock, settings, epochs, ..State::new(1) }
    }

    /// Forgets the old nodes and all that they were in the middle of. Every blob that is still
    /// referred to must be among `codings`, which say how the new nodes hold it.
    pub(crate) fn move_to_new_nodes(&mut self, nodes: u32, codings: &BTreeMap<BlobId, Coding>) {
        self.generations.stop_all();
        self.checkpoints.drop_pending(&mut self.epochs, &mut self.catalog, &mut Changes::default());
        // The edits may leave a handover nothing to wait for, and no request expects to find one so.
        let (builds, mut context) = self.builds_mut();
        builds.follow(false, &mut context);
        (self.members, self.runs) = (Members::initial(nodes), Runs::default());

        let chunks = self.checkpoint().into_iter().flat_map(Checkpoint::blobs);
        let batches = self.epochs().flat_map(|(_, record)| &record.batches);
        let references = chunks.chain(batches.map(|batch| batch.blob));
        self.catalog = Catalog::of(references.map(|blob| (blob, codings[&blob])));
    }
}
