//! Foresees which command will close an epoch, so that the leader can hurry the right one.
//!
//! A vote may wait for its producer's batches, and usually overtakes the last of them. So it is then
//! a batch that closes the epoch. Only the state decides that; a wrong guess here costs a few
//! milliseconds, as when a new leader has missed some commands.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_progress::Epoch;

use crate::{After, Part, Vote};

/// Beyond this many, the batches are forgotten.
const MAX_BATCHES: usize = 1 << 16;

/// What a command does towards its epoch's close.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    /// Some producer has yet to vote, or this one has more to send.
    Early,
    /// All have voted, and the last batches are on their way.
    AmongTheLast,
    Closes,
}

#[derive(Default)]
pub(super) struct Closing {
    open: Epoch,
    /// How many parts must vote for that epoch to close, and those that have.
    parts: u32,
    voted: BTreeSet<u32>,
    /// How many batches each vote names, by producer, until they are all in.
    awaited: BTreeMap<u128, u32>,
    batches: BTreeMap<(Epoch, u128), u32>,
    /// Those batches, each with its sequence. A client sends a late one again, and it counts only once.
    counted: BTreeSet<(Epoch, u128, u64)>,
}

impl Closing {
    pub fn open(&mut self, epoch: Epoch) {
        if epoch != self.open {
            let batches = self.batches.split_off(&(epoch, 0));
            let counted = self.counted.split_off(&(epoch, 0, 0));
            *self = Closing { open: epoch, batches, counted, ..Closing::default() };
        }
    }

    pub fn vote(&mut self, epoch: Epoch, part: Option<Part>) -> Role {
        let Some(Part { index, of, vote }) = part else { return Role::Closes };
        self.open(epoch);
        self.parts = of;
        self.voted.insert(index);
        if let Vote::After(After { producer, batches }) = vote {
            self.awaited.insert(producer, batches);
            self.settle(producer);
        }
        self.role()
    }

    pub fn batch(&mut self, epoch: Option<Epoch>, producer: u128, sequence: u64) -> Role {
        if self.counted.len() >= MAX_BATCHES {
            (self.batches, self.counted) = Default::default();
        }
        let epoch = epoch.unwrap_or(self.open);
        let is_new = self.counted.insert((epoch, producer, sequence));
        *self.batches.entry((epoch, producer)).or_default() += u32::from(is_new);
        if self.settle(producer) { self.role() } else { Role::Early }
    }

    /// Returns whether a vote has just had the last batch that it waited for.
    fn settle(&mut self, producer: u128) -> bool {
        let arrived = self.batches.get(&(self.open, producer)).copied().unwrap_or(0);
        let is_met = self.awaited.get(&producer).is_some_and(|&named| arrived >= named);
        is_met && self.awaited.remove(&producer).is_some()
    }

    pub fn awaits_only_batches(&self) -> bool {
        self.role() == Role::AmongTheLast
    }

    fn role(&self) -> Role {
        match (self.voted.len() >= self.parts as usize, self.awaited.is_empty()) {
            (false, _) => Role::Early,
            (true, false) => Role::AmongTheLast,
            (true, true) => Role::Closes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Role::{AmongTheLast, Closes, Early};
    use super::*;

    fn after(index: u32, batches: u32) -> Option<Part> {
        Some(Part { index, of: 2, vote: Vote::After(After { producer: index.into(), batches }) })
    }

    #[test]
    fn it_is_the_last_batch_that_closes_an_epoch_if_the_votes_overtake_it() {
        let (mut closing, epoch) = (Closing::default(), Epoch(7));
        assert_eq!([0, 1].map(|it| closing.batch(Some(epoch), it, 0)), [Early; 2]);
        assert_eq!([0, 1].map(|it| closing.vote(epoch, after(it, 2))), [Early, AmongTheLast]);
        assert_eq!(closing.batch(Some(epoch.next()), 0, 2), Early);
        assert_eq!([0, 1].map(|it| closing.batch(Some(epoch), it, 1)), [AmongTheLast, Closes]);
    }

    #[test]
    fn and_otherwise_the_last_vote_even_if_the_batches_name_no_epoch() {
        let mut closing = Closing::default();
        for epoch in (1..3).map(Epoch) {
            closing.open(epoch);
            assert_eq!([0, 1].map(|it| closing.batch(None, it, epoch.0)), [Early; 2]);
            assert_eq!([0, 1].map(|it| closing.vote(epoch, after(it, 1))), [Early, Closes]);
            assert_eq!(closing.batches.len(), 2);
        }
    }
}
