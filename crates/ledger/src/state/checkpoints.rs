//! The life of a checkpoint: it is planned, filled with chunks, and then sealed or dropped.
//!
//! - Input is trimmed only behind a sealed checkpoint, so the ledger always holds a whole checkpoint and
//!   every batch after it.
//! - An increment is planned only for a generation whose state descends from the sealed checkpoint. Two
//!   runs may have different inner states, so the changes of one mean nothing to the other.
//! - A pending checkpoint belongs to a running generation, unless it is whole and a job change waits
//!   until it can be read.
//! - While a running generation may compute an unsaved bulk load, a checkpoint that covers it is
//!   pending. Every generation cuts its state at such an epoch, so any of them can save it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::{Epoch, Generation, SegmentSet};

use super::builds::Builds;
use super::catalog::Catalog;
use super::changes::{Changes, GenerationRecord, StateEvent};
use super::command::SavedChunk;
use super::epochs::{EpochRecord, Epochs};
use super::generations::Generations;
use super::lookahead::Lookahead;
use super::manifest::{Checkpoint, Checkpoint15};
use super::untrimmed::Untrimmed;
use crate::{BlobId, Build, Cut, Failure};

/// What the rules need of the rest of the state.
pub(super) struct Context<'a> {
    pub format: u32,
    /// The first epoch that has no digest yet.
    pub unrecorded: Epoch,
    pub lookahead: Lookahead,
    pub epochs: &'a mut Epochs,
    pub catalog: &'a mut Catalog,
    pub generations: &'a Generations,
    pub builds: &'a Builds,
    pub changes: &'a mut Changes,
}

/// Whether a rollout's trial, if it began with the epoch `first`, would have no digest to match.
pub(super) fn leaves_trial_no_epoch(
    first: Epoch,
    unrecorded: Epoch,
    builds: &Builds,
    format: u32,
) -> bool {
    format >= 18 && builds.rollout.is_some() && unrecorded <= first
}

impl Context<'_> {
    fn leaves_trial_no_epoch(&self, sealed: Cut) -> bool {
        leaves_trial_no_epoch(sealed.epoch.next(), self.unrecorded, self.builds, self.format)
    }
}

/// The latest sealed checkpoint, and the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoints {
    sealed: Option<Checkpoint>,
    pending: Option<Checkpoint>,
    untrimmed: Untrimmed,
}

/// The sealed checkpoint and the pending one, as format 15 stored them.
#[derive(BorshDeserialize)]
pub(super) struct Checkpoints15([Option<Checkpoint15>; 2]);

impl From<Checkpoints15> for Checkpoints {
    fn from(Checkpoints15(both): Checkpoints15) -> Self {
        let [sealed, pending] = both.map(|it| it.map(Checkpoint::from));
        Checkpoints { sealed, pending, untrimmed: Untrimmed::default() }
    }
}

/// Planning one.
impl Checkpoints {
    pub fn sealed(&self) -> Option<&Checkpoint> {
        self.sealed.as_ref()
    }

    pub fn pending(&self) -> Option<&Checkpoint> {
        self.pending.as_ref()
    }

    pub fn untrimmed(&self) -> &Untrimmed {
        &self.untrimmed
    }

    /// Plans a full save at the first epoch that `generation` cannot have closed.
    pub fn plan_soonest(
        &mut self,
        generation: Generation,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if !self.can_plan(generation, context) || context.builds.fence.is_some() {
            return Err(Failure::Superseded);
        }
        // An epoch keeps the cut of one generation, even if that has been given up.
        let is_taken =
            |epoch| context.epochs.records().get(&epoch).is_some_and(|it| it.cut_for.is_some());
        let soonest = self.view(context).first_unclosed(generation);
        let epoch = if is_taken(soonest) { context.epochs.open() } else { soonest };
        self.plan(Cut { generation, epoch }, context);
        Ok(())
    }

