//! The replicated state: what every node gets by applying the log, command by command.
//!
//! It is a function of the log alone. Nothing here may depend on which node applies it, or when.

mod batch_ids;
mod builds;
mod bulk_load;
mod catalog;
mod checkpoints;
mod closing;
mod command;
mod confirmations;
mod epochs;
mod generations;
mod name_allowance;
mod resizing;
mod runs;
mod salvaging;
mod terms;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use self::batch_ids::BatchIds;
pub use self::builds::Builds;
use self::catalog::Catalog;
pub use self::checkpoints::Checkpoint;
use self::closing::Votes;
pub use self::closing::{After, Part};
pub(crate) use self::command::{
    Action, BatchHeader, BatchId, ChunkHeader, ClusterSettings, Command, Descriptor,
};
use self::confirmations::Confirmations;
pub use self::epochs::{Batch, EpochRecord};
pub use self::generations::GenerationRecord;
pub use self::resizing::Resize;
use self::runs::Run;
pub(crate) use self::runs::Start;
pub use self::salvaging::MissingBatch;
use self::terms::Terms;
use crate::code::Coding;
use crate::ids::Position;
use crate::membership::{Membership, Stage};
use crate::node_set::NodeSet;
use crate::placement::is_readable_by;
use crate::{BlobId, Cut, Failure, Incarnation, Member, NodeId, Reply};

/// A change to the [`State`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StateEvent {
    /// The state was replaced by a later one, so events were skipped. Read it afresh.
    Reset,
    /// A node started, so its earlier incarnations are dead.
    Started(Member),
    /// A batch joined its epoch.
    Batch(Batch),
    /// An epoch's contents are fixed for good.
    Closed(Epoch),
    /// A replica has a new generation.
    Generation(GenerationRecord),
    /// A checkpoint is to be saved.
    CheckpointPlanned(Cut),
    /// A checkpoint is whole, and all that came before it is trimmed.
    CheckpointSealed(Cut),
    /// A planned checkpoint will never be sealed.
    CheckpointDropped(Cut),
    /// The membership has changed, and is now at this stage.
    Membership(Stage),
}

/// How a request ended, for the tickets that wait on it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    All(Result<Reply, Failure>),
    Each(Vec<Result<Reply, Failure>>),
}

/// What applying some commands did.
#[derive(Debug, Default)]
pub(crate) struct Changes {
    pub events: Vec<StateEvent>,
    /// By origin and serial.
    pub outcomes: Vec<(Member, u64, Outcome)>,
    /// Blobs that must be kept from now on.
    pub claimed: Vec<BlobId>,
    /// Blobs that nothing will ever refer to again.
    pub released: Vec<BlobId>,
}

/// All that the cluster has agreed on, as far as one node has applied it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// The index of the last entry applied.
    applied: u64,
    pub(crate) terms: Terms,
    clock: u64,
    settings: ClusterSettings,
    membership: Membership,
    /// The entry that gave the membership its present version.
    pub(crate) membership_changed_at: Position,
    /// Of the nodes that were added later, which the configuration of the others may not list.
    addresses: BTreeMap<NodeId, String>,
    runs: BTreeMap<NodeId, Run>,
    confirmations: Confirmations,
    open: Epoch,
    votes: Option<Votes>,
    epochs: BTreeMap<Epoch, EpochRecord>,
    batch_bytes: u64,
    batch_ids: BatchIds,
    builds: Builds,
    generations: BTreeMap<u32, GenerationRecord>,
    sealed: Option<Checkpoint>,
    pending: Option<Checkpoint>,
    unsaved_bulk_load: Option<Epoch>,
    /// The bytes of the largest epoch so far, fading with its age.
    peak_epoch_bytes: u64,
    catalog: Catalog,
}

impl State {
    pub(crate) fn new(initial_nodes: u32) -> Self {
        Self {
            applied: 0,
            terms: Terms::default(),
            clock: 0,
            settings: ClusterSettings::default(),
            membership: Membership::initial(initial_nodes),
            membership_changed_at: Position::default(),
            addresses: BTreeMap::new(),
            runs: BTreeMap::new(),
            confirmations: Confirmations::default(),
            open: Epoch(0),
            votes: None,
            epochs: BTreeMap::from([(Epoch(0), EpochRecord::default())]),
            batch_bytes: 0,
            batch_ids: BatchIds::default(),
            builds: Builds::default(),
            generations: BTreeMap::new(),
            sealed: None,
            pending: None,
            unsaved_bulk_load: None,
            peak_epoch_bytes: 0,
            catalog: Catalog::default(),
        }
    }

