//! Makes the disks of a new cluster from what is left of one that has lost a majority of its own.
//!
//! ```text
//!  the surviving logs ──the best, applied to its end──▶ state ──less what is unreadable──▶ new logs
//!  the surviving fragments ──decoded──▶ each blob ──coded for the new nodes──▶ new fragments
//! ```
//!
//! The survivors cannot know what the lost majority went on to commit. So the result always has a
//! new cluster id, and comes with a [`SalvageReport`] that says what is or may be missing. Nothing
//! here touches a disk: the caller reads the old ones, and writes the new.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_progress::Epoch;

use crate::code::Coding;
use crate::disk::{key, load};
use crate::rejoin::Identity;
use crate::state::MissingBatch;
use crate::state::salvaged::SalvagedState;
use crate::successor::Successor;
use crate::survivors::{StoredLog, Survivor};
use crate::{Batch, BlobId, ClusterId, Config, NodeId, State, StateEvent};

/// Why nothing was salvaged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SalvageError {
    /// Fragments mean nothing without a log.
    #[error("none of these folders has a usable log, and fragments cannot be read without one")]
    NoLog,
    /// A log was written by another version, and might be the best.
    #[error("one of these folders has a log of format {0}; run the version that wrote it")]
    AnotherFormat(u32),
    /// The folders are not of one cluster.
    #[error("these folders belong to two clusters, {0} and {1}; name the folders of only one")]
    TwoClusters(ClusterId, ClusterId),
    /// The logs have committed different things. Each is named by its place among those given.
    #[error(
        "these folders hold two histories of one cluster, which may differ from epoch {from} on"
    )]
    TwoHistories {
        /// The logs that have one history.
        these: Vec<usize>,
        /// Those that contradict it.
        those: Vec<usize>,
        /// Whatever is lost by choosing either was in this epoch or a later one.
        from: Epoch,
    },
    /// A checkpoint is saved worker by worker.
    #[error("the checkpoint was saved by {0} workers; run `init` again with `--workers {0}`")]
    OtherWorkers(u32),
    /// There are too few fragments of the checkpoint, and the operator has not given it up.
    #[error(
        "the checkpoint of epoch {} cannot be decoded, since too few fragments are left of {} of its \
         {} chunks, and with it goes everything up to that epoch; add any other folders that have \
         survived, or pass --without-checkpoint to keep at most the {readable_batches} later batches \
         that can be read",
        .checkpoint.epoch, .checkpoint.unreadable_chunks, .checkpoint.chunks
    )]
    CheckpointUnreadable {
        /// How much of it is lost.
        checkpoint: LostCheckpoint,
        /// How many batches could be kept without it.
        readable_batches: usize,
    },
    /// There are too few fragments of everything.
    #[error(
        "too few fragments are left to decode the checkpoint or any batch, so there is nothing to \
         salvage; add any other folders that have survived, or load a new cluster from the source"
    )]
    NothingReadable,
    /// A producer that resumed from one of these bookmarks might never send a missing batch again.
    #[error(
        "a batch of epoch {epoch} is missing, and the log no longer says what {count} bookmarks, such as \
         `{name}`, were before it; add any other folders that have survived, or pass --keep-bookmarks \
         and have their producers resend from that epoch, whatever the bookmarks say"
    )]
    BookmarksAhead {
        /// The first epoch that lacks a batch.
        epoch: Epoch,
        /// How many bookmarks the producers have.
        count: usize,
        /// The name of the first.
        name: String,
    },
}

/// A checkpoint that cannot be decoded whole, which makes the rest of it useless.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LostCheckpoint {
    /// The last epoch that it covered.
    pub epoch: Epoch,
    /// How many chunks it had.
    pub chunks: usize,
    /// How many of them cannot be decoded.
    pub unreadable_chunks: usize,
}

