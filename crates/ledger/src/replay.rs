//! Applies an archive's entries to a backup's state, until it has the epoch that is to be restored.
//!
//! The invariant is that an epoch is given as the last that closed by some time only if the log shows
//! that no other did. Where the entries run out before that, there is no answer.

use std::collections::BTreeMap;

use tidewater_progress::Epoch;

use crate::state::salvaged::SalvagedState;
use crate::state::{Command, apply};
use crate::{Builds, ClusterId, EpochRecord, LoggedEntry, State, StateEvent, Timestamp};

/// Why a backup and its archive do not give what was asked for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// A state or an entry cannot be decoded, or the entries do not follow one another.
    #[error("its contents cannot be read: {0}")]
    Unreadable(String),
    /// No epoch is announced, or none is known to have closed by the time that was asked for.
    #[error("no announced epoch is known to have closed by then")]
    NoEpoch,
    /// The entries end before they show which epoch was the last to close by that time.
    #[error(
        "the history ends or has a gap after epoch {0}, which closed at {1}, and others may have \
         closed by then; to restore that epoch, give `--at {1}`"
    )]
    Gap(Epoch, Timestamp),
    /// The checkpoint was saved by another build than the one that computed the epoch.
    #[error(
        "the job was changed or upgraded at epoch {0}, and no backup was finished between that and \
         the epoch that is wanted; give `--at` with an earlier or a later time"
    )]
    JobChanged(Epoch),
}

/// A backup's state, and as much of the later log as has been applied to it.
pub struct Replay {
    /// What a restore goes back to, unless the replay [only checks](Replay::only_check).
    origin: Option<Origin>,
    /// Where the builds stood at the backup.
    builds: Builds,
    state: State,
    /// The time that is wanted. Without one, it is the end of the log.
    at: Option<Timestamp>,
    /// The first epoch that is not known to have closed by then.
    beyond: Epoch,
    /// No earlier epoch ends the replay, however late it closed.
    reaches: Epoch,
    job_changed_at: Option<Epoch>,
}

struct Origin {
    backup: State,
    /// The epochs that have closed since the backup's checkpoint. The state trims them as it goes.
    closed: BTreeMap<Epoch, EpochRecord>,
    /// By each epoch that has opened since the backup, whether history was being replayed then.
    replaying: BTreeMap<Epoch, bool>,
}

impl Replay {
    /// Begins with the encoded state of a backup whose latest announced epoch had closed by `at`.
    pub fn of(snapshot: &[u8], at: Option<Timestamp>) -> Result<Replay, ReplayError> {
        let backup: State = borsh::from_slice(snapshot).map_err(unreadable)?;
        let closed = backup.epochs().filter(|&(epoch, _)| epoch < backup.open_epoch());
        let closed = closed.map(|(epoch, record)| (epoch, record.clone())).collect();
        let (state, beyond) = (backup.clone().keeping_announcements(), backup.unannounced());
        let builds = backup.builds().clone();
        let origin = Some(Origin { backup, closed, replaying: BTreeMap::new() });
        let mut replay =
            Replay { origin, builds, state, at, beyond, reaches: Epoch(0), job_changed_at: None };
        replay.pass_closed_epochs();
        Ok(replay)
    }

    /// The same for the latest epoch, but only to learn which that is. It keeps nothing that the log trims,
    /// and so cannot be restored.
    pub fn only_check(snapshot: &[u8]) -> Result<Replay, ReplayError> {
        let state: State = borsh::from_slice(snapshot).map_err(unreadable)?;
        let (builds, beyond) = (state.builds().clone(), state.open_epoch());
        Ok(Replay {
            origin: None,
            builds,
            state,
            at: None,
            beyond,
            reaches: Epoch(0),
            job_changed_at: None,
        })
    }

    /// Goes on to `epoch`, which closed by the time that is wanted, though some before it closed later.
    pub fn pass_through(&mut self, epoch: Epoch) {
        self.reaches = epoch;
        self.pass_closed_epochs();
    }

