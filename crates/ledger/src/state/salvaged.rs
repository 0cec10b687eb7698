//! The edits that turn one cluster's state into a new cluster's first.
//!
//! No command makes them. They happen once, offline, in a [`Salvage`](crate::Salvage) or a
//! [`Restore`](crate::Restore), so they are offered only on a state that has been taken away from its log.

use std::collections::BTreeMap;
use std::ops::Deref;

use tidewater_progress::Epoch;

use super::State;
pub use super::bookmarks::ANCESTOR_BOOKMARK;
use super::bookmarks::{Bookmark, Bookmarks};
use super::catalog::Catalog;
use super::changes::{Batch, Changes};
use super::checkpoints::Checkpoints;
use super::command::ClusterSettings;
use super::epochs::{EpochRecord, MissingBatch};
use super::members::Members;
use super::resending::Resending;
use super::resent_order::ResentOrder;
use super::runs::Runs;
use super::transition::announce;
use crate::code::Coding;
use crate::{BlobId, Build, ClusterId};

/// The bookmark that marks epochs as partial, until the input of a lost checkpoint has been loaded again.
pub const SALVAGE_BOOKMARK: &str = "loading-salvage";

/// A state to which no more of its log will be applied.
pub(crate) struct SalvagedState(State);

impl Deref for SalvagedState {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl SalvagedState {
    pub fn new(state: State) -> Self {
        Self(state)
    }

    /// Seals the kept checkpoint, now that it has been decoded.
    pub fn seal_kept_checkpoint(&mut self) {
        let changes = &mut Changes::default();
        self.0.change_checkpoints(changes, Checkpoints::seal);
        announce(&mut self.0, changes);
        self.follow_builds();
    }

    /// Drops the votes to close the open epoch.
    pub fn forget_votes(&mut self) {
        self.0.epochs.forget_votes();
        self.0.times.forget_votes();
    }

    /// Takes out the batches that the new `cluster` will lack, and frees their ids to be sent again.
    /// Their epochs, and all later ones, will have other digests than were announced. One that `is_awaited`
    /// must go back to its epoch, if that is reopened.
    pub fn drop_batches(
        &mut self,
        cluster: ClusterId,
        is_lost: impl Fn(&Batch) -> bool,
        is_awaited: impl Fn(&Batch) -> bool,
    ) -> Vec<MissingBatch> {
        let state = &mut self.0;
        let missing = state.epochs.salvage(cluster, is_lost, is_awaited);
        if let Some(first) = missing.iter().map(|batch| batch.epoch).min() {
            state.announcements.retract_from(first);
            let (builds, mut context) = state.builds_mut();
            builds.forget_retracted(&mut context);
            state.epochs.age_ids(Epoch(0), state.unannounced());
        }
        missing
    }

    /// Lets no epoch that is reopened wait for a batch that an earlier salvage or restore has gone without.
    pub fn give_up_missing(&mut self) {
        let end = self.resending().map_or(Epoch(0), |it| it.end);
        self.0.epochs.give_up_missing(end);
    }

    /// Records how far the old cluster had come, now that an epoch is reopened.
    pub fn begin_resending(&mut self, unknown_from: Epoch, end: Epoch) {
        let (open, oldest) = (self.open_epoch(), Epoch(0));
        let bookmark = Resending { unknown_from, end }.to_bookmark(&self.0.bookmarks);
        // A cluster with no room for another bookmark is still worth salvaging.
        self.0.bookmarks.set(bookmark, oldest, open).ok();
    }

    /// Has the nodes check the order of the batches that come again.
    pub fn check_resent_order(&mut self) {
        let version = ResentOrder::of(&self.0.bookmarks).map_or(0, |it| it.1);
        self.0.bookmarks.insert(ResentOrder::Open.after(version));
    }

    /// Gives the producers their `earlier` bookmarks. Returns how many that changes.
    pub fn put_bookmarks_back(&mut self, earlier: &Bookmarks) -> usize {
        self.0.earlier_bookmarks.forget(&self.0.bookmarks.changed_by_producers(earlier));
        self.0.bookmarks.put_producers_back(earlier)
    }

    /// Tells `load` that the `old` cluster's acknowledgements still hold for the epochs before `end`,
    /// and whether what is missing `is_ordered` among what is kept.
    pub fn note_ancestor(&mut self, old: &str, end: Epoch, is_ordered: bool) {
        self.0.bookmarks.note_ancestor(old, end, is_ordered);
    }

    /// Takes back the closes of `epoch` and all later ones, none of which may be announced. A fence
    /// comes back with them, since none is ever beyond the open epoch. `was_replaying` is as of when `epoch`
    /// was open before.
    pub fn reopen(&mut self, epoch: Epoch, was_replaying: bool) {
        let state = &mut self.0;
        state.times.reopen(epoch, was_replaying);
        state.builds.fence = state.builds.fence.map(|fence| fence.min(epoch));
        state.epochs.reopen(epoch);
        state.announcements.age_from(epoch);
    }

