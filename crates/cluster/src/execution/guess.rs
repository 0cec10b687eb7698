//! Starts on batches and closes as soon as they are logged or forecast, well before they are final.
//!
//! A member feeds its share of the batches that [are foreseen](tidewater_ledger::Ledger::foreseen_epoch),
//! and at a close ends the input. But no epoch completes until every member has also closed it. The invariant:
//! a member closes an epoch only if the rows that it fed are, byte for byte, its share of the final ones,
//! and it gave the job the final time and format. Those are all that a job can learn of an epoch.
//!
//! A guess can be wrong only if the leader changes, or an epoch's last batch is not stored as it was
//! forecast. Its replica must then start again. So there
//! is none before the first checkpoint, nor while the workers may hold the last copy of anything.
//! And of several replicas, one [abstains](abstainer), so that a wrong guess stops no announcement. While clients
//! wait for that one, it abstains only from forecasts.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_dataflow::Engine;
use tidewater_ledger::{Batch, BlobId, GenerationRecord, Skipped, Timestamp};
use tidewater_progress::{Epoch, Generation};

use crate::context::Context;
use crate::protocol::Place;

/// What a member has guessed of its engine's open epoch.
#[derive(Default)]
pub(super) struct Guess {
    /// Each batch that has been fed, and has yet to be found among the final ones, with its rows.
    batches: BTreeMap<Key, Bytes>,
    /// Whether its generation is the one that abstains in this epoch, once that has been decided.
    abstains: Option<bool>,
    /// When the input was ended, if it has been, and what the job was told of the close.
    end: Option<(Duration, Stamp)>,
}

/// All that a job can learn of an epoch, apart from its rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Stamp {
    pub at: Option<Timestamp>,
    pub skipped: Option<Skipped>,
    pub format: u32,
}

impl Stamp {
    pub fn tell(self, engine: &Engine, epoch: Epoch) {
        self.at.into_iter().for_each(|at| engine.set_closed_at(epoch, at.0));
        self.skipped
            .into_iter()
            .for_each(|it| engine.set_skipped_time(epoch, (it.after.0, it.through.0)));
        engine.set_format(epoch, self.format);
    }
}

/// The final epoch is not the one that the engine has been given.
pub(super) struct Wrong;

/// A batch's blob, its offset there, and its input.
type Key = (BlobId, u64, String);

fn key_of(batch: &Batch) -> Key {
    (batch.blob, batch.offset, batch.input.clone())
}

impl Guess {
    /// Whether workers that guessed wrongly could be restored from the disks.
    pub fn is_allowed(cx: &Context) -> bool {
        let state = cx.state();
        state.checkpoint().is_some()
            && !cx.ledger.has_damage()
            && state.unreadable_blobs() == 0
            && state.builds().failure.is_none()
            && state.builds().fence.is_none()
    }

    /// Feeds what has been logged of this member's share from `next` on, as far as that is in memory. Ends
    /// the input once that is all of it, and the close has been logged too. Nothing is guessed while final
    /// batches remain to be fed, as in a replay. The generation `is_covered` if another keeps up.
    pub fn extend(
        &mut self,
        cx: &Context,
        engine: &Engine,
        (next, is_covered): (Place, bool),
        is_ours: impl Fn(&Batch) -> bool,
    ) {
        let Some(foreseen) = cx.ledger.foreseen_epoch(next.epoch) else { return };
        let is_behind =
            cx.state().epoch(next.epoch).is_some_and(|it| next.index < it.batches.len());
        // A leader foresees epochs for its forecasts, even when it may not guess.
        if self.end.is_some() || is_behind || !Self::is_allowed(cx) {
            return;
        }
        let is_ours_to_abstain = || abstainer(cx, next.epoch) == Some(engine.setup().generation);
        let abstains = *self.abstains.get_or_insert_with(is_ours_to_abstain);
        if abstains && is_covered {
            return;
        }
        let logged = cx.ledger.foreseen().filter(|it| abstains && it.open_epoch() == next.epoch);
        let known =
            logged.and_then(|it| it.epoch(next.epoch)).map_or(usize::MAX, |it| it.batches.len());
        for batch in
            foreseen.batches().take(known).skip(next.index).filter(|it| is_ours(it) && it.len > 0)
        {
            if let Entry::Vacant(unfed) = self.batches.entry(key_of(batch)) {
                let Some(rows) = cx.ledger.foreseen_payload(batch) else { return };
                engine.feed(&batch.input, next.epoch, rows.clone());
                unfed.insert(rows);
            }
        }
        if foreseen.is_closed && logged.is_none() {
            let stamp = Stamp {
                at: foreseen.closed_at,
                skipped: foreseen.skipped,
                format: foreseen.format,
            };
            stamp.tell(engine, next.epoch);
            engine.end_input();
            self.end = Some((cx.now, stamp));
        }
    }

    /// Feeds a final batch of this member's share, unless it has been fed already.
    pub fn feed(&mut self, engine: &Engine, batch: &Batch, rows: &Bytes) -> Result<(), Wrong> {
        match self.batches.entry(key_of(batch)) {
            Entry::Occupied(fed) if fed.get() == rows => drop(fed.remove()),
            _ if self.end.is_none() => engine.feed(&batch.input, batch.epoch, rows.clone()),
            _ if rows.is_empty() => {}
            _ => return Err(Wrong),
        }
        Ok(())
    }

    /// Takes the final close, after all final batches. Returns when the input was ended, if it has been.
    pub fn confirm(self, stamp: Stamp) -> Result<Option<Duration>, Wrong> {
        match self.batches.is_empty() && self.end.is_none_or(|(_, given)| given == stamp) {
            true => Ok(self.end.map(|(at, _)| at)),
            false => Err(Wrong),
        }
    }
}

/// The generation that abstains in `epoch`, if several are running. The loss of the leader, or of a
/// node that takes input, makes the others' guesses wrong, so it should have none of those. Then it is the
/// one that saves the checkpoints, which is seldom first anyway.
fn abstainer(cx: &Context, epoch: Epoch) -> Option<Generation> {
    let state = cx.state();
    let last = epoch.0.checked_sub(1).and_then(|last| state.epoch(Epoch(last)));
    let takers = last.into_iter().flat_map(|it| &it.batches).map(|batch| batch.blob.node);
    let exposed = BTreeSet::from_iter(takers.chain(cx.ledger.leader()));
    let saver = state.pending_checkpoint().or(state.checkpoint()).map(|it| it.cut().generation);
    let rank = |it: &&GenerationRecord| {
        (it.members.iter().any(|it| exposed.contains(&it.node)), Some(it.generation) != saver)
    };
    cx.generations().nth(1).and(cx.generations().min_by_key(rank)).map(|it| it.generation)
}
