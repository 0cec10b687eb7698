//! Peers whose logs were better than this node's when it started, or when they connected.
//!
//! This node may have confirmed those entries and forgotten them, and they may have committed with
//! no news of that on any disk. So it elects no log that is worse than a witness's. That cannot
//! block a majority that reach each other, since the best of their logs satisfies them all. A witness
//! may be gone for good, though, so each is called while there is no leader, and given up if silent.
//! One that answers and yet does not win may reach too few nodes, so its log is borrowed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::roll_call::RollCall;
use super::{Admission, Context};
use crate::NodeId;
use crate::ids::Position;

const CALLS_PER_TIMEOUT: u32 = 2;

/// Counted in calls and not in time, so that a pause of this node gives nobody up.
const PATIENCE: u32 = 8 * CALLS_PER_TIMEOUT;

/// After so many calls a witness has had time to win, and its log is asked for; and again as often.
const BORROW_EVERY: u32 = 4 * CALLS_PER_TIMEOUT;

struct Witness {
    last: Position,
    unanswered: u32,
}

#[derive(Default)]
pub(super) struct Witnesses {
    nodes: BTreeMap<NodeId, Witness>,
    /// The best of their logs.
    pub best: Position,
    next_call: Duration,
    /// Since there was last a leader.
    calls: u32,
}

impl Admission {
    /// Notes where a peer's log ends. One that is no better than this node's is soon dropped.
    pub fn hear_witness(&mut self, node: NodeId, last: Position) {
        self.witnesses.nodes.insert(node, Witness { last, unanswered: 0 });
        self.witnesses.best = self.witnesses.best.max(last);
    }

    /// The work of each heartbeat.
    pub fn call_witnesses(&mut self, context: &mut Context) {
        let Witnesses { nodes, best, next_call, calls } = &mut self.witnesses;
        let own = context.consensus.last();
        nodes.retain(|_, witness| witness.last > own && witness.unanswered <= PATIENCE);
        *best = nodes.values().map(|witness| witness.last).max().unwrap_or_default();
        if nodes.is_empty() || context.consensus.leader(context.now).is_some() {
            *calls = 0;
        } else if context.now >= *next_call && context.writer.is_durable(self.silent_until) {
            *next_call = context.now + self.config.election_timeout / CALLS_PER_TIMEOUT;
            *calls += 1;
            let is_overdue = *calls > PATIENCE + 1;
            let answering =
                nodes.iter().filter(|(_, it)| is_overdue || it.unanswered <= CALLS_PER_TIMEOUT);
            if (is_overdue || calls.is_multiple_of(BORROW_EVERY))
                && let Some((&lender, _)) = answering.max_by_key(|(_, witness)| witness.last)
            {
                context.consensus.borrow_from(lender, context.out);
            }
            for (&node, witness) in nodes {
                witness.unanswered += 1;
                context.out.send(node, RollCall::Call { nonce: self.nonce });
            }
        }
    }
}