    pub fn plan_increment(
        &mut self,
        generation: Generation,
        segments: u32,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if !self.view(context).can_extend(generation) {
            return Err(Failure::Superseded);
        }
        self.plan_soonest(generation, context)?;
        let planned = self.pending().zip(self.sealed());
        self.pending = planned.map(|(full, sealed)| sealed.increment(full.cut(), segments));
        Ok(())
    }

    /// Only a full save replaces unreadable chunks, and every generation cuts a bulk load for one. Workers
    /// learn the kind of a cut after its epoch has closed, so until then it can change.
    pub fn make_full_if_needed(&mut self, Context { epochs, catalog, .. }: &mut Context) {
        let Some(pending) = self.pending.as_mut().filter(|it| it.is_increment()) else { return };
        let epoch = pending.cut().epoch;
        if epochs.unsaved_bulk_load() == Some(epoch)
            || (epoch == epochs.open() && !catalog.unreadable().is_empty())
        {
            pending.make_full();
        }
    }

    pub fn cut_late(&mut self, cut: Cut, context: &mut Context) -> Result<(), Failure> {
        if !self.view(context).can_cut_late(cut) {
            return Err(Failure::Superseded);
        }
        self.drop_pending(context);
        self.plan(cut, context);
        Ok(())
    }

    /// During a job change, a generation is started to save the old build's last checkpoint.
    pub fn plan_for_job_change(&mut self, generation: Generation, context: &mut Context) {
        if let Some(fence) = context.builds.sealing_before()
            && self.can_plan(generation, context)
        {
            self.plan(Cut { generation, epoch: Epoch(fence.0 - 1) }, context);
        }
    }

    /// Has a new generation save the last closed epoch. A bulk load and a fence each have a cut of
    /// their own, which comes first. If it takes the place of an increment with these `images`, it is one too.
    pub fn plan_for_saver(
        &mut self,
        generation: Generation,
        images: Option<SegmentSet>,
        context: &mut Context,
    ) {
        if let Some(epoch) = self.view(context).last_closed_if_unsaved()
            && self.can_plan(generation, context)
            && context.epochs.unsaved_bulk_load().is_none()
            && context.builds.fence.is_none()
        {
            let (cut, can_extend) =
                (Cut { generation, epoch }, self.view(context).can_extend(generation));
            self.plan(cut, context);
            if let Some(images) = images.filter(|&it| it != SegmentSet::ALL && can_extend) {
                self.pending =
                    self.sealed().map(|sealed| sealed.increment(cut, images.len() as u32));
            }
        }
    }

    /// Has a new generation cut its state at each of these `epochs`, and save one after another.
    pub fn plan_for_replay(
        &mut self,
        generation: Generation,
        epochs: &[Epoch],
        context: &mut Context,
    ) {
        let unsaved = self.view(context).first_unsaved()..context.epochs.open();
        if self.can_plan(generation, context)
            && context.epochs.unsaved_bulk_load().is_none()
            && context.builds.fence.is_none()
        {
            for &epoch in epochs.iter().filter(|&it| unsaved.contains(it)) {
                context.epochs.set_cut(epoch, Some(generation));
            }
            self.plan_next_cut(generation, context);
        }
    }

    /// Plans the first unsaved epoch that `generation` is to cut at. Only a replay has more than one.
    fn plan_next_cut(&mut self, generation: Generation, context: &mut Context) {
        let next = context.epochs.records().iter().find(|(_, it)| it.cut_for == Some(generation));
        if let Some((&epoch, _)) = next
            && self.can_plan(generation, context)
            && context.builds.fence.is_none()
        {
            self.plan(Cut { generation, epoch }, context);
        }
    }

    /// The oldest generation is likely to be furthest on, so it is the one to save a bulk load.
    pub fn plan_for_bulk_load(&mut self, context: &mut Context) {
        let is_computable = |&epoch: &Epoch| !context.builds.is_fenced(epoch);
        let Some(epoch) = context.epochs.unsaved_bulk_load().filter(is_computable) else { return };
        let is_planned = self.pending().is_some_and(|it| it.cut().epoch >= epoch);
        let savers = context.generations.running().filter(|&it| !context.builds.is_shadow(it));
        if let Some(generation) = savers.min().filter(|_| !is_planned) {
            self.drop_pending(context);
            self.plan(Cut { generation, epoch }, context);
        }
    }

