//! What the leader writes into a generation's record, and who does what as a result.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::{GenerationRecord, Member, NodeId};
use tidewater_progress::{Epoch, Rank};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Plan {
    /// The epoch that was open when the generation was proposed. Earlier ones are replayed.
    pub live_from: Epoch,
    /// The nodes whose fault it was. Every node counts these, so that a new leader knows too.
    pub blamed: Vec<(NodeId, Cause)>,
    /// Why the generation was started, for people.
    pub reason: String,
    /// The nodes that were slow at the time, members or not, the worst first.
    pub slow_nodes: Vec<SlowNode>,
    /// Whether input is to wait for the next checkpoint. A node that has restarted could not tell.
    pub has_too_much_to_replay: bool,
}

/// A slow node, of which little is to be asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SlowNode {
    pub node: NodeId,
    pub max_workers: u32,
}

/// How a node can cost the cluster a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub(crate) enum Cause {
    #[error("restarted")]
    Restarted,
    #[error("stopped answering")]
    Silent,
    #[error("cannot reach every other node")]
    Partitioned,
    #[error("is much slower than the rest")]
    Slow,
    #[error("reaches too few disks to read its share, or to save it")]
    TooFewDisks,
    #[error("has a link that loses packets, or keeps breaking")]
    PoorLinks,
}

impl Plan {
    pub fn of(record: &GenerationRecord) -> Plan {
        borsh::from_slice(&record.plan).expect("the ledger keeps a plan as the leader wrote it")
    }

    pub fn encode(&self) -> Bytes {
        borsh::to_vec(self).expect("writing to memory cannot fail").into()
    }
}

/// The rank that holds each worker.
pub(crate) fn placement(record: &GenerationRecord, workers: u32) -> Vec<Rank> {
    let slow_nodes = Plan::of(record).slow_nodes;
    let limit = |member: &Member| {
        slow_nodes.iter().find(|it| it.node == member.node).map_or(workers, |it| it.max_workers)
    };
    deal(&record.members.iter().map(limit).collect::<Vec<_>>(), workers)
}

/// Deals in rounds, passing over each member once it has reached its limit, unless all have. Rounds
/// go from the last member down, so the root of the progress tree never has extra.
fn deal(limits: &[u32], workers: u32) -> Vec<Rank> {
    let highest = limits.iter().copied().max().expect("a generation with workers has members");
    let round = |round: u32| {
        let has_room = move |&rank: &usize| round < limits[rank] || round >= highest;
        (0..limits.len()).rev().filter(has_room).map(|rank| Rank(rank as u32))
    };
    (0..).flat_map(round).take(workers as usize).collect()
}

/// The fewest nodes that a replica runs on, of the cluster's `voters`, before it stops.
pub(crate) fn fewest_in_home(voters: u32, replicas: u32) -> u32 {
    (3 * (voters / replicas)).div_ceil(4)
}

/// The fewest nodes that may have to hold one copy of the job's state: a bare majority, or what is
/// left of one of several replicas if that is fewer.
pub fn fewest_nodes(voters: u32, replicas: u32) -> u32 {
    let majority = voters / 2 + 1;
    if replicas > 1 { fewest_in_home(voters, replicas).clamp(1, majority) } else { majority }
}

/// The first epoch after the checkpoint that a generation starts from.
pub(crate) fn first_epoch(record: &GenerationRecord) -> Epoch {
    record.base.map_or(Epoch(0), |base| base.epoch.next())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts(limits: &[u32], workers: u32) -> Vec<usize> {
        let placement = deal(limits, workers);
        let held = |rank| placement.iter().filter(|it| it.index() == rank).count();
        (0..limits.len()).map(held).collect()
    }

    #[test]
    fn every_worker_has_one_rank_and_the_root_has_the_fewest() {
        for members in 1..20 {
            let counts = counts(&vec![13; members], 13);
            assert_eq!(counts.iter().sum::<usize>(), 13);
            assert!(counts.is_sorted() && counts[members - 1] - counts[0] <= 1, "{counts:?}");
        }
    }

    #[test]
    fn a_limit_holds_unless_no_rank_has_room() {
        assert_eq!(counts(&[13, 13, 13, 1], 13), [4, 4, 4, 1]);
        assert_eq!(counts(&[1, 2], 5), [2, 3]);
    }
}
