//! What has been announced. An announcement is a fact here before any client hears it, so an epoch
//! has one digest, whoever computes it again and with whatever code.
//!
//! The first generation to compute an epoch has its result *recorded*. That announces it, unless it
//! is *withheld* behind an unsaved bulk load.
//!
//! Announcements also decide what can still be read. An epoch does not age while it waits to be
//! announced, nor by the epochs that were announced along with it: only epochs that *closed after its
//! announcement* count. So a backlog stays readable for as long as a timely epoch would.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use super::changes::{Changes, StateEvent};
use super::epochs::EpochRecord;
use crate::{Chain, Computed};

/// The word that an epoch's output is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The epoch that is final.
    pub epoch: Epoch,
    /// The digest of the whole output as of that epoch.
    pub digest: u64,
    /// Stands for the batches and digests of this epoch and of all before it.
    pub chain: Chain,
    /// The batches that the epoch holds.
    pub batches: u64,
    /// The rows in those batches.
    pub changes: u64,
    /// How deep the job's loops went, in the run that was first.
    pub iterations: u64,
    /// The epoch that was open when it was announced, from which it ages.
    pub open_epoch: Epoch,
}

impl Announcement {
    pub(super) fn of(computed: Computed, contents: &EpochRecord, open_epoch: Epoch) -> Self {
        let Computed { epoch, digest, chain, iterations, .. } = computed;
        let (batches, changes) = (contents.batches.len() as u64, contents.rows);
        Self { epoch, digest, chain, batches, changes, iterations, open_epoch }
    }
}

/// The retained announcements, without gaps. They include the checkpoint's, and all since.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcements {
    announced: VecDeque<Announcement>,
    withheld: VecDeque<Announcement>,
}

impl Announcements {
    /// The newest.
    pub fn latest(&self) -> Option<Announcement> {
        self.announced.back().copied()
    }

    /// The oldest that is retained.
    pub fn oldest(&self) -> Option<Announcement> {
        self.announced.front().copied()
    }

    /// That epoch's, if it is announced and retained.
    pub fn get(&self, epoch: Epoch) -> Option<Announcement> {
        let index = epoch.0.checked_sub(self.oldest()?.epoch.0)?;
        self.announced.get(usize::try_from(index).ok()?).copied()
    }

    /// Those of `epoch` and later, oldest first.
    pub fn since(&self, epoch: Epoch) -> impl Iterator<Item = Announcement> {
        self.announced.range(self.announced.partition_point(|it| it.epoch < epoch)..).copied()
    }

    /// The first epoch that is not announced.
    pub fn unannounced(&self) -> Epoch {
        self.latest().map_or(Epoch(0), |latest| latest.epoch.next())
    }

    /// The first epoch that is neither announced nor withheld.
    pub fn unrecorded(&self) -> Epoch {
        Epoch(self.unannounced().0 + self.withheld.len() as u64)
    }

    /// The digest and chain that every run of `epoch` must give, if they are recorded and retained.
    pub fn recorded(&self, epoch: Epoch) -> Option<(u64, Chain)> {
        match epoch.0.checked_sub(self.unannounced().0) {
            Some(index) => self.withheld.get(index as usize).map(|it| (it.digest, it.chain)),
            None => self.get(epoch).map(|it| (it.digest, it.chain)),
        }
    }

    /// The oldest epoch that is not past a retention of so many `epochs`.
    pub fn horizon(&self, epochs: u64) -> Epoch {
        self.horizon_before(self.unannounced(), epochs)
    }

    /// The oldest epoch that was the latest, or was announced, while the first of the last `epochs`
    /// before `end` was open.
    pub fn horizon_before(&self, end: Epoch, epochs: u64) -> Epoch {
        let first = Epoch(end.0.saturating_sub(epochs));
        let before = self.announced.partition_point(|it| it.open_epoch < first);
        let through = self.announced.partition_point(|it| it.open_epoch <= first);
        let oldest = self.announced.get(before.min(through.saturating_sub(1)));
        oldest.map_or(Epoch(0), |it| it.epoch).min(Epoch(first.0.saturating_sub(1)))
    }

