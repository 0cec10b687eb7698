//! Which resource limits the cluster, and on which nodes. It is for people: no decision rests on it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::NodeId;

/// How many nodes are named. Every node hears the list with each heartbeat.
const MOST_NAMED: usize = 16;

/// What a node can be short of, and still make progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resource {
    /// Its link to other nodes.
    Network,
    /// The speed of its disk.
    Disk,
    /// Processor time.
    Cpu,
}

/// A resource that is *saturated*, or nearly always busy, on some nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bottleneck {
    /// The resource.
    pub resource: Resource,
    /// On how many nodes.
    pub count: u32,
    /// The first few of them.
    pub nodes: Vec<NodeId>,
}

impl Resource {
    /// Every resource.
    pub const ALL: [Resource; 3] = [Resource::Network, Resource::Disk, Resource::Cpu];

    /// Its name in the API and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Resource::Network => "network",
            Resource::Disk => "disk",
            Resource::Cpu => "cpu",
        }
    }
}

impl Bottleneck {
    /// One for each resource that is saturated on any of the `nodes`.
    pub(crate) fn among(nodes: &[(NodeId, &[Resource])]) -> Vec<Bottleneck> {
        let of = |resource| {
            let short = nodes.iter().filter(|(_, saturated)| saturated.contains(&resource));
            let count = short.clone().count() as u32;
            let nodes = short.take(MOST_NAMED).map(|&(node, _)| node).collect();
            (count > 0).then_some(Bottleneck { resource, count, nodes })
        };
        Resource::ALL.into_iter().filter_map(of).collect()
    }
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let resource = if self.resource == Resource::Cpu { "CPU" } else { self.resource.name() };
        let nodes = Vec::from_iter(self.nodes.iter().map(NodeId::to_string)).join(", ");
        let plural = if self.count > 1 { "s" } else { "" };
        write!(f, "the {resource} is the limit on node{plural} {nodes}")?;
        match (self.count as usize).saturating_sub(self.nodes.len()) {
            0 => Ok(()),
            others => write!(f, " and {others} more"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_saturated_resource_is_named_with_its_first_nodes() {
        let saturated = |node| &[Resource::Cpu, Resource::Disk][..if node == 3 { 2 } else { 1 }];
        let found =
            Bottleneck::among(&Vec::from_iter((0..20).map(|it| (NodeId(it), saturated(it)))));
        let [disk, cpu] = &found[..] else { panic!("{found:?}") };
        assert_eq!(disk.to_string(), "the disk is the limit on node 3");
        assert!(cpu.to_string().ends_with(" 14, 15 and 4 more"), "{cpu}");
    }
}
