//! How long clients wait for their answers, in a run that is timed through an [outage](super::outage).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_cluster::{Failure, NodeId, Reply, Ticket};

use super::history::Request;

#[derive(Default)]
pub struct Waits {
    /// When each request that has had no answer reached its node.
    open: BTreeMap<(NodeId, Ticket), Duration>,
    pub worst_batch: Duration,
    pub worst_look_up: Duration,
    /// The requests that failed for want of a leader, a majority or a replica.
    pub failures: u32,
}

impl Waits {
    pub fn begin(&mut self, node: NodeId, ticket: Ticket, now: Duration) {
        self.open.insert((node, ticket), now);
    }

    pub fn end(
        &mut self,
        (node, ticket): (NodeId, Ticket),
        (request, result): (Request, &Result<Reply, Failure>),
        now: Duration,
    ) {
        use tidewater_cluster::ledger::Failure::{NotStored, TimedOut, Unavailable};
        let Some(began) = self.open.remove(&(node, ticket)) else { return };
        let is_batch = matches!(request, Request::Submit(_));
        let worst = if is_batch { &mut self.worst_batch } else { &mut self.worst_look_up };
        *worst = (now - began).max(*worst);
        self.failures += u32::from(matches!(
            result,
            Err(Failure::Recovering | Failure::Ledger(Unavailable(_) | TimedOut | NotStored { .. }))
        ));
    }
}
