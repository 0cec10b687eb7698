//! Applies one log entry to the state. No command changes the state in any other way.
//!
//! This file hands each command to the parts that it concerns, and keeps the rules that span them: only a
//! running generation has an epoch recorded, and no epoch is trimmed until it is announced.

use std::mem::{discriminant, take};

use bytes::Bytes;
use tidewater_progress::{Epoch, Generation};

use super::backups::{KeptBackup, Pins};
use super::batch_ids::ages::{IDS_LAST_SINCE_FORMAT, TIMED_ONE_IN};
use super::checkpoints::{self, Checkpoints};
use super::command::{Action, BatchHeader, ClusterSettings, Command, Descriptor, SavedChunk};
use super::format_gate::has_first_build;
use super::leaps::{LEAPS_SINCE_FORMAT, TimeStep};
use super::owners::narrow_loads::NARROW_LOADS_SINCE_FORMAT;
use super::reliance::RELIANCE_SINCE_FORMAT;
use super::resizing::may_advance;
use super::times::MOST_KEPT;
use super::{
    BackupStep, Bookmark, Changes, Checkpoint, Outcome, Part, Resize, Start, State, StateEvent,
};
use crate::membership::Stage;
use crate::node_set::NodeSet;
use crate::placement::is_readable_by;
use crate::position::Position;
use crate::request::TokenObjection;
use crate::time::{ClockDoubt, CloseAt, TimeObjection, Timestamp};
use crate::timing::MOST_AHEAD_OF_CLOCKS;
use crate::{
    BlobId, BuildStep, Computed, Cut, Failure, Incarnation, Member, NewGeneration, NodeId,
    ORDERS_SINCE_FORMAT, Rearrange, Reply,
};

/// Applies the next log entry, whose `data` holds these `commands`.
pub(crate) fn apply(
    state: &mut State,
    at: Position,
    data: &[u8],
    commands: Vec<Command>,
) -> Changes {
    assert_eq!(at.index, state.applied + 1, "entries are applied in order");
    state.applied = at.index;
    state.terms.note_applied(at, data);
    // Only now, since a restore may go back to any epoch that the entry before has announced.
    state.earlier_bookmarks.forget_before(state.unannounced());
    let mut changes = Changes::default();
    let mut transition = Transition { state, at, changes: &mut changes };
    for command in commands {
        transition.apply_command(command);
        transition.change_checkpoints(Checkpoints::plan_for_bulk_load);
        transition.change_checkpoints(Checkpoints::make_full_if_needed);
    }
    if transition.state.backups.is_any_running() {
        transition.follow_backups(data);
    }
    transition.keep_backups();
    changes
}

/// The entry `at` one place, while it is being applied.
struct Transition<'a> {
    state: &'a mut State,
    at: Position,
    changes: &'a mut Changes,
}

