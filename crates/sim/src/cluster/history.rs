//! What the clients sent and were told. The checkers judge the cluster by this, not by its ledger.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::{Announcement, ClusterId};
use tidewater_dataflow::Epoch;

use super::Scenario;
use super::job::{Row, Slot, Token};
use super::releases::Timeline;

/// A batch, and what is known of its fate.
pub(super) struct Sent {
    pub producer: usize,
    pub tokens: Vec<Token>,
    /// The only epoch that it may join, if it named one.
    pub pinned: Option<Epoch>,
    /// The epoch that clients knew to be open, or past, when it was first sent.
    pub not_before: Epoch,
    /// Whether a vote has said that its epoch must not close without it.
    pub is_awaited: bool,
    /// Its attempts that were not refused, and so may yet apply.
    pub attempts_in_doubt: u32,
    pub fate: Option<Fate>,
}

/// The last word on a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Acknowledged(Epoch),
    /// Its epoch closed without it.
    Excluded,
    /// Its id is too old to tell.
    Forgotten,
}

/// What a look-up showed.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Sight {
    /// The epoch's new rows, sorted, unless some worker had none to give.
    Feed(Option<Vec<Row>>),
    Total(Slot, u64),
}

#[derive(Default)]
pub(super) struct History {
    /// By sequence number, which all producers draw from one count.
    pub batches: Vec<Sent>,
    /// Every epoch before this one is known to be closed.
    pub open: Epoch,
    /// The parts that have asked for each epoch to close, and how many must.
    pub votes: BTreeMap<Epoch, BTreeSet<u32>>,
    pub closers: u32,
    /// The first announcement of each epoch, by any node.
    pub announcements: Vec<Announcement>,
    pub sights: Vec<(Epoch, Sight)>,
    pub cluster: Option<ClusterId>,
    /// What the operator was told of each handover to another build.
    pub releases: Timeline,
    pub retained_epochs: u64,
}

impl History {
    pub fn new(scenario: &Scenario) -> History {
        let (closers, retained_epochs) =
            (scenario.load.closers, scenario.config.ledger.retained_epochs);
        History { closers, retained_epochs, ..History::default() }
    }

    /// The first epoch that no node has announced.
    pub fn unannounced(&self) -> Epoch {
        Epoch(self.announcements.len() as u64)
    }

    pub fn backfill(&self) -> impl Iterator<Item = &Sent> {
        self.batches.iter().filter(|sent| sent.bytes() > 0)
    }

    pub fn learn_open(&mut self, epoch: Epoch) {
        self.open = self.open.max(epoch);
    }
}

impl Sent {
    /// The size of its padding, which is nearly all of a backfill's batch. Others have none.
    pub fn bytes(&self) -> u64 {
        self.tokens.first().map_or(0, |token| u64::from(token.padding) * self.tokens.len() as u64)
    }

    pub fn epoch(&self) -> Option<Epoch> {
        match self.fate {
            Some(Fate::Acknowledged(epoch)) => Some(epoch),
            _ => None,
        }
    }

    /// The epoch that must hold it, if that is ever announced.
    pub fn due_in(&self) -> Option<Epoch> {
        self.epoch().or(self.pinned.filter(|_| self.is_awaited))
    }

    /// Whether nothing that the clients were told rules out its being in `epoch`, or says so.
    pub fn may_be_in(&self, epoch: Epoch) -> bool {
        matches!(self.fate, None | Some(Fate::Forgotten))
            && self.attempts_in_doubt > 0
            && self.not_before <= epoch
            && self.pinned.is_none_or(|pinned| pinned == epoch)
    }
}
