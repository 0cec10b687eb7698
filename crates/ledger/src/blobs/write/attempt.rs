//! One attempt to get a blob's fragments onto enough disks.
//!
//! Its descriptor can be had only from [`Attempt::descriptor`], and only once every majority would
//! hold enough synced fragments to decode it.
//!
//! The fragments of one that fails are left to expire, which a full disk hastens through the log. Its
//! writer may not have them deleted: if its machine has gone back in time, the same attempt may have
//! succeeded before.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::blobs::context::Context;
use crate::blobs::task::Encoded;
use crate::code::Coding;
use crate::config::planted;
use crate::node_set::NodeSet;
use crate::placement::Placement;
use crate::state::Descriptor;
use crate::{BlobId, Incarnation, NodeId};

pub(super) struct Attempt {
    blob: BlobId,
    coding: Coding,
    pub encoded: Encoded,
    holders: BTreeMap<NodeId, Incarnation>,
    confirmers: NodeSet,
    refusers: NodeSet,
    refused_at: Duration,
}

impl Attempt {
    pub fn new(blob: BlobId, coding: Coding, encoded: Encoded) -> Self {
        let (holders, confirmers, refusers, refused_at) = Default::default();
        Self { blob, coding, encoded, holders, confirmers, refusers, refused_at }
    }

    pub fn confirm(&mut self, holder: NodeId, incarnation: Incarnation) {
        let latest = self.holders.entry(holder).or_default();
        *latest = incarnation.max(*latest);
        self.confirmers.insert(holder);
    }

    pub fn refuse(&mut self, node: NodeId, now: Duration) {
        self.refusers.insert(node);
        self.refused_at = now;
    }

    /// Forgets the refusals once the last is an election timeout old, and names those who made them.
    pub fn take_refusers(&mut self, context: &Context) -> Vec<NodeId> {
        match context.now >= self.refused_at + context.config.election_timeout {
            true => std::mem::take(&mut self.refusers).iter().collect(),
            false => Vec::new(),
        }
    }

    pub fn is_refused_by(&self, node: NodeId) -> bool {
        self.refusers.contains(node)
    }

    /// A holder that has restarted since it confirmed may have come back with another disk.
    pub fn is_held_by(&self, node: NodeId, context: &Context) -> bool {
        self.holders.get(&node).is_some_and(|&then| context.state.incarnation(node) == Some(then))
    }

    /// Forgets the confirmations of the holders that have restarted since, and names those holders.
    pub fn take_restarted(&mut self, context: &Context) -> Vec<NodeId> {
        let is_stale =
            |&node: &NodeId, then: &mut Incarnation| context.state.incarnation(node) > Some(*then);
        self.holders.extract_if(.., is_stale).map(|(node, _)| node).collect()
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
