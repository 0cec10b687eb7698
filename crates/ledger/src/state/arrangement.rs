//! Which zone each node is in, and how many replicas run.
//!
//! A *zone* is a set of nodes that may fail together. Zones steer where work and waiting go. No quorum
//! takes notice of them, so a wrong one costs only time.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::State;
use crate::node_set::NodeSet;
use crate::{NodeId, Objection};

/// The first format that has zones.
const FIRST_FORMAT: u32 = 19;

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

    fn change(&mut self, change: Rearrange) {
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

impl State {
    /// The zones, and the number of replicas.
    pub fn arrangement(&self) -> &Arrangement {
        &self.sections.arrangement
    }

    /// One more than the highest replica that has a generation, running or stopped.
    pub fn places_in_use(&self) -> u32 {
        self.generations.records().last().map_or(0, |record| record.replica + 1)
    }

    #[cfg(test)]
    pub(crate) fn with_zones(mut self, zones: impl Iterator<Item = (NodeId, String)>) -> State {
        self.sections.arrangement.change(Rearrange { zones: zones.collect(), replicas: None });
        self
    }

    /// Whether the arrangement can change at all. It cannot while an earlier release may still come back.
    pub fn may_rearrange(&self) -> Result<(), Objection> {
        if self.format() >= FIRST_FORMAT { Ok(()) } else { Err(Objection::Upgrading) }
    }

    pub(super) fn rearrange(&mut self, change: Rearrange) -> Result<(), Objection> {
        self.vet_rearrangement(&change)?;
        self.sections.arrangement.change(change);
        Ok(())
    }

    /// Whether it can change in this way.
    pub(crate) fn vet_rearrangement(&self, change: &Rearrange) -> Result<(), Objection> {
        self.may_rearrange()?;
        if let Some(&(node, _)) = change.zones.iter().find(|it| !self.membership().contains(it.0)) {
            return Err(Objection::NotANode(node));
        }
        let nodes = self.membership().voter_count().min(self.membership().target().len());
        match change.replicas {
            Some(replicas) if !(1..=nodes).contains(&replicas) => {
                Err(Objection::Replicas { nodes })
            }
            // A rollout's trial has the place of a replica.
            Some(_) if self.builds().rollout.is_some() => Err(Objection::Upgrading),
            _ => Ok(()),
        }
    }
}