/// What a new cluster has of the old one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SalvageReport {
    /// The cluster that was lost.
    pub old_cluster: ClusterId,
    /// The new one.
    pub cluster: ClusterId,
    /// The epoch that was open at the last entry that is known to have committed. Whatever the old
    /// cluster acknowledged after that may be missing. The log may go on to close this epoch, but
    /// if that close never committed, the old cluster went on adding to it.
    pub last_seen_open: Epoch,
    /// The epochs before this one are known to hold just what they held in the old cluster. Every
    /// batch that is missing was in this epoch or a later one.
    pub unchanged_before: Epoch,
    /// The epoch of the checkpoint that the new cluster starts from.
    pub checkpoint: Option<Epoch>,
    /// The checkpoint that was given up. If there is one, the epochs are numbered afresh, and every
    /// batch that was kept is in epoch 0, under its old id.
    pub lost_checkpoint: Option<LostCheckpoint>,
    /// How many batches after the checkpoint were kept.
    pub kept_batches: usize,
    /// Those that the log names, and that cannot be decoded, are unconfirmed, or would lose their order.
    pub missing_batches: Vec<MissingBatch>,
    /// How many of those can be decoded, and were left out as [unconfirmed](Salvage::keep_unconfirmed).
    pub unconfirmed_batches: usize,
    /// How many of the producers' bookmarks were put back to before the first missing batch.
    pub bookmarks_put_back: usize,
    /// The epoch that is open again, because a missing batch belongs in it, or may. Later ones keep
    /// their batches, and must be closed again too.
    pub reopened: Option<Epoch>,
    /// Whether the results would be wrong for good if that epoch, or else the open one, closed before its batches are back.
    pub must_stay_open: bool,
    /// If a later log was [passed over](Salvage::falls_back_from), the epoch that was open at its end.
    /// All that it had beyond this one is missing, and is not listed.
    pub missing_through: Option<Epoch>,
}

/// A salvage under way: [`begin`](Salvage::begin), [`recode`](Salvage::recode) each of the
/// [`blobs`](Salvage::blobs), and [`finish`](Salvage::finish).
pub struct Salvage {
    successor: Successor,
    /// The state where the best log ends.
    state: SalvagedState,
    /// The open epoch at the last entry that is known to have committed, and that no log disputes.
    committed_open: Epoch,
    /// The first epoch whose close is not known to have committed, even by counting the logs that have it.
    confirmed_open: Epoch,
    /// Likewise the batches, by epoch and index.
    unconfirmed: BTreeSet<(Epoch, u32)>,
    /// By folder, the node whose fragments it seems to hold.
    owners: BTreeMap<usize, NodeId>,
    best: Survivor,
    ordered_inputs: BTreeSet<String>,
    keeps_unconfirmed: bool,
    keeps_votes: bool,
    has_manual_epochs: bool,
    keeps_bookmarks: bool,
    keeps_out_of_order: bool,
    missing_through: Option<Epoch>,
}

impl Salvage {
    /// Takes the best of `logs`, for a new cluster with these settings and so many `workers`.
    ///
    /// Entries that are not known to have committed are applied too. Only a majority learns of a
    /// commit before the client does, so they may well have been acknowledged. But a later leader may
    /// also have dropped them, so [`finish`](Self::finish) takes back those that resending could not mend.
    pub fn begin(logs: &[StoredLog], config: Config, workers: u32) -> Result<Self, SalvageError> {
        let identity = |log| load::<Identity>(log, key::IDENTITY).ok()?;
        if let Some(format) = logs.iter().find_map(|log| identity(log)?.other_format()) {
            return Err(SalvageError::AnotherFormat(format));
        }
        let usable = Vec::from_iter(logs.iter().enumerate().filter_map(Survivor::read));
        if let Some(other) = usable.iter().find(|it| it.cluster != usable[0].cluster) {
            return Err(SalvageError::TwoClusters(usable[0].cluster, other.cluster));
        }
        let (best, committed) = Survivor::best(&usable).ok_or(SalvageError::NoLog)?;
        let (mut committed_open, mut unconfirmed) = (Epoch(0), BTreeSet::new());
        let confirmed = best.last_on_a_majority(&usable, committed);
        let mut confirmed_open = Epoch(0);
        let state = best.replay(|state, changes| {
            if state.applied() <= committed {
                committed_open = state.open_epoch();
            }
            if state.applied() <= confirmed {
                return confirmed_open = state.open_epoch();
            }
            for event in &changes.events {
                if let StateEvent::Batch(batch) = event {
                    unconfirmed.insert((batch.epoch, batch.index));
                }
            }
        });
        let mut rivals = Vec::new();
        for survivor in &usable {
            let Some(divergence) = survivor.divergence_from(best) else { continue };
            committed_open = committed_open.min(divergence.epoch);
            rivals.extend(divergence.is_committed.then_some(survivor));
        }
        if let Some(&rival) = rivals.first() {
            let (those, from) = (Vec::from_iter(rivals.iter().map(|it| it.number)), committed_open);
            let sides_with_best = |it: &&Survivor| {
                it.number == best.number || !those.contains(&it.number) && it.contradicts(rival)
            };
            let these = usable.iter().filter(sides_with_best).map(|it| it.number).collect();
            return Err(SalvageError::TwoHistories { these, those, from });
        }
        if let Some(saved_by) =
            state.checkpoint().or(state.checkpoints().kept()).and_then(|it| it.workers())
            && saved_by != workers
        {
            return Err(SalvageError::OtherWorkers(saved_by));
        }
        let (successor, owners) = (Successor::new(config), BTreeMap::new());
        let (state, place) = (SalvagedState::new(state), best.number);
        Ok(Self {
            successor,
            state,
            committed_open,
            confirmed_open,
            unconfirmed,
            owners,
            best: usable.into_iter().find(|it| it.number == place).expect("it is one of them"),
            ordered_inputs: BTreeSet::new(),
            keeps_unconfirmed: false,
            keeps_votes: false,
            has_manual_epochs: false,
            keeps_bookmarks: false,
            keeps_out_of_order: false,
            missing_through: None,
        })
    }

