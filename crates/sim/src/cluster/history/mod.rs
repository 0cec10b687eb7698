//! What the clients sent and were told. The cluster is judged by this, not by its ledger.
//!
//! Each thing that a client is told is checked, as it is recorded, against all that clients were
//! told before it. [`check_outputs`] then holds the whole history against a model of the job.

mod outputs;
mod request;

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::ledger::{self, Build};
use tidewater_cluster::{Announcement, Announcements, ClusterId, Failure, NewBatch, NodeId, Reply};
use tidewater_dataflow::{Epoch, encode_batch};

pub use self::outputs::check_outputs;
pub use self::request::{Call, Lookup, Request};
use super::job::{self, Release, Token};
use super::promise::Promise::{Consistency, Correctness, Durability, Finality};
use super::promise::{Verdict, Violation};
use super::scenario::Scenario;

/// A batch, and what is known of its outcome.
pub struct Sent {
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
    pub outcome: Option<Outcome>,
}

/// The last word on a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged(Epoch),
    /// Its epoch closed without it.
    Excluded,
    /// Its id is too old to tell.
    Forgotten,
}

#[derive(Default)]
pub struct History {
    /// By sequence number, which all producers draw from one count.
    pub batches: Vec<Sent>,
    /// Every epoch before this one is known to be closed.
    pub open: Epoch,
    /// The parts that have asked for each epoch to close, and how many must.
    pub votes: BTreeMap<Epoch, BTreeSet<u32>>,
    pub closers: u32,
    /// The first announcement of each epoch, by any node.
    pub announcements: Vec<Announcement>,
    pub lookups: Vec<(Epoch, Lookup)>,
    pub cluster: Option<ClusterId>,
    /// The releases that the operator was told would compute the epochs, by the first epoch of each.
    pub releases: BTreeMap<Epoch, (Build, Release)>,
    /// The digest that each new history starts from, and the release that began it, by its first epoch.
    pub new_histories: BTreeMap<Epoch, (u64, Release)>,
    pub retained_epochs: u64,
    /// What the time of each epoch's close adds to the digest, if the job uses that.
    pub time_salts: BTreeMap<Epoch, u64>,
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

    pub fn release_of(&self, epoch: Epoch) -> Release {
        let latest = self.releases.range(..=epoch).next_back();
        latest.map(|(_, (_, release))| release.clone()).unwrap_or_default()
    }

    /// A batch as a node is given it.
    pub fn encode(&self, sequence: usize) -> NewBatch {
        let sent = &self.batches[sequence];
        NewBatch {
            input: job::INPUT.to_owned(),
            producer: sent.producer.to_string(),
            sequence: sequence as u64,
            epoch: sent.pinned,
            rows: sent.tokens.len() as u64,
            payload: encode_batch(&sent.tokens),
            room: None,
        }
    }

    pub fn record_answer(&mut self, call: &Call, result: &Result<Reply, Failure>) -> Verdict {
        let contradiction = || {
            let Call { request, open, .. } = call;
            format!("{request:?}, sent once epoch {open} was open, was answered {result:?}")
        };
        match (call.request, result) {
            (Request::Submit(sequence), _) => self.record_submission(sequence, result),
            (Request::Close(epoch, _), Ok(Reply::Closed(true))) => self.record_closed(epoch),
            (Request::Close(epoch, _), Ok(_)) => {
                Consistency.require(epoch >= call.open, contradiction)
            }
            (Request::Latest(known), Ok(Reply::Refreshed(unannounced))) => {
                Consistency.require(*unannounced >= known, contradiction)
            }
            (_, Ok(Reply::Answers { answers, .. })) => {
                let (epoch, lookup) = call.lookup(answers);
                self.lookups.push((epoch, lookup));
                Finality.require(epoch < self.unannounced(), || {
                    format!("a look-up showed epoch {epoch} before it was announced")
                })
            }
            (_, Err(Failure::NotAnnounced(epoch))) => {
                Consistency.require(*epoch >= call.open, contradiction)
            }
            // The clients give no cause for these.
            (_, Err(Failure::Job(_) | Failure::Ledger(ledger::Failure::EpochNotOpen { .. }))) => {
                Err(Consistency.broken(contradiction()))
            }
            _ => Ok(()),
        }
    }