impl Transition<'_> {
    fn follow_backups(&mut self, data: &[u8]) {
        let begun = self.state.backups.running().contains_key(&self.at.index).then(|| {
            let announced = self.state.announcements.latest().map(|it| (it.epoch, it.digest));
            (announced, self.state.builds.current, self.state.blobs_to_recover())
        });
        let now =
            (self.state.clock, self.state.membership().voter_count(), self.state.unannounced());
        let pins = &mut Pins { catalog: &mut self.state.catalog, changes: self.changes };
        begun
            .into_iter()
            .for_each(|contents| self.state.backups.fill(self.at.index, contents, pins));
        self.state.backups.follow((self.at, data), now, &self.state.sections.kept_backups, pins);
    }

    /// Lets go of the states of those that have ended, and encodes that of one which this entry has begun.
    fn keep_backups(&mut self) {
        let State { sections, backups, .. } = &mut *self.state;
        sections.kept_backups.retain(|id, _| backups.running().contains_key(id));
        if sections.kept_backups.contains_key(&self.at.index) {
            let mut states =
                Vec::from_iter(sections.kept_backups.values_mut().map(|it| take(&mut it.state)));
            let newest = states.last_mut().expect("it has the greatest id");
            *newest = borsh::to_vec(self.state).expect("a state can be encoded").into();
            let kept = self.state.sections.kept_backups.values_mut();
            kept.zip(states).for_each(|(it, state)| it.state = state);
        }
    }

    fn apply_command(&mut self, command: Command) {
        match command {
            Command::Tick => {
                self.state.clock += 1;
                self.state.lifetimes.forget_expired(self.state.clock);
                self.state.holds.forget_lapsed(self.state.clock);
            }
            Command::Synced { through, nodes } => self.state.runs.note_synced(through, &nodes),
            #[cfg(feature = "planted-bugs")]
            Command::Rehearsal => {
                *self.state.sections.rehearsals.as_mut().expect("the format has risen") += 1
            }
            Command::UseFormat(format) => self.use_format(format),
            Command::Clock { now, keep_seconds } | Command::UnsharedClock { now, keep_seconds } => {
                self.state.is_time_unshared = matches!(command, Command::UnsharedClock { .. });
                self.set_clock(now, keep_seconds);
                if self.state.doubt.take().is_some() {
                    self.close_if_voted();
                }
            }
            Command::OwnClock { now, keep_seconds, clocks } => {
                self.state.is_time_unshared = false;
                self.set_clock(now, keep_seconds);
                self.state.sections.departed_clocks = Some(clocks);
                if self.state.doubt.take().is_some() {
                    self.close_if_voted();
                }
            }
            Command::DoubtedClock { now, keep_seconds, doubt, is_unshared } => {
                self.state.is_time_unshared = is_unshared;
                self.set_clock(now, keep_seconds);
                let alike =
                    self.state.doubt.filter(|it| discriminant(&it.0) == discriminant(&doubt));
                let since = alike.map_or(self.state.clock, |(_, since)| since);
                self.state.doubt = Some((doubt, since));
            }
            Command::CloseOpenEpoch if self.state.doubt.is_some() => {}
            Command::CloseOpenEpoch => self.close_open_epoch(),
            Command::AdvanceMembership { version } => self.advance_membership(version),
            Command::Start { node, nonce, replaces, settings } => {
                if self.state.incarnation(node) == replaces
                    && self.state.membership().contains(node)
                {
                    self.start(node, nonce, settings);
                }
            }
            Command::Request { origin, serial, floor, action } => {
                let serial = crate::marks::unmarked(serial);
                if self.state.runs.admit(origin, serial, floor) {
                    let outcome = self.act(action);
                    self.change_checkpoints(Checkpoints::seal_if_whole);
                    announce(self.state, self.changes);
                    self.change_checkpoints(Checkpoints::drop_if_orphaned);
                    let has_saver = self.has_saver();
                    let (builds, mut context) = self.state.builds_mut();
                    builds.follow(has_saver, &mut context);
                    let aim =
                        builds.rollout.as_ref().map(|it| it.to).filter(|_| self.state.format >= 17);
                    if aim.is_none()
                        && self.state.has_failed_to_go_back()
                        && self.state.format >= ORDERS_SINCE_FORMAT
                    {
                        self.state.builds.rejection = None;
                    }
                    self.state.newcomer = aim.map(|to| self.state.newcomer.unwrap_or(to));
                    self.change_checkpoints(Checkpoints::drop_if_orphaned);
                    self.change_checkpoints(Checkpoints::trim_unneeded);
                    self.changes.outcomes.push((origin, serial, outcome));
                }
            }
        }
    }

    fn set_clock(&mut self, now: Timestamp, keep_seconds: u32) {
        let state = &mut *self.state;
        if let Some(before) = state.time().filter(|_| state.format >= LEAPS_SINCE_FORMAT) {
            state.sections.leaps.follow(before, now, state.clock);
        }
        state.times.set_clock(now, keep_seconds);
        state.sections.departed_clocks = None;
    }

    fn use_format(&mut self, format: u32) {
        if self.state.format < 17 && format >= 17 {
            self.state.access.tokens.keep_owners();
            self.state.epochs.ids_mut().keep_cohorts();
        }
        if format >= ORDERS_SINCE_FORMAT && format > self.state.format {
            // The upgrade has finished, so it was a way back that failed.
            self.state.builds.rejection = None;
        }
        if format > self.state.format.max(16) {
            self.state.formats_since.push((format, self.state.open_epoch()));
        }
        #[cfg(feature = "planted-bugs")]
        if format > self.state.format.max(crate::FORMAT) {
            self.state.sections.rehearsals = Some(0);
        }
        self.state.format = self.state.format.max(format);
    }

    fn start(&mut self, node: NodeId, nonce: u64, settings: ClusterSettings) {
        // A salvaged cluster has its predecessor's, by which the checkpoint's keys were placed.
        // One without that checkpoint has only the secret, by which its batches were hashed.
        let ClusterSettings { secret, .. } = self.state.settings;
        if !has_first_build(self.state) {
            self.state.settings =
                if secret == 0 { settings } else { ClusterSettings { secret, ..settings } };
            self.state.builds.current = settings.first_build;
        }
        let incarnation = Incarnation(self.state.applied);
        // It may be back with another disk. The new set has no say yet, so nothing else would notice
        // if a majority of that had lost the copies that were made for it.
        let membership = self.state.membership();
        let is_copied_to =
            membership.stage() == Stage::Preparing && membership.target().contains(node);
        if is_copied_to && self.state.incarnation(node).is_some() {
            self.state.catalog.doubt_replacements(self.changes);
        }
        self.state.read_back.forget(node);
        self.state.builds.rollout.iter_mut().for_each(|it| _ = it.arrived.remove(&node));
        self.state.runs.start(node, Start { incarnation, nonce });
        self.changes.events.push(StateEvent::Started(Member { node, incarnation }));
    }

    fn act(&mut self, action: Action) -> Outcome {
        let result = match action {
            Action::Nothing => Ok(()),
            Action::Batches { descriptor, batches } => {
                let results = self.add_batches(&descriptor, batches);
                self.state.catalog.release_if_unused(descriptor.blob, self.changes);
                return Outcome::Each(results);
            }
            Action::Close { epoch, part } => self.close(epoch, part, None),
            Action::CloseAt { epoch, part, at } => {
                if at == CloseAt::Now && part.is_none() {
                    self.confirm_clocks(epoch);
                }
                self.close(epoch, part, Some(at))
            }
            Action::CloseUnvoted { epoch, .. }
                if epoch == self.state.open_epoch() && self.state.has_waiting_vote() =>
            {
                Err(Failure::VoteWaits)
            }
            Action::CloseUnvoted { epoch, at } => self.close(epoch, None, at),
            Action::MoveTimeLimit(step) => {
                step.apply_to(&mut self.state.sections.time_limit);
                Ok(())
            }
            Action::Time(TimeStep::SetBackLosingNothing)
                if self.state.forgotten_until().is_some() =>
            {
                Ok(())
            }
            Action::Time(TimeStep::SetBack | TimeStep::SetBackLosingNothing) => {
                self.set_time_back()
            }
            Action::Time(TimeStep::ForgetLeap) => {
                self.state.sections.leaps.forget_present();
                Ok(())
            }
            Action::AccessBy(by, _) if self.state.access.tokens().revocation(&by).is_some() => {
                Err(Failure::Token(TokenObjection::AskerRevoked))
            }
            Action::Access(step) | Action::AccessBy(_, step) => {
                self.state.access.take_step(step, self.state.format).map_err(Failure::Token)
            }
            Action::SetBookmark(bookmark) => {
                self.set_bookmark(bookmark, self.state.deletions.count(), false)
            }
            Action::SetBookmarkSince { bookmark, deletions } => {
                self.set_bookmark(bookmark, deletions, false)
            }
            Action::SetBookmarkNarrowly { bookmark, deletions } => {
                self.set_bookmark(bookmark, deletions, true)
            }
            // Half way through a handover, it is not settled which build the checkpoint is for.
            Action::Backup(
                BackupStep::Begin { .. } | BackupStep::BeginKept { .. } | BackupStep::Offer { .. },
            ) if self.state.builds.handover.is_some() => Err(Failure::Superseded),
            Action::Backup(BackupStep::Adopt(id, _))
                if !self.state.kept_backups().contains_key(&id) =>
            {
                Err(Failure::Superseded)
            }
            Action::Backup(step) => {
                if let BackupStep::Adopt(id, _) = step {
                    self.state.sections.kept_backups.remove(&id);
                }
                let begins = matches!(step, BackupStep::Begin { .. } | BackupStep::Offer { .. });
                let kept = match &step {
                    BackupStep::BeginKept { job, .. } | BackupStep::Offer { job, .. } => {
                        Some(KeptBackup { job: job.clone(), state: Bytes::new() })
                    }
                    _ => None,
                };
                let pins = &mut Pins { catalog: &mut self.state.catalog, changes: self.changes };
                match self.state.backups.take_step(
                    step,
                    (self.at.index, self.state.clock, self.state.format),
                    pins,
                ) {
                    Ok(()) => {
                        self.state.sections.kept_backups.extend(kept.map(|it| (self.at.index, it)));
                        if begins {
                            return Outcome::STATE;
                        }
                        Ok(())
                    }
                    result => result,
                }
            }
            Action::StartGeneration(new) => self.start_generation(new).map(drop),
            Action::StartShadow(_) if self.state.builds.candidate().is_none() => {
                Err(Failure::Superseded)
            }
            Action::StartShadow(new) => self.start_shadow(new),
            Action::Record(generation, list) => self.record(generation, list),
            Action::PlanCheckpoint(generation) => {
                self.change_checkpoints(|it, cx| it.plan_soonest(generation, cx))
            }
            Action::StartSaver(new) => self.start_saver(new),
            Action::StartWithCuts(new, cuts) => self.start_generation(new).map(|generation| {
                self.change_checkpoints(|it, cx| it.plan_for_replay(generation, &cuts, cx))
            }),
            Action::CutEarlier(new) => self.cut_earlier(new),
            Action::CutLate(cut) => self.change_checkpoints(|it, cx| it.cut_late(cut, cx)),
            Action::PlanIncrement { generation, segments } => {
                self.change_checkpoints(|it, cx| it.plan_increment(generation, segments, cx))
            }
            Action::LimitLookahead(generation) => {
                let open = self.state.open_epoch();
                self.state.sections.lookahead.limit(generation, open);
                Ok(())
            }
            Action::Chunk { descriptor, header } => {
                let chunk = header.whole_blob(descriptor.coding.len);
                self.add_chunks(&descriptor, header.cut, (&[chunk], None))
            }
            Action::Chunks { descriptor, cut, chunks } => {
                self.add_chunks(&descriptor, cut, (&chunks, Some(0)))
            }
            Action::Summarize { cut, .. } | Action::Conclude { cut, .. }
                if cut.epoch >= self.state.announcements.unrecorded() =>
            {
                Err(Failure::Superseded)
            }
            Action::Summarize { cut, workers, summary } => self.state.checkpoints.summarize(
                cut,
                (workers, summary, None),
                self.state.open_epoch(),
            ),
            Action::Conclude { cut, workers, summary } => {
                let summary = (workers, summary, Some(self.state.builds.current));
                self.state.checkpoints.summarize(cut, summary, self.state.open_epoch())
            }
            Action::Hold(epoch) => {
                self.state.holds.renew(epoch, self.state.clock);
                Ok(())
            }
            Action::Trim(end) => {
                self.change_checkpoints(|it, cx| it.trim_before(end, cx));
                Ok(())
            }
            // Either could drop what may be the last copy, and a failure is reported again.
            Action::Abandon(_)
            | Action::Build(
                BuildStep::Failed(..) | BuildStep::Contradicted(..) | BuildStep::NewHistory(..),
            ) if self.state.checkpoints().kept().is_some() => Err(Failure::Unreadable),
            Action::Abandon(cut) => {
                self.change_checkpoints(|it, cx| it.abandon(cut, cx));
                Ok(())
            }
            Action::GiveUpKept(cut) => {
                self.change_checkpoints(|it, cx| it.give_up_kept(cut, cx));
                Ok(())
            }
            Action::Resize(resize) => self.resize(resize),
            Action::Rearrange(change) => (self.state.vet_rearrangement(&change))
                .map(|()| self.state.sections.arrangement.change(change))
                .map_err(Failure::from),
            Action::RearrangeSince(change, count) => self.rearrange_since(change, count),
            Action::AllowNewHistory { build, resumes } => {
                if resumes >= self.state.builds.resumes {
                    self.state.sections.may_begin_history = build;
                }
                Ok(())
            }
            Action::Build(BuildStep::NewHistory(..))
                if self.state.format >= ORDERS_SINCE_FORMAT && self.state.must_keep_history() =>
            {
                Err(Failure::Superseded)
            }
            Action::Build(step) if self.state.builds.is_called_off(&step) => {
                Err(Failure::CalledOff)
            }
            Action::Build(step)
                if self.state.unreadable_blobs() > 0
                    && self.state.builds.may_end_last_copy(&step) =>
            {
                Err(Failure::Unreadable)
            }
            Action::Build(step) => {
                let (builds, mut context) = self.state.builds_mut();
                builds.take_step(step, &mut context).map_err(Failure::Build)
            }
            Action::Replace { name, descriptor } => {
                let result = self.add_replacement(name, &descriptor);
                self.state.catalog.release_if_unused(descriptor.blob, self.changes);
                result
            }
            Action::ListUnreadable { add, remove } => {
                self.state.catalog.list_unreadable(add, &remove, self.changes);
                Ok(())
            }
            Action::Extend(blobs) => {
                blobs
                    .into_iter()
                    .for_each(|blob| self.state.lifetimes.extend(blob, self.state.clock));
                Ok(())
            }
            Action::Shorten { blobs, ticks } => {
                let expiry = self.state.clock.saturating_add(ticks);
                blobs.into_iter().for_each(|blob| self.state.lifetimes.shorten(blob, expiry));
                Ok(())
            }
            Action::ReadBack { node, round } => {
                self.state.read_back.note_done(node, round);
                Ok(())
            }
            Action::Revoke { node, through } => {
                self.state.runs.revoke(node, through);
                Ok(())
            }
        };
        Outcome::All(result.map(|()| Reply::Done))
    }

    fn set_bookmark(
        &mut self,
        bookmark: Bookmark,
        deletions: u64,
        is_narrow: bool,
    ) -> Result<(), Failure> {
        let (state, name, deletes) =
            (&mut *self.state, bookmark.name.clone(), bookmark.value.is_empty());
        let oldest = state.announcements.oldest().map_or(Epoch(0), |it| it.epoch);
        let before = state.bookmarks.list(&name, "").next().filter(|it| it.name == name);
        if (before.is_some() || !deletes) && state.deletions.may_include(&name, deletions) {
            return Err(Failure::BookmarkDeleted);
        }
        state.bookmarks.set(bookmark, oldest, state.open_epoch())?;
        if deletes && before.is_some() && state.format >= 17 {
            state.deletions.note(&name);
        }
        let is_trusted = !is_narrow && !deletes && state.format >= NARROW_LOADS_SINCE_FORMAT;
        state.sections.narrow_loads.note(name.clone(), is_trusted);
        state.earlier_bookmarks.note(name, before, &state.epochs);
        Ok(())
    }

    fn add_batches(
        &mut self,
        descriptor: &Descriptor,
        headers: Vec<BatchHeader>,
    ) -> Vec<Result<Reply, Failure>> {
        let (stored, mut offset) = (self.check_descriptor(descriptor), 0);
        let mut add = |header: BatchHeader| {
            let place = (descriptor.blob, offset);
            offset += header.len;
            if let Some(joined) = self.state.epochs.ids().find(header.id, header.content_hash)? {
                return Ok(joined);
            }
            let epoch = self.state.epochs.add(
                header,
                place,
                stored.clone(),
                &self.state.settings,
                self.state.clock,
                self.changes,
            )?;
            self.refer_to(descriptor);
            Ok(epoch)
        };
        let results = headers.into_iter().map(|it| add(it).map(Reply::Acknowledged)).collect();
        self.close_if_voted();
        results
    }

    fn close_if_voted(&mut self) {
        let State { epochs, times, doubt, .. } = &self.state;
        if epochs.is_voted_closed() && (doubt.is_none() || times.given_for(epochs.open()).is_some())
        {
            self.close_open_epoch();
        }
    }

    /// Whether any majority of `set` can read a blob.
    ///
    /// Fragments land before their descriptor, and can be gone by the time it commits: swept as
    /// orphans, or lost with the disk of a holder that has restarted or found damage since.
    fn is_stored_for(&self, set: &NodeSet, descriptor: &Descriptor) -> bool {
        self.state.clock <= self.state.expiry(descriptor.blob)
            && is_readable_by(
                set,
                &self.state.runs.unbroken_holders(descriptor),
                descriptor.coding.needed,
            )
    }

    fn check_descriptor(&self, descriptor: &Descriptor) -> Result<(), Failure> {
        match self.state.membership().electorates().all(|set| self.is_stored_for(set, descriptor)) {
            true => Ok(()),
            false => Err(Failure::NotStored { disks_full: false }),
        }
    }

    fn refer_to(&mut self, descriptor: &Descriptor) {
        let is_stale = !self.is_stored_for(self.state.membership().target(), descriptor);
        self.state.catalog.refer_to(descriptor, is_stale, self.changes);
    }

    /// Takes `at=now` for an operator's word that a step of the clocks is right. In a replay it means only
    /// that the replay is over, unless that has been given times which the step alone has brought.
    fn confirm_clocks(&mut self, epoch: Epoch) {
        let state = &mut *self.state;
        let is_confirmed = match state.doubt {
            Some((ClockDoubt::Leapt(from), _)) => {
                !state.is_replaying() || state.last_closed_at() > Some(from + MOST_AHEAD_OF_CLOCKS)
            }
            Some((ClockDoubt::SetBack(_), _)) => !state.is_replaying(),
            Some((ClockDoubt::Behind(_), _)) => false,
            None => !state.is_replaying(),
        };
        if is_confirmed
            && epoch == state.open_epoch()
            && state.check_close_at(Some(CloseAt::Now)).is_ok()
        {
            state.doubt = None;
            let ahead = state.sections.departed_clocks.filter(|&it| Some(it) > state.time());
            if let Some(clocks) = ahead {
                let keep_seconds = state.times.keep_seconds();
                self.set_clock(clocks, keep_seconds);
            }
        }
    }

    fn close(
        &mut self,
        epoch: Epoch,
        part: Option<Part>,
        at: Option<CloseAt>,
    ) -> Result<(), Failure> {
        self.state.times.check(epoch, at, self.state.open_epoch(), self.state.time_limit())?;
        match (self.state.doubt.filter(|_| epoch == self.state.open_epoch()), at) {
            (None, _) | (_, Some(CloseAt::Time(_))) => {}
            (Some((doubt, _)), _) => return Err(TimeObjection::Doubted(doubt).into()),
        }
        let closes = self.state.epochs.ask_to_close(epoch, part)?;
        if epoch == self.state.open_epoch() {
            self.state.times.ask(epoch, at);
        }
        if closes {
            self.close_open_epoch();
        }
        Ok(())
    }

    /// Like `at=now`, this is an operator's word that the clocks were right to go back.
    fn set_time_back(&mut self) -> Result<(), Failure> {
        let (epoch, state) = (self.state.open_epoch(), &mut *self.state);
        if !state.has_closed_ahead_of_clocks() {
            return Ok(());
        }
        match state.doubt {
            Some((ClockDoubt::SetBack(_), _)) | None => {}
            Some((doubt, _)) => return Err(TimeObjection::Doubted(doubt).into()),
        }
        if state.has_waiting_vote() {
            return Err(Failure::VoteWaits);
        }
        state.doubt = None;
        state.times.forget_votes();
        self.close_open_epoch();
        self.state.times.set_back(epoch);
        self.state.sections.leaps.set_back(epoch, self.state.clock);
        self.note_skipped_time(epoch, false);
        Ok(())
    }

    fn note_skipped_time(&mut self, closed: Epoch, is_held_back: bool) {
        if let Some(at) = self.state.times.of(closed) {
            self.state.sections.leaps.close(closed, (at, is_held_back), self.state.clock);
        }
    }

    fn close_open_epoch(&mut self) {
        let saved_bytes = self.state.checkpoint().map_or(0, Checkpoint::bytes);
        let (epoch, was_replaying) = (self.state.open_epoch(), self.state.is_replaying());
        let is_held_back = self.state.times.close(epoch, self.state.sections.time_limit);
        self.note_skipped_time(epoch, is_held_back);
        if self.state.format >= NARROW_LOADS_SINCE_FORMAT {
            self.state.sections.narrow_loads.close(epoch, &self.state.bookmarks);
        }
        if self.state.is_replaying() != was_replaying && self.state.format >= 17 {
            self.state.times.switches.insert(epoch);
        }
        self.state.epochs.close(
            &self.state.settings,
            self.state.membership().voter_count(),
            saved_bytes,
            self.changes,
        );
    }

    fn start_generation(&mut self, new: NewGeneration) -> Result<Generation, Failure> {
        self.start_from(self.state.checkpoint().map(Checkpoint::cut), new)
    }

    fn start_shadow(&mut self, new: NewGeneration) -> Result<(), Failure> {
        let shadow = match self.state.kept_for_trial() {
            Some((_, base)) => self.start_from(base, new)?,
            None => self.start_generation(new)?,
        };
        self.state.builds.rollout.iter_mut().for_each(|it| _ = it.shadows.insert(shadow));
        Ok(())
    }

    fn start_from(&mut self, base: Option<Cut>, new: NewGeneration) -> Result<Generation, Failure> {
        let is_live_voter = |member: &Member| {
            self.state.incarnation(member.node) == Some(member.incarnation)
                && self.state.membership().is_voter(member.node)
        };
        if !new.members.iter().all(is_live_voter) {
            return Err(Failure::Superseded);
        }
        let record = self.state.generations.start(new, base)?;
        let generation = record.generation;
        self.change_checkpoints(Checkpoints::drop_if_orphaned);
        self.changes.events.push(StateEvent::Generation(record));
        self.change_checkpoints(|it, cx| it.plan_for_job_change(generation, cx));
        Ok(generation)
    }

    /// A fence or a handover stops every generation, so any but a shadow may have what it computes recorded.
    fn record(&mut self, generation: Generation, list: Vec<Computed>) -> Result<(), Failure> {
        if !self.state.generations.is_running(generation)
            || !self.state.builds.may_record(generation, self.state.clock)
        {
            return Err(Failure::Superseded);
        }
        for computed in list {
            if computed.epoch < self.state.open_epoch()
                && !self.state.builds.is_fenced(computed.epoch)
                && let Some(contents) = self.state.epochs.records().get(&computed.epoch)
            {
                self.state.announcements.record(computed, contents);
            }
        }
        Ok(())
    }

    /// Whether a generation is saving, or has given up a job change's checkpoint. That one goes on
    /// serving until the leader replaces it, since another would be no likelier to find room.
    fn has_saver(&self) -> bool {
        let last = self.state.builds.sealing_before().and_then(|fence| fence.0.checked_sub(1));
        let saver = last.and_then(|epoch| self.state.epoch(Epoch(epoch))?.cut_for);
        self.state.pending_checkpoint().is_some()
            || saver.is_some_and(|it| self.state.generations.is_running(it))
    }

    /// Workers that have begun the open epoch cannot go back, so new ones replay up to it.
    fn cut_earlier(&mut self, new: NewGeneration) -> Result<(), Failure> {
        let saver = self
            .state
            .checkpoints()
            .saver_awaiting_close()
            .filter(|it| Some(it.generation) == new.replaces);
        saver.ok_or(Failure::Superseded)?;
        self.start_saver(new)
    }

    fn start_saver(&mut self, new: NewGeneration) -> Result<(), Failure> {
        let images = self.state.pending_checkpoint().map(Checkpoint::images);
        let generation = self.start_generation(new)?;
        self.change_checkpoints(|it, cx| it.plan_for_saver(generation, images, cx));
        Ok(())
    }

    fn add_chunks(
        &mut self,
        descriptor: &Descriptor,
        cut: Cut,
        (chunks, offset): (&[SavedChunk], Option<u64>),
    ) -> Result<(), Failure> {
        let added = self.check_descriptor(descriptor).and_then(|()| {
            self.state.checkpoints.add_chunks(
                cut,
                chunks,
                (descriptor.blob, offset),
                self.state.open_epoch(),
            )
        });
        if added.as_ref().is_ok_and(|&it| it > 0) && self.state.format >= RELIANCE_SINCE_FORMAT {
            let State { sections, members, catalog, .. } = &mut *self.state;
            sections.reliance.add(descriptor, members.membership(), catalog);
            self.changes.chunks.push(descriptor.blob);
        }
        let result = added.map(|added| (0..added).for_each(|_| self.refer_to(descriptor)));
        self.state.catalog.release_if_unused(descriptor.blob, self.changes);
        result
    }

    fn change_checkpoints<T>(
        &mut self,
        change: impl FnOnce(&mut Checkpoints, &mut checkpoints::Context) -> T,
    ) -> T {
        self.state.change_checkpoints(self.changes, change)
    }

    fn rearrange_since(&mut self, change: Rearrange, count: u64) -> Result<(), Failure> {
        self.state.vet_rearrangement(&change)?;
        let sections = &mut self.state.sections;
        let mut changed = sections.arrangement.clone();
        changed.change(change);
        if count >= sections.rearrangements {
            sections.arrangement = changed;
            sections.rearrangements += 1;
        } else if changed != sections.arrangement {
            return Err(Failure::CalledOff);
        }
        Ok(())
    }

    fn resize(&mut self, resize: Resize) -> Result<(), Failure> {
        // Another aim drops the copies that were made for this one.
        if self.state.members.is_altered_by(&resize) && self.state.catalog.depends_on_replacements()
        {
            return Err(Failure::Unreadable);
        }
        if self.state.members.resize(resize, self.at)? {
            self.state
                .catalog
                .start_over(self.state.membership().stage() == Stage::Preparing, self.changes);
            self.note_new_membership();
        }
        Ok(())
    }

    fn add_replacement(&mut self, name: BlobId, copy: &Descriptor) -> Result<(), Failure> {
        if !self.is_stored_for(self.state.membership().target(), copy) {
            return Err(Failure::NotStored { disks_full: false });
        }
        if self.state.catalog.stale().contains(&name) {
            self.state.read_back.start_over(self.state.applied);
        }
        self.state.catalog.add_replacement(name, copy, self.changes);
        Ok(())
    }

    /// Ends the stage that the membership was in at `version`.
    ///
    /// A leader proposes this only after applying that version. So a node that has the command in
    /// its log knows that the stage before has committed, and is never more than one stage behind.
    /// Any two neighbouring stages' quorums overlap, which is all that Raft needs.
    fn advance_membership(&mut self, version: u64) {
        if version == self.state.membership().version && may_advance(self.state) {
            self.state.members.advance(self.at);
            if self.state.membership().stage() == Stage::Leaving {
                self.state.catalog.switch_to_replacements(self.changes);
            }
            self.note_new_membership();
        }
    }

    fn note_new_membership(&mut self) {
        self.state.read_back.start_over(self.state.applied);
        self.state.runs.keep_only(self.state.members.membership());
        self.state
            .sections
            .arrangement
            .keep_only(|it| self.state.members.membership().contains(it));
        self.changes.events.push(StateEvent::Membership(self.state.membership().stage()));
    }
}

