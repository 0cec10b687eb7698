//! Lets a node make sure that its state is up to date, without writing anything: Raft's *read index*.
//!
//! ```text
//!  reader ── AskCommit ─▶ leader ── Probe ─▶ a majority ── Probed ─▶ leader ── CommitFor ─▶ reader
//! ```
//!
//! A majority that still follows the leader *after* the read began shows that no later leader had
//! committed anything by then. So all that any client had been told is [final](super::finality) in
//! the leader's log, and applied there, or else is about to be: it is a digest, or from an earlier term. No
//! clock comes into it, which is what a node needs that may have been paused.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::driver::RaftDriver;
use crate::marks::{marked, unmarked};
use crate::message::{Envelope, Kind, RaftMessage, ReadId};
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::timing::PROBE_EVERY_PER_NODE;
use crate::{Config, Failure, Incarnation, Membership, NodeId, Reply, Ticket};

/// In the question of a run that has no incarnation yet. Its nonce stands in for the ticket.
const STARTING: Incarnation = Incarnation(0);

/// This node's reads. One question to the leader speaks for all that began before it.
#[derive(Default)]
pub(super) struct Reader {
    /// With each one's deadline, and the index that it must see applied, once that is known.
    reads: BTreeMap<Ticket, (Duration, Option<u64>)>,
    run: Option<Incarnation>,
    /// The question that has not been answered: its last read, and the leader that it went to.
    asked: Option<(Ticket, NodeId)>,
    /// The question that this run has put before its start was recorded, and whether it is answered.
    starting: Option<(ReadId, bool)>,
}

impl Reader {
    pub fn begin(&mut self, ticket: Ticket, run: Incarnation, deadline: Duration) {
        self.run = Some(run);
        self.reads.insert(ticket, (deadline, None));
    }

    /// Asks only whether a majority follows `leader`, for the run with this `nonce`.
    pub fn ask_for_majority(&mut self, nonce: u64, leader: NodeId, term: u64, out: &mut Outbox) {
        let (id, _) =
            *self.starting.get_or_insert((ReadId { run: STARTING, ticket: nonce }, false));
        out.send(leader, RaftMessage { term, kind: Kind::AskCommit(id) });
    }

    pub fn has_seen_majority(&self) -> bool {
        self.starting.is_some_and(|(_, is_answered)| is_answered)
    }

    pub fn hear(&mut self, id: ReadId, commit: u64) {
        if self.starting == Some((id, false)) {
            self.starting = Some((id, true));
        } else if Some(id.run) == self.run {
            let ticket = Ticket(unmarked(id.ticket));
            if self.reads.get(&ticket).is_some_and(|it| marked(ticket.0, it.0) == id.ticket) {
                let covered = self.reads.range_mut(..=ticket);
                covered.for_each(|(_, (_, index))| _ = index.get_or_insert(commit));
            }
            self.asked.take_if(|(last, _)| *last <= ticket);
        }
    }

    /// Answers the reads that `applied` satisfies, and asks about the rest.
    pub fn advance(&mut self, applied: u64, leader: Option<NodeId>, term: u64, out: &mut Outbox) {
        for (ticket, _) in self.reads.extract_if(.., |_, it| it.1.is_some_and(|it| it <= applied)) {
            out.answer(ticket, Ok(Reply::Done));
        }
        if let (Some(leader), Some(run)) = (leader, self.run)
            && self.asked.is_none_or(|(_, asked)| asked != leader)
            && let Some((&last, &(deadline, None))) = self.reads.last_key_value()
        {
            self.asked = Some((last, leader));
            let kind = Kind::AskCommit(ReadId { run, ticket: marked(last.0, deadline) });
            out.send(leader, RaftMessage { term, kind });
        }
    }

    /// Gives up on overdue reads, and has the question put again in case it was lost.
    pub fn on_heartbeat(&mut self, now: Duration, out: &mut Outbox) {
        let overdue = self.reads.extract_if(.., |_, (deadline, _)| *deadline <= now);
        out.fail(overdue.map(|(ticket, _)| ticket), &Failure::TimedOut);
        self.asked = None;
    }
}

/// The leader's part. All the questions that come during one round of probes share the next.
#[derive(Default)]
pub(super) struct Prober {
    waiting: BTreeMap<NodeId, ReadId>,
    /// The questions of the round that is under way, if one is.
    probing: BTreeMap<NodeId, ReadId>,
    round: u64,
    confirmed: NodeSet,
    not_before: Duration,
    is_due: bool,
}

impl Prober {
    pub fn asked(&mut self, reader: NodeId, id: ReadId) {
        if self.probing.get(&reader) != Some(&id) {
            let latest = self.waiting.entry(reader).or_insert(id);
            *latest = id.max(*latest);
        }
    }

    pub fn probed(&mut self, follower: NodeId, round: u64) {
        if round == self.round {
            self.confirmed.insert(follower);
        }
    }

    /// Has the probes that went unanswered sent again.
    pub fn on_heartbeat(&mut self) {
        self.is_due = !self.probing.is_empty();
    }

    pub fn wake_at(&self) -> Option<Duration> {
        (self.probing.is_empty() && !self.waiting.is_empty()).then_some(self.not_before)
    }

    pub fn advance(
        &mut self,
        log @ (driver, _): (&RaftDriver, u64),
        membership: &Membership,
        responsive: &NodeSet,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        let term = driver.term();
        self.end_round(log, membership, config, out);
        let is_new = self.wake_at().is_some_and(|at| at <= now);
        if is_new {
            self.probing = mem::take(&mut self.waiting);
            self.confirmed = [config.node].into_iter().collect();
            (self.round, self.is_due) = (self.round + 1, true);
            self.not_before = now + (PROBE_EVERY_PER_NODE * config.nodes).min(config.heartbeat);
        }
        if mem::take(&mut self.is_due) {
            let probe = Envelope::Raft(RaftMessage { term, kind: Kind::Probe(self.round) });
            // The others cost a packet each, so a large cluster tries without them first.
            let mut quick = responsive.clone();
            quick.insert(config.node);
            let is_enough = is_new
                && config.topology().relays_to(quick.len() - 1)
                && membership.is_quorum(&quick);
            let is_asked = |&node: &NodeId| {
                !self.confirmed.contains(node) && (!is_enough || quick.contains(node))
            };
            let silent = membership.nodes().filter(is_asked);
            out.spread(silent.map(|node| (node, probe.clone())).collect(), responsive);
        }
        // A leader that is a majority by itself need wait for nobody.
        self.end_round(log, membership, config, out);
    }

    /// Answers the questions of the round that is under way, if a majority has confirmed it.
    fn end_round(
        &mut self,
        (driver, index): (&RaftDriver, u64),
        membership: &Membership,
        config: &Config,
        out: &mut Outbox,
    ) {
        let term = driver.term();
        // A new leader does not know all that has committed until an entry of its own has.
        if !self.probing.is_empty()
            && driver.commit().term == term
            && membership.is_quorum(&self.confirmed)
        {
            for (reader, id) in mem::take(&mut self.probing) {
                if reader != config.node {
                    let kind = Kind::Commit(driver.hashed_commit());
                    out.send(reader, RaftMessage { term, kind });
                }
                let kind = Kind::CommitFor(id, index);
                out.send(reader, RaftMessage { term, kind });
            }
        }
    }
}