    /// Records `computed` if it comes next, and its run has agreed with every record so far.
    pub(super) fn record(&mut self, computed: Computed, contents: &EpochRecord) {
        let Computed { epoch, follows, .. } = computed;
        let last = self.withheld.back().or(self.announced.back());
        if epoch == self.unrecorded() && follows == last.map_or(Chain::default(), |it| it.chain) {
            self.withheld.push_back(Announcement::of(computed, contents, epoch.next()));
        }
    }

    /// Announces what is recorded of the epochs before `end`.
    pub(super) fn release(&mut self, end: Epoch, open_epoch: Epoch, changes: &mut Changes) {
        while let Some(recorded) = self.withheld.pop_front_if(|it| it.epoch < end) {
            self.announced.push_back(Announcement { open_epoch, ..recorded });
            changes.events.push(StateEvent::Announced(recorded.epoch));
        }
    }

    /// Leaves the epochs from `first` on to be computed afresh, unless they are announced.
    pub(super) fn drop_withheld_from(&mut self, first: Epoch) {
        self.withheld.retain(|it| it.epoch < first);
    }

    /// Forgets those that were `retained` epochs old when a checkpoint's were the latest. `first` is
    /// the epoch after that checkpoint. Those from `kept_from` on stay in any case.
    pub(super) fn trim(&mut self, first: Epoch, retained: u64, kept_from: Option<Epoch>) {
        // One more stays, so that a subscriber who starts at the oldest can have its chain compared.
        let horizon = self.horizon_before(first, retained);
        let horizon = kept_from.map_or(horizon, |kept| kept.min(horizon));
        while self.announced.pop_front_if(|it| it.epoch.next() < horizon).is_some() {}
    }

    /// For a salvage: takes back all from `first` on, whose batches are no longer what they were.
    pub(super) fn retract_from(&mut self, first: Epoch) {
        self.drop_withheld_from(first);
        self.announced.retain(|it| it.epoch < first);
    }

    /// For a salvage that has made `open` the open epoch again: none ages from a later one.
    pub(super) fn age_from(&mut self, open: Epoch) {
        self.announced.iter_mut().for_each(|it| it.open_epoch = it.open_epoch.min(open));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Announces the epochs up to `last`, all while the one after it is open.
    fn announce_through(announcements: &mut Announcements, last: u64) {
        for epoch in (announcements.unannounced().0..=last).map(Epoch) {
            announcements
                .record(Computed { epoch, ..Computed::default() }, &EpochRecord::default());
        }
        announcements.release(Epoch(last + 1), Epoch(last + 1), &mut Changes::default());
    }

    #[test]
    fn timely_epochs_are_kept_for_exactly_as_long_as_promised() {
        let mut announcements = Announcements::default();
        for latest in 0..400 {
            announce_through(&mut announcements, latest);
            for epochs in [20, 300] {
                assert_eq!(announcements.horizon(epochs), Epoch(latest.saturating_sub(epochs)));
            }
        }
    }

    #[test]
    fn a_backlog_ages_only_from_its_announcement_and_outlasts_a_checkpoint() {
        let mut announcements = Announcements::default();
        announce_through(&mut announcements, 5);
        for latest in 1000..1020 {
            announce_through(&mut announcements, latest);
            assert_eq!(announcements.horizon(20), Epoch(5));
        }
        announce_through(&mut announcements, 1020);
        assert_eq!(announcements.horizon(20), Epoch(6), "20 have closed since");
        assert_eq!(announcements.horizon(300), Epoch(5));

        announcements.trim(Epoch(1021), 300, None);
        assert_eq!(announcements.oldest().unwrap().epoch, Epoch(4));

        announce_through(&mut announcements, 1021);
        assert_eq!(announcements.horizon(20), Epoch(1001));
    }
}