/// Announces whatever is recorded and waits for no bulk load, and forgets what that makes too old.
pub(super) fn announce(state: &mut State, changes: &mut Changes) {
    let open = state.open_epoch();
    state.announcements.release(state.unsaved_bulk_load().unwrap_or(open), open, changes);
    let retained = state.settings.retained_epochs;
    state.announcements.latest().into_iter().for_each(|it| state.times.age(it.epoch));
    let first = state.restores_from.unwrap_or(state.first_epoch());
    let limit = Epoch(open.0.saturating_sub(MOST_KEPT));
    let held = state.holds.span().map(|(oldest, _)| oldest.max(limit));
    state.announcements.trim(first, retained, state.kept_from().into_iter().chain(held).min());
    if let Some(oldest) = state.announcements.oldest().map(|it| it.epoch) {
        state.times.forget_before(oldest);
        state.sections.leaps.forget_before(oldest);
        state.sections.narrow_loads.forget_before(oldest);
    }
    state.sections.leaps.follow_announcements(state.unannounced(), state.clock);
    // The latest epoch is one of those whose ids are retained.
    let horizon = state.announcements.horizon(retained.saturating_sub(1));
    let timed = match state.keep().filter(|_| state.format >= IDS_LAST_SINCE_FORMAT) {
        Some(keep) => {
            let (ticks, now) = (retained.min(keep.as_secs()), (state.clock, state.unannounced()));
            horizon.min(state.sections.id_ages.announced_before(ticks, now))
        }
        None => horizon,
    };
    let most_timed = state.settings.max_remembered_batches / TIMED_ONE_IN;
    state.epochs.age_ids(timed, state.unannounced());
    state.epochs.thin_ids(most_timed, horizon);
}
