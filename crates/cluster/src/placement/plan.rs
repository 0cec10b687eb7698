//! What the leader writes into a generation's record, and who does what as a result.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::{GenerationRecord, Member, NodeId, State, Topology};
use tidewater_progress::{Epoch, Rank};

use super::dealing::{deal, deal_around, deal_what_is_lost};
use crate::config::Config;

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
    /// The node that holds each worker. For a replica that is being stopped, it is the node that held it.
    /// It follows the rest unless it is empty, as in format 15, whose workers are dealt in rounds.
    #[borsh(skip)]
    pub holders: Vec<NodeId>,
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
    #[error("ran out of memory")]
    OutOfMemory,
}

impl Plan {
    pub fn of(record: &GenerationRecord) -> Plan {
        Plan::decode(&record.plan).expect("the ledger keeps a plan as the leader wrote it")
    }

    pub fn decode(mut bytes: &[u8]) -> std::io::Result<Plan> {
        let plan = Plan::deserialize(&mut bytes)?;
        let holders = if bytes.is_empty() { Vec::new() } else { borsh::from_slice(bytes)? };
        Ok(Plan { holders, ..plan })
    }

    pub fn encode(&self) -> Bytes {
        let bytes = match self.holders.is_empty() {
            true => borsh::to_vec(self),
            false => borsh::to_vec(&(self, &self.holders)),
        };
        bytes.expect("writing to memory cannot fail").into()
    }
}

/// The rank that holds each worker.
pub(crate) fn placement(record: &GenerationRecord, workers: u32) -> Vec<Rank> {
    let (plan, ranks) = (Plan::of(record), ranks(&record.members));
    match plan.holders.is_empty() {
        true => deal(&limits(&record.members, &plan.slow_nodes, workers), workers),
        false => plan.holders.iter().map(|node| ranks[node]).collect(),
    }
}

/// For each worker, the nodes whose state of it descends from the sealed checkpoint.
pub(crate) fn holders_of_checkpoint(state: &State, config: &Config) -> Vec<Vec<NodeId>> {
    let mut holders = vec![Vec::new(); config.workers as usize];
    for replica in 0..config.replicas {
        holders
            .iter_mut()
            .zip(holders_in(state, replica, config.workers))
            .for_each(|(all, node)| all.push(node));
    }
    holders
}

/// The same within one replica's latest generation, which has one for each worker or none at all.
pub(crate) fn holders_in(state: &State, replica: u32, workers: u32) -> Vec<NodeId> {
    let is_owner = |it: &&GenerationRecord| state.checkpoints().is_owner(it.generation);
    match state.generation(replica).filter(is_owner) {
        None => Vec::new(),
        Some(stopped) if stopped.members.is_empty() => Plan::of(stopped).holders,
        Some(record) => nodes_of(placement(record, workers), &record.members),
    }
}

/// Whether a small replica's shares are less even than they could be. A large one stays as a failure has left it.
pub(crate) fn is_lopsided(record: &GenerationRecord, workers: u32) -> bool {
    let members = record.members.len();
    let unevenness = |ranks: Vec<Rank>| {
        let mut shares = vec![0_u64; members];
        ranks.iter().for_each(|rank| shares[rank.index()] += 1);
        shares.iter().map(|it| it * it).sum::<u64>()
    };
    let even = || deal(&limits(&record.members, &Plan::of(record).slow_nodes, workers), workers);
    members > 0
        && !Topology::of(members).has_spares()
        && unevenness(placement(record, workers)) > unevenness(even())
}

/// What a deal of the workers is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Aim {
    EvenShares,
    /// A large replica gives up some balance for a shorter restore.
    Recovery,
    /// So does a small one, until it is [evened out](is_lopsided). And a slow member keeps the workers that it has.
    ShortestRestore,
}

/// The member that is to hold each worker, given the nodes that hold it now.
pub(crate) fn place_workers(
    members: &[Member],
    slow_nodes: &[SlowNode],
    holders: &[Vec<NodeId>],
    aim: Aim,
) -> Vec<NodeId> {
    let (ranks, mut limits) = (ranks(members), limits(members, slow_nodes, holders.len() as u32));
    let as_ranks =
        |nodes: &Vec<NodeId>| nodes.iter().filter_map(|it| ranks.get(it)).copied().collect();
    let held = Vec::from_iter(holders.iter().map(as_ranks));
    // Workers that nobody has held were not saved together. Rounds keep the first few, which are the busiest, apart.
    let is_new = holders.iter().all(Vec::is_empty);
    let is_small = !Topology::of(members.len()).has_spares();
    if is_new || aim == Aim::EvenShares || (aim == Aim::Recovery && is_small) {
        return nodes_of(deal_around(&limits, &held), members);
    }
    if aim == Aim::ShortestRestore {
        let mut shares = vec![0; members.len()];
        held.iter().flatten().for_each(|rank: &Rank| shares[rank.index()] += 1);
        limits.iter_mut().zip(shares).for_each(|(limit, share)| *limit = share.max(*limit));
    }
    let mut order = Vec::from_iter(0..holders.len());
    order.sort_by_key(|&worker| holders[worker].first());
    let former = order.chunk_by(|&one, &next| holders[one].first() == holders[next].first());
    nodes_of(deal_what_is_lost(&limits, &held, (&order, former.count())), members)
}

fn ranks(members: &[Member]) -> BTreeMap<NodeId, Rank> {
    members.iter().map(|member| member.node).zip((0..).map(Rank)).collect()
}

fn nodes_of(ranks: Vec<Rank>, members: &[Member]) -> Vec<NodeId> {
    ranks.into_iter().map(|rank| members[rank.index()].node).collect()
}

/// The most workers that each member should have.
fn limits(members: &[Member], slow_nodes: &[SlowNode], workers: u32) -> Vec<u32> {
    let limit = |member: &Member| {
        slow_nodes.iter().find(|it| it.node == member.node).map_or(workers, |it| it.max_workers)
    };
    members.iter().map(limit).collect()
}

/// The first epoch after the checkpoint that a generation starts from.
pub(crate) fn first_epoch(record: &GenerationRecord) -> Epoch {
    record.base.map_or(Epoch(0), |base| base.epoch.next())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewater_ledger::Incarnation;

    use super::*;

    #[test]
    fn the_first_workers_of_a_new_cluster_have_a_member_each() {
        for (members, workers) in [(18, 72), (24, 96), (57, 512)] {
            let member = |node| Member { node: NodeId(node), incarnation: Incarnation(1) };
            let all = Vec::from_iter((0..members).map(member));
            let holders = place_workers(&all, &[], &vec![Vec::new(); workers], Aim::Recovery);
            assert_eq!(holders[0], NodeId(members - 1));
            assert_eq!(BTreeSet::from_iter(&holders[..7]).len(), 7, "{holders:?}");
        }
    }
}