    fn can_plan(&self, generation: Generation, context: &Context) -> bool {
        self.view(context).may_save(generation) && self.pending.is_none()
    }

    /// There must be none pending.
    fn plan(&mut self, cut: Cut, context: &mut Context) {
        context.epochs.set_cut(cut.epoch, Some(cut.generation));
        self.pending = Some(Checkpoint::full(cut));
        context.changes.events.push(StateEvent::CheckpointPlanned(cut));
    }

    fn view<'a>(&'a self, context: &'a Context) -> CheckpointsView<'a> {
        let &Context {
            ref epochs, ref catalog, generations, builds, lookahead, unrecorded, ..
        } = context;
        CheckpointsView {
            checkpoints: self,
            epochs,
            catalog,
            generations,
            builds,
            lookahead,
            unrecorded,
        }
    }
}

/// Filling it, and ending it.
impl Checkpoints {
    /// The checkpoint at `cut` if it can be added to, or `None` if it is sealed already.
    fn unsealed(&mut self, cut: Cut, open: Epoch) -> Result<Option<&mut Checkpoint>, Failure> {
        match (&mut self.pending, &self.sealed) {
            (Some(pending), _) if pending.cut() == cut && cut.epoch < open => Ok(Some(pending)),
            (_, Some(sealed)) if sealed.cut() == cut => Ok(None),
            _ => Err(Failure::Superseded),
        }
    }

    /// Returns how many of the chunks are new. They lie end to end in `blob`, from `offset` on unless one
    /// is all of it. `open` is the open epoch.
    pub fn add_chunks(
        &mut self,
        cut: Cut,
        chunks: &[SavedChunk],
        (blob, mut offset): (BlobId, Option<u64>),
        open: Epoch,
    ) -> Result<usize, Failure> {
        let Some(checkpoint) = self.unsealed(cut, open)? else { return Ok(0) };
        let mut added = 0;
        for &chunk in chunks {
            added += usize::from(checkpoint.add_chunk(chunk, (blob, offset)));
            offset = offset.map(|offset| offset + chunk.len);
        }
        Ok(added)
    }

    pub fn summarize(
        &mut self,
        cut: Cut,
        (workers, summary, build): (u32, Bytes, Option<Build>),
        open: Epoch,
    ) -> Result<(), Failure> {
        if let Some(checkpoint) = self.unsealed(cut, open)? {
            checkpoint.summarize(workers, summary, build);
        }
        Ok(())
    }

    /// Seals the pending checkpoint once it is whole. An unreadable one is discarded instead, because
    /// sealing it would delete the older data that a recovery needs. But a job change cannot save again
    /// without that data, so it keeps both until one of them has been read.
    pub fn seal_if_whole(&mut self, context: &mut Context) {
        let Some(cut) = self.view(context).kept().map(Checkpoint::cut) else { return };
        if self.view(context).unreadable_pending().is_none() {
            self.seal(context);
        } else if context.builds.sealing_before().is_none() {
            self.abandon(cut, context);
        }
    }

    /// Seals the pending checkpoint if it is whole, even if it is listed as unreadable.
    pub fn seal(&mut self, context: &mut Context) {
        let Some(mut whole) = self.pending.take_if(|pending| pending.is_whole()) else { return };
        let is_for_trial = context.leaves_trial_no_epoch(whole.cut());
        let Context { epochs, catalog, generations, changes, .. } = context;
        let (cut, previous) = (whole.cut(), self.sealed.take());
        let mut others = generations.running_records().filter(|it| it.generation != cut.generation);
        if let Some(base) = previous
            .as_ref()
            .filter(|it| is_for_trial || others.any(|by| by.base == Some(it.cut())))
        {
            self.untrimmed.pin(base, catalog);
        }
        whole.succeed(previous).into_iter().for_each(|blob| catalog.let_go_of(blob, changes));
        self.sealed = Some(whole);
        self.untrimmed.keep(epochs.take_through(cut.epoch));
        epochs.release_bulk_load(cut.epoch);
        changes.events.push(StateEvent::CheckpointSealed(cut));
        self.trim_unneeded(context);
        if context.format >= 17 {
            self.plan_next_cut(cut.generation, context);
        }
    }

