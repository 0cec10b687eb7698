//! Starts on an epoch's last batches when its close is logged, two rounds of Raft before that is final.
//!
//! A member feeds its share of the batches that [the log foretells](tidewater_ledger::Ledger::foreseen),
//! and ends the epoch's input. But no epoch completes until every member has also closed it. The invariant:
//! a member closes an epoch only if the rows that it fed are, byte for byte, its share of the final ones,
//! and it gave the job the final time of the close. Those are all that a job can learn of an epoch.
//!
//! A guess can be wrong only after a change of leader, and its replica must then start again. So the
//! replica that saves the checkpoints never guesses, and no last copy of anything rests on one.

use std::time::Duration;

use bytes::Bytes;
use tidewater_dataflow::Engine;
use tidewater_ledger::{Batch, Timestamp};
use tidewater_progress::Generation;

use crate::context::Context;
use crate::protocol::Place;

pub(super) struct Guess {
    pub made_at: Duration,
    closed_at: Option<Timestamp>,
    /// The input and the rows of each batch that was fed, and has yet to be found among the final ones.
    batches: Vec<(String, Bytes)>,
}

impl Guess {
    /// Whether the cluster could do without this generation for a while.
    pub fn is_allowed(cx: &Context, ours: Generation) -> bool {
        let state = cx.state();
        let is_another = |saver: Generation| saver != ours && cx.generation(saver).is_some();
        state.checkpoint().is_some_and(|it| is_another(it.cut().generation))
            && state.pending_checkpoint().is_none_or(|it| is_another(it.cut().generation))
            && state.unreadable_blobs() == 0
            && state.builds().failure.is_none()
            && state.builds().fence.is_none()
    }

    /// Feeds the rest of this member's share from `next` on, if that epoch's close has been logged and
    /// all of the share is in memory.
    pub fn make(
        cx: &Context,
        engine: &Engine,
        next: Place,
        is_ours: impl Fn(&Batch) -> bool,
    ) -> Option<Guess> {
        let foreseen = cx.ledger.foreseen().filter(|it| next.epoch < it.open_epoch())?;
        let share =
            foreseen.epoch(next.epoch)?.batches.get(next.index..)?.iter().filter(|it| is_ours(it));
        let read = |batch: &Batch| Some((batch.input.clone(), cx.ledger.foreseen_payload(batch)?));
        let batches: Vec<_> = share.map(read).collect::<Option<_>>()?;
        batches.iter().for_each(|(input, rows)| engine.feed(input, next.epoch, rows.clone()));
        let closed_at = foreseen.closed_at(next.epoch);
        closed_at.into_iter().for_each(|at| engine.set_closed_at(next.epoch, at.0));
        engine.end_input();
        Some(Guess { made_at: cx.now, closed_at, batches })
    }

    /// Takes a final batch of this member's share, and returns whether it has been fed.
    pub fn confirm(&mut self, input: &str, rows: &Bytes) -> bool {
        let place = self.batches.iter().position(|fed| fed.0 == input && fed.1 == rows);
        place.map(|place| self.batches.swap_remove(place)).is_some()
    }

    /// Whether every batch that was fed has been confirmed, and the job was given this time of the close.
    pub fn is_confirmed(&self, closed_at: Option<Timestamp>) -> bool {
        self.batches.is_empty() && self.closed_at == closed_at
    }
}
