//! The state that this node's log will lead to, if every entry in it becomes final.
//!
//! An entry reaches a node two rounds of Raft before the node learns that it is final, and it nearly
//! always does become final. So a second copy of the state applies entries as they arrive. That copy is a
//! guess: a new leader may replace those entries, so nothing that a client is told may rest on it.
//!
//! The leader's [`Forecast`] sees further still, to the entry that will close the open epoch.

use std::sync::Arc;

use tidewater_progress::Epoch;

use crate::code::Coding;
use crate::position::LogHash;
use crate::raft::Log;
use crate::state::{Command, Forecast, apply};
use crate::{Batch, BlobId, Skipped, State, Timestamp};

#[derive(Default)]
pub(crate) struct Foresight {
    /// The copy, if one is being kept, and the hash of the log that it has applied.
    copy: Option<(State, LogHash)>,
    pub forecast: Option<Arc<Forecast>>,
}

/// What an epoch will probably hold.
pub struct ForeseenEpoch<'a> {
    logged: &'a [Batch],
    forecast: &'a [(Batch, Coding)],
    /// Whether those are all of its batches.
    pub is_closed: bool,
    /// If so, the time of its close.
    pub closed_at: Option<Timestamp>,
    /// What a leap had [skipped](State::skipped_by) by then.
    pub skipped: Option<Skipped>,
    /// And [its format](State::format_of).
    pub format: u32,
}

impl<'a> ForeseenEpoch<'a> {
    /// Its batches so far, in order.
    pub fn batches(&self) -> impl Iterator<Item = &'a Batch> + use<'a> {
        self.logged.iter().chain(self.forecast.iter().map(|(batch, _)| batch))
    }
}

impl Foresight {
    pub fn state(&self) -> Option<&State> {
        self.copy.as_ref().map(|(state, _)| state)
    }

    /// A forecast counts only in its own `term`, and once `log` has all that it follows.
    pub fn epoch(&self, epoch: Epoch, log: &Log, term: u64) -> Option<ForeseenEpoch<'_>> {
        let state = self.state()?;
        let logged = &state.epoch(epoch)?.batches;
        let forecast =
            self.forecast.as_deref().filter(|Forecast { after, batches, epoch: of, .. }| {
                (*of, state.open_epoch(), after.at.term) == (epoch, epoch, term)
                    && log.hash(after.at.index) == Some(after.hash)
                    && batches
                        .first()
                        .is_some_and(|(first, _)| first.index as usize == logged.len())
            });
        Some(ForeseenEpoch {
            logged,
            forecast: forecast.map_or(&[], |it| &it.batches),
            is_closed: forecast.is_some() || epoch < state.open_epoch(),
            closed_at: forecast.map_or(state.closed_at(epoch), |it| it.closed_at),
            skipped: state.skipped_by(epoch),
            format: state.format_of(epoch),
        })
    }

    /// The copy that is, or will be, in use for the blob with this `name`.
    pub fn locate(&self, name: BlobId) -> Option<(BlobId, Coding)> {
        let mut forecast = self.forecast.iter().flat_map(|it| &it.batches);
        let coming = || forecast.find(|it| it.0.blob == name).map(|it| (name, it.1));
        self.state()?.catalog().locate(name).or_else(coming)
    }

    /// Frees a copy that nobody keeps up to date any more.
    pub fn drop_if_behind(&mut self, settled: &State) {
        self.copy.take_if(|(state, _)| state.applied() < settled.applied());
    }

    /// Applies the log's new entries. If earlier ones have been replaced, starts again from the `settled` state.
    pub fn follow(&mut self, settled: &State, log: &Log) {
        self.copy.take_if(|(state, hash)| log.hash(state.applied()) != Some(*hash));
        if self.copy.is_none() {
            self.copy = log.hash(settled.applied()).map(|hash| (settled.clone(), hash));
        }
        while let Some((state, applied_hash)) = &mut self.copy
            && let Some(hash) = log.hash(state.applied() + 1)
        {
            let (at, data) = log.entry(state.applied() + 1);
            let Ok(commands) = Command::all_in(&data) else { return };
            apply(state, at, &data, commands);
            *applied_hash = hash;
        }
    }
}