    /// The old cluster's state, where the best log ends.
    pub fn old_state(&self) -> &State {
        &self.state
    }

    /// The place of that log among those that were given, and the node that wrote it.
    pub fn best_log(&self) -> (usize, NodeId) {
        (self.best.number, self.best.node)
    }

    /// Names the inputs whose rows mean something else if they move to another epoch than their neighbours.
    pub fn keep_order_of(&mut self, inputs: BTreeSet<String>) {
        self.ordered_inputs = inputs;
    }

    /// Says that no timer will close an epoch, so that any missing batch can go back to its own.
    pub fn use_manual_epochs(&mut self) {
        self.has_manual_epochs = true;
    }

    /// Keeps the votes to close the open epoch, and every close. That is right only if no batch can be missing.
    pub fn keep_votes(&mut self) {
        (self.keeps_votes, self.confirmed_open) = (true, self.state.open_epoch());
    }

    /// Keeps the producers' bookmarks as they are, if the log cannot put them back to before a missing batch.
    pub fn keep_bookmarks(&mut self) {
        self.keeps_bookmarks = true;
    }

    /// Declares that no ordered row of a lost checkpoint would undo the later batches, if it came after them.
    pub fn keep_out_of_order(&mut self) {
        self.keeps_out_of_order = true;
    }

    /// Notes that a log which reached the `open` epoch was left out, since its checkpoint is unreadable.
    pub fn falls_back_from(&mut self, open: Epoch) {
        self.missing_through = Some(open);
    }

    /// How many nodes the old cluster relied on in the end.
    pub fn old_voter_count(&self) -> u32 {
        self.state.membership().voter_count()
    }

    /// Keeps the *unconfirmed* batches: those whose epoch matters, and that are not known to have committed.
    ///
    /// One may have been acknowledged in that epoch. Or else, if it was pinned, it may have been refused for
    /// good, and its rows sent under another id; and if not, it may have been acknowledged in a later epoch.
    /// Only its producer knows, so it is otherwise reported as missing, for that to send again.
    pub fn keep_unconfirmed(&mut self) {
        self.keeps_unconfirmed = true;
    }

    /// The blobs of the sealed checkpoint, of every batch after it, and of any whole checkpoint that
    /// a job change has kept.
    pub fn blobs(&self) -> BTreeSet<BlobId> {
        let kept = self.state.checkpoints().kept().into_iter().flat_map(|it| it.blobs());
        kept.chain(self.state.blobs_to_recover()).collect()
    }

    /// Each new node's fragment of `blob`, unless too few are left to decode it. `read` gives every
    /// surviving fragment that has some id, each with a number for the folder that it is in.
    pub fn recode(
        &mut self,
        blob: BlobId,
        read: impl Fn(BlobId) -> Vec<(usize, Bytes)>,
    ) -> Option<Vec<Bytes>> {
        let copies = self.state.catalog().copies_of(blob);
        let (copy, old, payload) = copies.into_iter().find_map(|(copy, coding)| {
            self.decode(copy, coding, read(copy)).map(|payload| (copy, coding, payload))
        })?;
        Some(self.successor.code(blob, (copy, old), payload))
    }