    fn record_submission(&mut self, sequence: usize, result: &Result<Reply, Failure>) -> Verdict {
        use ledger::Failure::{DifferentContents, EpochClosed, EpochNotOpen, Forgotten};
        let sent = &mut self.batches[sequence];
        sent.attempts_in_doubt -= u32::from(result.as_ref().is_err_and(Failure::is_refusal));
        let (outcome, open) = match *result {
            Ok(Reply::Acknowledged(epoch)) => {
                let is_possible = sent.pinned.map_or(epoch >= sent.not_before, |it| it == epoch);
                Consistency.require(is_possible, || {
                    format!(
                        "batch {sequence} joined epoch {epoch}: closed, or not the one it named"
                    )
                })?;
                (Outcome::Acknowledged(epoch), if sent.pinned.is_none() { epoch } else { Epoch(0) })
            }
            Err(Failure::Ledger(EpochClosed { epoch })) => (Outcome::Excluded, epoch.next()),
            Err(Failure::Ledger(Forgotten)) => {
                sent.outcome.get_or_insert(Outcome::Forgotten);
                return Ok(());
            }
            Err(Failure::Ledger(DifferentContents | EpochNotOpen { .. })) => {
                return Err(Consistency.broken(format!("batch {sequence} was told {result:?}")));
            }
            _ => return Ok(()),
        };
        let before =
            sent.outcome.replace(outcome).filter(|&it| it != Outcome::Forgotten && it != outcome);
        self.learn_open(open);
        Durability
            .require(before.is_none(), || format!("batch {sequence}: {before:?}, then {outcome:?}"))
    }

    fn record_closed(&mut self, epoch: Epoch) -> Verdict {
        self.learn_open(epoch.next());
        let votes = self.votes.get(&epoch).map_or(0, |parts| parts.len() as u32);
        Finality.require(votes == self.closers, || format!("epoch {epoch} ended before its close"))
    }

    /// Returns whether this is the first that any client has heard of the epoch.
    pub fn record_announcement(&mut self, new: Announcement) -> Result<bool, Violation> {
        let Some(first) = self.announcements.get(new.epoch.index()) else {
            let expected = self.unannounced();
            Correctness.require(new.epoch == expected, || {
                format!("epoch {} was announced before epoch {expected}", new.epoch)
            })?;
            self.announcements.push(new);
            return self.record_closed(new.epoch).map(|()| true);
        };
        // No client is told the epoch from which it ages, and an early announcement cannot know that.
        let new = Announcement { open_epoch: first.open_epoch, ..new };
        Finality.require(new == *first, || format!("{first:?} became {new:?}")).map(|()| false)
    }

    /// A node announces epochs in order, and skips only those that are past retention.
    pub fn check_order(&self, node: NodeId, epoch: Epoch, expected: Epoch) -> Verdict {
        let skips_only_expired = epoch.0 + self.retained_epochs <= self.unannounced().0;
        Correctness.require(epoch == expected || (epoch > expected && skips_only_expired), || {
            format!("node {node} announced epoch {epoch} when {expected} was next")
        })
    }

    /// A subscriber may resume at any node, from any epoch that is retained.
    pub fn check_window(&self, node: NodeId, retained: &Announcements) -> Verdict {
        let promised = Epoch(self.unannounced().0.saturating_sub(self.retained_epochs));
        let oldest = retained.oldest().map_or(Epoch(0), |oldest| oldest.epoch);
        Consistency.require(oldest <= promised, || {
            format!("node {node} keeps announcements from epoch {oldest}, not from {promised}")
        })
    }
}

impl Sent {
    /// A batch that is about to be sent for the first time, while `open` is the open epoch.
    pub fn new(producer: usize, tokens: Vec<Token>, pinned: Option<Epoch>, open: Epoch) -> Sent {
        Sent {
            producer,
            tokens,
            pinned,
            not_before: open,
            is_awaited: false,
            attempts_in_doubt: 0,
            outcome: None,
        }
    }

    /// The size of its padding, which is nearly all of a backfill's batch. Others have none.
    pub fn bytes(&self) -> u64 {
        self.tokens.first().map_or(0, |token| u64::from(token.padding) * self.tokens.len() as u64)
    }

    pub fn epoch(&self) -> Option<Epoch> {
        match self.outcome {
            Some(Outcome::Acknowledged(epoch)) => Some(epoch),
            _ => None,
        }
    }

    /// The epoch that must hold it, if that is ever announced.
    pub fn due_in(&self) -> Option<Epoch> {
        self.epoch().or(self.pinned.filter(|_| self.is_awaited))
    }

    /// Whether nothing that the clients were told rules out its being in `epoch`, or says so.
    pub fn may_be_in(&self, epoch: Epoch) -> bool {
        matches!(self.outcome, None | Some(Outcome::Forgotten))
            && self.attempts_in_doubt > 0
            && self.not_before <= epoch
            && self.pinned.is_none_or(|pinned| pinned == epoch)
    }
}