    /// The state as of the last entry applied.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Whether no later entry could change which epoch is restored. None may then be applied.
    pub fn has_arrived(&self) -> bool {
        self.beyond < self.state.open_epoch() && self.beyond <= self.state.unannounced()
    }

    /// Applies the next entry. One that the backup has already is passed over.
    pub fn apply(&mut self, entry: &LoggedEntry) -> Result<(), ReplayError> {
        let (LoggedEntry { at, data, .. }, next) = (entry, self.state.applied() + 1);
        if at.index < next {
            return Ok(());
        } else if at.index > next {
            return Err(unreadable(format!("entry {next} is missing")));
        } else if !self.state.backups().archive().is_some_and(|it| it.goes_on_with(entry)) {
            return Err(unreadable("it belongs to another history of the cluster"));
        }
        let commands = Command::all_in(data).map_err(unreadable)?;
        for event in apply(&mut self.state, *at, data, commands).events {
            if let (StateEvent::Closed(epoch), Some(origin)) = (event, &mut self.origin) {
                origin.closed.extend(self.state.epoch(epoch).map(|it| (epoch, it.clone())));
                origin.replaying.insert(self.state.open_epoch(), self.state.is_replaying());
            }
        }
        let (then, now) = (&self.builds, self.state.builds());
        if now.current != then.current && !now.is_on_trial() {
            self.job_changed_at.get_or_insert(now.job_since);
        }
        self.pass_closed_epochs();
        Ok(())
    }

    fn pass_closed_epochs(&mut self) {
        while self.beyond < self.state.open_epoch()
            && (self.beyond < self.reaches
                || self.at.is_none_or(|at| self.state.closed_at(self.beyond) <= Some(at)))
        {
            self.beyond = self.beyond.next();
        }
    }

    /// The epoch to restore, once the replay has arrived or there are no more entries.
    pub fn epoch(&self) -> Result<Epoch, ReplayError> {
        let end = self.beyond.min(self.state.unannounced());
        let epoch = end.0.checked_sub(1).map(Epoch).ok_or(ReplayError::NoEpoch)?;
        if let Some(at) = self.at {
            let closed_at = self.state.closed_at(epoch).filter(|&it| it <= at);
            let closed_at = closed_at.ok_or(ReplayError::NoEpoch)?;
            let is_last = end == self.state.open_epoch()
                && (closed_at == at || self.state.earliest_next_close() > Some(at));
            if !self.has_arrived() && !is_last {
                return Err(ReplayError::Gap(epoch, closed_at));
            }
        }
        match self.job_changed_at {
            Some(first) if first <= epoch => Err(ReplayError::JobChanged(first)),
            _ => Ok(epoch),
        }
    }

    /// The state as it was when the epoch to restore closed, with the backup's checkpoint.
    pub(crate) fn rewind(self, cluster: ClusterId) -> Result<SalvagedState, ReplayError> {
        let (epoch, mut state) = (self.epoch()?, SalvagedState::new(self.state));
        let Origin { backup, closed, replaying } =
            self.origin.expect("it was not begun only to check");
        let then = replaying.range(..=epoch.next()).next_back();
        let was_replaying = then.map_or(backup.was_replaying_in(epoch.next()), |(_, &it)| it);
        state.rewind_to((epoch, was_replaying), cluster, (SalvagedState::new(backup), closed));
        Ok(state)
    }

    /// Where the builds stood when the backup was made.
    pub fn builds(&self) -> &Builds {
        &self.builds
    }

    /// How many workers saved the backup's checkpoint, if it has one.
    pub fn workers(&self) -> Option<u32> {
        self.origin.as_ref()?.backup.checkpoint()?.workers()
    }
}

fn unreadable(why: impl ToString) -> ReplayError {
    ReplayError::Unreadable(why.to_string())
}
