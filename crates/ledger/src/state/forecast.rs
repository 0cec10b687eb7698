//! Works out how the open epoch would close, if some commands were the next to be applied.
//!
//! It follows only the usual course: new batches, and votes that close the epoch. For anything else there
//! is no forecast. Nothing that a client is told rests on one, so a mistake here costs only a recovery.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::batch_ids::BatchId;
use super::changes::Batch;
use super::command::{Action, BatchHeader, Command};
use super::epochs::Epochs;
use super::times::Times;
use super::votes::{Part, Vote, Votes};
use crate::BlobId;
use crate::code::Coding;
use crate::position::HashedPosition;
use crate::time::{CloseAt, Timestamp};

/// A blob of batches whose fragments are on their way to the disks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Storing {
    pub blob: BlobId,
    pub coding: Coding,
    pub batches: Vec<BatchHeader>,
}

/// A leader's word on how an epoch will close.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Forecast {
    /// The end of the leader's log.
    pub after: HashedPosition,
    pub epoch: Epoch,
    /// Those that the epoch is to gain after that, each with the coding of its blob.
    pub batches: Vec<(Batch, Coding)>,
    pub closed_at: Option<Timestamp>,
}

/// The open epoch, as some commands would leave it.
pub(crate) struct Draft<'a> {
    epochs: &'a Epochs,
    times: Times,
    time_limit: Option<Timestamp>,
    votes: Option<Votes>,
    batches: Vec<(Batch, Coding)>,
    ids: Vec<BatchId>,
}

impl<'a> Draft<'a> {
    pub(super) fn of(epochs: &'a Epochs, times: &Times, time_limit: Option<Timestamp>) -> Self {
        let (times, votes) = (times.latest_only(epochs.open()), epochs.votes().cloned());
        Draft { epochs, times, time_limit, votes, batches: Vec::new(), ids: Vec::new() }
    }

    /// For an entry that follows `after`, and has this `time`, these `commands`, and then the descriptors
    /// of the blobs that are `storing`. `None` unless one of those blobs is to close the epoch.
    pub fn forecast<'b>(
        mut self,
        (after, time): (HashedPosition, Option<Timestamp>),
        commands: &[Command],
        storing: impl Iterator<Item = &'b Storing>,
    ) -> Option<Forecast> {
        time.into_iter().for_each(|time| self.times.set_clock(time, 0));
        for command in commands {
            self.take(command).filter(|()| !self.is_closed())?;
        }
        for Storing { blob, coding, batches } in storing {
            self.add(*blob, *coding, batches)?;
            if self.is_closed() {
                let epoch = self.epochs.open();
                self.times.close(epoch, self.time_limit);
                let closed_at = self.times.of(epoch);
                return Some(Forecast { after, epoch, batches: self.batches, closed_at });
            }
        }
        None
    }

    fn is_closed(&self) -> bool {
        self.votes.as_ref().is_some_and(Votes::are_in)
    }

    fn take(&mut self, command: &Command) -> Option<()> {
        match command {
            Command::Tick | Command::Synced { .. } => Some(()),
            Command::Request { action, .. } => match action {
                Action::Batches { descriptor, batches } => {
                    self.add(descriptor.blob, descriptor.coding, batches)
                }
                &Action::Close { epoch, part } => self.vote(epoch, part?, None),
                &Action::CloseAt { epoch, part, at } => self.vote(epoch, part?, Some(at)),
                Action::CloseUnvoted { .. } | Action::MoveTimeLimit(_) => None,
                // These can make the state refuse a descriptor, or stop the workers.
                Action::Build(_) | Action::Resize(_) | Action::Revoke { .. } => None,
                _ => Some(()),
            },
            _ => None,
        }
    }

    fn vote(&mut self, epoch: Epoch, part: Part, at: Option<CloseAt>) -> Option<()> {
        let votes = self.votes.get_or_insert_with(|| Votes::new(part.of));
        let is_usual = epoch == self.epochs.open()
            && matches!(part.vote, Vote::Now | Vote::After(_))
            && (part.index < part.of && part.of == votes.parts())
            && self.times.check(epoch, at, epoch, self.time_limit).is_ok();
        is_usual.then(|| {
            let added = |producer| self.ids.iter().filter(|id| id.producer == producer).count();
            votes.cast(part, |producer| self.epochs.batches_of(producer) + added(producer) as u32);
            self.times.ask(epoch, at);
        })
    }

    fn add(&mut self, blob: BlobId, coding: Coding, headers: &[BatchHeader]) -> Option<()> {
        let (open, mut end) = (self.epochs.open(), 0_u64);
        for &BatchHeader { ref input, id, epoch, rows, len, content_hash, room } in headers {
            let offset = end;
            end = end.checked_add(len)?;
            if epoch.is_some_and(|it| it != open)
                || self.epochs.ids().find(id, content_hash).ok()?.is_some()
                || self.ids.contains(&id)
            {
                continue;
            }
            if room.is_some_and(|it| it.turn.is_some()) {
                return None;
            }
            let bytes = self.batches.iter().try_fold(len, |sum, it| sum.checked_add(it.0.len))?;
            room.map_or(Ok(()), |room| self.epochs.check_room(room, open, bytes)).ok()?;
            self.votes.iter_mut().for_each(|votes| votes.count_batch(id));
            let index = (self.epochs.records().get(&open)?.batches.len() + self.ids.len()) as u32;
            let (input, is_pinned) = (input.clone(), epoch.is_some());
            let batch = Batch { epoch: open, index, input, rows, blob, offset, len, is_pinned };
            self.batches.push((batch, coding));
            self.ids.push(id);
        }
        Some(())
    }
}