    /// A fragment's checksum says which node's it is, so even a folder that has lost its log helps.
    fn decode(
        &mut self,
        copy: BlobId,
        coding: Coding,
        found: Vec<(usize, Bytes)>,
    ) -> Option<Bytes> {
        let mut sound = BTreeMap::new();
        for (folder, fragment) in found {
            let likeliest = self.owners.get(&folder).copied().filter(|it| it.0 < coding.nodes);
            let mut nodes = likeliest.into_iter().chain((0..coding.nodes).map(NodeId));
            if let Some(node) = nodes.find(|&node| coding.unseal(copy, node, &fragment).is_some()) {
                self.owners.insert(folder, node);
                sound.insert(node, fragment);
            }
        }
        (sound.len() >= coding.needed as usize).then(|| coding.decode(copy, &sound).ok())?
    }

    /// The log of each new node, and the report. `seed` must be fresh randomness.
    pub fn finish(
        mut self,
        may_lose_checkpoint: bool,
        seed: u64,
    ) -> Result<(Vec<StoredLog>, SalvageReport), SalvageError> {
        let formation = self.successor.formation(seed);
        let kept = self.state.checkpoints().kept();
        if kept.is_some_and(|it| it.blobs().all(|blob| self.successor.has(blob))) {
            self.state.seal_kept_checkpoint();
        }
        self.confirm_computed_epochs();
        self.state.give_up_missing();
        let (last_seen_open, lost_checkpoint) = (self.committed_open, self.lost_checkpoint());
        let is_decoded = |batch: &Batch| self.successor.has(batch.blob);
        let epochs_matter = self.has_manual_epochs || !self.ordered_inputs.is_empty();
        let is_in_doubt = |it: &Batch| self.unconfirmed.contains(&(it.epoch, it.index));
        let is_unconfirmed = |it: &Batch| {
            is_in_doubt(it) && (it.is_pinned || epochs_matter) && !self.keeps_unconfirmed
        };
        let is_epoch_known = |it: &Batch| it.is_pinned || !is_unconfirmed(it);
        let is_lost = |batch: &Batch| !is_decoded(batch) || is_unconfirmed(batch);
        let batches = || self.state.epochs().flat_map(|(_, record)| &record.batches);
        let readable_batches = batches().filter(|it| !is_lost(it)).count();
        let unconfirmed_batches = batches().filter(|it| is_lost(it) && is_decoded(it)).count();
        let ordered = batches().filter(|it| self.ordered_inputs.contains(&it.input));
        let ordered = BTreeSet::from_iter(ordered.map(|it| it.epoch));
        // Without the checkpoint, what is kept shares one epoch, and comes before all earlier input.
        // Nothing tells whether that had ordered rows.
        let may_come_first = self.ordered_inputs.is_empty() || self.keeps_out_of_order;
        let disordered_from =
            lost_checkpoint.and(if may_come_first { ordered.first() } else { Some(&Epoch(0)) });
        let is_missing =
            |it: &Batch| is_lost(it) || disordered_from.is_some_and(|&first| it.epoch >= first);
        // A batch can go back to the epoch to which it was pinned, or in which it has its place among
        // ordered rows, only if that epoch is open.
        let has_a_place = |it: &Batch| ordered.last().is_some_and(|&last| it.epoch <= last);
        let logged_open = self.state.open_epoch();
        let holes = || {
            batches().filter(|it| is_missing(it) && is_epoch_known(it) && it.epoch < logged_open)
        };
        // If a close never committed, its epoch went on to take batches that no survivor knows of.
        let open = if self.has_manual_epochs { self.confirmed_open } else { logged_open };
        let reopened = holes()
            .find(|it| self.has_manual_epochs || it.is_pinned || has_a_place(it))
            .map_or(open, |it| it.epoch.min(open));
        let reopened = Some(reopened).filter(|&it| it < logged_open);
        // New input comes after every hole, and before nothing that is kept.
        let kept_in_doubt = batches().filter(|it| is_in_doubt(it) && !is_missing(it));
        let ends = holes().map(|it| it.epoch.next()).chain(kept_in_doubt.map(|it| it.epoch));
        let end = ends.fold(open, Epoch::max).min(logged_open);
        // In a later epoch, such a batch of the open one would win over those that came after it.
        let of_open = || batches().filter(|it| it.epoch == logged_open);
        let last_kept = of_open().filter(|it| !is_missing(it)).last();
        let is_overtaken = |it: &Batch| {
            self.ordered_inputs.contains(&it.input)
                && is_missing(it)
                && last_kept.is_some_and(|kept| kept.index > it.index)
        };
        let must_stay_open =
            lost_checkpoint.is_none() && (holes().any(has_a_place) || of_open().any(is_overtaken));
        let places = batches().filter(|it| is_missing(it)).map(|it| (it.epoch, it.index)).collect();
        let missing_batches =
            self.state.drop_batches(formation.cluster, is_missing, is_epoch_known);
        if !self.keeps_votes {
            self.state.forget_votes();
        }
        if let Some(epoch) = reopened {
            self.state.reopen(epoch, self.best.was_replaying_in(epoch));
        }
        let end = self.state.resending().map_or(end, |it| it.end.max(end));
        let kept_batches = self.state.epochs().map(|(_, record)| record.batches.len()).sum();
        let has_checkpoint = self.state.checkpoint().is_some() && lost_checkpoint.is_none();
        let has_lost_any = lost_checkpoint.is_some() || !missing_batches.is_empty();
        if has_lost_any && !has_checkpoint && readable_batches + unconfirmed_batches == 0 {
            return Err(SalvageError::NothingReadable);
        }
        let mut unchanged_before =
            missing_batches.iter().map(|it| it.epoch).fold(self.committed_open, Epoch::min);
        if let Some(checkpoint) = lost_checkpoint {
            if !may_lose_checkpoint {
                return Err(SalvageError::CheckpointUnreadable { checkpoint, readable_batches });
            }
            (self.state, unchanged_before) = (self.state.into_one_epoch(), Epoch(0));
        }
        let bookmarks_put_back =
            if lost_checkpoint.is_some() { 0 } else { self.put_bookmarks_back(&places)? };
        if reopened.is_some_and(|it| it < end) && lost_checkpoint.is_none() {
            self.state.begin_resending(last_seen_open, end);
        }
        // A load's record follows its batches in the log, so only the listed ones can be missing.
        let whole_before = places.first().map_or(self.state.open_epoch().next(), |it| it.0);
        self.state.note_ancestor(&self.best.cluster.to_string(), whole_before, must_stay_open);
        if !self.keeps_votes {
            self.state.check_resent_order();
        }
        let logs = self.successor.logs(&mut self.state, self.best.end(), &formation);

        let report = SalvageReport {
            old_cluster: self.best.cluster,
            cluster: formation.cluster,
            last_seen_open,
            unchanged_before,
            checkpoint: self.state.checkpoint().map(|it| it.cut().epoch),
            lost_checkpoint,
            kept_batches,
            missing_batches,
            unconfirmed_batches,
            bookmarks_put_back,
            reopened: reopened.filter(|_| lost_checkpoint.is_none()),
            must_stay_open,
            missing_through: self.missing_through,
        };
        Ok((logs, report))
    }

