//! The announcements that a node retains: a window of consecutive epochs that only moves forward.
//!
//! They also decide what can still be read. An epoch does not age while it waits to be announced, nor
//! by the epochs that were announced along with it: only epochs that *closed after its announcement*
//! count. So a backlog that is announced at once stays readable for as long as a timely epoch would.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_dataflow::Horizons;
use tidewater_ledger::Checkpoint;
use tidewater_progress::Epoch;

use super::Chain;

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
    /// How deep the job's loops went. This may differ between runs.
    pub iterations: u64,
    /// The epoch that was open when it was announced, from which it ages. This too may differ.
    pub open_epoch: Epoch,
}

/// Where one epoch's time went, on this node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// When this node learned from the ledger that the epoch had closed.
    pub closed_at: Duration,
    /// When this node's member had fed its share and closed the epoch in its engine.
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

    /// The oldest epochs that clients may read.
    pub fn horizons(&self) -> Horizons {
        Horizons::new(|reads| self.horizon(reads.promised_epochs(), self.unannounced()))
    }

    /// The epoch that was the latest when the first of the last `epochs` before `unannounced` closed.
    fn horizon(&self, epochs: u64, unannounced: Epoch) -> Epoch {
        let first = Epoch(unannounced.0.saturating_sub(epochs));
        let earlier = self.0.partition_point(|announcement| announcement.open_epoch <= first);
        let latest = self.0.get(earlier.saturating_sub(1)).map_or(Epoch(0), |it| it.epoch);
        latest.min(Epoch(first.0.saturating_sub(1)))
    }

    pub(crate) fn since(&self, epoch: Epoch) -> Vec<Announcement> {
        self.iter().filter(|announcement| announcement.epoch >= epoch).collect()
    }

    /// Appends the next announcement. One that leaves a gap starts the window afresh.
    pub(crate) fn push(&mut self, mut announcement: Announcement) {
        assert!(announcement.epoch >= self.unannounced(), "an announcement is never retracted");
        if announcement.epoch > self.unannounced() {
            self.0.clear();
        }
        // They come from many members, and are searched by this.
        let before = self.latest().map_or(Epoch(0), |latest| latest.open_epoch);
        announcement.open_epoch = announcement.open_epoch.max(before);
        self.0.push_back(announcement);
    }

    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        while self.0.len() > 1 && self.0[0].epoch < epoch {
            self.0.pop_front();
        }
    }

    /// The summary that a checkpoint at `cut` carries. The announcements after the cut can be
    /// recomputed; these cannot, once their batches are trimmed. Before them comes the memory that
    /// one worker takes, which a node needs to know before it has restored any.
    pub(crate) fn summarize(&self, cut: Epoch, retained: u64, worker_memory: u64) -> Option<Bytes> {
        self.get(cut)?;
        // One more, so that a subscriber who starts at the oldest can have its chain compared.
        let mut summary = self.since(Epoch(self.horizon(retained, cut.next()).0.saturating_sub(1)));
        summary.retain(|announcement| announcement.epoch <= cut);
        Some(
            borsh::to_vec(&(worker_memory, summary)).expect("writing to memory cannot fail").into(),
        )
    }
}

/// The announcements that a sealed checkpoint carries, ending with its own epoch's.
pub(crate) fn summary_of(checkpoint: &Checkpoint) -> Vec<Announcement> {
    read_summary::<(u64, Vec<Announcement>)>(checkpoint).1
}

/// The bytes of memory that one worker took when a sealed checkpoint was saved.
pub(crate) fn worker_memory_of(checkpoint: &Checkpoint) -> u64 {
    read_summary(checkpoint)
}

/// Reads as much of the summary as `T` covers.
fn read_summary<T: BorshDeserialize>(checkpoint: &Checkpoint) -> T {
    let summary = checkpoint.summary().expect("a sealed checkpoint has a summary");
    T::deserialize(&mut &summary[..]).expect("the ledger keeps a summary as the root wrote it")
}

#[cfg(test)]
mod tests {
    use tidewater_dataflow::Reads;

    use super::*;

    /// Announces the epochs up to `last`, all while the one after it is open.
    fn announce_through(announcements: &mut Announcements, last: u64) {
        for epoch in (announcements.unannounced().0..=last).map(Epoch) {
            let (digest, chain, batches, changes, iterations) = Default::default();
            let open_epoch = Epoch(last + 1);
            announcements.push(Announcement {
                epoch,
                digest,
                chain,
                batches,
                changes,
                iterations,
                open_epoch,
            });
        }
    }

    #[test]
    fn timely_epochs_are_kept_for_exactly_as_long_as_promised() {
        let mut announcements = Announcements::default();
        for latest in 0..400 {
            announce_through(&mut announcements, latest);
            assert_eq!(announcements.horizons(), Horizons::behind(Epoch(latest)));
        }
    }

    #[test]
    fn a_backlog_ages_only_from_its_announcement_and_a_checkpoint_carries_all_of_it() {
        let mut announcements = Announcements::default();
        announce_through(&mut announcements, 5);
        for latest in 1000..1020 {
            announce_through(&mut announcements, latest);
            assert_eq!(announcements.horizons().of(Reads::LookUps), Epoch(5));
        }
        announce_through(&mut announcements, 1020);
        assert_eq!(announcements.horizons().of(Reads::LookUps), Epoch(1000));
        assert_eq!(announcements.horizons().of(Reads::Feeds), Epoch(5));

        let summary = announcements.summarize(Epoch(1020), 300, 0).unwrap();
        let (_, carried): (u64, Vec<Announcement>) = borsh::from_slice(&summary).unwrap();
        assert_eq!(carried[0].epoch, Epoch(4));
    }
}
