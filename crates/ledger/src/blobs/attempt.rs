//! One attempt to get a blob's fragments onto enough disks.
//!
//! Its descriptor can be had only from [`Attempt::descriptor`], and only once every majority would
//! hold enough synced fragments to decode it.
//!
//! The fragments of one that fails are left to expire. Its writer may not have them deleted: if its
//! machine has gone back in time, the same attempt may have succeeded before.

use std::collections::BTreeMap;
use std::time::Duration;

use super::task::Encoded;
use super::{Coding, Context, FragmentMessage};
use crate::config::planted;
use crate::message::Envelope;
use crate::node_set::NodeSet;
use crate::placement::Placement;
use crate::state::Descriptor;
use crate::{BlobId, Incarnation, NodeId, Urgency};

/// A larger fragment goes directly: its bytes would cost a relay more than its packet saves.
const MAX_RELAYED_BYTES: usize = 16 << 10;

/// All nodes save at once, so a holder may have fragments from every other to store before ours.
const BULK_WAIT_PER_NODE: Duration = Duration::from_millis(4);

pub(super) struct Attempt {
    blob: BlobId,
    coding: Coding,
    urgency: Urgency,
    pub encoded: Encoded,
    pub since: Duration,
    next_enquiry: Duration,
    holders: BTreeMap<NodeId, Incarnation>,
    confirmers: NodeSet,
    refusers: NodeSet,
}

impl Attempt {
    /// Sends every reachable node its fragment. The others rebuild theirs when they return.
    pub fn begin(
        (blob, coding, urgency): (BlobId, Coding, Urgency),
        encoded: Encoded,
        (usable, backlog_bytes): (&NodeSet, u64),
        context: &mut Context,
    ) -> Self {
        let (since, (holders, confirmers, refusers)) = (context.now, Default::default());
        let queue = if urgency == Urgency::Bulk {
            BULK_WAIT_PER_NODE * coding.nodes
        } else {
            Duration::ZERO
        };
        let next_enquiry = since + queue + context.patience_for(coding.len.max(backlog_bytes));
        let attempt = Self {
            blob,
            coding,
            urgency,
            encoded,
            since,
            next_enquiry,
            holders,
            confirmers,
            refusers,
        };
        let holders =
            coding.holders_in_order(blob).filter(|&node| context.reachable.contains(node));
        if urgency == Urgency::Urgent && attempt.encoded.fragments[0].len() <= MAX_RELAYED_BYTES {
            let envelopes = holders.map(|node| (node, Envelope::Fragment(attempt.offer(node))));
            context.out.spread(envelopes.collect(), usable);
        } else {
            holders.for_each(|node| attempt.send_fragment(node, context));
        }
        attempt
    }

    fn offer(&self, to: NodeId) -> FragmentMessage {
        let fragment = self.encoded.fragments[to.index()].clone();
        FragmentMessage::Store { blob: self.blob, fragment, urgency: self.urgency }
    }

    pub fn send_fragment(&self, to: NodeId, context: &mut Context) {
        if to.0 < self.coding.nodes {
            context.out.send_as(self.urgency, to, self.offer(to));
        }
    }

    pub fn confirm(&mut self, holder: NodeId, incarnation: Incarnation) {
        let latest = self.holders.entry(holder).or_default();
        *latest = incarnation.max(*latest);
        self.confirmers.insert(holder);
    }

    pub fn refuse(&mut self, node: NodeId) {
        self.refusers.insert(node);
    }

    /// A holder that has restarted since it confirmed may have come back with another disk.
    fn is_held_by(&self, node: NodeId, context: &Context) -> bool {
        self.holders.get(&node).is_some_and(|&then| context.state.incarnation(node) == Some(then))
    }

    /// The reachable nodes that have neither confirmed nor refused.
    pub fn awaited(&self, context: &Context) -> Vec<NodeId> {
        self.silent_among(context.reachable.iter(), context)
    }

    fn silent_among(&self, nodes: impl Iterator<Item = NodeId>, context: &Context) -> Vec<NodeId> {
        nodes
            .filter(|node| node.0 < self.coding.nodes)
            .filter(|&node| !self.is_held_by(node, context) && !self.refusers.contains(node))
            .collect()
    }

    /// Whether it would succeed if all of `usable` that are awaited were to confirm.
    pub fn can_succeed(&self, placement: &Placement, usable: &NodeSet, context: &Context) -> bool {
        let may_hold = |&node: &NodeId| {
            self.is_held_by(node, context)
                || (usable.contains(node) && !self.refusers.contains(node))
        };
        placement.is_met_by(&context.state.membership().nodes().filter(may_hold).collect())
    }

    /// Asks those who are late whether they got their fragment. That is cheaper than resending it,
    /// when the likeliest reason for the delay is that the network is busy. Nodes that the leader
    /// cannot reach are asked too: this node may reach them, and the rest may be full.
    pub fn enquire(&mut self, context: &mut Context) {
        if context.now >= self.next_enquiry {
            let waited = (context.now - self.since).min(context.config.election_timeout);
            self.next_enquiry = context.now + context.patience_for(self.coding.len) + waited / 2;
            for node in self.silent_among(context.state.membership().nodes(), context) {
                let enquiry = FragmentMessage::Enquire { blob: self.blob };
                context.out.send_as(self.urgency, node, enquiry);
            }
        }
    }

    pub fn descriptor(&self, placement: &Placement, context: &Context) -> Option<Descriptor> {
        let confirmed = self.holders.len() as u32;
        let is_planted = planted!(context.config, TooFewFragments) && confirmed >= placement.needed;
        // This runs for every confirmation, so rule out most of them before looking at each holder.
        if !is_planted && !placement.is_met_by(&self.confirmers) {
            return None;
        }
        let holds = |&node: &NodeId| is_planted || self.is_held_by(node, context);
        let holders = context.state.membership().nodes().filter(holds).collect();
        let (blob, coding, as_of) = (self.blob, self.coding, context.state.applied());
        placement.is_met_by(&holders).then_some(Descriptor { blob, coding, holders, as_of })
    }
}