    /// The cluster's nodes.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// Where clients reach a node that was added after the cluster formed.
    pub fn address(&self, node: NodeId) -> Option<&str> {
        self.addresses.get(&node).map(String::as_str)
    }

    /// How many blobs must still be copied before a change of membership can go on.
    pub fn blobs_to_recode(&self) -> usize {
        self.catalog.stale().len()
    }

    /// How many blobs are known to be unreadable. While there are any, input is refused.
    pub fn unreadable_blobs(&self) -> usize {
        self.catalog.unreadable().len()
    }

    /// The first epoch that has not closed.
    pub fn open_epoch(&self) -> Epoch {
        self.open
    }

    /// The first epoch that has not been trimmed.
    pub fn first_epoch(&self) -> Epoch {
        self.checkpoint().map_or(Epoch(0), |sealed| sealed.cut().epoch.next())
    }

    /// The record of any epoch from the first to the open one, or of a later one with batches.
    pub fn epoch(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.epochs.get(&epoch)
    }

    /// Every epoch that has a record, in order.
    pub fn epochs(&self) -> impl Iterator<Item = (Epoch, &EpochRecord)> {
        self.epochs.iter().map(|(&epoch, record)| (epoch, record))
    }

    /// Which build may run, and what is stopping it or replacing it.
    pub fn builds(&self) -> &Builds {
        &self.builds
    }

    /// A replica's current generation.
    pub fn generation(&self, replica: u32) -> Option<&GenerationRecord> {
        self.generations.get(&replica)
    }