    /// Trims what came before every running generation began, but for the one that has saved it. A seal of
    /// format 15 kept nothing for the others.
    pub fn trim_unneeded(&mut self, context: &mut Context) {
        let Some(sealed) = self.sealed() else { return };
        let others = (context.generations.running_records())
            .filter(|it| it.generation != sealed.cut().generation && sealed.build().is_some());
        let needed = others.map(|it| it.base.map_or(Epoch(0), |base| base.epoch.next()));
        let for_trial =
            self.untrimmed.latest_start().filter(|_| context.leaves_trial_no_epoch(sealed.cut()));
        let needed = needed.chain(for_trial.map(|(first, _)| first)).min();
        self.trim_before(needed.unwrap_or(sealed.cut().epoch.next()), context);
    }

    pub fn trim_before(&mut self, end: Epoch, context: &mut Context) {
        self.untrimmed.trim_before(end, context.catalog, context.changes);
    }

    pub fn abandon(&mut self, cut: Cut, context: &mut Context) {
        if self.pending().is_some_and(|pending| pending.cut() == cut) {
            self.drop_pending(context);
            context.epochs.release_bulk_load(cut.epoch);
        }
    }

    /// Gives up the checkpoint that a job change has kept, now that its input has been read.
    pub fn give_up_kept(&mut self, cut: Cut, context: &mut Context) {
        if self.view(context).kept_cut_with_no_input_listed() == Some(cut) {
            self.abandon(cut, context);
        }
    }

    /// Drops the pending checkpoint if its generation has ended. A job change keeps one that is whole,
    /// since that needs its saver no longer, and may be the last copy of what it would trim.
    pub fn drop_if_orphaned(&mut self, context: &mut Context) {
        let Some(pending) = self.pending() else { return };
        let Cut { generation, epoch } = pending.cut();
        let is_awaited =
            context.builds.sealing_before() == Some(epoch.next()) && pending.is_whole();
        if !is_awaited && !self.view(context).may_save(generation) {
            self.drop_pending(context);
        }
    }

    pub fn drop_pending(&mut self, context: &mut Context) {
        let Some(dropped) = self.pending.take() else { return };
        let unclosed = self.view(context).first_unclosed(dropped.cut().generation);
        let Context { epochs, catalog, changes, .. } = context;
        if dropped.cut().epoch >= unclosed {
            epochs.set_cut(dropped.cut().epoch, None);
        }
        dropped.blobs().for_each(|blob| catalog.let_go_of(blob, changes));
        changes.events.push(StateEvent::CheckpointDropped(dropped.cut()));
    }
}

/// Where the checkpoints stand, given the rest of the state.
#[derive(Clone, Copy)]
pub struct CheckpointsView<'a> {
    pub(super) checkpoints: &'a Checkpoints,
    pub(super) epochs: &'a Epochs,
    pub(super) catalog: &'a Catalog,
    pub(super) generations: &'a Generations,
    pub(super) builds: &'a Builds,
    pub(super) lookahead: Lookahead,
    pub(super) unrecorded: Epoch,
}

impl<'a> CheckpointsView<'a> {
    /// The first epoch that no sealed checkpoint covers.
    pub fn first_unsaved(self) -> Epoch {
        self.checkpoints.sealed().map_or(Epoch(0), |sealed| sealed.cut().epoch.next())
    }

    /// The generation whose [lookahead is limited](crate::Ledger::limit_lookahead).
    pub fn limited(self) -> Option<Generation> {
        self.lookahead.limited()
    }

    /// The first epoch that the members of `generation` may not close yet, and so can still be told to cut at.
    pub fn first_unclosed(self, generation: Generation) -> Epoch {
        let (barred, open) =
            (self.lookahead.first_barred(generation, self.unrecorded), self.epochs.open());
        barred.map_or(open, |barred| barred.min(open))
    }

