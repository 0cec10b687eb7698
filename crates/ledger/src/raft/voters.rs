//! Keeps Raft's idea of who votes in step with the membership in the state.
//!
//! The membership changes by ordinary commands, so Raft never parses a change of its own. It is
//! told the outcome, in the steps that it insists on.

use raft::RawNode;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};

use super::log::Log;
use super::wire::{node_id, raft_id};
use crate::NodeId;
use crate::membership::{Membership, Stage};
use crate::node_set::NodeSet;

/// A leader moves one stage at a time, which is one step here. Only a follower, which counts no
/// votes meanwhile, can be far enough behind to pass through sets that never were.
pub(super) fn reconfigure(raft: &mut RawNode<Log>, membership: &Membership) {
    let set = |ids: &[u64]| ids.iter().copied().map(node_id).collect::<NodeSet>();
    let current = |raft: &RawNode<Log>| raft.raft.prs().conf().to_conf_state();
    let (is_joint, before) = (membership.stage() == Stage::Joint, current(raft));
    let is_settled = set(&before.voters_outgoing) == *membership.voters()
        && set(&before.voters) == *membership.target();
    if is_joint && is_settled {
        return;
    }
    if !before.voters_outgoing.is_empty() {
        leave_joint(raft);
    }
    let voters = set(&before.voters);
    if voters != *membership.voters() {
        enter_joint(raft, &voters, membership.voters());
        leave_joint(raft);
    }
    let learners = set(&current(raft).learners);
    for node in learners.iter().filter(|&node| !membership.contains(node)) {
        apply(raft, ConfChangeTransition::Auto, vec![change(ConfChangeType::RemoveNode, node)]);
    }
    for node in membership.nodes().filter(|&it| !membership.is_voter(it) && !learners.contains(it))
    {
        apply(raft, ConfChangeTransition::Auto, vec![change(ConfChangeType::AddLearnerNode, node)]);
    }
    if is_joint {
        enter_joint(raft, membership.voters(), membership.target());
    }
}

fn enter_joint(raft: &mut RawNode<Log>, from: &NodeSet, to: &NodeSet) {
    let promote = to.iter().map(|node| change(ConfChangeType::AddNode, node));
    let outgoing = from.iter().filter(|&node| !to.contains(node));
    let demote = outgoing.map(|node| change(ConfChangeType::AddLearnerNode, node));
    apply(raft, ConfChangeTransition::Explicit, promote.chain(demote).collect());
}

fn leave_joint(raft: &mut RawNode<Log>) {
    apply(raft, ConfChangeTransition::Auto, Vec::new());
}

fn change(change_type: ConfChangeType, node: NodeId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: raft_id(node), ..ConfChangeSingle::default() }
}

fn apply(
    raft: &mut RawNode<Log>,
    transition: ConfChangeTransition,
    changes: Vec<ConfChangeSingle>,
) {
    let change = ConfChangeV2 { transition, changes: changes.into(), ..ConfChangeV2::default() };
    raft.apply_conf_change(&change).expect("each step leaves a voter, and joint stages alternate");
}
