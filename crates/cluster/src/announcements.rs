//! The announcements that a node retains: a window of consecutive epochs that only moves forward.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::Checkpoint;
use tidewater_progress::Epoch;

use crate::Chain;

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
    /// How deep the job's loops went. Unlike the rest, this may differ between runs.
    pub iterations: u64,
}

/// Where one epoch's time went, on this node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// When this node learned from the ledger that the epoch had closed.
    pub closed_at: Duration,
    /// When this node's seat had fed its share and closed the epoch in its engine.
    pub fed_at: Option<Duration>,
    /// When this node announced it.
    pub announced_at: Duration,
}

/// The retained announcements, without gaps.
#[derive(Clone, Debug, Default)]
pub struct Announcements(VecDeque<Announcement>);

impl Announcements {
    /// The newest.
    pub fn latest(&self) -> Option<Announcement> {
        self.0.back().copied()
    }

    /// The oldest that is retained.
    pub fn oldest(&self) -> Option<Announcement> {
        self.0.front().copied()
    }

    /// That epoch's, if it is announced and retained.
    pub fn get(&self, epoch: Epoch) -> Option<Announcement> {
        let index = epoch.0.checked_sub(self.oldest()?.epoch.0)?;
        self.0.get(usize::try_from(index).ok()?).copied()
    }

    /// All of them, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = Announcement> {
        self.0.iter().copied()
    }

    /// The first epoch that is not announced.
    pub fn unannounced(&self) -> Epoch {
        self.latest().map_or(Epoch(0), |latest| latest.epoch.next())
    }

    pub(crate) fn since(&self, epoch: Epoch) -> Vec<Announcement> {
        self.iter().filter(|announcement| announcement.epoch >= epoch).collect()
    }

    /// Appends the next announcement. One that leaves a gap starts the window afresh.
    pub(crate) fn push(&mut self, announcement: Announcement) {
        assert!(announcement.epoch >= self.unannounced(), "an announcement is never retracted");
        if announcement.epoch > self.unannounced() {
            self.0.clear();
        }
        self.0.push_back(announcement);
    }

    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        while self.0.len() > 1 && self.0[0].epoch < epoch {
            self.0.pop_front();
        }
    }

    /// The summary that a checkpoint at `cut` carries. The announcements after the cut can be
    /// recomputed; these cannot, once their batches are trimmed.
    pub(crate) fn summarize(&self, cut: Epoch, retained: u64) -> Option<Bytes> {
        self.get(cut)?;
        let mut summary = self.since(Epoch(cut.0.saturating_sub(retained)));
        summary.retain(|announcement| announcement.epoch <= cut);
        Some(borsh::to_vec(&summary).expect("writing to memory cannot fail").into())
    }
}

/// The announcements that a sealed checkpoint carries, ending with its own epoch's.
pub(crate) fn summary_of(checkpoint: &Checkpoint) -> Vec<Announcement> {
    let summary = checkpoint.summary().expect("a sealed checkpoint has a summary");
    borsh::from_slice(summary).expect("the ledger keeps a summary as the root wrote it")
}
