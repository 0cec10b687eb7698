//! Which zone each node is in, and how many replicas run.
//!
//! A *zone* is a set of nodes that may fail together. Zones steer where work and waiting go. No quorum
//! takes notice of them, so a wrong one costs only time.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::node_set::NodeSet;
use crate::{Membership, NodeId, Objection};

/// A change of the [`Arrangement`]. Asking again is harmless.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rearrange {
    /// The zones of these nodes from now on. The others keep theirs.
    pub zones: Vec<(NodeId, String)>,
    /// How many replicas are to run, if that changes.
    pub replicas: Option<u32>,
}

/// What the cluster has been told of its zones and its replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Arrangement {
    /// No node is in two, and none that has left is in any.
    zones: BTreeMap<String, NodeSet>,
    replicas: Option<u32>,
}

impl Arrangement {
    /// How many replicas are to run, unless that is still as many as the cluster was formed with.
    pub fn replicas(&self) -> Option<u32> {
        self.replicas
    }

    /// The names of the zones, in order.
    pub fn zones(&self) -> impl ExactSizeIterator<Item = &str> {
        self.zones.keys().map(String::as_str)
    }

    /// The place of a node's zone among [`Arrangement::zones`], and its name.
    pub fn zone_of(&self, node: NodeId) -> Option<(usize, &str)> {
        let zones = self.zones.iter().enumerate();
        zones.into_iter().find(|(_, it)| it.1.contains(node)).map(|(place, it)| (place, &it.0[..]))
    }

    pub(crate) fn nodes_by_zone(&self) -> impl ExactSizeIterator<Item = &NodeSet> + Clone {
        self.zones.values()
    }

    pub(super) fn change(&mut self, change: Rearrange) {
        let moved = BTreeMap::from_iter(change.zones);
        self.keep_only(|node| !moved.contains_key(&node));
        moved.into_iter().for_each(|(node, zone)| self.zones.entry(zone).or_default().insert(node));
        self.replicas = change.replicas.or(self.replicas);
    }

    pub(super) fn keep_only(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.zones.retain(|_, nodes| {
            *nodes = nodes.iter().filter(|&node| is_kept(node)).collect();
            nodes.len() > 0
        });
    }
}

impl Rearrange {
    /// The first format that has zones.
    pub(super) const FIRST_FORMAT: u32 = 19;

    /// Whether it suits a cluster of these nodes.
    pub(super) fn vet(&self, membership: &Membership, has_rollout: bool) -> Result<(), Objection> {
        if let Some(&(node, _)) = self.zones.iter().find(|it| !membership.contains(it.0)) {
            return Err(Objection::NotANode(node));
        }
        let nodes = membership.voter_count().min(membership.target().len());
        match self.replicas {
            Some(replicas) if !(1..=nodes).contains(&replicas) => {
                Err(Objection::Replicas { nodes })
            }
            // A rollout's trial has the place of a replica.
            Some(_) if has_rollout => Err(Objection::Upgrading),
            _ => Ok(()),
        }
    }
}