    /// No epoch is announced or saved before its close has committed, and so all of its batches.
    fn confirm_computed_epochs(&mut self) {
        let uncomputed = self.state.unannounced().max(self.state.first_epoch());
        self.confirmed_open = self.confirmed_open.max(uncomputed);
        self.unconfirmed.retain(|&(epoch, _)| epoch >= uncomputed);
    }

    /// Leaves no bookmark that vouches for a `missing` batch. Returns how many that changes.
    fn put_bookmarks_back(
        &mut self,
        missing: &BTreeSet<(Epoch, u32)>,
    ) -> Result<usize, SalvageError> {
        let Some(&(epoch, _)) = missing.first() else { return Ok(0) };
        if let Some(earlier) = self.best.bookmarks_before(missing) {
            return Ok(self.state.put_bookmarks_back(&earlier));
        }
        let names = self.state.bookmarks().changed_by_producers(&Default::default());
        match names.first().filter(|_| !self.keeps_bookmarks).cloned() {
            Some(name) => Err(SalvageError::BookmarksAhead { epoch, count: names.len(), name }),
            None => Ok(0),
        }
    }

    fn lost_checkpoint(&self) -> Option<LostCheckpoint> {
        let checkpoint = self.state.checkpoint()?;
        let unreadable_chunks = checkpoint.blobs().filter(|&it| !self.successor.has(it)).count();
        let (epoch, chunks) = (checkpoint.cut().epoch, checkpoint.blobs().count());
        (unreadable_chunks > 0).then_some(LostCheckpoint { epoch, chunks, unreadable_chunks })
    }
}