    /// Goes back to when the announced `epoch` closed, and to the checkpoint and build of an earlier
    /// `backup`. `closed` has every epoch that has closed since that checkpoint.
    ///
    /// Later batches are dropped, unless a bookmark that stays may vouch for them.
    pub fn rewind_to(
        &mut self,
        (epoch, was_replaying): (Epoch, bool),
        cluster: ClusterId,
        (mut backup, mut closed): (SalvagedState, BTreeMap<Epoch, EpochRecord>),
    ) {
        self.stop_work();
        self.forget_votes();
        backup.stop_work();
        backup.0.builds.take_history_from(&self.0.builds);
        let state = &mut self.0;
        (state.checkpoints, state.builds) = (backup.0.checkpoints, backup.0.builds);
        state.earlier_bookmarks.undo_from(epoch.next(), &mut state.bookmarks);
        state.announcements.retract_from(epoch.next());
        state.epochs.put_back(closed.split_off(&epoch.next()));
        state.epochs.age_ids(Epoch(0), epoch.next());
        let earlier = state.earlier_bookmarks.clone();
        let is_lost = |batch: &Batch| batch.epoch > epoch && !earlier.may_vouch_for(batch);
        self.drop_batches(cluster, is_lost, |_| true);
        self.reopen(epoch.next(), was_replaying);
        // Only now, or the ids of all these batches would be kept for good, however old they are.
        self.0.epochs.put_back(closed);
    }

    /// Lets `build` run the job, with no trial. It is held to the announced digests as it replays, and
    /// halts if it differs. If it is another build, it answers only from the latest epoch on.
    pub fn hand_to(&mut self, build: Build) {
        let latest = self.announcements().latest().map_or(Epoch(0), |it| it.epoch);
        let builds = &mut self.0.builds;
        (builds.fence, builds.failure) = (None, None);
        if std::mem::replace(&mut builds.current, build) != build {
            self.answer_only_from(latest);
        }
    }

    /// Has the build work out no answer about the epochs before this one.
    pub fn answer_only_from(&mut self, epoch: Epoch) {
        self.0.builds.job_since = self.0.builds.job_since.max(epoch);
    }

    /// A state with nothing but this one's batches, all in the open epoch 0. Without the checkpoint
    /// their epochs would mean nothing, and the ids of the batches behind it must not count as applied.
    pub fn into_one_epoch(self) -> Self {
        let State { applied, clock, settings, epochs, mut access, .. } = self.0;
        access.tokens.owners = None;
        let settings = ClusterSettings { secret: settings.secret, ..Default::default() };
        let epochs = epochs.into_one_epoch();
        let mut bookmarks = Bookmarks::default();
        let mark = Bookmark {
            name: SALVAGE_BOOKMARK.into(),
            version: 1,
            value: "the input from before the salvage".into(),
        };
        bookmarks.set(mark, Epoch(0), Epoch(0)).expect("it is the first bookmark");
        Self(State { applied, clock, settings, epochs, access, bookmarks, ..State::new(1) })
    }

    /// Forgets the old nodes and all that they were in the middle of. Every blob that is still
    /// referred to must be among `codings`, which say how the new nodes hold it.
    pub fn move_to_new_nodes(&mut self, nodes: u32, codings: &BTreeMap<BlobId, Coding>) {
        self.stop_work();
        // The edits may leave a handover nothing to wait for, and no request expects to find one so.
        self.follow_builds();
        (self.0.members, self.0.runs) = (Members::initial(nodes), Runs::default());
        (self.0.backups, self.0.doubt, self.0.holds) = Default::default();
        self.0.sections.departed_clocks = None;
        self.0.sections.kept_backups.clear();
        (self.0.sections.arrangement, self.0.sections.reliance) = Default::default();
        self.0.access.forget_named_tokens();
        self.0.catalog = Catalog::of(self.references_to_recover().map(|it| (it, codings[&it])));
    }

    /// Ends every generation, and lets go of all that was kept for them.
    fn stop_work(&mut self) {
        self.0.generations.stop_all();
        self.0.sections.lookahead = Default::default();
        (self.0.builds.rollout, self.0.newcomer) = (None, None);
        self.0.change_checkpoints(&mut Changes::default(), Checkpoints::drop_pending);
        self.0.change_checkpoints(&mut Changes::default(), Checkpoints::trim_unneeded);
    }

    fn follow_builds(&mut self) {
        let (builds, mut context) = self.0.builds_mut();
        builds.follow(false, &mut context);
    }
}
