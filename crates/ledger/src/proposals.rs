//! This node's requests on their way through the log.
//!
//! A request is sent to the leader again and again until this node applies it or gives up. The
//! state applies each number at most once, so its first outcome is its only one. A serial is
//! the request's number with its [mark](crate::marks), so no other request's entry can answer it.
//!
//! A deposed leader may still hold a copy, though, and a salvage of its log would apply an unpinned
//! batch from that. So such a batch is called refused only if this node is still in the term in which
//! it first sent it. The refusal has then committed in that term, and comes before any other copy in
//! every log. The entry's own term would not show that: it may commit after a leader that lacked it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::marks::{marked, unmarked};
use crate::message::Body;
use crate::outbox::Outbox;
use crate::state::{Action, Command, Outcome};
use crate::timing::REPROPOSE_HEARTBEATS;
use crate::{Config, Failure, Member, NodeId, Reply, Ticket};

/// The most requests that may wait for the log at once.
const MAX_PENDING: usize = 4096;

struct Pending {
    action: Action,
    tickets: Vec<Ticket>,
    deadline: Duration,
    /// This node's term when it first sent it. No leader of an earlier one has a copy.
    first_term: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Proposals {
    /// By number.
    pending: BTreeMap<u64, Pending>,
    next_number: u64,
    /// Requests from this number on have not been sent to `leader`.
    unsent: u64,
    leader: Option<NodeId>,
    /// The oldest request and since when it has been the oldest, or was last resent.
    oldest: (u64, Duration),
}

impl Proposals {
    pub fn is_full(&self) -> bool {
        self.pending.len() >= MAX_PENDING
    }

    pub fn has(&self, action: &Action) -> bool {
        self.pending.values().any(|it| it.action == *action)
    }

    /// Queues an action that answers `tickets`.
    pub fn push(&mut self, action: Action, tickets: Vec<Ticket>, deadline: Duration) {
        if action == Action::Nothing
            && let Some((_, last)) = self.pending.range_mut(self.unsent..).next_back()
            && last.action == Action::Nothing
            && last.deadline == deadline
        {
            return last.tickets.extend(tickets);
        }
        self.pending
            .insert(self.next_number, Pending { action, tickets, deadline, first_term: None });
        self.next_number += 1;
    }

    /// Sends whatever `leader` has not been sent.
    pub fn send(&mut self, origin: Member, leader: Option<NodeId>, term: u64, out: &mut Outbox) {
        if leader != self.leader {
            (self.leader, self.unsent) = (leader, 0);
        }
        let (Some(leader), Some(&floor)) = (leader, self.pending.keys().next()) else { return };
        let request = |(&number, pending): (&u64, &mut Pending)| {
            pending.first_term.get_or_insert(term);
            let serial = marked(number, pending.deadline);
            Command::Request { origin, serial, floor, action: pending.action.clone() }
        };
        let commands: Vec<_> = self.pending.range_mut(self.unsent..).map(request).collect();
        self.unsent = self.next_number;
        if !commands.is_empty() {
            out.send(leader, Body::Propose(commands));
        }
    }

    /// Whether any of `commands` is a request in the name of this `run` that it does not remember
    /// making. No outcome may then be [settled](Self::settle), as it could be taken for a new one's.
    pub fn has_forgotten_any(&self, run: Member, commands: &[Command]) -> bool {
        commands.iter().any(|command| match command {
            Command::Request { origin, serial, action, .. } if *origin == run => {
                let number = unmarked(*serial);
                let differs =
                    |it: &Pending| marked(number, it.deadline) != *serial || it.action != *action;
                number >= self.next_number || self.pending.get(&number).is_some_and(differs)
            }
            _ => false,
        })
    }

    /// Answers a request that this node, which is now in `term`, has just applied.
    pub fn settle(&mut self, number: u64, outcome: Outcome, term: u64, out: &mut Outbox) {
        let Some(Pending { action, tickets, first_term, .. }) = self.pending.remove(&number) else {
            return;
        };
        match outcome {
            Outcome::All(result) => {
                tickets.into_iter().for_each(|ticket| out.answer(ticket, result.clone()));
            }
            Outcome::Each(mut results) => {
                if first_term != Some(term) {
                    soften_refusals(&action, &mut results);
                }
                assert_eq!(tickets.len(), results.len(), "each batch has one ticket");
                tickets.into_iter().zip(results).for_each(|(to, result)| out.answer(to, result));
            }
        }
    }

    /// Gives up on overdue requests, and has the rest resent if the oldest is stuck.
    pub fn on_heartbeat(&mut self, config: &Config, now: Duration, out: &mut Outbox) {
        for (_, overdue) in self.pending.extract_if(.., |_, pending| pending.deadline <= now) {
            out.fail(overdue.tickets, &Failure::TimedOut);
        }
        let Some(&oldest) = self.pending.keys().next() else { return };
        if oldest != self.oldest.0 {
            self.oldest = (oldest, now);
        } else if now >= self.oldest.1 + REPROPOSE_HEARTBEATS * config.heartbeat {
            (self.oldest.1, self.unsent) = (now, 0);
        }
    }
}

/// Turns into an unknown outcome any refusal of an unpinned batch.
fn soften_refusals(action: &Action, results: &mut [Result<Reply, Failure>]) {
    let Action::Batches { batches, .. } = action else { return };
    for (_, result) in batches.iter().zip(results).filter(|(batch, _)| batch.epoch.is_none()) {
        if result.as_ref().is_err_and(Failure::is_refusal) {
            *result = Err(Failure::TimedOut);
        }
    }
}