    /// The epochs that the sealed checkpoint covers, and that are kept for a slower replica.
    pub fn untrimmed_epochs(self) -> impl Iterator<Item = (Epoch, &'a EpochRecord)> {
        self.checkpoints.untrimmed.epochs().iter().map(|(&epoch, record)| (epoch, record))
    }

    /// The first epoch that is not trimmed.
    pub fn first_untrimmed(self) -> Epoch {
        self.untrimmed_epochs().next().map_or(self.first_unsaved(), |(epoch, _)| epoch)
    }

    /// The record of any epoch that is not trimmed, whether or not it is saved.
    pub fn epoch_to_compute(self, epoch: Epoch) -> Option<&'a EpochRecord> {
        self.epochs
            .records()
            .get(&epoch)
            .or_else(|| self.checkpoints.untrimmed.epochs().get(&epoch))
    }

    /// The checkpoint that was sealed at `cut`, unless it has been trimmed.
    pub fn at(self, cut: Cut) -> Option<&'a Checkpoint> {
        let latest = self.checkpoints.sealed().filter(|it| it.cut() == cut);
        latest.or_else(|| self.checkpoints.untrimmed.base(cut))
    }

    /// Whether `generation` saved the sealed checkpoint or started from it, with the same build.
    pub fn is_owner(self, generation: Generation) -> bool {
        let base = self.generations.record_of(generation).and_then(|record| record.base);
        self.checkpoints.sealed().is_some_and(|sealed| {
            (sealed.cut().generation == generation || base == Some(sealed.cut()))
                && sealed.build() == Some(self.builds.build_of(generation))
        })
    }

    fn may_save(self, generation: Generation) -> bool {
        self.generations.is_running(generation) && !self.builds.is_shadow(generation)
    }

    /// Whether the next save of `generation` can be an increment. Workers know only what has changed
    /// since their latest cut, so that must be the sealed one.
    pub fn can_extend(self, generation: Generation) -> bool {
        let is_cut = |it: &EpochRecord| it.cut_for == Some(generation);
        self.is_extensible()
            && self.is_owner(generation)
            && !self.epochs.records().values().any(is_cut)
    }

    /// Whether a generation that started now could save an increment.
    pub fn is_extensible(self) -> bool {
        self.checkpoints.sealed().is_some_and(|sealed| sealed.build() == Some(self.builds.current))
            && !self.epochs.records().values().any(|it| it.is_bulk_load)
            && self.catalog.unreadable().is_empty()
    }

    /// The last closed epoch, unless it is saved.
    pub fn last_closed_if_unsaved(self) -> Option<Epoch> {
        let open = self.epochs.open();
        (self.first_unsaved() < open).then(|| Epoch(open.0 - 1))
    }

    /// The cut of the pending checkpoint, if that epoch has closed.
    pub fn closed_cut(self) -> Option<Cut> {
        self.checkpoints.pending().map(Checkpoint::cut).filter(|cut| cut.epoch < self.epochs.open())
    }

    /// Whether [`Ledger::cut_late`](crate::Ledger::cut_late) would plan `cut` now. No generation gets
    /// a second try at one epoch, since the chunks of the two could not be told apart.
    pub fn can_cut_late(self, cut: Cut) -> bool {
        let earlier_try = self.epochs.records().get(&cut.epoch).and_then(|record| record.cut_for);
        self.last_closed_if_unsaved() == Some(cut.epoch)
            && self.may_save(cut.generation)
            && earlier_try.is_none_or(|it| !self.generations.is_running(it))
            && self.checkpoints.pending().is_none_or(|it| it.cut().epoch > cut.epoch)
            && self.epochs.unsaved_bulk_load().is_none()
            && self.builds.fence.is_none()
    }

    /// Whether a checkpoint could trim any input without waiting for a close.
    pub fn has_input_to_trim(self) -> bool {
        self.epochs.records().range(..self.epochs.open()).any(|(_, record)| record.bytes > 0)
    }

    /// The generation whose checkpoint waits for the open epoch to close, if closed epochs have input
    /// that an earlier cut would trim. That takes a replay, so all the data must be readable.
    pub fn saver_awaiting_close(self) -> Option<&'a GenerationRecord> {
        let cut = self.checkpoints.pending()?.cut();
        let could_cut_earlier = cut.epoch == self.epochs.open()
            && self.has_input_to_trim()
            && self.builds.fence.is_none()
            && self.catalog.unreadable().is_empty();
        self.generations.record_of(cut.generation).filter(|_| could_cut_earlier)
    }

    /// The pending checkpoint, if it has a chunk that is unreadable. It is not sealed while it has.
    pub fn unreadable_pending(self) -> Option<&'a Checkpoint> {
        self.checkpoints.pending().filter(|it| {
            !self.catalog.unreadable().is_empty() && it.blobs().any(|it| self.is_unreadable(it))
        })
    }

    /// The epoch of each batch and chunk that is known to be unreadable.
    pub fn unreadable_epochs(self) -> impl Iterator<Item = Epoch> {
        let chunks = self.all().flat_map(|it| it.blobs().map(|blob| (it.cut().epoch, blob)));
        let batches = self.epochs.records().values().flat_map(|record| &record.batches);
        (chunks.chain(batches.map(|it| (it.epoch, it.blob))))
            .take_while(move |_| !self.catalog.unreadable().is_empty())
            .filter(move |&(_, name)| self.is_unreadable(name))
            .map(|(epoch, _)| epoch)
    }

    /// How many unreadable blobs are kept only for a slower replica. The checkpoint has replaced them.
    pub fn unreadable_untrimmed(self) -> usize {
        if self.catalog.unreadable().is_empty() {
            return 0;
        }
        let mut lost = BTreeSet::from_iter(
            self.checkpoints.untrimmed.blobs().filter(|&it| self.is_unreadable(it)),
        );
        if !lost.is_empty() {
            let batches = self.epochs.records().values().flat_map(|record| &record.batches);
            let needed = self.all().flat_map(Checkpoint::blobs).chain(batches.map(|it| it.blob));
            needed.for_each(|blob| _ = lost.remove(&blob));
        }
        lost.len()
    }

    /// The pending checkpoint, if it is whole: a job change keeps it until it or its input can be read.
    pub(crate) fn kept(self) -> Option<&'a Checkpoint> {
        self.checkpoints.pending().filter(|it| it.is_whole())
    }

    /// Its cut, unless some of what it would trim is listed as unreadable too.
    pub(crate) fn kept_cut_with_no_input_listed(self) -> Option<Cut> {
        let kept = self.kept()?;
        let own = kept.blobs().filter(|&it| self.is_unreadable(it)).count();
        let listed = self.unreadable_epochs().filter(|&it| it <= kept.cut().epoch).count();
        (listed <= own).then(|| kept.cut())
    }

    /// The blobs that a checkpoint just before `fence` would trim.
    pub(crate) fn blobs_before(self, fence: Epoch) -> impl Iterator<Item = BlobId> {
        let chunks = self.checkpoints.sealed().into_iter().flat_map(|it| it.blobs());
        let batches = self.epochs.records().range(..fence).flat_map(|(_, record)| &record.batches);
        chunks.chain(batches.map(|batch| batch.blob)).map(move |name| self.catalog.in_use(name))
    }

    /// Whether `copy` is the one in use of a checkpoint's chunk.
    pub(crate) fn is_chunk(self, copy: BlobId) -> bool {
        self.all().flat_map(Checkpoint::blobs).any(|name| self.catalog.in_use(name) == copy)
    }

    fn all(self) -> impl Iterator<Item = &'a Checkpoint> {
        self.checkpoints.sealed().into_iter().chain(self.checkpoints.pending())
    }

    fn is_unreadable(self, name: BlobId) -> bool {
        self.catalog.unreadable().contains(&self.catalog.in_use(name))
    }
}
