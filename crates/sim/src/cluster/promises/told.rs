//! Checks each thing that a client is told against all that clients were told before it.

use tidewater_cluster::{Announcement, Announcements, Failure, NodeId, Reply, ledger};
use tidewater_dataflow::Epoch;

use super::Promise::{Consistency, Correctness, Durability, Finality};
use super::Verdict;
use crate::cluster::call::{Call, Request};
use crate::cluster::faults::Moment;
use crate::cluster::history::{Fate, History};
use crate::cluster::world::World;

impl History {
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
            (_, Ok(Reply::Answers { answers, .. })) => {
                let (epoch, sight) = call.sight(answers);
                self.sights.push((epoch, sight));
                self.record_closed(epoch)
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
        let (fate, open) = match *result {
            Ok(Reply::Acknowledged(epoch)) => {
                let is_possible = sent.pinned.map_or(epoch >= sent.not_before, |it| it == epoch);
                Consistency.require(is_possible, || {
                    format!(
                        "batch {sequence} joined epoch {epoch}: closed, or not the one it named"
                    )
                })?;
                (Fate::Acknowledged(epoch), if sent.pinned.is_none() { epoch } else { Epoch(0) })
            }
            Err(Failure::Ledger(EpochClosed { epoch })) => (Fate::Excluded, epoch.next()),
            Err(Failure::Ledger(Forgotten)) => {
                sent.fate.get_or_insert(Fate::Forgotten);
                return Ok(());
            }
            Err(Failure::Ledger(DifferentContents | EpochNotOpen { .. })) => {
                return Err(Consistency.broken(format!("batch {sequence} was told {result:?}")));
            }
            _ => return Ok(()),
        };
        let before = sent.fate.replace(fate).filter(|&it| it != Fate::Forgotten && it != fate);
        self.learn_open(open);
        Durability
            .require(before.is_none(), || format!("batch {sequence}: {before:?}, then {fate:?}"))
    }

    fn record_closed(&mut self, epoch: Epoch) -> Verdict {
        self.learn_open(epoch.next());
        let votes = self.votes.get(&epoch).map_or(0, |parts| parts.len() as u32);
        Finality.require(votes == self.closers, || format!("epoch {epoch} ended before its close"))
    }

    /// Returns whether this is the first that any client has heard of the epoch.
    fn record_announcement(&mut self, new: Announcement) -> Result<bool, super::Violation> {
        let Some(first) = self.announcements.get(new.epoch.index()) else {
            let expected = self.unannounced();
            Correctness.require(new.epoch == expected, || {
                format!("epoch {} was announced before epoch {expected}", new.epoch)
            })?;
            self.announcements.push(new);
            return self.record_closed(new.epoch).map(|()| true);
        };
        let Announcement { iterations, open_epoch, .. } = *first;
        let is_same = Announcement { iterations, open_epoch, ..new } == *first;
        Finality.require(is_same, || format!("{first:?} became {new:?}")).map(|()| false)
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

impl World {
    /// Takes an announcement as though a client were subscribed to every node.
    pub fn announced(&mut self, id: NodeId, announcement: Announcement) -> Verdict {
        let epoch = announcement.epoch;
        if self.history.record_announcement(announcement)? {
            self.tell(format_args!("node {id} is first with {announcement:?}"));
            self.coverage.count("epochs");
            self.check_bulk_load_is_saved(id, epoch)?;
            self.notice(Moment::Announced, id);
        }
        let expected = self.process(id).unannounced.replace(epoch.next()).unwrap_or(Epoch(0));
        let skips_only_expired =
            epoch.0 + self.history.retained_epochs <= self.history.unannounced().0;
        Correctness.require(epoch == expected || (epoch > expected && skips_only_expired), || {
            format!("node {id} announced epoch {epoch} when {expected} was next")
        })
    }

    /// A node that has restarted must not say that the latest epoch is one that clients are past.
    pub(super) fn check_first_words(&mut self, id: NodeId) -> Verdict {
        let process = self.process(id);
        let Some(owed) = process.owed.take_if(|_| process.node.serving().is_ok()) else {
            return Ok(());
        };
        let (known, cluster) =
            (process.node.announcements().unannounced(), process.node.ledger().cluster());
        Consistency.require(known >= owed, || {
            format!("node {id} vouches for {known} epochs, though {owed} were announced before it")
        })?;
        self.history.cluster = self.history.cluster.or(cluster);
        Consistency.require(self.history.cluster == cluster, || "the cluster's id changed".into())
    }
}