    /// A node's latest recorded start.
    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.start_of(node).map(|start| start.incarnation)
    }

    /// The latest sealed checkpoint.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.sealed.as_ref()
    }

    /// The checkpoint that is planned but not yet sealed.
    pub fn pending_checkpoint(&self) -> Option<&Checkpoint> {
        self.pending.as_ref()
    }

    /// How much input has not been trimmed, before coding.
    pub fn retained_batch_bytes(&self) -> u64 {
        self.batch_bytes
    }

    /// How much of that is in `epoch` and those after it.
    pub fn batch_bytes_from(&self, epoch: Epoch) -> u64 {
        self.epochs.range(epoch..).map(|(_, record)| record.bytes).sum()
    }

    /// How many producers' names are kept for good. Those of sessions are not.
    pub fn producer_names(&self) -> u64 {
        self.batch_ids.names()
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

    pub(crate) fn clock(&self) -> u64 {
        self.clock
    }

    pub(crate) fn start_of(&self, node: NodeId) -> Option<Start> {
        self.runs.get(&node).map(|run| run.start)
    }

    pub(crate) fn confirmed_by(&self, node: NodeId) -> Position {
        self.confirmations.of(node)
    }

    pub(crate) fn disavowed_through(&self, node: NodeId) -> u64 {
        self.runs.get(&node).map_or(0, |run| run.disavowed_through)
    }

    pub(crate) fn has_spoken(&self, node: NodeId) -> bool {
        self.runs.get(&node).is_some_and(Run::has_spoken)
    }

    pub(crate) fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub(crate) fn coding(&self, copy: BlobId) -> Option<Coding> {
        self.catalog.coding(copy)
    }

    /// Applies the log entry at `index`.
    pub(crate) fn apply(&mut self, index: u64, commands: Vec<Command>, changes: &mut Changes) {
        assert_eq!(index, self.applied + 1, "entries are applied in order");
        self.applied = index;
        for command in commands {
            match command {
                Command::Tick => self.clock += 1,
                Command::Confirmed { through, nodes } => self.confirmations.note(through, &nodes),
                Command::CloseOpenEpoch => self.close_open_epoch(changes),
                Command::AdvanceMembership { version } => {
                    self.advance_membership(version, changes);
                    self.builds.forgotten_before = self.open;
                }
                Command::Start { node, nonce, replaces, settings } => {
                    if self.incarnation(node) == replaces && self.membership.contains(node) {
                        self.start(node, nonce, settings, changes);
                    }
                }
                Command::Request { origin, serial, floor, action } => {
                    let run = self.runs.get_mut(&origin.node);
                    let run = run.filter(|run| run.start.incarnation == origin.incarnation);
                    if run.is_some_and(|run| run.admit(serial, floor)) {
                        let outcome = self.act(action, changes);
                        self.follow_checkpoints(changes);
                        changes.outcomes.push((origin, serial, outcome));
                    }
                }
            }
            self.plan_for_bulk_load(changes);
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
        if self.settings == ClusterSettings::default() {
            self.settings = settings;
            self.builds.current = settings.first_build;
        }
        if self.runs.contains_key(&node) {
            self.builds.forgotten_before = self.open;
        }
        let incarnation = Incarnation(self.applied);
        self.runs.insert(node, Run::new(Start { incarnation, nonce }));
        changes.events.push(StateEvent::Started(Member { node, incarnation }));
    }

    fn act(&mut self, action: Action, changes: &mut Changes) -> Outcome {
        let result = match action {
            Action::Nothing => Ok(()),
            Action::Batches { descriptor, batches } => {
                let outcome = self.add_batches(&descriptor, batches, changes);
                self.catalog.release_if_unused(descriptor.blob, changes);
                return outcome;
            }
            Action::Close { epoch, part } => self.close(epoch, part, changes),
            Action::StartGeneration(new) => self.start_generation(new, changes),
            Action::PlanCheckpoint(generation) => self.plan_checkpoint(generation, changes),
            Action::Chunk { descriptor, header } => {
                let result = self.add_chunk(&descriptor, header, changes);
                self.catalog.release_if_unused(descriptor.blob, changes);
                result
            }
            Action::Summarize { cut, workers, summary } => {
                self.summarize(cut, (workers, summary), changes)
            }
            Action::Resize(resize) => self.resize(resize, changes).map_err(Failure::Resize),
            Action::Build(step) => self.take_build_step(step, changes).map_err(Failure::Build),
            Action::Replace { name, descriptor } => {
                let result = self.add_replacement(name, &descriptor, changes);
                self.catalog.release_if_unused(descriptor.blob, changes);
                result
            }
            Action::ListUnreadable { add, remove } => {
                self.catalog.list_unreadable(add, &remove);
                Ok(())
            }
            Action::Disavow { node, through } => {
                let raise =
                    |run: &mut Run| run.disavowed_through = through.max(run.disavowed_through);
                self.runs.entry(node).and_modify(raise);
                Ok(())
            }
            Action::Abandon(cut) => {
                self.abandon(cut, changes);
                Ok(())
            }
        };
        Outcome::All(result.map(|()| Reply::Done))
    }

    /// Fragments land before their descriptor, and can be gone by the time it commits: swept as
    /// orphans, or lost with the disk of a holder that has restarted or found damage since.
    fn holders_of(&self, descriptor: &Descriptor) -> NodeSet {
        if self.clock > descriptor.blob.expires {
            return NodeSet::default();
        }
        // Every node does this for every blob, so it is one pass and not a search for each holder.
        let unbroken = self.runs.iter().filter(|(_, it)| {
            it.start.incarnation.0 <= descriptor.as_of
                && it.disavowed_through < descriptor.blob.expires
        });
        unbroken.map(|(&node, _)| node).filter(|&node| descriptor.holders.contains(node)).collect()
    }

    fn check_descriptor(&self, descriptor: &Descriptor) -> Result<(), Failure> {
        let (holders, needed) = (self.holders_of(descriptor), descriptor.coding.needed);
        match self.membership.electorates().all(|set| is_readable_by(set, &holders, needed)) {
            true => Ok(()),
            false => Err(Failure::NotStored { disks_full: false }),
        }
    }

    fn refer_to(&mut self, descriptor: &Descriptor, changes: &mut Changes) {
        let (holders, needed) = (self.holders_of(descriptor), descriptor.coding.needed);
        let is_stale = !is_readable_by(self.membership.target(), &holders, needed);
        self.catalog.refer_to(descriptor, is_stale, changes);
    }
}
